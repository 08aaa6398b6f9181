package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.core.io.Capacities;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

/** Corrections on nodes whose low-priority threads wait long for a core. */
class SaturatedReplayTest {
    @Test
    void fewRowsAreCorrectedInFewJobs() {
        SimulatedWorld world = new SimulatedWorld(1);
        world.setCapacities(new Capacities(16_384, 4 << 20, 64 << 10, 32 << 20, 96 << 20, 256 << 20));
        Simulation simulation = new Simulation(
                world,
                new Topology(3, 1, 1),
                List.of(QuerySpec.of(QueryTemplate.TUMBLE, "regions = 'r1,r3', parallelism = 1")));
        simulation.getNetwork().isolate("r2");
        simulation.runFor(180 * SECOND);
        simulation
                .getCluster()
                .getConfig()
                .nodes()
                .forEach(node -> world.getProcess(node.name()).setWorkerSlowdown(140));
        simulation.getNetwork().heal();

        assertThat(world.tryRunUntil(
                        () -> simulation.getSubscribers().stream().allMatch(SubscriberHistory::isStableAndCurrent),
                        10 * SECOND))
                .isTrue();
        simulation.verify();
    }
}
