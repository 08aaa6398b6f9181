package org.australis.catalog.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.australis.core.config.ClusterConfig;
import org.australis.core.config.ClusterConfig.Node;
import org.australis.core.config.NodeRole;
import org.australis.engine.plan.Placement;
import org.australis.engine.plan.QueryPlan;

/**
 * Chooses the nodes of one query. Each chain has a home region, and holds one replica of every fragment. A chain that
 * needs more nodes than its home region has uses the nearest regions, unless the query names that home region.
 */
final class ChainLayout {
    /** The nodes and regions that one chain has used so far. */
    private static final class Chain {
        final String homeRegion;
        final boolean keepFarFromOthers;
        final Set<String> regions = new HashSet<>();
        final List<String> nodes = new ArrayList<>();

        Chain(String homeRegion, boolean keepFarFromOthers) {
            this.homeRegion = homeRegion;
            this.keepFarFromOthers = keepFarFromOthers;
            regions.add(homeRegion);
        }
    }

    private final ClusterConfig config;
    private final RegionTopology topology;
    private final NodeLoads loads;
    private final NodeConnections connections;
    private final Set<String> unreachableNodes;
    private final QueryPlan plan;
    private final Placement placement;
    private final List<Chain> chains = new ArrayList<>();
    private final Map<String, Double> addedLoadsByNode = new HashMap<>();
    private final List<List<List<String>>> replicasByStage = new ArrayList<>();

    /** How many of the first chains have a home region that the option {@code regions} names. */
    private int namedChainCount;

    /** The replicas of the group that the query joins, or an empty list. They are preferred where no other rule decides. */
    private List<List<List<String>>> group = List.of();

    ChainLayout(
            ClusterConfig config,
            RegionTopology topology,
            NodeLoads loads,
            NodeConnections connections,
            Set<String> unreachableNodes,
            QueryPlan plan,
            Placement placement) {
        this.config = config;
        this.topology = topology;
        this.loads = loads;
        this.connections = connections;
        this.unreachableNodes = unreachableNodes;
        this.plan = plan;
        this.placement = placement;
    }

    /**
     * Returns the replicas of each partition of each stage. Call it once.
     *
     * @param inputRegions the regions that the query reads; the first chosen chain is in one of them
     * @param nodesByScan the nodes that run each scan
     * @param farApart whether chosen chains are far from each other, or near
     */
    List<List<List<String>>> assignNodes(
            PlacementOptions options, List<String> inputRegions, List<List<String>> nodesByScan, boolean farApart) {
        group = QueryGroups.appliesTo(plan)
                ? connections.getGroups().findGroup(options, plan, nodesByScan, loads)
                : List.of();
        int chainCount = Math.min(options.replicaCount(), config.nodes().size());
        options.regions().stream().distinct().forEach(region -> chains.add(new Chain(region, false)));
        namedChainCount = chains.size();
        while (chains.size() < chainCount) {
            chains.add(new Chain(selectHomeRegion(inputRegions, farApart), farApart && !chains.isEmpty()));
        }
        for (QueryPlan.Stage stage : plan.stages()) {
            List<List<String>> replicasByPartition = new ArrayList<>();
            Set<String> peers = NodeConnections.listPeers(plan, replicasByStage.size(), nodesByScan, replicasByStage);
            for (int partition = 0; partition < stage.partitionCount(); partition++) {
                List<Node> replicas = new ArrayList<>();
                for (Chain chain : chains) {
                    Node node = selectNode(
                            stage,
                            chain,
                            replicas,
                            peers,
                            findGroupNode(replicasByStage.size(), partition, replicas.size()));
                    replicas.add(node);
                    chain.nodes.add(node.name());
                    chain.regions.add(node.region());
                    addedLoadsByNode.merge(node.name(), NodeLoads.estimateFragmentLoad(plan, stage), Double::sum);
                }
                replicasByPartition.add(replicas.stream().map(Node::name).toList());
            }
            replicasByStage.add(replicasByPartition);
        }
        return replicasByStage;
    }

    private String selectHomeRegion(List<String> inputRegions, boolean farApart) {
        List<String> homeRegions =
                chains.stream().map(chain -> chain.homeRegion).toList();
        Candidates<String> regions = new Candidates<>(topology.listRegions())
                .preferMatching(region -> !config.listNodeNames(region).isEmpty());
        if (chains.isEmpty()) {
            regions.preferMatching(this::hasReachableNode)
                    .preferMatching(this::hasQueryNode)
                    .preferMatching(inputRegions::contains);
        } else {
            regions.preferLowest(region -> Collections.frequency(homeRegions, region))
                    .preferMatching(this::hasReachableNode)
                    .preferMatching(this::hasQueryNode);
            if (farApart) {
                regions.preferFarthest(region -> getMinRoundTripNanos(region, homeRegions));
            } else {
                regions.preferNearest(region -> getMinRoundTripNanos(region, homeRegions));
            }
        }
        return regions.preferMatching(region -> listQueryNodes(region).stream().anyMatch(this::hasGroupOfNextChain))
                .preferMatching(region -> listQueryNodes(region).stream()
                        .anyMatch(node -> loads.getHeads().canStartGroup(node, plan)))
                .preferLowest(this::estimateRegionLoad)
                .getFirst();
    }

    private boolean hasGroupOfNextChain(String node) {
        return QueryGroups.appliesTo(plan)
                ? node.equals(findGroupNode(0, 0, chains.size()))
                : loads.getHeads().canJoinGroup(node, plan);
    }

    private boolean hasQueryNode(String region) {
        return !listQueryNodes(region).isEmpty();
    }

    private List<String> listQueryNodes(String region) {
        return config.nodes().stream()
                .filter(node -> node.region().equals(region) && node.hasRole(NodeRole.QUERY))
                .map(Node::name)
                .toList();
    }

    private boolean hasReachableNode(String region) {
        return !unreachableNodes.containsAll(config.listNodeNames(region));
    }

    /** Returns the load per node. Chains that need a node per stage gather in the regions that already use that many. */
    private double estimateRegionLoad(String region) {
        List<String> nodes = hasQueryNode(region) ? listQueryNodes(region) : config.listNodeNames(region);
        double activationLoad = placement == Placement.STAGED
                ? connections.estimateActivationLoad(nodes, plan.stages().size())
                : 0;
        return (nodes.stream().mapToDouble(loads::getLoad).sum() + activationLoad) / nodes.size();
    }

    private Node selectNode(
            QueryPlan.Stage stage, Chain chain, List<Node> replicas, Set<String> peers, String groupNode) {
        List<String> replicaRegions = replicas.stream().map(Node::region).toList();
        Candidates<Node> nodes = new Candidates<>(config.nodes())
                .preferMatching(node -> !replicas.contains(node))
                .preferLowest(node -> Collections.frequency(replicaRegions, node.region()));
        if (hasReachableNode(chain.homeRegion)) {
            nodes.preferMatching(node -> !unreachableNodes.contains(node.name()));
        }
        if (chains.indexOf(chain) < namedChainCount) {
            nodes.preferMatching(node -> node.region().equals(chain.homeRegion));
        }
        List<String> replicaHosts =
                replicas.stream().map(node -> loads.findHost(node.name())).toList();
        nodes.preferMatching(node -> node.hasRole(NodeRole.QUERY))
                .preferLowest(node -> Collections.frequency(replicaHosts, loads.findHost(node.name())));
        if (placement == Placement.SCATTERED) {
            Set<String> producerRegions = listProducerRegions(stage, chains.indexOf(chain));
            nodes.preferMatching(node -> !producerRegions.contains(node.region()));
        }
        if (placement != Placement.FUSED) {
            // Each node may hold one partition per stage, so that a partitioned stage does not fill remote regions.
            nodes.preferLowest(
                    node -> Collections.frequency(chain.nodes.subList(0, countEarlierFragments()), node.name()));
        }
        nodes.preferMatching(node -> node.region().equals(chain.homeRegion)
                || chains.stream().noneMatch(other -> !other.equals(chain) && other.regions.contains(node.region())));
        if (placement != Placement.FUSED && QueryGroups.appliesTo(plan)) {
            nodes.preferMatching(
                    node -> node.name().equals(groupNode) || !loads.getHeads().hasLargeGroup(node.name()));
        }
        if (chain.keepFarFromOthers && placement != Placement.FUSED) {
            // A consumer reads every replica of its producer, so a split needs a replica of each stage on each side.
            nodes.preferFarthest(node -> getMinRoundTripNanos(node.region(), replicaRegions));
        }
        return nodes.preferMatching(node -> node.region().equals(chain.homeRegion))
                .preferNearest(node -> topology.getRoundTripNanos(node.region(), chain.homeRegion))
                .preferMatching(node -> chain.regions.contains(node.region()))
                .preferMatching(node -> !unreachableNodes.contains(node.name()))
                // The partitions of a stage exist to use several nodes.
                .preferLowest(node -> Collections.frequency(
                        chain.nodes.subList(countEarlierFragments(), chain.nodes.size()), node.name()))
                .preferMatching(node -> node.name().equals(groupNode))
                .preferLowest(node ->
                        !replicasByStage.isEmpty() ? 0 : loads.getHeads().rankNode(node.name(), plan))
                .preferLowest(node -> loads.getLoad(node.name())
                        + connections.estimateAddedLoad(node.name(), peers)
                        + addedLoadsByNode.getOrDefault(node.name(), 0.0))
                .preferLowest(node -> loads.getHostLoad(node.name()))
                .getFirst();
    }

    /** Returns an empty string if the group has no such replica. */
    private String findGroupNode(int stage, int partition, int chainIndex) {
        List<String> replicas = group.isEmpty() ? List.of() : group.get(stage).get(partition);
        return chainIndex < replicas.size() ? replicas.get(chainIndex) : "";
    }

    private int countEarlierFragments() {
        return replicasByStage.stream().mapToInt(List::size).sum();
    }

    private Set<String> listProducerRegions(QueryPlan.Stage stage, int chainIndex) {
        return stage.inputs().stream()
                .filter(input -> !input.scan())
                .flatMap(input -> replicasByStage.get(input.index()).stream())
                .map(replicas -> config.getNode(replicas.get(chainIndex)).region())
                .collect(Collectors.toSet());
    }

    private long getMinRoundTripNanos(String region, List<String> otherRegions) {
        return otherRegions.stream()
                .mapToLong(other -> topology.getRoundTripNanos(region, other))
                .min()
                .orElse(0);
    }
}
