package org.australis.node.admin;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryEntry.StageAssignment;
import org.australis.core.AustralisException;
import org.australis.engine.plan.QueryPlan;

/**
 * Bounds the files, sessions and buffers of the feeds between stages. Each pair of a producing and a consuming partition has one at
 * every replica of both. See journal/bugs/N2093-high-parallelism-stops-nodes.md.
 */
final class FeedLimit {
    private static final int MAX_FEEDS_PER_NODE = 2_048;

    private FeedLimit() {}

    /** Throws LIMIT_EXCEEDED if {@code plan} on {@code stages} adds feeds to a node that then has too many. The version of query {@code name} that it replaces does not count, so both can briefly have up to twice the limit. */
    static void checkQuery(String name, QueryPlan plan, List<StageAssignment> stages, CatalogSnapshot snapshot) {
        Map<String, Integer> countsByNode = countFeeds(plan, stages);
        if (countsByNode.isEmpty()) {
            return;
        }
        for (QueryEntry query : snapshot.list(QueryEntry.KIND)) {
            if (query.holdsInput() && !query.name().equals(name)) {
                countFeeds(query.plan(), query.stages())
                        .forEach((node, count) -> countsByNode.computeIfPresent(node, (_, total) -> total + count));
            }
        }
        countsByNode.forEach((node, count) -> {
            if (count > MAX_FEEDS_PER_NODE) {
                throw new AustralisException(
                        AustralisException.Code.LIMIT_EXCEEDED,
                        "node " + node + " would have " + count + " feeds between stages, one for each pair of"
                                + " their partitions; the limit is " + MAX_FEEDS_PER_NODE
                                + "; lower the option parallelism, drop queries or add nodes");
            }
        });
    }

    private static Map<String, Integer> countFeeds(QueryPlan plan, List<StageAssignment> stages) {
        Map<String, Integer> countsByNode = new TreeMap<>();
        for (int stage = 0; stage < stages.size(); stage++) {
            for (QueryPlan.StageInput input : plan.stages().get(stage).inputs()) {
                if (!input.scan()) {
                    addFeeds(countsByNode, stages.get(stage), stages.get(input.index()));
                    addFeeds(countsByNode, stages.get(input.index()), stages.get(stage));
                }
            }
        }
        return countsByNode;
    }

    /** Adds a feed for each partition of {@code neighbor} to each replica of {@code stage}. */
    private static void addFeeds(Map<String, Integer> countsByNode, StageAssignment stage, StageAssignment neighbor) {
        int feedCount = neighbor.replicasByPartition().size();
        stage.replicasByPartition()
                .forEach(replicas -> replicas.forEach(node -> countsByNode.merge(node, feedCount, Integer::sum)));
    }
}
