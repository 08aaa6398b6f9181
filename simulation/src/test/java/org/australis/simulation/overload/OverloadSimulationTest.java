package org.australis.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;

/** docs/simulation.md lists the budgets that seeds exceed. */
class OverloadSimulationTest {
    @Test
    void clusterRecoversFromABurstWithinTheBudgetsOfTimeAndWork() {
        OverloadResult result = new OverloadSimulation(12, 70, List.of(Trigger.BURST), _ -> {}).measureOverload();
        assertThat(result.listViolations())
                .extracting(Budget.Measurement::budget)
                .doesNotContain(Budget.HEALTHY_OUTPUT, Budget.RECOVERY_TIME, Budget.LIVE_CPU, Budget.LIVE_WAN);
        assertThat(result.utilization()).isCloseTo(0.7, within(0.03));
        // If work took no time, the backlog of 18 s would end within a second.
        assertThat(result.getMeasurement(Budget.RECOVERY_TIME).value()).isGreaterThan(5);
    }

    @Test
    void saturatedClusterLosesNothingAndAnswersStatements() {
        OverloadResult result = new OverloadSimulation(3, 150, List.of(Trigger.values()), _ -> {}).measureOverload();
        assertThat(result.listViolations())
                .extracting(Budget.Measurement::budget)
                .doesNotContain(Budget.ANSWER_TIME, Budget.HEAP_GROWTH);
        assertThat(result.getMeasurement(Budget.HEAP_GROWTH).value()).isPositive();
        assertThat(result.getMeasurement(Budget.SOURCE_RATE).limit()).isCloseTo(1.1 / 1.5, within(1e-9));
    }
}
