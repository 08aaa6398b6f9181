package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.simulation.invariant.Violation;
import org.australis.simulation.invariant.ViolationError;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sites are added while another is silent, so the query's output is tentative. Sites 4 and 5 are in r3. */
class AddedSiteFreshnessTest {
    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void rowsStayFreshWhileSitesJoinANewOrExistingRegion(int initialSiteCount) {
        for (long seed = 1; seed <= 2; seed++) {
            addSitesAndVerify(startSimulation(seed, initialSiteCount));
        }
    }

    @Test
    void rowsStayFreshWhileASiteJoinsARegionWithOnlyClosedStreams() {
        for (long seed = 1; seed <= 3; seed++) {
            Simulation simulation = startSimulation(seed, 5);
            simulation.getAdministrator().closeSite(4, false);
            simulation.runFor(5 * SECOND);

            Throwable failure = catchThrowable(() -> addSitesAndVerify(simulation));

            if (failure != null && ViolationError.findSeverity(failure) != Violation.Severity.LATENESS) {
                throw new IllegalStateException("only lateness is an expected failure", failure);
            }
            assertThat(failure).isNull();
        }
    }

    private static Simulation startSimulation(long seed, int initialSiteCount) {
        SimulatedWorld world = new SimulatedWorld(seed);
        world.getNetwork().setDefaultRoundTrips(MILLISECOND, 120 * MILLISECOND);
        return new Simulation(
                world,
                Scenarios.THREE_REGIONS,
                List.of(
                        QuerySpec.of(QueryTemplate.LONG_HOP).withMaxDelay(1500 * MILLISECOND),
                        QuerySpec.of(QueryTemplate.TEMPORAL_JOIN)),
                initialSiteCount);
    }

    private static void addSitesAndVerify(Simulation simulation) {
        simulation.getSource(1).setSilent(true);
        simulation.runFor(20 * SECOND);
        simulation.addRemainingSites();
        simulation.runFor(15 * SECOND);
        simulation.verify();
    }
}
