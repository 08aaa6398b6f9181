package org.australis.lab.wan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.config.ClusterConfig;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Connects region r01 to a server in r02. Only lower bounds of delays are asserted, since a busy machine adds to them. */
@Timeout(60)
class WanEmulatorTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final WanCommand SPLIT = new WanCommand.Split(List.of(List.of("r01"), List.of("r02")), false);
    private static final int SILENCE_MILLIS = 300;

    private final List<AutoCloseable> resources = new CopyOnWriteArrayList<>();
    private ServerSocket server;
    private int socksPort;
    private WanControlClient control;

    private record Connection(Socket client, Socket node) {}

    @BeforeEach
    void startServer() throws IOException {
        server = register(new ServerSocket(0, 0, LOOPBACK));
    }

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    private <T extends AutoCloseable> T register(T resource) {
        resources.add(resource);
        return resource;
    }

    private void startEmulator(long uplinkBitsPerSecond) throws IOException {
        List<Integer> ports = new ArrayList<>();
        try (ServerSocket first = new ServerSocket(0, 0, LOOPBACK);
                ServerSocket second = new ServerSocket(0, 0, LOOPBACK);
                ServerSocket third = new ServerSocket(0, 0, LOOPBACK)) {
            Stream.of(first, second, third).map(ServerSocket::getLocalPort).forEach(ports::add);
        }
        socksPort = ports.get(0);
        ClusterConfig config = new ClusterConfig(
                List.of(createNode("r01", ports.get(2)), createNode("r02", server.getLocalPort())),
                List.of("r01-n01"),
                Map.of("r01", socksPort));
        WanSettings settings = new WanSettings(WanProfile.IDEAL, uplinkBitsPerSecond, ports.get(1));
        register(new WanEmulator(config, settings, "secret", 2));
        control = new WanControlClient(settings.controlPort(), "secret");
    }

    private static ClusterConfig.Node createNode(String region, int port) {
        return new ClusterConfig.Node(region + "-n01", region, "127.0.0.1", port, "http://127.0.0.1:" + port);
    }

    private void setLink(long roundTripMillis, long jitterMillis, double lossProbability, long bitsPerSecond) {
        control.sendCommand(new WanCommand.SetLink(
                "r01", "r02", roundTripMillis * 1_000_000, jitterMillis * 1_000_000, lossProbability, bitsPerSecond));
    }

    /** Sends a CONNECT request without reading its response. */
    private Socket requestConnection(String userName, int port) throws IOException {
        Socket socket = register(new Socket(LOOPBACK, socksPort));
        socket.setTcpNoDelay(true);
        DataOutputStream output = new DataOutputStream(socket.getOutputStream());
        output.write(new byte[] {5, 1, (byte) (userName.isEmpty() ? 0 : 2)});
        socket.getInputStream().readNBytes(2);
        if (!userName.isEmpty()) {
            output.writeBytes("\u0001" + (char) userName.length() + userName + "\u0001x");
            assertThat(socket.getInputStream().readNBytes(2)).containsExactly(1, 0);
        }
        output.write(new byte[] {5, 1, 0, 1, 127, 0, 0, 1, (byte) (port >> 8), (byte) port});
        return socket;
    }

    private static int readStatus(Socket socket) throws IOException {
        return socket.getInputStream().readNBytes(10)[1];
    }

    private Connection openConnection(String userName) throws IOException {
        Socket client = requestConnection(userName, server.getLocalPort());
        assertThat(readStatus(client)).isZero();
        return new Connection(client, register(server.accept()));
    }

    private static void assertSilent(Socket socket) throws IOException {
        socket.setSoTimeout(SILENCE_MILLIS);
        assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
        socket.setSoTimeout(0);
    }

    /** Sends random bytes in writes of {@code writeSize}, checks what arrives, and returns the elapsed milliseconds. */
    private static long transferBytes(Socket sender, Socket receiver, int byteCount, int writeSize) throws IOException {
        byte[] data = new byte[byteCount];
        new SplittableRandom(1).nextBytes(data);
        long startTime = System.nanoTime();
        Thread.startVirtualThread(() -> {
            try {
                for (int offset = 0; offset < byteCount; offset += writeSize) {
                    sender.getOutputStream().write(data, offset, writeSize);
                }
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        });
        assertThat(Arrays.mismatch(receiver.getInputStream().readNBytes(byteCount), data))
                .isEqualTo(-1);
        return (System.nanoTime() - startTime) / 1_000_000;
    }

    @Test
    void chargesARoundTripForConnectingAndHalfOfOneInEachDirection() throws IOException {
        startEmulator(LinkConditions.UNLIMITED);
        setLink(200, 0, 0, LinkConditions.UNLIMITED);
        long startTime = System.nanoTime();
        Connection connection = openConnection("");
        assertThat(System.nanoTime() - startTime).isGreaterThanOrEqualTo(200_000_000);
        assertThat(transferBytes(connection.client(), connection.node(), 1, 1)).isGreaterThanOrEqualTo(100);
        assertThat(transferBytes(connection.node(), connection.client(), 1, 1)).isGreaterThanOrEqualTo(100);
    }

    @Test
    void stallsForARoundTripAfterALoss() throws IOException {
        startEmulator(LinkConditions.UNLIMITED);
        Connection connection = openConnection("");
        setLink(200, 0, 1, LinkConditions.UNLIMITED);
        assertThat(transferBytes(connection.client(), connection.node(), 1, 1)).isGreaterThanOrEqualTo(300);
    }

    @Test
    void preservesOrderUnderJitterAndLossAndCountsBytes() throws IOException {
        startEmulator(LinkConditions.UNLIMITED);
        setLink(10, 40, 0.05, LinkConditions.UNLIMITED);
        Connection connection = openConnection("");
        transferBytes(connection.client(), connection.node(), 20_000_000, 500);
        assertThat(control.sendCommand(new WanCommand.GetStatistics())).isEqualTo(new WanStatistics(20_000_000, 0, 1));
    }

    @Test
    void limitsTheBandwidthOfALink() throws IOException {
        startEmulator(LinkConditions.UNLIMITED);
        setLink(0, 0, 0, 16_000_000);
        Connection connection = openConnection("");
        assertThat(transferBytes(connection.client(), connection.node(), 1_000_000, 10_000))
                .isGreaterThanOrEqualTo(500);
    }

    @Test
    void limitsTheBandwidthOfAnUplink() throws IOException {
        startEmulator(16_000_000);
        Connection connection = openConnection("");
        assertThat(transferBytes(connection.node(), connection.client(), 1_000_000, 10_000))
                .isGreaterThanOrEqualTo(500);
    }

    @Test
    void withholdsDataAndCloseDuringASplit() throws IOException {
        startEmulator(LinkConditions.UNLIMITED);
        Connection connection = openConnection("");
        control.sendCommand(SPLIT);
        connection.client().getOutputStream().write(new byte[] {1, 2, 3});
        connection.client().close();
        assertSilent(connection.node());
        control.sendCommand(new WanCommand.Heal());
        assertThat(connection.node().getInputStream().readAllBytes()).containsExactly(1, 2, 3);
    }

    @Test
    void leavesConnectionAttemptsUnansweredDuringASplit() throws IOException {
        startEmulator(LinkConditions.UNLIMITED);
        control.sendCommand(SPLIT);
        Socket client = requestConnection("", server.getLocalPort());
        assertSilent(client);
        control.sendCommand(new WanCommand.Heal());
        assertThat(readStatus(client)).isZero();
    }

    @Test
    void withholdsOneDirectionDuringAOneWaySplit() throws IOException {
        startEmulator(LinkConditions.UNLIMITED);
        Connection connection = openConnection("");
        control.sendCommand(new WanCommand.Split(List.of(List.of("r01"), List.of("r02")), true));
        connection.client().getOutputStream().write(1);
        transferBytes(connection.node(), connection.client(), 100, 100);
        assertSilent(connection.node());
    }

    @Test
    void disconnectsOnlySources() throws IOException {
        startEmulator(LinkConditions.UNLIMITED);
        Connection source = openConnection("source");
        Connection subscriber = openConnection("client");
        control.sendCommand(new WanCommand.DisconnectSources());
        source.client().getOutputStream().write(7);
        transferBytes(subscriber.client(), subscriber.node(), 100, 100);
        assertSilent(source.node());
        control.sendCommand(new WanCommand.Heal());
        assertThat(source.node().getInputStream().read()).isEqualTo(7);
    }

    @Test
    void appliesBackPressureWhenTheReceiverDoesNotRead() throws Exception {
        startEmulator(LinkConditions.UNLIMITED);
        Connection connection = openConnection("");
        int totalBytes = 256 << 20;
        AtomicLong writtenBytes = new AtomicLong();
        Thread writer = Thread.startVirtualThread(() -> {
            byte[] block = new byte[1 << 16];
            try (Socket client = connection.client()) {
                while (writtenBytes.getAndAdd(block.length) < totalBytes) {
                    client.getOutputStream().write(block);
                }
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        });
        assertThat(writer.join(Duration.ofSeconds(1))).isFalse();
        assertThat(writtenBytes.get()).isLessThan(totalBytes / 2);
        assertThat(connection.node().getInputStream().transferTo(OutputStream.nullOutputStream()))
                .isEqualTo(totalBytes);
    }

    @Test
    void refusesADestinationOutsideTheCluster() throws IOException {
        startEmulator(LinkConditions.UNLIMITED);
        ServerSocket otherServer = register(new ServerSocket(0, 0, LOOPBACK));
        assertThat(readStatus(requestConnection("", otherServer.getLocalPort())))
                .isEqualTo(2);
        otherServer.setSoTimeout(SILENCE_MILLIS);
        assertThatThrownBy(otherServer::accept).isInstanceOf(SocketTimeoutException.class);
    }

    @Test
    void refusesInvalidCommandsWithoutApplyingThem() throws IOException {
        startEmulator(LinkConditions.UNLIMITED);
        assertThatThrownBy(() -> new WanControlClient(control.port(), "wrong").sendCommand(SPLIT))
                .hasMessageContaining("token");
        assertThatThrownBy(() -> control.sendCommand(
                        new WanCommand.Split(List.of(List.of("r01"), List.of("r02", "r09")), false)))
                .hasMessageContaining("no region 'r09'");
        assertThatThrownBy(() -> setLink(10, 0, 1.5, LinkConditions.UNLIMITED)).hasMessageContaining("150.0%");
        Connection connection = openConnection("");
        transferBytes(connection.client(), connection.node(), 100, 100);
    }

    @Test
    void assignsRoundTripsByRingDistance() {
        assertThat(IntStream.range(0, 12)
                        .mapToLong(region ->
                                WanProfile.RING.createConditions(0, region, 12).roundTripNanos() / 1_000_000))
                .containsExactly(1L, 20L, 66L, 112L, 158L, 204L, 250L, 204L, 158L, 112L, 66L, 20L);
    }
}
