package org.australis.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** docs/simulation.md lists the budgets that other seeds exceed. */
class OverloadSimulationTest {
    @Test
    void clusterRecoversFromABurstWithinTheBudgetsOfTimeAndWork() {
        OverloadResult result = measureOverload(12, 70, Trigger.BURST);
        assertThat(result.listViolations()).isEmpty();
        assertThat(result.utilization()).isCloseTo(0.7, within(0.03));
        // If work took no time, the backlog of 18 s would end within a second.
        assertThat(result.getMeasurement(Budget.RECOVERY_TIME).value()).isGreaterThan(5);
    }

    @Test
    void queryWithAnUnboundedLookbackRecoversAlthoughTwoLanesExceedTheCapacity() {
        assertThat(measureOverload(51, 70, Trigger.SPLIT)
                        .getMeasurement(Budget.RECOVERY_TIME)
                        .isExceeded())
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"11, 70, DISK_STALL", "53, 70, RESTART", "9, 90, SLOW_CPU"})
    void clusterRecoversWithinEveryBudget(long seed, int utilizationPercent, Trigger trigger) {
        assertThat(measureOverload(seed, utilizationPercent, trigger).listViolations())
                .isEmpty();
    }

    @Test
    void saturatedClusterLosesNothingAnswersStatementsAndNamesTheOverload() {
        OverloadResult result = measureOverload(3, 150, Trigger.SLOW_CPU);
        assertThat(result.listViolations())
                .extracting(Budget.Measurement::budget)
                .isSubsetOf(Budget.SOURCE_RATE);
        assertThat(result.getMeasurement(Budget.HEAP_GROWTH).value()).isPositive();
        assertThat(result.getMeasurement(Budget.SOURCE_RATE).limit()).isCloseTo(1.1 / 1.5, within(1e-9));
    }

    private static OverloadResult measureOverload(long seed, int utilizationPercent, Trigger trigger) {
        return new OverloadSimulation(seed, utilizationPercent, List.of(trigger), _ -> {}).measureOverload();
    }
}
