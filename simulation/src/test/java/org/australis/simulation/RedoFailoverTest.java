package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Capacities;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The replica that redoes a backlog for its peer fails in the middle of a correction. */
class RedoFailoverTest {
    @ParameterizedTest
    @EnumSource(names = {"HOP", "LAG_AND_ROWS"})
    void correctionContinuesWhereItsReplicaFailed(QueryTemplate template) {
        QuerySpec query = QuerySpec.of(template, "regions = 'r1,r3'");
        SimulatedWorld world = new SimulatedWorld(1);
        world.setCapacities(new Capacities(16, 4 << 20, 256, 32 << 20, 96 << 20, 1L << 30));
        Simulation simulation = new Simulation(world, new Topology(3, 3, 1), List.of(query));
        simulation.getNetwork().isolate("r2");
        simulation.runFor(60 * SECOND);
        List<String> replicas = simulation.getCluster().listReplicas(query.name(), -1);
        // Any node can run a replay job.
        List<ClusterConfig.Node> nodes = simulation.getCluster().getConfig().nodes();
        nodes.forEach(node -> world.getProcess(node.name()).setMaxStepNanos(SECOND / 10));
        simulation.getNetwork().heal();
        SubscriberHistory subscriber = simulation.getSubscriber(query, "r1");
        long splitFrontier = subscriber.getStableFrontier();
        world.runUntil(() -> subscriber.getStableFrontier() > splitFrontier + 3 * SECOND, 9 * SECOND);
        long requiredFrontier = subscriber.getStableFrontier() + 5 * SECOND;
        assertThat(subscriber.isStableAndCurrent())
                .as("whether the correction has ended")
                .isFalse();
        String redoingNode = Collections.max(
                replicas,
                Comparator.comparingLong(node -> simulation
                        .getCluster()
                        .getNode(node)
                        .listFragmentStatuses()
                        .getFirst()
                        .stableFrontier()));

        world.getProcess(redoingNode).kill();

        assertThat(world.tryRunUntil(() -> subscriber.getStableFrontier() > requiredFrontier, 10 * SECOND))
                .isTrue();
        nodes.forEach(node -> world.getProcess(node.name()).setMaxStepNanos(0));
        simulation.verify();
    }
}
