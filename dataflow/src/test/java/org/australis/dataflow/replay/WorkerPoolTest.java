package org.australis.dataflow.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.australis.core.config.ClusterConfig;
import org.australis.core.config.NodeRole;
import org.junit.jupiter.api.Test;

/** Each region has 8 nodes; the first four share one host, and the others another. */
class WorkerPoolTest {
    private static final ClusterConfig CONFIG = createConfig(12);

    @Test
    void eachRegionHasTwoWorkersOnDifferentHosts() {
        WorkerPool pool = WorkerPool.selectPool(CONFIG, Map.of(), Set.of());

        assertThat(pool.workers()).hasSize(24);
        assertThat(listWorkers(pool, "r0")).containsExactly("r0-n6", "r0-n3");
        assertThat(listWorkers(pool, "r1")).containsExactly("r1-n7", "r1-n3");
    }

    @Test
    void singleRegionHasMoreWorkers() {
        assertThat(WorkerPool.selectPool(createConfig(1), Map.of(), Set.of()).workers())
                .hasSize(8);
    }

    @Test
    void idleNodesPrecedeAnotherHost() {
        WorkerPool pool =
                WorkerPool.selectPool(CONFIG, Map.of("r1-n7", 3), Set.of("r1-n0", "r1-n1", "r1-n2", "r1-n3", "r1-n7"));

        assertThat(listWorkers(pool, "r1")).containsExactly("r1-n6", "r1-n5");
    }

    @Test
    void poolHasEveryDedicatedWorkerAndNoNodeWithoutTheRole() {
        ClusterConfig config = CONFIG.mapNodes(node -> node.name().matches("r1-n[0-2]")
                ? node.withRoles(NodeRole.WORKER)
                : node.withRoles(NodeRole.INGEST, NodeRole.QUERY));

        assertThat(WorkerPool.selectPool(config, Map.of(), Set.of()).workers())
                .extracting(ClusterConfig.Node::name)
                .containsExactlyInAnyOrder("r1-n0", "r1-n1", "r1-n2");
    }

    @Test
    void clusterWithoutTheRoleHasThePoolOfOneWithoutRoles() {
        ClusterConfig config = CONFIG.mapNodes(node -> node.withRoles(NodeRole.INGEST, NodeRole.QUERY));

        assertThat(WorkerPool.selectPool(config, Map.of(), Set.of()).workers()).hasSize(24);
    }

    private static List<String> listWorkers(WorkerPool pool, String region) {
        return pool.workers().stream()
                .filter(node -> node.region().equals(region))
                .map(ClusterConfig.Node::name)
                .toList();
    }

    private static ClusterConfig createConfig(int regionCount) {
        List<ClusterConfig.Node> nodes = IntStream.range(0, 8 * regionCount)
                .mapToObj(index -> new ClusterConfig.Node(
                        "r" + index / 8 + "-n" + index % 8, "r" + index / 8, "host" + index / 4, 0, ""))
                .toList();
        return new ClusterConfig(nodes, List.of("r0-n7"), Map.of());
    }
}
