package org.australis.catalog.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.australis.catalog.placement.PlacementFixture.createOptions;
import static org.australis.catalog.placement.PlacementFixture.createPlan;
import static org.australis.core.time.Timestamps.MILLISECOND;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.placement.QueryPlacer.Assignment;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Schema;
import org.australis.core.value.Durations;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.Placement;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.australis.engine.plan.ScalarFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class QueryPlacerTest {
    /** Selects the one stream of region r05. */
    private static final Expression SITE_PREDICATE = new Expression.Call(
            ScalarFunction.EQUAL,
            List.of(new Expression.ColumnReference(1, DataType.INT), new Expression.Literal("4", DataType.INT)),
            DataType.BOOLEAN);

    private final PlacementFixture ring = new PlacementFixture(12, 3);

    @ParameterizedTest
    @CsvSource({"FUSED, 1", "FUSED, 2", "STAGED, 8", "SCATTERED, 8"})
    void replicasOfEveryStageAreOppositeAndChainsShareNoRegion(Placement placement, int stageCount) {
        QueryPlacer placer = ring.createPlacer();
        for (int query = 0; query < 30; query++) {
            Assignment assignment = ring.placeQuery(placer, createPlan(stageCount, 1, null), createOptions(placement));
            List<Integer> firstRegions = listRegionIndexes(assignment, 0);
            List<Integer> secondRegions = listRegionIndexes(assignment, 1);
            assertThat(firstRegions).doesNotContainAnyElementsOf(secondRegions);
            for (int stage = 0; stage < stageCount; stage++) {
                assertThat(Math.abs(firstRegions.get(stage) - secondRegions.get(stage)))
                        .isEqualTo(6);
                if (placement == Placement.SCATTERED && stage > 0) {
                    assertThat(Math.floorMod(firstRegions.get(stage) - firstRegions.get(stage - 1), 12))
                            .isIn(1, 2, 3, 9, 10, 11);
                }
            }
            if (placement != Placement.FUSED) {
                assertThat(listNodes(assignment, 0)).doesNotHaveDuplicates();
                assertThat(listNodes(assignment, 1)).doesNotHaveDuplicates();
            }
        }
    }

    @Test
    void deadlinesRiseAlongTheChainByTheWorstOneWayDelay() {
        Assignment assignment =
                ring.placeQuery(ring.createPlacer(), createPlan(4, 1, null), createOptions(Placement.STAGED));
        // Three stages fill a region. With jitter, one way is 138 ms to the opposite region and 113 ms to its
        // neighbour.
        assertThat(assignment.stages().stream().map(stage -> stage.deadlineNanos() / MILLISECOND))
                .containsExactly(1962L - 153 - 2 * 178, 1962L - 153 - 178, 1962L - 153, 3000L - 900 - 138);
        assertThat(assignment.scans().getFirst().deadlineNanos())
                .isEqualTo(assignment.stages().getFirst().deadlineNanos());
    }

    @Test
    void regionalQueryHasAChainInItsRegionAndTheOtherNearOnlyIfItsBoundIsTight() {
        QueryPlan plan = createPlan(1, 1, SITE_PREDICATE);
        Assignment tight = ring.placeQuery(ring.createPlacer(), plan, createOptions(Placement.FUSED, 1000));
        assertThat(listRegionIndexes(tight, 0)).containsExactly(4);
        assertThat(listRegionIndexes(tight, 1).getFirst()).isIn(3, 5);
        assertThat(tight.scans().getFirst().deadlineNanos()).isGreaterThan(450 * MILLISECOND);

        Assignment loose = ring.placeQuery(ring.createPlacer(), plan, createOptions(Placement.FUSED, 3000));
        assertThat(listRegionIndexes(loose, 0)).containsExactly(4);
        assertThat(listRegionIndexes(loose, 1)).containsExactly(10);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "8, false", "8, true"})
    void refusalNamesTheSmallestFeasibleBound(int stageCount, boolean regional) {
        QueryPlan plan = createPlan(stageCount, 1, regional ? SITE_PREDICATE : null);
        Function<Long, Assignment> placeWithBound =
                millis -> ring.placeQuery(ring.createPlacer(), plan, createOptions(Placement.STAGED, millis));
        String message = catchThrowable(() -> placeWithBound.apply(100L)).getMessage();
        long smallestMillis = Durations.parseDuration(message.replaceAll(".*can meet is '(.*)'", "$1")) / MILLISECOND;
        assertThat(placeWithBound.apply(smallestMillis).scans().getFirst().deadlineNanos())
                .isGreaterThan(150 * MILLISECOND);
        assertThatThrownBy(() -> placeWithBound.apply(smallestMillis - 10)).hasMessageContaining("smallest max_delay");
    }

    @Test
    void regionsOptionFixesTheChains() {
        Assignment assignment =
                ring.placeQuery(ring.createPlacer(), createPlan(2, 1, null), createOptions(3, "r02", "r03"));
        assertThat(listRegionIndexes(assignment, 0)).containsOnly(1);
        assertThat(listRegionIndexes(assignment, 1)).containsOnly(2);
        assertThat(listRegionIndexes(assignment, 2)).isSubsetOf(7, 8);
        assertThatThrownBy(() -> ring.placeQuery(ring.createPlacer(), createPlan(1, 1, null), createOptions(2, "mars")))
                .hasMessageContaining("'mars'");
    }

    @ParameterizedTest
    @EnumSource(names = {"STAGED", "SCATTERED"})
    void namedRegionHoldsAWholeChainThatHasMoreStagesThanItHasNodes(Placement placement) {
        Assignment assignment = ring.placeQuery(
                ring.createPlacer(),
                createPlan(8, 1, null),
                new PlacementOptions(3000 * MILLISECOND, 2, List.of("r01", "r07"), placement));
        assertThat(listNodes(assignment, 0)).containsOnly("r01-n01", "r01-n02", "r01-n03");
        assertThat(listNodes(assignment, 1)).containsOnly("r07-n01", "r07-n02", "r07-n03");
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 1", "1, 3, 1", "2, 1, 2", "3, 1, 2", "3, 3, 2"})
    void smallClusterUsesDifferentNodesAndRegionsWhereItCan(
            int regionCount, int nodesPerRegion, int expectedRegionCount) {
        PlacementFixture small = new PlacementFixture(regionCount, nodesPerRegion);
        for (Placement placement : Placement.values()) {
            for (QueryEntry.StageAssignment stage : small.placeQuery(
                            small.createPlacer(), createPlan(8, 2, null), createOptions(placement))
                    .stages()) {
                for (List<String> replicas : stage.replicasByPartition()) {
                    assertThat(replicas)
                            .hasSize(Math.min(2, regionCount * nodesPerRegion))
                            .doesNotHaveDuplicates();
                    assertThat(replicas.stream()
                                    .map(node -> small.config.getNode(node).region())
                                    .distinct())
                            .hasSize(expectedRegionCount);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 25})
    void similarHeadsFillFewNodesAndStagesUseTheOthers(int nodesPerRegion) {
        PlacementFixture fixture = new PlacementFixture(12, nodesPerRegion);
        QueryPlacer placer = fixture.createPlacer();
        Map<String, Integer> headCountsByNode = new TreeMap<>();
        Map<String, Integer> stageLoadsByNode = new TreeMap<>();
        Set<String> scanConsumers = new TreeSet<>();
        for (int query = 0; query < 200; query++) {
            boolean staged = query >= 170;
            Assignment assignment = fixture.placeQuery(
                    placer,
                    createPlan(staged ? 8 : 1, 1, null),
                    createOptions(staged ? Placement.STAGED : Placement.FUSED));
            scanConsumers.addAll(
                    assignment.stages().getFirst().replicasByPartition().getFirst());
            for (int stage = 0; stage < assignment.stages().size(); stage++) {
                for (String node :
                        assignment.stages().get(stage).replicasByPartition().getFirst()) {
                    (staged ? stageLoadsByNode : headCountsByNode).merge(node, 1, Integer::sum);
                }
            }
        }
        // A node has the memory for 42 such heads.
        assertThat(headCountsByNode.values()).hasSize(10).containsOnly(42, 170 % 42);
        assertThat(scanConsumers).hasSizeLessThanOrEqualTo(12);
        assertThat(Collections.max(stageLoadsByNode.values())).isLessThanOrEqualTo(42);
    }

    @Test
    void headsWithOtherConstrainedColumnsGetOtherNodes() {
        QueryPlacer placer = ring.createPlacer();
        QueryPlan unfiltered = createPlan(1, 1, null);
        QueryPlan.Scan scan = unfiltered.scans().getFirst();
        PlanNode filter = new PlanNode.Calc(scan.root(), SITE_PREDICATE, List.of(), Schema.of());
        QueryPlan filtered = new QueryPlan(
                unfiltered.schema(),
                List.of(new QueryPlan.Scan("t", null, filter, 0, List.of())),
                unfiltered.stages(),
                List.of(),
                0,
                0);

        List<String> nodes = Stream.of(unfiltered, filtered, unfiltered, filtered)
                .map(plan -> listNodes(ring.placeQuery(placer, plan, createOptions(2, "r01", "r07")), 0)
                        .getFirst())
                .toList();

        assertThat(nodes.subList(0, 2)).doesNotHaveDuplicates().isEqualTo(nodes.subList(2, 4));
    }

    @Test
    void headTakesTheWholeWait() {
        Assignment assignment =
                ring.placeQuery(ring.createPlacer(), createPlan(1, 1, null), createOptions(Placement.FUSED));
        assertThat(assignment.scans().getFirst().deadlineNanos())
                .isEqualTo(assignment.stages().getFirst().deadlineNanos())
                .isEqualTo((3000 - 900 - 138) * MILLISECOND);
    }

    @ParameterizedTest
    @EnumSource(names = {"STAGED", "SCATTERED"})
    void queriesOfOneBoundAndShapeShareTheirNodesUntilOneIsFull(Placement placement) {
        QueryPlacer placer = ring.createPlacer();
        QueryPlan plan = createPlan(8, 1, null);
        List<List<String>> nodesByQuery = IntStream.range(0, 43)
                .mapToObj(_ -> listNodes(ring.placeQuery(placer, plan, createOptions(placement)), 1))
                .toList();
        assertThat(nodesByQuery.subList(0, 42)).containsOnly(nodesByQuery.getFirst());
        assertThat(nodesByQuery.getLast().getFirst())
                .isNotEqualTo(nodesByQuery.getFirst().getFirst());
    }

    @Test
    void ingestMembersAndUnreachableNodesAreAvoided() {
        PartitionId id = new PartitionId("t", "r02");
        ring.catalog.put(
                PartitionEntry.KIND,
                id.toString(),
                new PartitionEntry(id, 1, List.of("r02-n01", "r02-n02", "r04-n01")));
        Assignment assignment =
                ring.placeQuery(ring.createPlacer("r04-n02"), createPlan(1, 1, null), createOptions(2, "r02", "r04"));
        assertThat(assignment.stages().getFirst().replicasByPartition().getFirst())
                .containsExactly("r02-n03", "r04-n03");
    }

    @ParameterizedTest
    @EnumSource(Placement.class)
    void reachabilityDecidesBeforeInputAndDistance(Placement placement) {
        List<String> regions = ring.config.listRegions();
        for (String first : regions) {
            for (String second : regions.subList(regions.indexOf(first) + 1, regions.size())) {
                List<String> liveNodes = List.of(first + "-n02", second + "-n03");
                QueryPlacer placer = ring.createPlacer(ring.config.nodes().stream()
                        .map(node -> node.name())
                        .filter(node -> !liveNodes.contains(node))
                        .toArray(String[]::new));
                assertThat(ring.placeQuery(placer, createPlan(3, 1, null), createOptions(placement, 10_000))
                                .stages())
                        .allSatisfy(
                                stage -> assertThat(stage.replicasByPartition().getFirst())
                                        .hasSameElementsAs(liveNodes));
            }
        }
    }

    private static List<String> listNodes(Assignment assignment, int chain) {
        return assignment.stages().stream()
                .map(stage -> stage.replicasByPartition().getFirst().get(chain))
                .toList();
    }

    private List<Integer> listRegionIndexes(Assignment assignment, int chain) {
        return listNodes(assignment, chain).stream()
                .map(node -> ring.config
                        .listRegions()
                        .indexOf(ring.config.getNode(node).region()))
                .toList();
    }
}
