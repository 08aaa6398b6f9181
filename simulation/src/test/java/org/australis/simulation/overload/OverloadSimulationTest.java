package org.australis.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.australis.simulation.invariant.Violation.Severity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Includes the seeds 1 to 9 at 70%, which have every trigger, and 6 to 9 at 90%. Each that fails is an expected failure. */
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
        "2, 70, DISK_STALL",
        "3, 70, BURST",
        "5, 70, HOT_KEY",
        "6, 70, SPLIT",
        "8, 70, RESTART",
        "11, 70, DISK_STALL",
        "53, 70, RESTART",
        "6, 90, SPLIT"
    })
    void clusterRecoversWithinEveryBudget(long seed, int utilizationPercent, Trigger trigger) {
        assertThat(measureOverload(seed, utilizationPercent, trigger).listFailedChecks())
                .isEmpty();
    }

    /** Exactly the listed checks are expected to fail, because of the named known issues. */
    @ParameterizedTest(name = "seed {0} at {1}%: {3}")
    @CsvSource({
        "1, 70, PAUSE, N842 N460, LIVE_WAN SPAN_COMPUTATIONS",
        "4, 70, AFFINITY, N842 N460 N461, LIVE_WAN SPAN_COMPUTATIONS WRONG_STATUS",
        "7, 70, COLD_START, N842 N461, LIVE_WAN WRONG_STATUS",
        "9, 70, SLOW_CPU, N842, RECOVERY_TIME LIVE_WAN",
        "7, 90, COLD_START, N842 N461, LIVE_WAN WRONG_STATUS",
        "8, 90, RESTART, K19, RECOVERY_TIME HEAP_GROWTH",
        "9, 90, SLOW_CPU, N842 N461, RECOVERY_TIME LIVE_WAN HEAP_GROWTH WRONG_STATUS"
    })
    void clusterFailsOnlyTheChecksOfKnownIssues(
            long seed, int utilizationPercent, Trigger trigger, String issueIds, String expectedFailures) {
        assertThat(measureOverload(seed, utilizationPercent, trigger).listFailedChecks())
                .map(Enum::name)
                .as("the failed checks, given %s", issueIds)
                .containsExactlyInAnyOrder(expectedFailures.split(" "));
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
