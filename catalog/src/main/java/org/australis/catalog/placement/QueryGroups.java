package org.australis.catalog.placement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.australis.core.config.ClusterConfig;
import org.australis.engine.plan.Placement;
import org.australis.engine.plan.QueryPlan;

/**
 * Queries of several fragments with the same bound, scan nodes and shape form a group, and run on the same nodes until one of those is full. Their
 * segments of one tick then share a frame and a wake-up at every hop.
 */
final class QueryGroups {
    /** About 20 queries that read every region, in the units of {@link NodeLoads}. */
    private static final double MAX_NODE_LOAD = 76;

    /** @param isScattered whether the second stage leaves the region of the first */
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
        boolean isScattered = replicasByStage.stream()
                        .limit(2)
                        .map(partitions ->
                                config.findRegion(partitions.getFirst().getFirst()))
                        .distinct()
                        .count()
                > 1;
        newestReplicasByKey.put(createKey(maxDelayNanos, plan, nodesByScan, isScattered), replicasByStage);
    }

    /** Returns the replicas of each partition of each stage of the group that a query joins, or an empty list. */
    List<List<List<String>>> findGroup(
            PlacementOptions options, QueryPlan plan, List<List<String>> nodesByScan, NodeLoads loads) {
        boolean isScattered =
                options.placement() == Placement.SCATTERED && plan.stages().size() > 1;
        List<List<List<String>>> group = newestReplicasByKey.getOrDefault(
                createKey(options.maxDelayNanos(), plan, nodesByScan, isScattered), List.of());
        for (int stage = 0; stage < group.size(); stage++) {
            double maxLoad = MAX_NODE_LOAD
                    - NodeLoads.estimateFragmentLoad(plan, plan.stages().get(stage));
            if (group.get(stage).stream().flatMap(List::stream).anyMatch(node -> loads.getLoad(node) > maxLoad)) {
                return List.of();
            }
        }
        return group;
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
