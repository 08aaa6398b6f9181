package org.australis.dataflow.fallback;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.NodeEntry;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.config.ClusterConfig;
import org.australis.core.config.NodeRole;
import org.australis.engine.plan.FallbackMode;

/**
 * Selects the nodes of a region that its subscribers ask for fallback heads. It is a function of the catalog, so the subscribers of a query
 * share one head, and differing copies of the catalog cause only a duplicate. Few nodes host all heads, so that those share their input.
 */
public final class FallbackPlacement {
    private static final int HOST_COUNT = 3;

    /** A node with a cold JVM starts this many heads in about 2 s (journal/fallback-heads.md). */
    private static final int HEADS_PER_HOST = 48;

    private final ClusterConfig config;
    private final Map<String, Integer> assignmentCountsByNode = new HashMap<>();
    private final Map<String, List<String>> nodesByRegion = new HashMap<>();
    private long catalogVersion = -1;
    private int queryCount;

    public FallbackPlacement(ClusterConfig config) {
        this.config = config;
    }

    /** Returns up to three nodes of {@code region} in order of preference, or none if the query has no fallback heads. */
    public List<String> listHosts(CatalogSnapshot snapshot, QueryEntry query, String region) {
        if (query.settings().fallback() == FallbackMode.OFF
                || !config.listRegions().contains(region)) {
            return List.of();
        }
        if (snapshot.getVersion() != catalogVersion) {
            countAssignments(snapshot);
        }
        List<String> nodes = nodesByRegion.computeIfAbsent(
                region,
                _ -> config.listNodeNames(region).stream()
                        .filter(node -> NodeEntry.isActive(snapshot, node))
                        .sorted(Comparator.<String, Boolean>comparing(node ->
                                        !config.hasRole(node, NodeRole.QUERY) && !config.hasRole(node, NodeRole.WORKER))
                                .thenComparingInt(node -> assignmentCountsByNode.getOrDefault(node, 0)))
                        .toList());
        if (nodes.isEmpty()) {
            return nodes;
        }
        int usedNodeCount = Math.clamp(Math.ceilDiv(queryCount, HEADS_PER_HOST), 1, nodes.size());
        int firstIndex = Math.floorMod(query.name().hashCode(), usedNodeCount);
        // The heads of a failed host move together, to a node that has none if there is one.
        return IntStream.concat(
                        IntStream.of(firstIndex),
                        IntStream.range(0, nodes.size())
                                .map(offset -> (firstIndex + usedNodeCount + offset) % nodes.size()))
                .distinct()
                .limit(HOST_COUNT)
                .mapToObj(nodes::get)
                .toList();
    }

    /** An ingest member serves the input of all heads of its region, so it counts like a full host. */
    private void countAssignments(CatalogSnapshot snapshot) {
        catalogVersion = snapshot.getVersion();
        assignmentCountsByNode.clear();
        nodesByRegion.clear();
        List<QueryEntry> queries = snapshot.list(QueryEntry.KIND).stream()
                .filter(query -> !query.dropped())
                .toList();
        queryCount = queries.size();
        queries.stream()
                .flatMap(query -> query.stages().stream())
                .flatMap(stage -> stage.replicasByPartition().stream())
                .flatMap(List::stream)
                .forEach(node -> assignmentCountsByNode.merge(node, 1, Integer::sum));
        snapshot.list(PartitionEntry.KIND).stream()
                .flatMap(partition -> partition.members().stream())
                .forEach(node -> assignmentCountsByNode.merge(node, HEADS_PER_HOST, Integer::sum));
    }
}
