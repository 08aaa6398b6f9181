package org.australis.catalog.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.catalog.placement.PlacementFixture.createOptions;
import static org.australis.catalog.placement.PlacementFixture.createPlan;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.core.config.ClusterConfig;
import org.australis.core.config.NodeRole;
import org.australis.engine.plan.Placement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CapacityPlacementTest {
    @ParameterizedTest
    @CsvSource({"256, 1, 42", "256, 8, 42", "4096, 1, 48", "4096, 2, 96", "4096, 64, 192", "128, 2, 21"})
    void heapAndCoresLimitTheHeadsOfANode(int heapMib, int coreCount, int expectedHeadCount) {
        PlacementFixture fixture = new PlacementFixture(1, 3, node -> node.withCapacity(heapMib, coreCount));
        Map<String, Long> headCounts = countHeads(fixture, expectedHeadCount + 1, createOptions(1));
        assertThat(headCounts.values()).containsExactlyInAnyOrder((long) expectedHeadCount, 1L);
    }

    @Test
    void fullNodesOfDifferentSizesShareFurtherHeadsByCapacity() {
        PlacementFixture fixture = new PlacementFixture(
                1, 2, node -> node.name().endsWith("1") ? node.withCapacity(4096, 1) : node.withCapacity(4096, 4));
        assertThat(countHeads(fixture, 1000, createOptions(1)).get("r01-n01")).isBetween(190L, 210L);
    }

    @Test
    void chainsUseOnlyQueryNodesAndTheirRegions() {
        Set<String> queryNodes = Set.of("r02-n02", "r05-n01", "r05-n03");
        PlacementFixture fixture = new PlacementFixture(
                6, 3, node -> node.withRoles(queryNodes.contains(node.name()) ? NodeRole.QUERY : NodeRole.INGEST));
        assertThat(countHeads(fixture, 200, createOptions(2)).keySet()).isEqualTo(queryNodes);
    }

    @Test
    void faultToleranceAndNamedRegionsOverrideRoles() {
        PlacementFixture fixture = new PlacementFixture(
                2, 2, node -> node.withRoles(node.region().equals("r01") ? NodeRole.QUERY : NodeRole.WORKER));
        assertThat(countHeads(fixture, 1, createOptions(2)).keySet())
                .map(fixture.config::findRegion)
                .containsExactly("r01", "r02");
        assertThat(countHeads(fixture, 1, createOptions(1, "r02")).keySet())
                .map(fixture.config::findRegion)
                .containsExactly("r02");
    }

    @Test
    void replicasShareNoHost() {
        PlacementFixture fixture = new PlacementFixture(1, 4, CapacityPlacementTest::assignOneOfTwoHosts);
        QueryPlacer placer = fixture.createPlacer();
        for (int index = 0; index < 100; index++) {
            assertThat(fixture.placeQuery(placer, createPlan(2, 1, null), createOptions(Placement.STAGED))
                            .stages())
                    .allSatisfy(stage -> assertThat(stage.replicasByPartition().getFirst())
                            .map(fixture.config::findHost)
                            .doesNotHaveDuplicates());
        }
    }

    @Test
    void secondGroupStartsOnTheOtherHost() {
        PlacementFixture fixture = new PlacementFixture(1, 4, CapacityPlacementTest::assignOneOfTwoHosts);
        assertThat(countHeads(fixture, 60, createOptions(1)).keySet())
                .map(fixture.config::findHost)
                .containsExactlyInAnyOrder("a", "b");
    }

    private static ClusterConfig.Node assignOneOfTwoHosts(ClusterConfig.Node node) {
        return new ClusterConfig.Node(node.name(), node.region(), node.name().matches(".*[12]") ? "a" : "b", 0, "");
    }

    private static Map<String, Long> countHeads(PlacementFixture fixture, int queryCount, PlacementOptions options) {
        QueryPlacer placer = fixture.createPlacer();
        return IntStream.range(0, queryCount)
                .mapToObj(_ -> fixture.placeQuery(placer, createPlan(1, 1, null), options))
                .flatMap(assignment -> assignment.stages().getFirst().replicasByPartition().getFirst().stream())
                .collect(Collectors.groupingBy(node -> node, TreeMap::new, Collectors.counting()));
    }
}
