package org.australis.simulation.overload;

import static org.australis.core.time.Timestamps.SECOND;

import java.util.Locale;
import org.australis.simulation.workload.InputData;
import org.australis.testkit.CostScales;

/**
 * The costs at which a cluster has a utilization, and its work at those costs.
 *
 * @param maxUnstableCount the most subscribers that were not stable and current at once during {@code healthy}
 */
record Calibration(CostScales scales, Usage healthy, double utilization, long maxUnstableCount) {
    private static final long STEP_NANOS = 2 * SECOND;
    private static final int STEP_COUNT = 3;
    /** The period of checkpoints, so that the measurement includes one of each fragment. */
    private static final long MEASUREMENT_NANOS = 10 * SECOND;

    private static final int MAX_MEASUREMENT_COUNT = 5;
    private static final double UTILIZATION_TOLERANCE = 0.03;
    /** The first step aims at this part of the utilization, so that the error of extrapolation overloads no host. */
    private static final double FIRST_STEP_FRACTION = 0.8;

    /** Iterates, because a busier loop wakes up less often and sends larger frames. */
    static Calibration calibrateCluster(LoadedCluster cluster, double targetUtilization) {
        for (int step = 0; step < STEP_COUNT; step++) {
            measureCluster(cluster, STEP_NANOS)
                    .adjustScales(cluster, (step == 0 ? FIRST_STEP_FRACTION : 1) * targetUtilization);
        }
        Calibration calibration = measureCluster(cluster, MEASUREMENT_NANOS);
        for (int count = 1;
                count < MAX_MEASUREMENT_COUNT
                        && Math.abs(calibration.utilization - targetUtilization) > UTILIZATION_TOLERANCE;
                count++) {
            calibration.adjustScales(cluster, targetUtilization);
            calibration = measureCluster(cluster, MEASUREMENT_NANOS);
        }
        return calibration;
    }

    String describeCosts() {
        return String.format(
                Locale.ROOT,
                "healthy: rows take %.0f%% of the CPU time (cost x%.0f), steps %.0f%% (x%.0f), other work the rest (x%.1f)",
                100 * healthy.computeShare(Usage.ROWS),
                scales.rowScale(),
                100 * healthy.computeShare(Usage.STEPS),
                scales.stepScale(),
                scales.otherScale());
    }

    private static Calibration measureCluster(LoadedCluster cluster, long durationNanos) {
        Usage start = cluster.getTotalUsage();
        long maxUnstableCount = 0;
        for (long nanos = 0; nanos < durationNanos; nanos += InputData.TICK_NANOS) {
            cluster.getSimulation().runFor(InputData.TICK_NANOS);
            maxUnstableCount = Math.max(maxUnstableCount, cluster.countUnstableSubscribers());
        }
        Usage usage = cluster.getTotalUsage().subtract(start);
        return new Calibration(
                cluster.getScales(),
                usage,
                usage.computeUtilization(cluster.getScenario().getCoresPerHost()),
                maxUnstableCount);
    }

    private void adjustScales(LoadedCluster cluster, double targetUtilization) {
        OverloadScenario scenario = cluster.getScenario();
        double rowShare = healthy.computeShare(Usage.ROWS);
        double stepShare = healthy.computeShare(Usage.STEPS);
        CostScales mixed = new CostScales(
                scales.rowScale() * scenario.rowShare() / rowShare,
                scales.stepScale() * scenario.stepShare() / stepShare,
                scales.otherScale() * (1 - scenario.rowShare() - scenario.stepShare()) / (1 - rowShare - stepShare));
        cluster.setScales(mixed.multiply(targetUtilization / utilization));
    }
}
