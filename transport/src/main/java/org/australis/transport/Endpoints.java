package org.australis.transport;

import java.util.List;
import java.util.function.Consumer;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Environment;
import org.australis.protocol.security.BearerToken;
import org.australis.transport.rpc.Rpc;
import org.australis.transport.rpc.SessionRpc;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionMessenger;

/** Assembles endpoints. */
public final class Endpoints {
    /** What an endpoint presents, and what it accepts. */
    private record Credentials(String token, Authenticator authenticator) {}

    private Endpoints() {}

    /** Creates the session and RPC layers of a node, which accepts connections. {@code nodeToken} is empty under TLS. */
    public static Endpoint createNode(
            String name, ClusterConfig config, Environment environment, String nodeToken, String adminTokenHash) {

        Credentials credentials = new Credentials(nodeToken, new Authenticator(nodeToken, adminTokenHash));
        return assembleLayers(name, config.getNode(name).region(), config, environment, credentials, true, _ -> {});
    }

    /** Creates the session and RPC layers of a client that presents {@code token}. */
    public static Endpoint createClient(
            String name, String region, ClusterConfig config, Environment environment, String token) {
        return create(name, region, config, environment, token, false, _ -> {});
    }

    /**
     * Creates an endpoint of a simulated cluster, in which {@code token} is both the node token and the admin token.
     *
     * @param listen whether to accept connections, as a node does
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
        Authenticator authenticator = new Authenticator(token, BearerToken.hashSecret(token));
        authenticator.setTokens(0, List.of(authenticator.getInitialAdmin()));
        return assembleLayers(
                name, region, config, environment, new Credentials(token, authenticator), listen, failureListener);
    }

    private static Endpoint assembleLayers(
            String name,
            String region,
            ClusterConfig config,
            Environment environment,
            Credentials credentials,
            boolean listen,
            Consumer<Throwable> failureListener) {
        SessionMessenger messenger = new SessionMessenger(
                name, region, config, environment, credentials.token(), credentials.authenticator(), failureListener);
        Rpc rpc = new SessionRpc(
                messenger,
                environment.scheduler(),
                listen ? Session.MAX_MESSAGE_BYTES : Session.MAX_CLIENT_MESSAGE_BYTES,
                failureListener);
        if (listen) {
            messenger.acceptConnections();
        }
        return new Endpoint(name, region, environment, messenger, rpc, credentials.authenticator());
    }
}
