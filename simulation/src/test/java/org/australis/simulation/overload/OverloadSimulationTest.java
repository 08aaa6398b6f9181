package org.australis.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** docs/simulation.md lists the seeds that miss a budget. */
class OverloadSimulationTest {
    @Test
    void clusterRecoversFromABurstWithinTheBudgets() {
        OverloadResult result = new OverloadSimulation(3, 70, _ -> {}).run();
        assertThat(result.listMissedBudgets()).isEmpty();
        assertThat(result.utilization()).isCloseTo(0.7, within(0.07));
        // If work took no time, the backlog of 26 s would end within a second.
        assertThat(result.recoveryNanos().orElseThrow()).isGreaterThan(5 * SECOND);
    }

    @Test
    void eachMissedBudgetIsNamed() {
        assertThat(new OverloadResult(0.7, false, OptionalLong.empty(), SECOND, 1.31, 1.31).listMissedBudgets())
                .containsExactly("stable before the trigger", "recovery time", "CPU", "WAN");
        assertThat(new OverloadResult(0.7, true, OptionalLong.of(SECOND + 1), SECOND, 1.3, 1.3).listMissedBudgets())
                .containsExactly("recovery time");
    }
}
