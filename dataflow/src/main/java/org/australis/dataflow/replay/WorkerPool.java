package org.australis.dataflow.replay;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.core.config.ClusterConfig;
import org.australis.core.config.NodeRole;
import org.australis.dataflow.deployment.DeployedQuery;

/**
 * The few nodes of each region that run the jobs of all owners. Each further worker has to compile the operators, which takes far longer
 * than running them. The pool is a function of the configuration and the catalog, so all nodes agree on it. See journal/warm-worker-pool.md.
 *
 * @param lightNodes the half of the cluster with the fewest heads. A job's memory and garbage collections would delay the live rows of the others.
 * @param liveNodes the nodes that live rows pass: the ingest members, and the replicas of all stages
 */
record WorkerPool(
        List<ClusterConfig.Node> workers, Set<String> lightNodes, Set<String> liveNodes, Set<String> headNodes) {
    private static final int MIN_WORKERS_PER_REGION = 2;

    /** A cluster with few regions has more workers in each. */
    private static final int MIN_WORKER_COUNT = 8;

    static WorkerPool selectPool(
            ClusterConfig config, Collection<PartitionEntry> partitions, Collection<DeployedQuery> queries) {
        Map<String, Integer> headCountsByNode = new HashMap<>();
        Set<String> liveNodes = new HashSet<>();
        partitions.forEach(partition -> liveNodes.addAll(partition.members()));
        for (DeployedQuery query : queries) {
            if (query.isRunning()) {
                query.getReplicas(0, 0).forEach(node -> headCountsByNode.merge(node, 1, Integer::sum));
                query.getEntry()
                        .stages()
                        .forEach(stage -> stage.replicasByPartition().forEach(liveNodes::addAll));
            }
        }
        return selectPool(config, headCountsByNode, liveNodes);
    }

    static WorkerPool selectPool(ClusterConfig config, Map<String, Integer> headCountsByNode, Set<String> liveNodes) {
        List<ClusterConfig.Node> roleNodes = config.nodes().stream()
                .filter(node -> node.hasRole(NodeRole.WORKER))
                .toList();
        List<ClusterConfig.Node> lightNodes = selectLightNodes(config.nodes(), headCountsByNode);
        // Placement takes the first of equal nodes, so the last ones stay idle for longest.
        List<ClusterConfig.Node> candidates =
                (roleNodes.isEmpty() ? lightNodes : selectLightNodes(roleNodes, headCountsByNode)).reversed();
        List<String> regions = config.listRegions();
        int countPerRegion = Math.max(MIN_WORKERS_PER_REGION, Math.ceilDiv(MIN_WORKER_COUNT, regions.size()));
        List<ClusterConfig.Node> workers = new ArrayList<>();
        for (String region : regions) {
            List<ClusterConfig.Node> regionNodes = candidates.stream()
                    .filter(node -> node.region().equals(region))
                    .toList();
            workers.addAll(selectWorkers(
                    regionNodes,
                    Math.max(countPerRegion, (int)
                            regionNodes.stream().filter(WorkerPool::isDedicated).count()),
                    config.catalogVoters(),
                    headCountsByNode.keySet(),
                    liveNodes));
        }
        return new WorkerPool(
                workers,
                lightNodes.stream().map(ClusterConfig.Node::name).collect(Collectors.toSet()),
                liveNodes,
                headCountsByNode.keySet());
    }

    boolean hasWorker(String name) {
        return workers.stream().anyMatch(worker -> worker.name().equals(name));
    }

    private static boolean isDedicated(ClusterConfig.Node node) {
        return !node.hasRole(NodeRole.INGEST) && !node.hasRole(NodeRole.QUERY);
    }

    private static List<ClusterConfig.Node> selectLightNodes(
            List<ClusterConfig.Node> nodes, Map<String, Integer> headCountsByNode) {
        int medianCount = nodes.stream()
                .map(node -> headCountsByNode.getOrDefault(node.name(), 0))
                .sorted()
                .toList()
                .get(nodes.size() / 2);
        return nodes.stream()
                .filter(node -> headCountsByNode.getOrDefault(node.name(), 0) <= medianCount)
                .toList();
    }

    /** Prefers nodes without another role, then those without live work, and then hosts without another worker. */
    private static List<ClusterConfig.Node> selectWorkers(
            List<ClusterConfig.Node> nodes,
            int count,
            List<String> voters,
            Set<String> headNodes,
            Set<String> liveNodes) {
        List<ClusterConfig.Node> candidates = new ArrayList<>(nodes);
        List<ClusterConfig.Node> workers = new ArrayList<>();
        Comparator<ClusterConfig.Node> order = Comparator.<ClusterConfig.Node, Boolean>comparing(
                        node -> !isDedicated(node))
                .thenComparing(node -> liveNodes.contains(node.name()))
                .thenComparing(node -> headNodes.contains(node.name()))
                .thenComparingLong(node -> workers.stream()
                        .filter(worker -> worker.host().equals(node.host()))
                        .count())
                .thenComparing(node -> voters.contains(node.name()));
        while (workers.size() < count && !candidates.isEmpty()) {
            ClusterConfig.Node worker = Collections.min(candidates, order);
            candidates.remove(worker);
            workers.add(worker);
        }
        return workers;
    }
}
