package org.australis.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.australis.simulation.invariant.Violation.Severity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
        OverloadResult result = measureOverload(51, 70, Trigger.SPLIT);
        assertThat(result.invariantViolation()).isNull();
        assertThat(result.getMeasurement(Budget.RECOVERY_TIME).isExceeded()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "2, 70, DISK_STALL",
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

    @Test
    @ExpectedToFail(value = "N460", withExceptions = AssertionError.class)
    void burstCostsAtMostThreeComputationsOfASpan() {
        assertCheckPasses(3, 70, Trigger.BURST, Budget.SPAN_COMPUTATIONS);
    }

    @Test
    @ExpectedToFail(value = "N460", withExceptions = AssertionError.class)
    void pauseCostsAtMostThreeComputationsOfASpan() {
        assertCheckPasses(1, 70, Trigger.PAUSE, Budget.SPAN_COMPUTATIONS);
    }

    @Test
    void splitCostsOneComputationPerAbsentRegion() {
        assertCheckPasses(51, 70, Trigger.SPLIT, Budget.SPAN_COMPUTATIONS);
    }

    @Test
    void queryOnOneCoreComputesASpanAtMostThreeTimes() {
        assertCheckPasses(4, 70, Trigger.AFFINITY, Budget.SPAN_COMPUTATIONS, Severity.WRONG_STATUS);
    }

    @Test
    void queryOnOneCoreIsNotStalled() {
        assertCheckPasses(4, 70, Trigger.AFFINITY, Severity.WRONG_STATUS, Budget.SPAN_COMPUTATIONS);
    }

    @Test
    @ExpectedToFail(value = "N461", withExceptions = AssertionError.class)
    void queryOnSlowCoresIsNotStalled() {
        assertCheckPasses(9, 70, Trigger.SLOW_CPU, Severity.WRONG_STATUS, Budget.SPAN_COMPUTATIONS);
    }

    @Test
    @ExpectedToFail(value = "N461", withExceptions = AssertionError.class)
    void queryOnSlowCoresAt90PercentIsNotStalled() {
        assertCheckPasses(9, 90, Trigger.SLOW_CPU, Severity.WRONG_STATUS, Budget.SPAN_COMPUTATIONS);
    }

    @Test
    void queryOnSlowCoresComputesASpanAtMostThreeTimes() {
        assertCheckPasses(9, 70, Trigger.SLOW_CPU, Budget.SPAN_COMPUTATIONS, Severity.WRONG_STATUS);
    }

    @Test
    void coldStartEndsWithinItsBound() {
        assertCheckPasses(
                7, 70, Trigger.COLD_START, Budget.RECOVERY_TIME, Budget.SPAN_COMPUTATIONS, Severity.WRONG_STATUS);
    }

    @Test
    void coldStartAt90PercentEndsWithinItsBound() {
        assertCheckPasses(
                7, 90, Trigger.COLD_START, Budget.RECOVERY_TIME, Budget.SPAN_COMPUTATIONS, Severity.WRONG_STATUS);
    }

    @Test
    @ExpectedToFail(value = "K19", withExceptions = AssertionError.class)
    void stableOutputAdvancesAfterARestartAt90Percent() {
        assertCheckPasses(8, 90, Trigger.RESTART, Severity.LONG_STALL, Budget.RECOVERY_TIME, Budget.HEAP_GROWTH);
    }

    /** The two excluded checks are K20, which {@link OverloadLatenessTest} shows with this seed. */
    @Test
    void saturatedClusterLosesNothingAnswersStatementsAndNamesTheOverload() {
        OverloadResult result = measureOverload(3, 150, Trigger.SLOW_CPU);
        assertThat(result.listFailedChecks()).isSubsetOf(Budget.SOURCE_RATE, Severity.LONG_STALL);
        assertThat(result.getMeasurement(Budget.HEAP_GROWTH).value()).isPositive();
        assertThat(result.getMeasurement(Budget.SOURCE_RATE).limit()).isCloseTo(1.1 / 1.5, within(1e-9));
    }

    /** Only {@code check} throws an {@link AssertionError}, so an expected failure hides nothing but {@code knownFailures}. */
    private static void assertCheckPasses(
            long seed, int utilizationPercent, Trigger trigger, Enum<?> check, Enum<?>... knownFailures) {
        List<Enum<?>> failedChecks;
        try {
            failedChecks = measureOverload(seed, utilizationPercent, trigger).listFailedChecks();
            assertThat(failedChecks).filteredOn(failed -> !failed.equals(check)).isSubsetOf(List.of(knownFailures));
        } catch (AssertionError error) {
            throw new IllegalStateException("seed " + seed + " has an unknown failure", error);
        }
        assertThat(failedChecks).doesNotContain(check);
    }

    private static OverloadResult measureOverload(long seed, int utilizationPercent, Trigger trigger) {
        return new OverloadSimulation(seed, utilizationPercent, List.of(trigger), _ -> {}).measureOverload();
    }
}
