package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Transport;
import org.australis.testkit.LoopbackPorts;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class TcpTransportTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final byte[] POISON_FRAME = {-1, -2, -3, -4, -5};
    private static final String CONNECTED = "connected";

    @TempDir
    Path directory;

    private final List<ProcessEnvironment> processes = new ArrayList<>();
    private final List<Integer> ports = LoopbackPorts.findFreePorts(3);
    private final BlockingQueue<Object> serverEvents = new LinkedBlockingQueue<>();
    private final BlockingQueue<Object> clientEvents = new LinkedBlockingQueue<>();

    @AfterEach
    void stopProcesses() {
        processes.forEach(ProcessEnvironment::close);
    }

    @Test
    void carriesFramesOfEverySizeInOrder() throws Exception {
        startEchoNode(Map.of());
        ProcessEnvironment client = startNode("far", Map.of());
        Transport.Connection connection = connect(client);
        assertThat(clientEvents.take()).isEqualTo(CONNECTED);

        Random random = new Random(1);
        List<byte[]> frames = IntStream.of(0, 1, Transport.MAX_FRAME_BYTES, 70_000, 3, Transport.MAX_FRAME_BYTES)
                .mapToObj(byte[]::new)
                .toList();
        frames.forEach(random::nextBytes);
        client.execute(() -> frames.forEach(connection::send));
        for (byte[] frame : frames) {
            assertThat((byte[]) clientEvents.take()).isEqualTo(frame);
        }
    }

    @Test
    void frameThatMakesItsHandlerThrowClosesOnlyItsConnection() throws Exception {
        startEchoNode(Map.of());
        ProcessEnvironment client = startNode("far", Map.of());
        Transport.Connection connection = connect(client);
        assertThat(clientEvents.take()).isEqualTo(CONNECTED);
        client.execute(() -> connection.send(POISON_FRAME));

        assertThat(serverEvents.take()).asString().contains("a frame could not be processed");
        assertThat(clientEvents.take()).asString().startsWith("closed");
        connect(client);
        assertThat(clientEvents.take()).isEqualTo(CONNECTED);
    }

    @Test
    void closeDeliversQueuedFramesAndSilencesTheLocalHandler() throws Exception {
        startEchoNode(Map.of());
        ProcessEnvironment client = startNode("far", Map.of());
        Transport.Connection connection = connect(client);
        assertThat(clientEvents.take()).isEqualTo(CONNECTED);

        client.execute(() -> {
            connection.send(new byte[] {7});
            connection.close();
        });
        assertThat((byte[]) serverEvents.take()).containsExactly(7);
        assertThat(serverEvents.take()).asString().startsWith("closed");
        client.close();
        assertThat(clientEvents).isEmpty();
    }

    @Test
    void backgroundDeliveryKeepsTheOrderOfFramesAndTheClose() throws Exception {
        ProcessEnvironment node = startNode("server", Map.of());
        node.compute(() -> {
                    node.getEnvironment().transport().listen(accepted -> {
                        accepted.deliverInBackground();
                        return new RecordingHandler(serverEvents, null);
                    });
                    return true;
                })
                .join();
        ProcessEnvironment client = startNode("far", Map.of());
        Transport.Connection connection = connect(client);
        assertThat(clientEvents.take()).isEqualTo(CONNECTED);

        client.execute(() -> {
            IntStream.range(0, 40).forEach(index -> connection.send(new byte[5000 * index]));
            connection.close();
        });
        for (int index = 0; index < 40; index++) {
            assertThat((byte[]) serverEvents.take()).hasSize(5000 * index);
        }
        assertThat(serverEvents.take()).asString().startsWith("closed");
    }

    /** Both ends move while the kernel's buffers are full, and the close follows the queued frames. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveToAnIoThreadKeepsTheOrderOfFramesAndTheClose(boolean isBackground) throws Exception {
        ProcessEnvironment node = startNode("server", Map.of());
        CompletableFuture<Transport.Connection> acceptedConnection = new CompletableFuture<>();
        node.compute(() -> {
                    node.getEnvironment().transport().listen(accepted -> {
                        if (isBackground) {
                            accepted.deliverInBackground();
                        }
                        acceptedConnection.complete(accepted);
                        return new RecordingHandler(serverEvents, null);
                    });
                    return true;
                })
                .join();
        ProcessEnvironment client = startNode("far", Map.of());
        Transport.Connection connection = connect(client);
        assertThat(clientEvents.take()).isEqualTo(CONNECTED);
        Random random = new Random(1);
        List<byte[]> frames = random.ints(110, 0, 300_000).mapToObj(byte[]::new).toList();
        frames.forEach(random::nextBytes);

        client.compute(() -> {
                    frames.subList(0, 100).forEach(connection::send);
                    return true;
                })
                .join();
        client.execute(connection::optimizeForThroughput);
        Transport.Connection serverConnection = acceptedConnection.join();
        // A queued move could follow the close, and then start no thread.
        node.compute(() -> {
                    serverConnection.optimizeForThroughput();
                    return true;
                })
                .join();
        for (int index = 0; index < frames.size(); index++) {
            assertThat(Arrays.equals((byte[]) serverEvents.take(), frames.get(index)))
                    .as("frame %d", index)
                    .isTrue();
            if (index == 99) {
                client.execute(() -> {
                    frames.subList(100, 110).forEach(connection::send);
                    connection.close();
                });
            }
        }
        assertThat(serverEvents.take()).asString().startsWith("closed");
        assertThat(Thread.getAllStackTraces().keySet())
                .anyMatch(thread -> thread.getName().startsWith("server-io"));
    }

    @Test
    void onePollAcceptsAllWaitingConnections() throws Exception {
        int connectionCount = 30;
        ProcessEnvironment node = startNode("server", Map.of());
        BlockingQueue<Integer> acceptTurns = new LinkedBlockingQueue<>();
        AtomicInteger turnCount = new AtomicInteger();
        List<Socket> sockets = new ArrayList<>();
        node.compute(() -> {
                    node.getEnvironment().transport().listen(_ -> {
                        acceptTurns.add(turnCount.get());
                        return new RecordingHandler(serverEvents, null);
                    });
                    node.getEnvironment().scheduler().scheduleRepeatedly(1, turnCount::incrementAndGet);
                    for (int index = 0; index < connectionCount; index++) {
                        sockets.add(assertDoesNotThrow(() -> new Socket(LOOPBACK, ports.getFirst())));
                    }
                    return true;
                })
                .join();

        Set<Integer> distinctTurns = new HashSet<>();
        for (Socket socket : sockets) {
            distinctTurns.add(acceptTurns.take());
            socket.close();
        }
        assertThat(distinctTurns).hasSizeLessThanOrEqualTo(3);
    }

    /** What one poll does read also depends on the kernel's receive buffer. */
    @Test
    void raisedReadLimitAppliesToOneConnectionAndIsNeverLowered() throws Exception {
        startEchoNode(Map.of());
        ProcessEnvironment client = startNode("far", Map.of());
        TcpConnection raised = (TcpConnection) connect(client);
        TcpConnection other = (TcpConnection) connect(client);
        assertThat(List.of(clientEvents.take(), clientEvents.take())).containsOnly(CONNECTED);

        List<Integer> limits = client.compute(() -> {
                    raised.raiseReadLimit(1 << 20);
                    raised.raiseReadLimit(1);
                    return List.of(raised.getReadLimit(), other.getReadLimit());
                })
                .join();

        assertThat(limits).containsExactly(1 << 20, 256 << 10);
    }

    @Test
    void reportsARefusedConnection() throws Exception {
        connect(startNode("far", Map.of()));
        assertThat(clientEvents.take()).asString().startsWith("closed").contains("refused");
    }

    @Test
    void distinguishesARefusalFromTheEndOfAConnection() throws Exception {
        ProcessEnvironment client = startNode("far", Map.of());
        Transport.Handler handler = new Transport.Handler() {
            @Override
            public void onConnect() {}

            @Override
            public void onFrame(byte[] frame) {}

            @Override
            public void onClose(String cause) {
                clientEvents.add("closed");
            }

            @Override
            public void onConnectionRefused(String cause) {
                clientEvents.add("refused");
            }
        };
        Runnable connector =
                () -> client.compute(() -> client.getEnvironment().transport().connect("server", handler))
                        .join();

        connector.run();
        assertThat(clientEvents.take()).isEqualTo("refused");

        try (ServerSocket server = new ServerSocket(ports.getFirst(), 1, LOOPBACK)) {
            connector.run();
            server.accept().close();
            assertThat(clientEvents.take()).isEqualTo("closed");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {Transport.MAX_FRAME_BYTES + 1, -1})
    void closesOnlyTheConnectionOfAnOversizedFrame(int length) throws Exception {
        startEchoNode(Map.of());
        try (Socket socket = new Socket(LOOPBACK, ports.getFirst())) {
            socket.getOutputStream().write(ByteBuffer.allocate(4).putInt(length).array());
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
        assertThat(serverEvents.take()).asString().contains("frame length exceeds");

        connect(startNode("far", Map.of()));
        assertThat(clientEvents.take()).isEqualTo(CONNECTED);
    }

    @Test
    void listenThrowsIfThePortIsTaken() throws Exception {
        try (ServerSocket _ = new ServerSocket(ports.getFirst(), 1, LOOPBACK)) {
            assertThatThrownBy(() -> startEchoNode(Map.of()))
                    .hasMessageContaining("cannot listen on 127.0.0.1:" + ports.getFirst());
        }
    }

    @Test
    void refusesToListenBeyondLoopback() {
        assertThatThrownBy(() -> ListenAddresses.resolveLoopback("0.0.0.0", 1))
                .hasMessageContaining("not a loopback address");
    }

    @Test
    void aNodeUsesTheProxyOnlyForAnotherRegion() throws Exception {
        try (ServerSocket proxy = new ServerSocket(0, 1, LOOPBACK)) {
            Map<String, Integer> socksPorts = Map.of("r01", proxy.getLocalPort(), "r02", proxy.getLocalPort());
            startEchoNode(socksPorts);
            connect(startNode("near", socksPorts));
            assertThat(clientEvents.take()).isEqualTo(CONNECTED);

            connect(startNode("far", socksPorts));
            assertThat(serveSocksConnection(proxy)).isEmpty();
        }
    }

    @Test
    void aClientAlwaysUsesTheProxyAndGivesItsName() throws Exception {
        try (ServerSocket proxy = new ServerSocket(0, 1, LOOPBACK)) {
            ProcessEnvironment client =
                    ProcessEnvironment.startClient(createConfig(Map.of("r01", proxy.getLocalPort())), "source", "r01");
            processes.add(client);
            connect(client);
            assertThat(serveSocksConnection(proxy)).isEqualTo("source");
        }
    }

    /** Plays the proxy and then the target of one connection. Returns the user name, or an empty string. */
    private String serveSocksConnection(ServerSocket proxy) throws Exception {
        try (Socket socket = proxy.accept()) {
            DataInputStream input = new DataInputStream(socket.getInputStream());
            DataOutputStream output = new DataOutputStream(socket.getOutputStream());
            assertThat(input.read()).isEqualTo(5);
            boolean hasPassword = input.readNBytes(input.read()).length > 1;
            output.write(new byte[] {5, (byte) (hasPassword ? 2 : 0)});
            String userName = "";
            if (hasPassword) {
                input.skipNBytes(1);
                userName = new String(input.readNBytes(input.read()), StandardCharsets.UTF_8);
                input.skipNBytes(input.read());
                output.write(new byte[] {1, 0});
            }
            assertThat(input.readNBytes(8)).containsExactly(5, 1, 0, 1, 127, 0, 0, 1);
            assertThat(input.readUnsignedShort()).isEqualTo(ports.getFirst());
            assertThat(clientEvents).isEmpty();

            // The reply and the first frame share a packet.
            output.write(new byte[] {5, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 42});
            assertThat(clientEvents.take()).isEqualTo(CONNECTED);
            assertThat((byte[]) clientEvents.take()).containsExactly(42);
            return userName;
        }
    }

    private ClusterConfig createConfig(Map<String, Integer> socksPorts) {
        return new ClusterConfig(
                List.of(
                        new ClusterConfig.Node("server", "r01", "127.0.0.1", ports.get(0), ""),
                        new ClusterConfig.Node("near", "r01", "127.0.0.1", ports.get(1), ""),
                        new ClusterConfig.Node("far", "r02", "127.0.0.1", ports.get(2), "")),
                List.of("server"),
                socksPorts);
    }

    private ProcessEnvironment startNode(String name, Map<String, Integer> socksPorts) {
        ProcessEnvironment process =
                ProcessEnvironment.startNode(createConfig(socksPorts), name, directory.resolve(name));
        processes.add(process);
        return process;
    }

    private void startEchoNode(Map<String, Integer> socksPorts) {
        ProcessEnvironment node = startNode("server", socksPorts);
        node.compute(() -> {
                    node.getEnvironment()
                            .transport()
                            .listen(connection -> new RecordingHandler(serverEvents, connection));
                    return true;
                })
                .join();
    }

    private Transport.Connection connect(ProcessEnvironment process) {
        Transport transport = process.getEnvironment().transport();
        return process.compute(() -> transport.connect("server", new RecordingHandler(clientEvents, null)))
                .join();
    }

    private record RecordingHandler(BlockingQueue<Object> events, Transport.Connection echoTarget)
            implements Transport.Handler {
        @Override
        public void onConnect() {
            events.add(CONNECTED);
        }

        @Override
        public void onFrame(byte[] frame) {
            if (Arrays.equals(frame, POISON_FRAME)) {
                throw new IllegalStateException("expected by the test");
            }
            events.add(frame);
            if (echoTarget != null) {
                echoTarget.send(frame.clone());
            }
        }

        @Override
        public void onClose(String cause) {
            events.add("closed: " + cause);
        }
    }
}
