package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.australis.core.config.ClusterConfig;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.security.BearerToken;
import org.australis.runtime.security.ClusterCredentials;
import org.australis.runtime.security.TlsContext;
import org.australis.testkit.LoopbackPorts;
import org.australis.transport.Endpoint;
import org.australis.transport.Endpoints;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node "a" serves a method that only nodes may call. Its host is a name, so that it is resolved. */
@Timeout(120)
class TlsTransportTest {
    private static final RpcMethod<String, String> ECHO = new RpcMethod<>("echo", String.class, String.class);

    @TempDir
    Path path;

    private final List<ProcessEnvironment> processes = new ArrayList<>();
    private ClusterConfig config;
    private ClusterCredentials credentials;
    private ClusterCredentials foreignCredentials;

    @BeforeEach
    void issueCertificates() throws IOException {
        Iterator<Integer> ports = LoopbackPorts.findFreePorts(4).iterator();
        List<ClusterConfig.Node> nodes = Stream.of("a", "b", "c", "removed")
                .map(name -> new ClusterConfig.Node(
                        name, name.equals("c") ? "r02" : "r01", "localhost", ports.next(), "https://localhost:1"))
                .toList();
        credentials = new ClusterCredentials(path.resolve("own"));
        credentials.issueCertificates(new ClusterConfig(nodes, List.of("a"), Map.of()));
        config = new ClusterConfig(nodes.subList(0, 3), List.of("a"), Map.of());
        foreignCredentials = new ClusterCredentials(path.resolve("foreign"));
        foreignCredentials.issueCertificates(config);
        // The foreign certificates name this cluster's authority as their issuer, but another key signs them.
        credentials.exportForClient(foreignCredentials);
        foreignCredentials.issueCertificates(config);
    }

    @AfterEach
    void stopProcesses() {
        processes.forEach(ProcessEnvironment::close);
    }

    @Test
    void nodesWithCertificatesExchangeLargeMessages() {
        startServer(credentials.loadTlsContext(config, "a"));
        String text = "0123456789".repeat(600_000);
        assertThat(callAsNodeB(credentials.loadTlsContext(config, "b"), text)).isEqualTo(text);
    }

    /** Only a link to another region uses the I/O threads. */
    @ParameterizedTest
    @ValueSource(strings = {"b", "c"})
    void bulkSessionCarriesEveryByteInOrder(String receiver) {
        int messageCount = 200;
        byte[] payload = new byte[200_000];
        new SplittableRandom(1).nextBytes(payload);
        runNode("a", credentials.loadTlsContext(config, "a"), endpoint -> {
            endpoint.messenger().listen(Service.FEED, _ -> new SessionHandler() {
                private int sentCount;

                @Override
                public void onMessage(Session session, WireReader message) {
                    onWritable(session);
                }

                @Override
                public void onWritable(Session session) {
                    while (sentCount < messageCount && session.isWritable()) {
                        session.send(writer -> {
                            writer.writeInt(sentCount++);
                            writer.writeBytes(payload);
                        });
                    }
                }
            });
            return CompletableFuture.completedFuture("");
        });

        String outcome = runNode(receiver, credentials.loadTlsContext(config, receiver), endpoint -> {
            CompletableFuture<String> result = new CompletableFuture<>();
            endpoint.messenger().connect("a", Service.FEED, TrafficClass.BULK, new SessionHandler() {
                private int receivedCount;

                @Override
                public void onOpen(Session session) {
                    session.send(_ -> {});
                }

                @Override
                public void onMessage(Session session, WireReader message) {
                    if (message.readInt() != receivedCount++ || !Arrays.equals(message.readBytes(), payload)) {
                        result.complete("message " + (receivedCount - 1) + " differs");
                    } else if (receivedCount == messageCount) {
                        result.complete("complete");
                    }
                }
            });
            return result;
        });

        assertThat(outcome).isEqualTo("complete");
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = {"c", "removed"})
    void dialerWithoutItsOwnCertificateIsNotANode(String certifiedName) {
        startServer(credentials.loadTlsContext(config, "a"));
        assertThatThrownBy(() -> callAsNodeB(credentials.loadTlsContext(config, certifiedName), ""))
                .hasMessageContaining("no valid certificate or node token for node 'b'");
    }

    @Test
    void dialerRefusesTheCertificateOfAnotherNode() {
        startServer(credentials.loadTlsContext(config, "c"));
        assertThatThrownBy(() -> callAsNodeB(credentials.loadTlsContext(config, "b"), ""))
                .hasMessageContaining("cannot verify the identity of node a: its certificate is that of 'c'");
    }

    @Test
    void acceptorRefusesEveryCertificateFromBeforeARevocation() throws IOException {
        TlsContext stolen = credentials.loadTlsContext(config, "b");
        credentials.issueCertificates(config);
        startServer(revokeAndExport("b", "a"));
        assertThatThrownBy(() -> callAsNodeB(stolen, "")).hasMessageContaining("no valid certificate");
        processes.removeLast().close();
        assertThat(callAsNodeB(credentials.loadTlsContext(config, "b"), "text")).isEqualTo("text");
    }

    @Test
    void dialerRefusesTheRevokedCertificateOfAVoter() throws IOException {
        startServer(credentials.loadTlsContext(config, "a"));
        TlsContext dialer = revokeAndExport("a", "b");
        assertThatThrownBy(() -> callAsNodeB(dialer, "")).hasMessageContaining("its certificate is revoked");
    }

    @Test
    void httpClientRefusesARevokedCertificate() throws IOException {
        startServer(credentials.loadTlsContext(config, "a"));
        connectAsHttpClient();
        credentials.revokeCertificates("b");
        connectAsHttpClient();
        credentials.revokeCertificates("a");
        assertThatThrownBy(this::connectAsHttpClient).hasMessageContaining("node a is revoked");
    }

    @Test
    void acceptorRefusesTls12() throws IOException {
        startServer(credentials.loadTlsContext(config, "a"));
        try (SSLSocket socket = (SSLSocket) SSLSocketFactory.getDefault()
                .createSocket("localhost", config.getNode("a").port())) {
            socket.setEnabledProtocols(new String[] {"TLSv1.2"});
            // The socket does not trust the authority, so it rejects any certificate that the node sends.
            assertThatThrownBy(socket::startHandshake).hasMessageNotContaining("certification path");
        }
    }

    @Test
    void dialerRefusesAnotherAuthority() {
        startServer(foreignCredentials.loadTlsContext(config, "a"));
        assertThatThrownBy(() -> callAsNodeB(credentials.loadTlsContext(config, "b"), ""))
                .hasMessageContaining("cannot verify the identity of node a");
    }

    @Test
    void acceptorClosesTheConnectionOfAnotherAuthority() {
        startServer(credentials.loadTlsContext(config, "a"));
        assertThatThrownBy(() -> callAsNodeB(foreignCredentials.loadTlsContext(config, "b"), ""))
                .hasMessageContaining("the connection closed");
    }

    @Test
    void acceptorClosesAPlaintextConnection() {
        startServer(credentials.loadTlsContext(config, "a"));
        config = new ClusterConfig(
                config.nodes().stream()
                        .map(node -> new ClusterConfig.Node(
                                node.name(), "r01", node.host(), node.port(), "http://localhost:1"))
                        .toList(),
                List.of("a"),
                Map.of());
        assertThatThrownBy(() -> callAsNodeB(null, "")).hasMessageContaining("the connection closed");
    }

    private void connectAsHttpClient() throws IOException {
        try (SSLSocket socket = (SSLSocket) credentials
                .createHttpClientContext()
                .getSocketFactory()
                .createSocket("localhost", config.getNode("a").port())) {
            socket.startHandshake();
        }
    }

    private TlsContext revokeAndExport(String revokedNode, String exportedNode) throws IOException {
        credentials.createTokens(config);
        credentials.revokeCertificates(revokedNode);
        credentials.issueCertificates(config);
        ClusterCredentials exported = new ClusterCredentials(Files.createDirectory(path.resolve("exported")));
        credentials.exportForNode(exportedNode, exported);
        return exported.loadTlsContext(config, exportedNode);
    }

    private void startServer(TlsContext tls) {
        runNode("a", tls, endpoint -> {
            endpoint.rpc().register(ECHO, CompletableFuture::completedFuture);
            return CompletableFuture.completedFuture("");
        });
    }

    private String callAsNodeB(TlsContext tls, String text) {
        return runNode("b", tls, endpoint -> endpoint.rpc().call("a", ECHO, text, 60 * Timestamps.SECOND));
    }

    private String runNode(String name, TlsContext tls, Function<Endpoint, CompletableFuture<String>> operation) {
        ProcessEnvironment process = ProcessEnvironment.startNode(config, name, path.resolve(name), tls);
        processes.add(process);
        return process.submit(() -> operation.apply(Endpoints.createNode(
                        name, config, process.getEnvironment(), "", BearerToken.hashSecret("admin"))))
                .join();
    }
}
