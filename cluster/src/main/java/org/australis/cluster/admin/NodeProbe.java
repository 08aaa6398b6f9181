package org.australis.cluster.admin;

import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.australis.core.time.Timestamps;
import org.australis.protocol.Endpoint;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.admin.Futures;

/** Finds the nodes that do not answer. */
final class NodeProbe {
    /** Enough to open a connection and make a call across the longest link. */
    static final long TIMEOUT_NANOS = 1500 * Timestamps.MILLISECOND;

    private NodeProbe() {}

    static CompletableFuture<Set<String>> findUnreachableNodes(Endpoint endpoint) {
        Set<String> unreachableNodes = new TreeSet<>();
        return Futures.collectAll(endpoint.config().nodes().stream()
                        .map(node -> endpoint.rpc()
                                .call(node.name(), AdminMethods.PING, new AdminMethods.Ping(), TIMEOUT_NANOS)
                                .handle((response, error) -> error != null && unreachableNodes.add(node.name())))
                        .toList())
                .thenApply(results -> unreachableNodes);
    }
}
