package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Environment;
import org.australis.core.io.Transport;
import org.australis.core.time.Timestamps;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.security.BearerToken;
import org.australis.protocol.security.Permission;
import org.australis.runtime.security.ClusterCredentials;
import org.australis.testkit.LoopbackPorts;
import org.australis.transport.Endpoint;
import org.australis.transport.Endpoints;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Node "target" is reachable only through "relay", all of whose decrypted input is recorded. */
@Timeout(120)
class TlsRelayTest {
    private static final RpcMethod<String, String> CLIENT_ECHO =
            new RpcMethod<>("client_echo", String.class, String.class, Permission.ADMIN);
    private static final RpcMethod<String, String> NODE_ECHO = new RpcMethod<>("node_echo", String.class, String.class);
    private static final String TOKEN = "the-secret-token";
    private static final String PAYLOAD = "confidential";

    @TempDir
    Path directory;

    private final List<ProcessEnvironment> processes = new ArrayList<>();
    private final Queue<String> relayInput = new ConcurrentLinkedQueue<>();
    private final Queue<String> requests = new ConcurrentLinkedQueue<>();
    private ClusterConfig config;
    private ClusterCredentials credentials;

    @BeforeEach
    void issueCertificates() throws IOException {
        Iterator<Integer> ports = LoopbackPorts.findFreePorts(3).iterator();
        config = new ClusterConfig(
                Stream.of("dialer", "relay", "target")
                        .map(name ->
                                new ClusterConfig.Node(name, name, "localhost", ports.next(), "https://localhost:1"))
                        .toList(),
                List.of("target"),
                Map.of());
        credentials = new ClusterCredentials(directory);
        credentials.issueCertificates(config);
    }

    @AfterEach
    void stopProcesses() {
        processes.forEach(ProcessEnvironment::close);
    }

    @Test
    void relaySeesNeitherTheTokenNorTheMessagesOfAClient() {
        startNode("target", Map.of(), frame -> frame);
        startNode("relay", Map.of("target", "target"), this::recordFrame);

        assertThat(callTarget(startClient(), CLIENT_ECHO, PAYLOAD, 60)).isEqualTo(PAYLOAD);
        assertThat(String.join("", relayInput)).contains("target").doesNotContain(TOKEN, PAYLOAD);
    }

    @Test
    void nodesExchangeLargeMessagesThatTheRelayCannotRead() {
        startNode("target", Map.of(), frame -> frame);
        startNode("relay", Map.of("target", "target"), this::recordFrame);
        String text = PAYLOAD.repeat(500_000);

        assertThat(callTarget(startNode("dialer", Map.of("relay", "relay"), frame -> frame), NODE_ECHO, text, 60))
                .isEqualTo(text);
        assertThat(String.join("", relayInput).length()).isGreaterThan(text.length());
        assertThat(relayInput).noneMatch(frame -> frame.contains(PAYLOAD));
    }

    @Test
    void relayCannotAnswerForTheTarget() {
        startNode("relay", Map.of("target", "relay"), this::recordFrame);

        assertThatThrownBy(() -> callTarget(startClient(), CLIENT_ECHO, PAYLOAD, 5))
                .hasMessageContaining("target");
        assertThat(String.join("", relayInput)).contains("target").doesNotContain(TOKEN);
        assertThat(requests).isEmpty();
    }

    @Test
    void frameThatTheRelayHasChangedIsNotDelivered() {
        String text = PAYLOAD.repeat(1000);
        AtomicInteger changeCount = new AtomicInteger();
        startNode("target", Map.of(), frame -> frame);
        startNode("relay", Map.of("target", "target"), frame -> {
            if (frame.length > text.length()) {
                frame[frame.length / 2] ^= 1;
                changeCount.incrementAndGet();
            }
            return frame;
        });

        assertThatThrownBy(() -> callTarget(startClient(), CLIENT_ECHO, text, 60))
                .hasMessageContaining("closed");
        assertThat(changeCount).hasPositiveValue();
        assertThat(requests).isEmpty();
    }

    private byte[] recordFrame(byte[] frame) {
        relayInput.add(new String(frame, StandardCharsets.ISO_8859_1));
        return frame;
    }

    /** {@code caller} is the endpoint of the last process. */
    private String callTarget(Endpoint caller, RpcMethod<String, String> method, String text, int timeoutSeconds) {
        return processes
                .getLast()
                .submit(() -> caller.rpc().call("target", method, text, timeoutSeconds * Timestamps.SECOND))
                .join();
    }

    private Endpoint startClient() {
        ProcessEnvironment process = ProcessEnvironment.startNode(
                config, "dialer", directory.resolve("client"), credentials.loadTlsContext(config, null));
        processes.add(process);
        Environment environment = restrictNetwork(process.getEnvironment(), Map.of("relay", "relay"), frame -> frame);
        return process.submit(() -> CompletableFuture.completedFuture(
                        Endpoints.createClient("client", "dialer", config, environment, TOKEN)))
                .join();
    }

    private Endpoint startNode(String name, Map<String, String> routes, UnaryOperator<byte[]> inputFilter) {
        ProcessEnvironment process = ProcessEnvironment.startNode(
                config, name, directory.resolve(name), credentials.loadTlsContext(config, name));
        processes.add(process);
        Environment environment = restrictNetwork(process.getEnvironment(), routes, inputFilter);
        return process.submit(() -> {
                    Endpoint node = Endpoints.createNode(name, config, environment, "", BearerToken.hashSecret(TOKEN));
                    node.authenticator()
                            .setTokens(0, List.of(node.authenticator().getInitialAdmin()));
                    for (RpcMethod<String, String> method : List.of(CLIENT_ECHO, NODE_ECHO)) {
                        node.rpc().register(method, text -> {
                            requests.add(text);
                            return CompletableFuture.completedFuture(text);
                        });
                    }
                    return CompletableFuture.completedFuture(node);
                })
                .join();
    }

    private static Environment restrictNetwork(
            Environment base, Map<String, String> routes, UnaryOperator<byte[]> inputFilter) {
        return new Environment(
                base.clock(),
                base.scheduler(),
                new RoutedTransport(base.transport(), routes, inputFilter),
                base.storage(),
                base.bootMemory(),
                base.bootRegisters(),
                base.random(),
                base.capacities(),
                base.timeouts());
    }

    /** Connects to the node that {@code routes} gives for a name. An attempt without a route gets no answer. */
    private record RoutedTransport(Transport base, Map<String, String> routes, UnaryOperator<byte[]> inputFilter)
            implements Transport {
        @Override
        public Connection connect(String nodeName, Handler handler) {
            String route = routes.get(nodeName);
            return route == null
                    ? new SilentConnection()
                    : base.connect(route, new FilteredHandler(handler, inputFilter));
        }

        @Override
        public void listen(Function<Connection, Handler> acceptor) {
            base.listen(connection -> new FilteredHandler(acceptor.apply(connection), inputFilter));
        }

        @Override
        public NestedTlsConnection createNestedTls(Connection carrier, String nodeName) {
            return base.createNestedTls(carrier, nodeName);
        }
    }

    private record SilentConnection() implements Transport.Connection {
        @Override
        public void send(byte[] frame) {}

        @Override
        public void close() {}
    }

    private record FilteredHandler(Transport.Handler base, UnaryOperator<byte[]> inputFilter)
            implements Transport.Handler {
        @Override
        public void onVerificationStart() {
            base.onVerificationStart();
        }

        @Override
        public void onConnect() {
            base.onConnect();
        }

        @Override
        public void onFrame(byte[] frame) {
            base.onFrame(inputFilter.apply(frame));
        }

        @Override
        public void onClose(String cause) {
            base.onClose(cause);
        }
    }
}
