package org.australis.simulation;

import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OneWaySplitTest {
    /**
     * The other side's replica sends until its session times out. Its last spans lack less than the local replica's, which follow
     * at the deadline, but only those have the input of r3.
     */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7})
    void stageDeliversTheReachableInputWhenTheOtherSideFallsSilent(long seed) {
        SimulatedWorld world = new SimulatedWorld(seed);
        world.getNetwork().setDefaultRoundTrips(MILLISECOND, 20 * MILLISECOND);
        Simulation simulation = new Simulation(
                world,
                new Topology(3, 3, 2),
                List.of(
                        QuerySpec.of(QueryTemplate.SESSION, "placement = 'staged'", "regions = 'r2,r3'"),
                        QuerySpec.of(QueryTemplate.TUMBLE, "parallelism = 3", "regions = 'r2,r3'")));
        simulation.runFor(2 * SECOND + seed * 37 * MILLISECOND);
        simulation.getNetwork().splitOneWay(List.of("r3"), List.of("r1", "r2"));
        simulation.runFor(9 * SECOND);

        simulation.verify();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void chainAcrossRegionsKeepsEveryInvariantWhileOneSideFallsSilent(long seed) {
        Simulation simulation = new Simulation(
                seed,
                new Topology(4, 2, 1),
                List.of(
                        QuerySpec.of(QueryTemplate.SESSION, "placement = 'scattered'"),
                        QuerySpec.of(QueryTemplate.LONG_FRAME_CHAIN, "placement = 'scattered'")));
        simulation.runFor(2 * SECOND + seed * 37 * MILLISECOND);
        simulation.getNetwork().splitOneWay(List.of("r3", "r4"), List.of("r1", "r2"));
        simulation.runFor(9 * SECOND);

        simulation.verify();
    }
}
