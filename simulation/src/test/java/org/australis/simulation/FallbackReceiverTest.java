package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.Scenarios.assertStableAndCurrent;
import static org.australis.simulation.Scenarios.getNode;
import static org.australis.simulation.Scenarios.listTentativeSites;

import java.util.List;
import org.australis.catalog.metadata.PartitionId;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Region r3, whose sites are 4 and 5, is cut off and loses both of its ingest members. */
class FallbackReceiverTest {
    private static final Topology TOPOLOGY = new Topology(3, 5, 2);
    private static final PartitionId PARTITION = new PartitionId("events", "r3");

    @ParameterizedTest
    @ValueSource(strings = {"regions = 'r1,r3'", "regions = 'r1,r2'", "regions = 'r1,r3', placement = 'staged'"})
    void otherNodeServesTheLiveInput(String options) {
        QuerySpec query = QuerySpec.of(QueryTemplate.ALL_EVENTS, options);
        Simulation simulation = new Simulation(1, TOPOLOGY, List.of(query));
        List<String> members = listHomeMembers(simulation);
        simulation.getNetwork().isolate("r3");
        simulation.runFor(10 * SECOND);
        assertThat(listFallbackReceivers(simulation, members)).isEmpty();

        members.forEach(node -> getNode(simulation, node).kill());
        simulation.runFor(5 * SECOND);

        assertLiveRows(simulation, query);
        assertThat(listFallbackReceivers(simulation, members)).hasSize(1);
        simulation.verify();
        simulation.runFor(35 * SECOND);
        assertThat(listFallbackReceivers(simulation, members)).isEmpty();
    }

    @Test
    void nextCandidateReplacesAKilledReceiver() {
        QuerySpec query = QuerySpec.of(QueryTemplate.ALL_EVENTS, "regions = 'r1,r2'");
        Simulation simulation = new Simulation(2, TOPOLOGY, List.of(query));
        List<String> members = listHomeMembers(simulation);
        simulation.getNetwork().isolate("r3");
        members.forEach(node -> getNode(simulation, node).kill());
        simulation.runFor(10 * SECOND);

        getNode(simulation, listFallbackReceivers(simulation, members).getFirst())
                .kill();
        simulation.runFor(5 * SECOND);

        assertLiveRows(simulation, query);
        simulation.verify();
    }

    @Test
    void memberThatReturnsWithAnEmptyDiskDoesNotEndTheFallback() {
        QuerySpec query = QuerySpec.of(QueryTemplate.ALL_EVENTS, "regions = 'r1,r2'");
        Simulation simulation = new Simulation(3, TOPOLOGY, List.of(query));
        List<String> members = listHomeMembers(simulation);
        simulation.getNetwork().isolate("r3");
        members.forEach(node -> getNode(simulation, node).kill());
        simulation.runFor(5 * SECOND);

        getNode(simulation, members.getFirst()).eraseDisk();
        getNode(simulation, members.getFirst()).restart();
        simulation.runFor(10 * SECOND);

        assertLiveRows(simulation, query);
        simulation.verify();
    }

    @Test
    void reachableRemoteMemberNeedsNoFallback() {
        Simulation simulation =
                new Simulation(4, TOPOLOGY, List.of(QuerySpec.of(QueryTemplate.ALL_EVENTS, "regions = 'r1,r2'")));
        List<String> members = listHomeMembers(simulation);

        members.forEach(node -> getNode(simulation, node).kill());
        simulation.runFor(20 * SECOND);

        assertStableAndCurrent(simulation);
        assertThat(simulation.getCluster().getConfig().listNodeNames("r3"))
                .allSatisfy(
                        node -> assertThat(hasReceiverFiles(simulation, node)).isFalse());
        simulation.verify();
    }

    private static void assertLiveRows(Simulation simulation, QuerySpec query) {
        long from = simulation.getEventTime();
        simulation.runFor(5 * SECOND);
        assertThat(listTentativeSites(simulation.getSubscriber(query, "r3"), from + 2 * SECOND, from + 3 * SECOND))
                .containsOnly(4, 5);
    }

    private static List<String> listHomeMembers(Simulation simulation) {
        return simulation.getCluster().listMembers(PARTITION.table(), "r3").stream()
                .filter(node -> node.startsWith("r3"))
                .toList();
    }

    private static List<String> listFallbackReceivers(Simulation simulation, List<String> members) {
        return simulation.getCluster().getConfig().listNodeNames("r3").stream()
                .filter(node -> !members.contains(node) && hasReceiverFiles(simulation, node))
                .toList();
    }

    private static boolean hasReceiverFiles(Simulation simulation, String node) {
        return getNode(simulation, node).getDisk().listFiles().stream()
                .anyMatch(path -> path.startsWith("ingest-fallback/"));
    }
}
