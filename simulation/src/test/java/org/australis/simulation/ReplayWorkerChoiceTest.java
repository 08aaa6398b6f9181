package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Capacities;
import org.australis.dataflow.step.WorkMeter;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

class ReplayWorkerChoiceTest {
    @Test
    void jobsAvoidIngestMembersAndLaterStagesWhileNodesAreIdle() {
        SimulatedWorld world = new SimulatedWorld(1);
        world.setCapacities(new Capacities(64, 4 << 20, 256, 32 << 20, 96 << 20, 1L << 30));
        Simulation simulation = new Simulation(
                world,
                new Topology(3, 16, 1),
                List.of(
                        QuerySpec.of(QueryTemplate.TUMBLE, "regions = 'r1,r3', parallelism = 1"),
                        QuerySpec.of(QueryTemplate.PIPELINE, "regions = 'r1,r3', placement = 'staged'")));
        simulation.getNetwork().isolate("r2");
        simulation.runFor(60 * SECOND);
        Set<String> workers = new TreeSet<>();
        for (ClusterConfig.Node node : simulation.getCluster().getConfig().nodes()) {
            simulation.getCluster().getNode(node.name()).setStepListener(step -> {
                if (step.purpose() == WorkMeter.Purpose.RECOMPUTATION) {
                    workers.add(node.name());
                }
            });
        }
        simulation.getNetwork().heal();
        world.runUntil(
                () -> simulation.getSubscribers().stream().allMatch(SubscriberHistory::isStableAndCurrent),
                20 * SECOND);

        CatalogSnapshot catalog = simulation.getCluster().getCatalog();
        Set<String> liveNodes = new TreeSet<>();
        catalog.list(PartitionEntry.KIND).forEach(partition -> liveNodes.addAll(partition.members()));
        catalog.list(QueryEntry.KIND).stream()
                .flatMap(query -> query.stages().stream())
                .forEach(stage -> stage.replicasByPartition().forEach(liveNodes::addAll));
        assertThat(workers).isNotEmpty().doesNotContainAnyElementsOf(liveNodes);
    }
}
