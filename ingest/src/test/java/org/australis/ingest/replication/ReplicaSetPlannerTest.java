package org.australis.ingest.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.InMemoryCatalog;
import org.australis.catalog.placement.RegionTopology;
import org.australis.core.config.ClusterConfig;
import org.australis.core.config.NodeRole;
import org.junit.jupiter.api.Test;

class ReplicaSetPlannerTest {
    private final CatalogSnapshot snapshot = new InMemoryCatalog().getSnapshot();

    @Test
    void membersHaveTheIngestRoleAndShareNoHost() {
        ReplicaSetPlanner planner = createPlanner(
                createNode("query", "r01", "a").withRoles(NodeRole.QUERY),
                createNode("a1", "r01", "a"),
                createNode("a2", "r01", "A"),
                createNode("b1", "r01", "b").withRoles(NodeRole.INGEST),
                createNode("worker", "r02", "c").withRoles(NodeRole.WORKER),
                createNode("c1", "r02", "c"));
        assertThat(planner.selectMembers("r01", planner.listCandidates("r01", false)))
                .containsExactly("a1", "b1", "c1");
    }

    @Test
    void newMemberAvoidsTheHostOfTheRemainingOne() {
        ReplicaSetPlanner planner =
                createPlanner(createNode("a1", "r01", "a"), createNode("a2", "r01", "a"), createNode("b1", "r01", "b"));
        assertThat(planner.listCandidates("r01", false, List.of("a2"))).startsWith("b1");
    }

    @Test
    void nodesWithoutTheRoleCompleteASet() {
        ReplicaSetPlanner planner =
                createPlanner(createNode("query", "r01", "a").withRoles(NodeRole.QUERY), createNode("a1", "r01", "a"));
        assertThat(planner.selectMembers("r01", planner.listCandidates("r01", false)))
                .containsExactly("a1", "query");
    }

    private ReplicaSetPlanner createPlanner(ClusterConfig.Node... nodes) {
        ClusterConfig config = new ClusterConfig(List.of(nodes), List.of(), Map.of());
        return new ReplicaSetPlanner(config, new RegionTopology(config, snapshot), snapshot, "t");
    }

    private static ClusterConfig.Node createNode(String name, String region, String host) {
        return new ClusterConfig.Node(name, region, host, 0, "");
    }
}
