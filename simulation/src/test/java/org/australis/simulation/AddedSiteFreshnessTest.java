package org.australis.simulation;

import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ExpectedViolations.restrictFailure;

import java.util.List;
import org.australis.simulation.history.History;
import org.australis.simulation.invariant.Violation.Severity;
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
        verifyAdditionAfterClose();
    }

    /** The closed region's feed has ended, so the stage reopens its channels and has to fetch its lookback again. */
    @Test
    void rowsOfSeveralFragmentsStayFreshWhileASiteJoinsARegionWithOnlyClosedStreams() {
        verifyAdditionAfterClose("parallelism = 2");
    }

    private static void verifyAdditionAfterClose(String... options) {
        for (long seed = 1; seed <= 3; seed++) {
            Simulation simulation = startSimulation(seed, 5, options);
            simulation.getAdministrator().closeSite(4, false);
            simulation.runFor(5 * SECOND);

            restrictFailure(Severity.LATENESS, () -> addSitesAndVerify(simulation));
        }
    }

    private static Simulation startSimulation(long seed, int initialSiteCount, String... options) {
        SimulatedWorld world = new SimulatedWorld(seed);
        world.getNetwork().setDefaultRoundTrips(MILLISECOND, 120 * MILLISECOND);
        return new Simulation(
                world,
                Scenarios.THREE_REGIONS,
                List.of(
                        QuerySpec.of(QueryTemplate.LONG_HOP, options).withMaxDelay(1500 * MILLISECOND),
                        QuerySpec.of(QueryTemplate.TEMPORAL_JOIN, options)),
                initialSiteCount);
    }

    private static History addSitesAndVerify(Simulation simulation) {
        simulation.getSource(1).setSilent(true);
        simulation.runFor(20 * SECOND);
        simulation.addRemainingSites();
        simulation.runFor(15 * SECOND);
        return simulation.verify();
    }
}
