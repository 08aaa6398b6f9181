package org.australis.catalog.placement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.core.config.ClusterConfig;
import org.australis.engine.plan.Placement;
import org.australis.engine.plan.QueryPlan;

/**
 * Queries of several fragments with the same bound, scan nodes and shape form a group, and run on the same nodes while their heads can join each other. Their
 * segments of one tick then share a frame and a wake-up at every hop.
 */
final class QueryGroups {
    /** @param isScattered whether every stage leaves the region of its producers */
    private record Key(long maxDelayNanos, Set<String> scanNodes, List<Integer> partitionCounts, boolean isScattered) {}

    private final ClusterConfig config;
    private final Map<Key, List<List<List<String>>>> newestReplicasByKey = new HashMap<>();

    QueryGroups(ClusterConfig config) {
        this.config = config;
    }

    /** Returns false for a plan that {@link HeadGroups} places. */
    static boolean appliesTo(QueryPlan plan) {
        return plan.stages().size() > 1;
    }

    /** Call it in the order in which the queries were created. */
    void addQuery(
            long maxDelayNanos,
            QueryPlan plan,
            List<List<String>> nodesByScan,
            List<List<List<String>>> replicasByStage) {
        List<String> regions = replicasByStage.stream()
                .map(partitions -> config.findRegion(partitions.getFirst().getFirst()))
                .toList();
        boolean isScattered = regions.size() > 1
                && IntStream.range(1, regions.size())
                        .allMatch(stage -> plan.stages().get(stage).inputs().stream()
                                .noneMatch(input -> !input.scan()
                                        && regions.get(input.index()).equals(regions.get(stage))));
        newestReplicasByKey.put(createKey(maxDelayNanos, plan, nodesByScan, isScattered), replicasByStage);
    }

    /** Returns the replicas of each partition of each stage of the group that a query joins, or an empty list. */
    List<List<List<String>>> findGroup(
            PlacementOptions options, QueryPlan plan, List<List<String>> nodesByScan, NodeLoads loads) {
        boolean isScattered =
                options.placement() == Placement.SCATTERED && plan.stages().size() > 1;
        List<List<List<String>>> group = newestReplicasByKey.getOrDefault(
                createKey(options.maxDelayNanos(), plan, nodesByScan, isScattered), List.of());
        boolean isFull = group.stream()
                .limit(1)
                .flatMap(List::stream)
                .flatMap(List::stream)
                .anyMatch(node -> !loads.getHeads().canJoinGroup(node, plan));
        return isFull ? List.of() : group;
    }

    private static Key createKey(
            long maxDelayNanos, QueryPlan plan, List<List<String>> nodesByScan, boolean isScattered) {
        return new Key(
                maxDelayNanos,
                nodesByScan.stream().flatMap(List::stream).collect(Collectors.toSet()),
                plan.stages().stream().map(QueryPlan.Stage::partitionCount).toList(),
                isScattered);
    }
}
