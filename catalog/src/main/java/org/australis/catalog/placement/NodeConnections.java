package org.australis.catalog.placement;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.config.ClusterConfig;
import org.australis.engine.plan.QueryPlan;

/**
 * The live connections that placed queries use. Each carries a frame per boundary however many feeds share it, and a
 * frame costs more than a feed, so a fragment is cheapest on a node that already has its connections.
 */
final class NodeConnections {
    /** The cost of one connection, in the units of {@link NodeLoads}. See journal/placement.md. */
    private static final double CONNECTION_LOAD = 3;

    /** What the first fragment of a node costs besides: wake-ups, cache misses and the compilation of its code. */
    private static final double ACTIVATION_LOAD = 12;

    /** An idle node as a step of a new chain, which also brings new connections for each later query that follows it. */
    private static final double CHAIN_NODE_LOAD = 96;

    /** Stands for the connections of subscribers, whose locations are unknown. It is not a valid node name. */
    private static final String SUBSCRIBERS = "";

    private final Map<String, Set<String>> peersByNode = new HashMap<>();
    private final QueryGroups groups;

    NodeConnections(ClusterConfig config, CatalogSnapshot snapshot) {
        groups = new QueryGroups(config);
        for (QueryEntry query : snapshot.list(QueryEntry.KIND).stream()
                .sorted(Comparator.comparingLong(QueryEntry::id))
                .toList()) {
            if (!query.dropped()) {
                List<ScanStreams> inputs = query.plan().scans().stream()
                        .map(scan -> ScanStreams.resolve(scan, snapshot))
                        .toList();
                addQuery(
                        query.maxDelayNanos(),
                        query.plan(),
                        listScanNodes(query.plan(), inputs),
                        query.stages().stream()
                                .map(QueryEntry.StageAssignment::replicasByPartition)
                                .toList());
            }
        }
    }

    /** Returns the names of the partitions of each scan. Each stands for the member that a head reads. */
    static List<List<String>> listScanNodes(QueryPlan plan, List<ScanStreams> inputs) {
        return IntStream.range(0, inputs.size())
                .mapToObj(scan -> inputs.get(scan).regions().stream()
                        .map(region -> new PartitionId(plan.scans().get(scan).table(), region))
                        .map(PartitionId::toString)
                        .toList())
                .toList();
    }

    /** Returns the peers that a replica of a stage needs. {@code replicasByStage} covers at least the earlier stages. */
    static Set<String> listPeers(
            QueryPlan plan, int stage, List<List<String>> nodesByScan, List<List<List<String>>> replicasByStage) {
        Set<String> peers = new HashSet<>();
        for (QueryPlan.StageInput input : plan.stages().get(stage).inputs()) {
            if (input.scan()) {
                peers.addAll(nodesByScan.get(input.index()));
            } else {
                replicasByStage.get(input.index()).forEach(peers::addAll);
            }
        }
        if (stage == plan.stages().size() - 1) {
            peers.add(SUBSCRIBERS);
        }
        return peers;
    }

    /** Returns the cost of the connections to {@code peers} that a node lacks, and of using the node if it is idle. */
    double estimateAddedLoad(String node, Set<String> peers) {
        Set<String> connectedPeers = peersByNode.getOrDefault(node, Set.of());
        return (connectedPeers.isEmpty() ? ACTIVATION_LOAD : 0)
                + CONNECTION_LOAD
                        * peers.stream()
                                .filter(peer -> !connectedPeers.contains(peer))
                                .count();
    }

    /** Returns the cost of the idle nodes that a chain on {@code nodeCount} of a region's nodes must use. */
    double estimateActivationLoad(List<String> regionNodes, int nodeCount) {
        long activeCount = regionNodes.stream().filter(peersByNode::containsKey).count();
        return CHAIN_NODE_LOAD * Math.max(0, Math.min(nodeCount, regionNodes.size()) - activeCount);
    }

    QueryGroups getGroups() {
        return groups;
    }

    void addQuery(
            long maxDelayNanos,
            QueryPlan plan,
            List<List<String>> nodesByScan,
            List<List<List<String>>> replicasByStage) {
        groups.addQuery(maxDelayNanos, plan, nodesByScan, replicasByStage);
        for (int stage = 0; stage < replicasByStage.size(); stage++) {
            Set<String> peers = listPeers(plan, stage, nodesByScan, replicasByStage);
            replicasByStage.get(stage).stream()
                    .flatMap(List::stream)
                    .forEach(node -> peersByNode
                            .computeIfAbsent(node, _ -> new HashSet<>())
                            .addAll(peers));
        }
    }
}
