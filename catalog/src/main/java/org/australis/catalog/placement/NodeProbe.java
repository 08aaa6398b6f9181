package org.australis.catalog.placement;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods;
import org.australis.transport.Endpoint;
import org.australis.transport.rpc.Rpc;

/** Finds out which nodes answer, and which of those can write. */
public final class NodeProbe {
    /** Enough to open a connection and make a call across the longest link. */
    public static final long TIMEOUT_NANOS = 1500 * Timestamps.MILLISECOND;

    /** The outcome of a probe. */
    public enum Health {
        WRITABLE,
        UNWRITABLE,
        UNREACHABLE
    }

    private final Endpoint endpoint;

    public NodeProbe(Endpoint endpoint) {
        this.endpoint = endpoint;
    }

    /**
     * Returns whether no earlier node of its region answers and can write. Two nodes may briefly both believe so. The nearest
     * predecessor is probed first, so that a healthy node is probed by one other.
     */
    public CompletableFuture<Boolean> isRegionMonitor() {
        List<String> nodes = endpoint.config().listNodeNames(endpoint.region());
        return hasAnyNode(nodes.subList(0, nodes.indexOf(endpoint.name())).reversed(), Health.WRITABLE::equals)
                .thenApply(isFound -> !isFound);
    }

    /** Returns the nodes that do not answer or cannot write. */
    public CompletableFuture<Set<String>> findFailedNodes(List<String> nodeNames) {
        return probeNodes(nodeNames)
                .thenApply(healthByNode -> selectNodes(healthByNode, health -> health != Health.WRITABLE));
    }

    CompletableFuture<Set<String>> findUnreachableNodes(List<String> nodeNames) {
        return probeNodes(nodeNames).thenApply(healthByNode -> selectNodes(healthByNode, Health.UNREACHABLE::equals));
    }

    CompletableFuture<Map<String, Health>> probeNodes(List<String> nodeNames) {
        Map<String, Health> healthByNode = new TreeMap<>();
        return Futures.collectAll(nodeNames.stream()
                        .map(node -> probeNode(node).thenAccept(health -> healthByNode.put(node, health)))
                        .toList())
                .thenApply(_ -> healthByNode);
    }

    static Set<String> selectNodes(Map<String, Health> healthByNode, Predicate<Health> filter) {
        return healthByNode.entrySet().stream()
                .filter(entry -> filter.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    CompletableFuture<Boolean> isAnyWritable(List<String> nodeNames) {
        return hasAnyNode(nodeNames, Health.WRITABLE::equals);
    }

    /** Probes the first node and, if it fails {@code filter}, all others at once. */
    private CompletableFuture<Boolean> hasAnyNode(List<String> nodeNames, Predicate<Health> filter) {
        return nodeNames.isEmpty()
                ? CompletableFuture.completedFuture(false)
                : probeNode(nodeNames.getFirst())
                        .thenCompose(health -> filter.test(health)
                                ? CompletableFuture.completedFuture(true)
                                : probeNodes(nodeNames.subList(1, nodeNames.size()))
                                        .thenApply(others ->
                                                others.values().stream().anyMatch(filter)));
    }

    /** The ping opens a link. If its answer is late, the failure detector decides. */
    private CompletableFuture<Health> probeNode(String node) {
        return sendPing(node).handle((response, error) -> {
            if (error == null) {
                return response.diskFailed() ? Health.UNWRITABLE : Health.WRITABLE;
            }
            boolean isForeign = String.valueOf(error.getMessage()).contains(Rpc.FOREIGN_CALLER_MESSAGE);
            return !isForeign && endpoint.messenger().isResponsive(node) ? Health.WRITABLE : Health.UNREACHABLE;
        });
    }

    CompletableFuture<AdminMethods.PingResponse> sendPing(String node) {
        return endpoint.rpc().call(node, AdminMethods.PING, new AdminMethods.Ping(), TIMEOUT_NANOS);
    }
}
