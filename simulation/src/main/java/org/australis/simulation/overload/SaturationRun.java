package org.australis.simulation.overload;

import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.simulation.history.SourceHistory;
import org.australis.simulation.workload.InputData;
import org.australis.testkit.CostScales;

/** Keeps the demand above the capacity, and measures whether the cluster slows its sources and stays manageable. */
final class SaturationRun {
    /** The phases are the onset, the time in which the sources must be slowed, and the time in which their rate is measured. */
    private static final long PHASE_NANOS = 30 * SECOND;

    private static final long PROBE_PERIOD_NANOS = 10 * SECOND;
    /** The acknowledged input may exceed what the cluster can process by this factor, up to {@link #MAX_SOURCE_RATE}. */
    private static final double RATE_TOLERANCE = 1.1;

    private static final double MAX_SOURCE_RATE = 0.95;

    private final LoadedCluster cluster;
    private final Timeline timeline;
    private final ManagementProbe probe;

    SaturationRun(LoadedCluster cluster, Timeline timeline) {
        this.cluster = cluster;
        this.timeline = timeline;
        probe = new ManagementProbe(
                cluster.getSimulation().getWorld(),
                cluster.getSimulation().getCluster().getAdmin());
    }

    /** Rows alone take {@code demand} times the capacity of the busiest host, so larger steps cannot end the overload. */
    List<Budget.Measurement> measureBudgets(Calibration calibration, double demand) {
        Usage healthy = calibration.healthy();
        double rowUtilization = healthy.computeMaxCores(healthy.rowNanosByHost())
                / cluster.getScenario().getCoresPerHost();
        CostScales scales = calibration.scales();
        HeapGrowth heapGrowth = new HeapGrowth(cluster);
        cluster.resetMaxima();
        cluster.setScales(
                new CostScales(scales.rowScale() * demand / rowUtilization, scales.stepScale(), scales.otherScale()));
        timeline.runFor(PHASE_NANOS);
        runProbes();
        heapGrowth.takeSample();
        List<Long> startCounts =
                cluster.listSources().stream().map(this::countAcknowledgedTicks).toList();
        runProbes();
        heapGrowth.takeSample();
        long minTickCount = IntStream.range(0, startCounts.size())
                .mapToLong(site -> countAcknowledgedTicks(cluster.listSources().get(site)) - startCounts.get(site))
                .min()
                .orElseThrow();
        timeline.runFor(PROBE_PERIOD_NANOS);
        List<Budget.Measurement> measurements = new ArrayList<>(probe.listMeasurements());
        measurements.add(Budget.SOURCE_RATE.createMeasurement(
                (double) minTickCount * InputData.TICK_NANOS / PHASE_NANOS,
                Math.min(MAX_SOURCE_RATE, RATE_TOLERANCE / demand),
                ""));
        measurements.add(heapGrowth.getMeasurement());
        return measurements;
    }

    private void runProbes() {
        for (long nanos = 0; nanos < PHASE_NANOS; nanos += PROBE_PERIOD_NANOS) {
            probe.startCalls();
            timeline.runFor(PROBE_PERIOD_NANOS);
        }
    }

    private long countAcknowledgedTicks(SourceHistory source) {
        return IntStream.rangeClosed(
                        0, InputData.getTick(cluster.getSimulation().getEventTime()))
                .filter(source::isAcknowledged)
                .count();
    }
}
