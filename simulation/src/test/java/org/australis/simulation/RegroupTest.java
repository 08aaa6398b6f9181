package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.Map;
import org.australis.catalog.metadata.DisplacementEntry;
import org.australis.core.config.ClusterConfig;
import org.australis.core.config.NodeRole;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;

class RegroupTest {
    private static final QuerySpec PINNED = QuerySpec.of(QueryTemplate.HOP, "regions = 'r1,r2'");
    private static final List<QuerySpec> QUERIES = List.of(Scenarios.EVENTS, Scenarios.TUMBLE, PINNED);

    private final Simulation simulation = new Simulation(1, new Topology(3, 1, 1), QUERIES);
    private final SimulatedCluster cluster = simulation.getCluster();

    @Test
    void unchangedClusterMovesNothing() {
        assertThat(listPendingQueries()).isEmpty();
    }

    @Test
    void queriesMoveToNodesThatJoinedWithoutARestartOfTheOthers() {
        List<String> oldNodes = cluster.getConfig().nodes().stream()
                .map(ClusterConfig.Node::name)
                .toList();
        List<String> newNodes = List.of("r2-n2", "r3-n2");
        ClusterConfig grown = new Topology(3, 2, 1)
                .createConfig()
                .mapNodes(node -> node.withRoles(newNodes.contains(node.name()) ? NodeRole.QUERY : NodeRole.INGEST));
        cluster.setConfig(new ClusterConfig(
                grown.nodes().stream()
                        .filter(node -> !node.name().equals("r1-n2"))
                        .toList(),
                grown.catalogVoters(),
                Map.of()));
        oldNodes.forEach(node -> cluster.getEndpoint(node).messenger().adoptNodes(cluster.getConfig()));
        newNodes.forEach(cluster::startNode);
        simulation.runFor(2 * SECOND);

        for (int round = 0; round < 20 && !listPendingQueries().isEmpty(); round++) {
            simulation.runFor(5 * SECOND);
        }
        assertThat(listPendingQueries()).isEmpty();
        assertThat(cluster.listReplicas(Scenarios.EVENTS.name(), 0)).containsExactlyInAnyOrderElementsOf(newNodes);
        assertThat(cluster.listReplicas(Scenarios.TUMBLE.name(), 0)).containsExactlyInAnyOrderElementsOf(newNodes);
        assertThat(cluster.listReplicas(PINNED.name(), 0)).containsExactly("r1-n1", "r2-n2");
        assertThat(cluster.getCatalog().list(DisplacementEntry.KIND)).isEmpty();
        simulation.verify();
    }

    private List<String> listPendingQueries() {
        return cluster.await(cluster.getAdmin().regroupQueries()).pendingQueries();
    }
}
