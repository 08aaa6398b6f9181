package org.australis.cluster;

import java.util.concurrent.CompletableFuture;
import org.australis.protocol.Endpoint;
import org.australis.protocol.admin.AdminMethods;

/** Assembles the services of one node on its endpoint. */
public final class ClusterNode {
    private final Endpoint endpoint;

    public ClusterNode(Endpoint endpoint) {
        this.endpoint = endpoint;
    }

    /** Recovers the node's state from its storage and starts serving. Call it once, on the event loop. */
    public void start() {
        endpoint.rpc()
                .register(
                        AdminMethods.PING,
                        ping -> CompletableFuture.completedFuture(new AdminMethods.PingResponse(false)));
    }
}
