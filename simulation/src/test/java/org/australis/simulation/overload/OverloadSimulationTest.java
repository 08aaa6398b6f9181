package org.australis.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.australis.simulation.invariant.Violation.Severity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Includes the seeds 1 to 9 at 70%, which have every trigger, and 6 to 9 at 90%. */
class OverloadSimulationTest {
    @Test
    void clusterRecoversFromABurstWithinTheBudgetsOfTimeAndWork() {
        OverloadResult result = measureOverload(12, 70, Trigger.BURST);
        assertThat(result.listFailedChecks()).isEmpty();
        assertThat(result.utilization()).isCloseTo(0.7, within(0.03));
        // If work took no time, the backlog of 18 s would end within a second.
        assertThat(result.getMeasurement(Budget.RECOVERY_TIME).value()).isGreaterThan(5);
    }

    @Test
    void queryWithAnUnboundedLookbackRecoversAlthoughTwoLanesExceedTheCapacity() {
        assertThat(measureOverload(51, 70, Trigger.SPLIT).listFailedChecks()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "1, 70, PAUSE",
        "2, 70, DISK_STALL",
        "3, 70, BURST",
        "4, 70, AFFINITY",
        "5, 70, HOT_KEY",
        "6, 70, SPLIT",
        "7, 70, COLD_START",
        "8, 70, RESTART",
        "9, 70, SLOW_CPU",
        "11, 70, DISK_STALL",
        "53, 70, RESTART",
        "101, 70, PAUSE",
        "107, 70, COLD_START",
        "6, 90, SPLIT",
        "7, 90, COLD_START",
        "9, 90, SLOW_CPU"
    })
    void clusterRecoversWithinEveryBudget(long seed, int utilizationPercent, Trigger trigger) {
        assertThat(measureOverload(seed, utilizationPercent, trigger).listFailedChecks())
                .isEmpty();
    }

    /** The fourth computation of a span is N460. */
    @Test
    void slowNodesGetNoCopiesOfTheirFramesThroughRelays() {
        OverloadResult result = measureOverload(118, 70, Trigger.SLOW_CPU);
        assertThat(result.listFailedChecks()).isSubsetOf(Budget.SPAN_COMPUTATIONS);
        assertThat(result.getMeasurement(Budget.SPAN_COMPUTATIONS).value()).isLessThanOrEqualTo(4);
    }

    /** The two excluded checks are K20, which {@link OverloadLatenessTest} shows with this seed. */
    @Test
    void saturatedClusterLosesNothingAnswersStatementsAndNamesTheOverload() {
        OverloadResult result = measureOverload(3, 150, Trigger.SLOW_CPU);
        assertThat(result.listFailedChecks()).isSubsetOf(Budget.SOURCE_RATE, Severity.LONG_STALL);
        assertThat(result.getMeasurement(Budget.HEAP_GROWTH).value()).isPositive();
        assertThat(result.getMeasurement(Budget.SOURCE_RATE).limit()).isCloseTo(1.1 / 1.5, within(1e-9));
    }

    private static OverloadResult measureOverload(long seed, int utilizationPercent, Trigger trigger) {
        return new OverloadSimulation(seed, utilizationPercent, List.of(trigger), _ -> {}).measureOverload();
    }
}
