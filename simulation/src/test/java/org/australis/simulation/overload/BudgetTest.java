package org.australis.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.Map;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.step.WorkMeter;
import org.australis.dataflow.step.WorkMeter.Purpose;
import org.australis.simulation.workload.InputData;
import org.junit.jupiter.api.Test;

/** The healthy cluster has one host with two cores. Each second it uses 1.4 of them and 1,000 WAN bytes for 100 rows. */
class BudgetTest {
    private static final Usage HEALTHY = createUsage(10, 14, 10_000);
    private static final long ORIGIN = InputData.getTickStart(0);

    @Test
    void recoveryBoundIsTheBacklogDividedByTheSpareCores() {
        // A pause of 30 s leaves 42 core-seconds to 0.6 spare cores.
        assertThat(computeBoundSeconds(computeBacklog(0, 0, 1))).isCloseTo(5 + 1.3 * 70, within(1e-6));
        // Half a core does 15 of them meanwhile.
        assertThat(computeBoundSeconds(computeBacklog(0.5, 0, 1))).isCloseTo(5 + 1.3 * 45, within(1e-6));
        // A stalled disk leaves every core usable.
        assertThat(computeBoundSeconds(computeBacklog(2, 0, 1))).isEqualTo(5);
        // A split's input is processed again.
        assertThat(computeBoundSeconds(computeBacklog(2, 30, 1))).isCloseTo(5 + 1.3 * 70, within(1e-6));
        // A hot key raises the demand to 1.4 + 3 * 0.7 cores, of which 1.5 are missing.
        assertThat(computeBoundSeconds(computeBacklog(2, 0, 4))).isCloseTo(5 + 1.3 * 75, within(1e-6));
    }

    @Test
    void liveCpuExcludesOnlyTheHealthyCostOfTheBacklog() {
        // 100 s after a pause of 30 s, the backlog accounts for 42 core-seconds and healthy live work for 140.
        assertThat(measureCpuAfterPause(42 + 1.29 * 140).isExceeded()).isFalse();
        assertThat(measureCpuAfterPause(42 + 1.31 * 140)).hasToString("LIVE_CPU x1.31 > x1.30");
    }

    @Test
    void liveWanDuringASplitIsNotAveragedWithItsRecovery() {
        LiveWork work = new LiveWork(
                HEALTHY, createUsage(30, 42, 42_000), createUsage(130, 224, 172_000), computeBacklog(2, 30, 1));
        Budget.Measurement measurement = work.measureRatio(Budget.LIVE_WAN, Usage::wanByteCount);
        assertThat(measurement).hasToString("LIVE_WAN x1.40 > x1.30");
        assertThat(measurement.evidence()).isEqualTo("during the trigger");
    }

    @Test
    void computationsAreCountedPerReplicaAndSpan() {
        ComputationCounter counter = new ComputationCounter();
        recordStep(counter, "a", Purpose.TENTATIVE, 0, 250);
        recordStep(counter, "a", Purpose.TENTATIVE, 250, 1000);
        recordStep(counter, "b", Purpose.TENTATIVE, 0, 1000);
        // A warm-up has no output.
        recordStep(counter, "a", Purpose.REVISION, 300, 300);
        assertThat(counter.getMaxCount()).isEqualTo(1);

        recordStep(counter, "a", Purpose.REVISION, 300, 600);
        recordStep(counter, "a", Purpose.REVISION, 500, 900);
        counter.recordStep(
                "a",
                new WorkMeter.Step("program", false, Purpose.STABLE, Timestamps.BEGINNING, Timestamps.END, 1),
                ORIGIN + SECOND);
        assertThat(counter.getMaxCount()).isEqualTo(4);
        assertThat(counter.describeMaximum())
                .isEqualTo(
                        "program on a for 0.5: tentative at 1.00, revision at 1.00, revision at 1.00, stable at 1.00");
    }

    @Test
    void runWithoutRecoveryExceedsItsBound() {
        Budget.Measurement measurement = Budget.RECOVERY_TIME.createMeasurement(Double.POSITIVE_INFINITY, 40, "");
        assertThat(measurement).hasToString("RECOVERY_TIME never > 40.0 s");
        assertThat(Budget.RECOVERY_TIME.createMeasurement(40, 40, "").isExceeded())
                .isFalse();
    }

    private static void recordStep(
            ComputationCounter counter, String node, Purpose purpose, long fromMillis, long toMillis) {
        counter.recordStep(
                node,
                new WorkMeter.Step(
                        "program",
                        false,
                        purpose,
                        ORIGIN + fromMillis * MILLISECOND,
                        ORIGIN + toMillis * MILLISECOND,
                        1),
                ORIGIN + SECOND);
    }

    private static Budget.Measurement measureCpuAfterPause(double coreSeconds) {
        return new LiveWork(HEALTHY, createUsage(30, 0, 0), createUsage(130, coreSeconds, 0), computeBacklog(0, 0, 1))
                .measureRatio(Budget.LIVE_CPU, Usage::sumCpuNanos);
    }

    /** The trigger lasts 30 s. */
    private static Backlog computeBacklog(double usableCoreCount, long repeatedSeconds, int keyRowWeight) {
        return Backlog.computeBacklog(
                HEALTHY,
                2,
                new Backlog.Cause(
                        30 * SECOND, 3000, usableCoreCount * 30 * SECOND, repeatedSeconds * SECOND, keyRowWeight));
    }

    private static double computeBoundSeconds(Backlog backlog) {
        return backlog.computeBoundNanos() / 1e9;
    }

    private static Usage createUsage(long seconds, double coreSeconds, long wanByteCount) {
        long cpuNanos = Math.round(coreSeconds * SECOND);
        return new Usage(
                seconds * SECOND,
                100 * seconds,
                wanByteCount,
                0,
                0,
                0,
                Map.of(),
                Map.of(),
                Map.of("host", cpuNanos),
                Map.of("host", cpuNanos / 2),
                Map.of("host", cpuNanos / 2),
                Map.of(),
                Map.of());
    }
}
