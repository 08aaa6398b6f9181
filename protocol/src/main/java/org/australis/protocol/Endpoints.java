package org.australis.protocol;

import java.util.function.Consumer;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Environment;
import org.australis.protocol.rpc.Rpc;
import org.australis.protocol.rpc.SessionRpc;
import org.australis.protocol.session.SessionMessenger;

/** Assembles endpoints. */
public final class Endpoints {
    private Endpoints() {}

    /**
     * Creates the session and RPC layers of a node or client.
     *
     * @param token the secret that this endpoint presents and, if it listens, expects
     * @param listen whether to accept connections, as a node does
     */
    public static Endpoint create(
            String name, String region, ClusterConfig config, Environment environment, String token, boolean listen) {
        return create(name, region, config, environment, token, listen, exception -> {});
    }

    /**
     * Like the other overload, with a listener that tests use to fail on a bug.
     *
     * @param failureListener gets each exception of a session handler, and each exception of an RPC handler that is not
     *     an {@code AustralisException}, after it has been logged
     */
    public static Endpoint create(
            String name,
            String region,
            ClusterConfig config,
            Environment environment,
            String token,
            boolean listen,
            Consumer<Throwable> failureListener) {
        SessionMessenger messenger = new SessionMessenger(name, region, config, environment, token, failureListener);
        Rpc rpc = new SessionRpc(messenger, environment.scheduler(), failureListener);
        if (listen) {
            messenger.acceptConnections();
        }
        return new Endpoint(name, region, config, environment, messenger, rpc);
    }
}
