package org.australis.dataflow.replay;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * Selects the nodes that run this node's jobs. Only the half of the cluster with the fewest scans does, since a job's memory and
 * garbage collections would delay live lanes. The order is fixed, so that a worker reuses its connections and its compiled code.
 */
final class WorkerDirectory {
    private final Endpoint endpoint;
    private final Map<Long, DeployedQuery> queries;
    private final Map<String, Long> retryNanosByNode = new HashMap<>();

    /** Null after a change of the catalog. */
    private @Nullable List<String> workers;

    /** {@code queries} is the host's live map. */
    WorkerDirectory(Endpoint endpoint, Map<Long, DeployedQuery> queries) {
        this.endpoint = endpoint;
        this.queries = queries;
    }

    void clearOrder() {
        workers = null;
    }

    /** Returns the first worker that is neither suspended nor among {@code excludedNodes}, or null. */
    @Nullable
    String findWorker(Collection<String> excludedNodes) {
        if (workers == null) {
            workers = listWorkers();
        }
        retryNanosByNode.values().removeIf(retryNanos -> retryNanos <= endpoint.monotonicNanos());
        return workers.stream()
                .filter(node -> !retryNanosByNode.containsKey(node) && !excludedNodes.contains(node))
                .findFirst()
                .orElse(null);
    }

    void suspendWorker(String node, long durationNanos) {
        retryNanosByNode.merge(node, endpoint.monotonicNanos() + durationNanos, Math::max);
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
        return nodes.stream()
                .filter(node -> scanCountsByNode.getOrDefault(node, 0) <= medianCount)
                .sorted(Comparator.<String, Boolean>comparing(node -> !node.equals(endpoint.name()))
                        .thenComparing(node ->
                                !endpoint.config().getNode(node).region().equals(endpoint.region())))
                .toList();
    }
}
