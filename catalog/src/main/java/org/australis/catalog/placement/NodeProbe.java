package org.australis.catalog.placement;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods;
import org.australis.transport.Endpoint;

/** Finds out which nodes answer. */
public final class NodeProbe {
    /** Enough to open a connection and make a call across the longest link. */
    public static final long TIMEOUT_NANOS = 1500 * Timestamps.MILLISECOND;

    private final Endpoint endpoint;

    public NodeProbe(Endpoint endpoint) {
        this.endpoint = endpoint;
    }

    /**
     * Returns whether this node is the first live one of its region. Two nodes may briefly both believe so. The nearest
     * predecessor is probed first, so that a healthy node is probed by one other.
     */
    public CompletableFuture<Boolean> isRegionMonitor() {
        List<String> nodes = endpoint.config().listNodeNames(endpoint.region());
        return isAnyReachable(nodes.subList(0, nodes.indexOf(endpoint.name())).reversed())
                .thenApply(isReachable -> !isReachable);
    }

    public CompletableFuture<Set<String>> findUnreachableNodes(List<String> nodeNames) {
        Set<String> unreachableNodes = new TreeSet<>();
        return Futures.collectAll(nodeNames.stream()
                        .map(node ->
                                probeNode(node).thenApply(isReachable -> !isReachable && unreachableNodes.add(node)))
                        .toList())
                .thenApply(results -> unreachableNodes);
    }

    /** Probes the first node and, if it does not answer, all others at once. */
    CompletableFuture<Boolean> isAnyReachable(List<String> nodeNames) {
        return nodeNames.isEmpty()
                ? CompletableFuture.completedFuture(false)
                : probeNode(nodeNames.getFirst())
                        .thenCompose(isReachable -> isReachable
                                ? CompletableFuture.completedFuture(true)
                                : findUnreachableNodes(nodeNames.subList(1, nodeNames.size()))
                                        .thenApply(unreachable -> unreachable.size() < nodeNames.size() - 1));
    }

    /** The ping opens a link. If its answer is late, the failure detector decides. */
    private CompletableFuture<Boolean> probeNode(String node) {
        return sendPing(node)
                .handle((_, error) -> error == null || endpoint.messenger().isResponsive(node));
    }

    CompletableFuture<AdminMethods.PingResponse> sendPing(String node) {
        return endpoint.rpc().call(node, AdminMethods.PING, new AdminMethods.Ping(), TIMEOUT_NANOS);
    }
}
