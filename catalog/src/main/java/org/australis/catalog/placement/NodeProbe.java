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

    private static final int MAX_MONITOR_CANDIDATE_COUNT = 3;

    private final Endpoint endpoint;

    public NodeProbe(Endpoint endpoint) {
        this.endpoint = endpoint;
    }

    /** Returns the nodes that may monitor a region, in order of precedence. */
    public List<String> listMonitorCandidates(String region) {
        return endpoint.config().listNodeNames(region).stream()
                .limit(MAX_MONITOR_CANDIDATE_COUNT)
                .toList();
    }

    public boolean isMonitorCandidate() {
        return listMonitorCandidates(endpoint.region()).contains(endpoint.name());
    }

    /** Returns whether this candidate is the first live one of its region. Two nodes may briefly both believe so. */
    public CompletableFuture<Boolean> isRegionMonitor() {
        List<String> candidates = listMonitorCandidates(endpoint.region());
        List<String> predecessors = candidates.subList(0, candidates.indexOf(endpoint.name()));
        return findUnreachableNodes(predecessors)
                .thenApply(unreachableNodes -> unreachableNodes.size() == predecessors.size());
    }

    public CompletableFuture<Set<String>> findUnreachableNodes(List<String> nodeNames) {
        Set<String> unreachableNodes = new TreeSet<>();
        return Futures.collectAll(nodeNames.stream()
                        .map(node ->
                                probeNode(node).thenApply(isReachable -> !isReachable && unreachableNodes.add(node)))
                        .toList())
                .thenApply(results -> unreachableNodes);
    }

    /** Probes the nodes one after the other, up to the first that answers. */
    CompletableFuture<Boolean> isAnyReachable(List<String> nodeNames) {
        return nodeNames.isEmpty()
                ? CompletableFuture.completedFuture(false)
                : probeNode(nodeNames.getFirst())
                        .thenCompose(isReachable -> isReachable
                                ? CompletableFuture.completedFuture(true)
                                : isAnyReachable(nodeNames.subList(1, nodeNames.size())));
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
