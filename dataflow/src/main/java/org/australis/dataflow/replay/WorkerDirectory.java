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
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * Selects the nodes that run this node's jobs. Only the half of the cluster with the fewest scans does, and idle nodes first, since a
 * job's memory and garbage collections would delay live rows. The order is fixed, so that a worker reuses its connections and its compiled code.
 */
final class WorkerDirectory {
    private final Endpoint endpoint;
    private final Map<Long, DeployedQuery> queries;
    private final Map<String, Long> retryNanosByNode = new HashMap<>();

    /** Null after a change of the catalog. */
    private @Nullable List<String> workers;

    private @Nullable CatalogSnapshot snapshot;

    /** {@code queries} is the host's live map. */
    WorkerDirectory(Endpoint endpoint, Map<Long, DeployedQuery> queries) {
        this.endpoint = endpoint;
        this.queries = queries;
    }

    void applyCatalog(CatalogSnapshot newSnapshot) {
        snapshot = newSnapshot;
        workers = null;
    }

    /** Returns the first worker that is not suspended and occurs fewer than {@code maxJobCount} times in {@code busyNodes}, or null. */
    @Nullable
    String findWorker(Collection<String> busyNodes, int maxJobCount) {
        retryNanosByNode.values().removeIf(retryNanos -> retryNanos <= endpoint.monotonicNanos());
        return getWorkers().stream()
                .filter(node ->
                        !retryNanosByNode.containsKey(node) && Collections.frequency(busyNodes, node) < maxJobCount)
                .findFirst()
                .orElse(null);
    }

    void suspendWorker(String node, long durationNanos) {
        retryNanosByNode.merge(node, endpoint.monotonicNanos() + durationNanos, Math::max);
    }

    /**
     * Ranks the members of {@code partition} by the live work that a read would delay. One outside the half of the cluster with the fewest scans
     * has the most, and then the preferred primary, whose event loop commits the live input and the backlog.
     */
    int rankLoad(PartitionId partition, String member) {
        PartitionEntry entry = snapshot == null ? null : snapshot.find(PartitionEntry.KIND, partition.toString());
        boolean isPrimary = entry != null && entry.members().indexOf(member) == 0;
        return (getWorkers().contains(member) ? 0 : 2) + (isPrimary ? 1 : 0);
    }

    private List<String> getWorkers() {
        if (workers == null) {
            workers = listWorkers();
        }
        return workers;
    }

    private List<String> listWorkers() {
        Map<String, Integer> scanCountsByNode = new TreeMap<>();
        endpoint.config().nodes().forEach(node -> scanCountsByNode.put(node.name(), 0));
        queries.values().stream()
                .filter(DeployedQuery::isRunning)
                .flatMap(query -> query.getReplicas(0, 0).stream())
                .forEach(node -> scanCountsByNode.computeIfPresent(node, (_, count) -> count + 1));
        int medianCount = scanCountsByNode.values().stream().sorted().toList().get(scanCountsByNode.size() / 2);
        List<String> nodes = new ArrayList<>(scanCountsByNode.keySet());
        Collections.shuffle(nodes, new SplittableRandom(endpoint.name().hashCode()));
        Set<String> liveNodes = findLiveNodes();
        return nodes.stream()
                .filter(node -> scanCountsByNode.getOrDefault(node, 0) <= medianCount)
                .sorted(Comparator.<String, Boolean>comparing(liveNodes::contains)
                        .thenComparing(node -> !node.equals(endpoint.name()))
                        .thenComparing(node ->
                                !endpoint.config().getNode(node).region().equals(endpoint.region())))
                .toList();
    }

    /** Returns the nodes that live rows pass: the ingest members, and the replicas of all stages. */
    private Set<String> findLiveNodes() {
        Set<String> nodes = new HashSet<>();
        if (snapshot != null) {
            snapshot.list(PartitionEntry.KIND).forEach(partition -> nodes.addAll(partition.members()));
        }
        queries.values().stream()
                .filter(DeployedQuery::isRunning)
                .flatMap(query -> query.getEntry().stages().stream())
                .flatMap(stage -> stage.replicasByPartition().stream())
                .forEach(nodes::addAll);
        return nodes;
    }
}
