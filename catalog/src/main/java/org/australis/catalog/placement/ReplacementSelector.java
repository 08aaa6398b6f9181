package org.australis.catalog.placement;

import java.util.List;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.config.ClusterConfig;
import org.australis.core.config.NodeRole;
import org.jspecify.annotations.Nullable;

/** Chooses the nodes of new replicas, each with the load of the earlier choices. */
final class ReplacementSelector {
    private final ClusterConfig config;
    private final CatalogSnapshot snapshot;
    private final RegionTopology topology;
    private @Nullable NodeLoads loads;

    ReplacementSelector(ClusterConfig config, CatalogSnapshot snapshot) {
        this.config = config;
        this.snapshot = snapshot;
        topology = new RegionTopology(config, snapshot);
    }

    /**
     * Prefers the region of {@code oldNode}, for which the deadlines were computed, and then the nearest region that has
     * no replica of the fragment. One of the {@code candidates} must not be a replica yet.
     */
    String selectNode(QueryEntry query, int stage, int partition, String oldNode, List<String> candidates) {
        if (loads == null) {
            loads = new NodeLoads(config, snapshot);
        }
        HeadGroups heads = loads.getHeads();
        List<String> replicas = query.listReplicas(stage, partition);
        List<String> replicaRegions = replicas.stream().map(this::getRegion).toList();
        List<String> survivorHosts = replicas.stream()
                .filter(node -> !node.equals(oldNode))
                .map(config::findHost)
                .toList();
        String oldRegion = getRegion(oldNode);
        String newNode = new Candidates<>(candidates.stream()
                        .filter(node -> !replicas.contains(node))
                        .toList())
                .preferMatching(node -> getRegion(node).equals(oldRegion))
                .preferMatching(node -> !replicaRegions.contains(getRegion(node)))
                .preferMatching(node -> config.hasRole(node, NodeRole.QUERY))
                .preferMatching(node -> !survivorHosts.contains(config.findHost(node)))
                .preferLowest(node -> topology.getRoundTripNanos(oldRegion, getRegion(node)))
                .preferMatching(node -> query.stages().stream()
                        .flatMap(other -> other.replicasByPartition().stream())
                        .noneMatch(nodes -> nodes.contains(node)))
                .preferLowest(
                        node -> stage > 0 ? (heads.hasLargeGroup(node) ? 1 : 0) : heads.rankNode(node, query.plan()))
                .preferLowest(loads::getLoad)
                .preferLowest(loads::getHostLoad)
                .getFirst();
        loads.addReplica(newNode, query.plan(), stage);
        return newNode;
    }

    private String getRegion(String node) {
        return config.findRegion(node);
    }
}
