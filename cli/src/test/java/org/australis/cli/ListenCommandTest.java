package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.australis.connectors.listen.ListenAddress;
import org.australis.core.time.Span;
import org.australis.runtime.security.ClusterCredentials;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code ingest --listen} on loopback. */
@Timeout(180)
class ListenCommandTest extends SingleNodeFixture {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    @Test
    void aBacklogOfOneSenderMakesNoRowOfAnotherLate() throws Exception {
        createTable("backlog", 1, 2);
        try (CommandProcess ingest =
                startCommand("ingest", "backlog", "--listen=0", "--allow-unauthenticated", "--senders=2")) {
            int port = waitForPort(ingest);
            ingest.sendSignal("STOP");
            try (Socket persistent = new Socket(LOOPBACK, port)) {
                persistent
                        .getOutputStream()
                        .write(formatRows("1,1,10", "4,1,40", "9,1,90").getBytes(StandardCharsets.UTF_8));
                for (String row : List.of("1.5,2,15", "3,2,30", "5,2,50")) {
                    sendText(new Socket(LOOPBACK, port), formatRows(row));
                }
                ingest.sendSignal("CONT");
                ingest.waitForOutput("rows read 6");
                assertThat(readRecordUntil("backlog", 8)).isEqualTo("1,11,10 2,12,15 2,12,30 1,11,40 2,12,50");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aResetConnectionLeavesAGap(boolean endsWithinObject) throws Exception {
        String table = "reset_" + endsWithinObject;
        createTable(table, 1);
        try (CommandProcess ingest =
                startCommand("ingest", table, "--listen=0", "--allow-unauthenticated", "--on-error=skip")) {
            int port = waitForPort(ingest);
            try (Socket socket = new Socket(LOOPBACK, port)) {
                String objects = "{\n\"ts\": \"%s\",\n\"n\": 10\n}\n{\n\"ts\": \"%s\",\n\"n\": 30\n}\n{\n"
                        .formatted(formatTime(1), formatTime(3));
                String text = endsWithinObject ? objects : formatRows("1,1,10", "3,1,30");
                socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
                readRecordUntil(table, 2);
                socket.setSoLinger(true, 0);
            }
            sendText(new Socket(LOOPBACK, port), formatRows("5,1,50", "7,1,70", "9,1,90"));
            Span hole = GapTest.waitForHole(table);
            assertThat(hole)
                    .isEqualTo(new Span(
                            GapTest.createSpan(2, 6).from(),
                            GapTest.createSpan(2, 6).to() + 1));
            GapTest.fillHole(table, hole, writeFile("4,1,40"));
            assertThat(readRecordUntil(table, 8)).isEqualTo("1,11,10 1,11,30 1,11,40 1,11,50 1,11,70");
        }
    }

    /** The blank datagrams exceed the largest receive buffer that the agent can get. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void droppedDatagramsLeaveAGap() throws Exception {
        createTable("overflow", 1);
        try (CommandProcess ingest = startCommand(
                        "ingest",
                        "overflow",
                        "--listen=udp://0",
                        "--allow-unauthenticated",
                        "--columns=ts,n",
                        "--on-error=skip",
                        "--on-gap=abandon");
                DatagramSocket socket = new DatagramSocket(0, LOOPBACK)) {
            socket.connect(LOOPBACK, waitForPort(ingest));
            sendDatagram(socket, formatTime(1) + " 10\n" + formatTime(3) + " 30");
            readRecordUntil("overflow", 2);
            ingest.sendSignal("STOP");
            for (int index = 0; index < 2400; index++) {
                sendDatagram(socket, " ".repeat(60_000));
            }
            ingest.sendSignal("CONT");
            ingest.waitForOutput("datagrams were lost");
            for (int second = 5;
                    listStatuses("overflow").getFirst().abandonedSpans().isEmpty();
                    second++) {
                sendDatagram(socket, formatTime(second) + " 50");
                Thread.sleep(50);
            }
            assertThat(listStatuses("overflow")
                            .getFirst()
                            .abandonedSpans()
                            .getFirst()
                            .from())
                    .isEqualTo(GapTest.createSpan(2, 3).from());
        }
    }

    @Test
    void tcpWaitsForTheMarkerOfEachSenderAndSurvivesBadConnections() throws Exception {
        createTable("tcp", 1, 2);
        Path rejects = Files.writeString(directory.resolve("tcp.jsonl"), "{}\n");
        try (CommandProcess ingest = startCommand(
                "ingest",
                "tcp",
                "--listen=0",
                "--allow-unauthenticated",
                "--senders=2",
                "--marker=#end",
                "--on-error=skip",
                "--rejects",
                rejects)) {
            int port = waitForPort(ingest);
            sendText(new Socket(LOOPBACK, port), "POST / HTTP/1.1\r\n\r\n" + formatRows("1,1,99"));
            ingest.waitForOutput("refused connection.*HTTP request");
            sendText(
                    new Socket(LOOPBACK, port),
                    formatRows("3,1,30") + "#end " + formatTime(4) + "\n" + formatTime(5) + ",1,5");
            ingest.waitForOutput("no line terminator");
            sendText(
                    new Socket(LOOPBACK, port),
                    "{\"ts\":\"" + formatTime(1) + "\",\"id\":2,\"n\":10}\n#end " + formatTime(4) + "\n");
            assertThat(readRecordUntil("tcp", 4)).isEqualTo("2,12,10 1,11,30");
            sendText(new Socket(LOOPBACK, port), formatRows("2,1,20"));
            ingest.waitForOutput("the row is late");
            assertThat(rejects).content().hasLineCount(3).startsWith("{}").contains("00:00:02,1,20");
            try (Socket socket = new Socket(LOOPBACK, port)) {
                socket.setSoLinger(true, 0);
            }
            ingest.waitForOutput("skipped.*connection 5: ");
            assertThat(rejects).content().hasLineCount(4);
        }
    }

    @Test
    void udpRowsThatWaitForABoundarySurviveAFailedRun() throws Exception {
        createTable("udp", 1);
        try (CommandProcess ingest =
                        startCommand("ingest", "udp", "--listen=udp://0", "--allow-unauthenticated", "--columns=ts,n");
                DatagramSocket socket = new DatagramSocket(0, LOOPBACK)) {
            socket.connect(LOOPBACK, waitForPort(ingest));
            sendDatagram(socket, formatTime(2) + " 20\n" + formatTime(1) + " 10");
            sendDatagram(socket, formatTime(5) + " 50\n");
            assertThat(readRecordUntil("udp", 4)).isEqualTo("1,11,10 1,11,20");
            sendDatagram(socket, formatTime(3) + " 30");
            ingest.waitForOutput("line 4, column 'ts': the row is late");
            assertThat(ingest.waitForExit()).isOne();
        }
        runWithInput("", "ingest", "udp", "--close").assertSuccess();
        assertThat(readRecord("udp")).isEqualTo("1,11,10 1,11,20 1,11,50");
    }

    @Test
    void tlsReadsOnlySendersWithATrustedCertificate() throws Exception {
        createTable("tls", 1);
        ClusterCredentials credentials = new ClusterCredentials(directory.resolve("authority"));
        CommandResult.runCommand("init", "--tls", "--nodes-per-region=2", "--cluster", credentials.directory())
                .assertSuccess();
        Path authority = credentials.getAuthorityCertificateFile();
        JdkSslContext sender = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(authority.toFile())
                .keyManager(
                        credentials.getNodeCertificateFile("r01-n02").toFile(),
                        credentials.getNodeKeyFile("r01-n02").toFile())
                .build();
        try (CommandProcess ingest = startCommand(
                "ingest",
                "tls",
                "--listen=tls://0",
                "--listen-ca",
                authority,
                "--listen-cert",
                credentials.getNodeCertificateFile("r01-n01"),
                "--listen-key",
                credentials.getNodeKeyFile("r01-n01"))) {
            int port = waitForPort(ingest);
            try (Socket anonymous =
                    credentials.createHttpClientContext().getSocketFactory().createSocket(LOOPBACK, port)) {
                assertThatThrownBy(() -> {
                            anonymous
                                    .getOutputStream()
                                    .write(formatRows("1,1,99").getBytes(StandardCharsets.UTF_8));
                            anonymous.getInputStream().readAllBytes();
                        })
                        .isInstanceOf(IOException.class);
            }
            ingest.waitForOutput("refused connection");
            // In sequence, their handshakes would take longer than the timeout of this test.
            List<Socket> idleSockets = new ArrayList<>();
            for (int index = 0; index < 60; index++) {
                idleSockets.add(new Socket(LOOPBACK, port));
            }
            try (Socket transport = new Socket(LOOPBACK, port);
                    Socket trusted =
                            sender.context().getSocketFactory().createSocket(transport, "localhost", port, true)) {
                trusted.getOutputStream().write(formatRows("1,1,10", "9,1,90").getBytes(StandardCharsets.UTF_8));
                assertThat(readRecordUntil("tls", 8)).isEqualTo("1,11,10");
                assertThat(transport.getInputStream().available())
                        .as("unread bytes, with which a close is a reset")
                        .isZero();
            } finally {
                for (Socket socket : idleSockets) {
                    socket.close();
                }
            }
        }
    }

    @Test
    void aKeyThatOthersCanReadIsRefused() throws IOException {
        createTable("exposed", 1);
        Path key = Files.writeString(directory.resolve("exposed.key"), "key");
        Files.setPosixFilePermissions(key, PosixFilePermissions.fromString("rw-r--r--"));
        runCommand(
                        "ingest",
                        "exposed",
                        "--listen=tls://0",
                        "--listen-key",
                        key,
                        "--listen-cert",
                        key,
                        "--listen-ca",
                        key)
                .assertFailure("chmod 600");
    }

    @Test
    void theNumberOfSendersIsAtMost1024() throws Exception {
        createTable("senders", 1);
        runCommand("ingest", "senders", "--listen=0", "--allow-unauthenticated", "--senders=1025")
                .assertFailure("--senders must be from 1 to 1024");
        try (CommandProcess agent =
                startCommand("ingest", "senders", "--listen=0", "--allow-unauthenticated", "--senders=1024")) {
            assertThat(agent.waitForOutput("error|listening").group()).isEqualTo("listening");
        }
    }

    @Test
    void tcpAndUdpNeedAnExplicitOption() {
        for (String address : List.of("0", "tcp://0", "udp://0")) {
            runCommand("ingest", "anonymous", "--listen", address)
                    .assertFailure("any user of this machine", "--allow-unauthenticated");
        }
    }

    @Test
    void anAddressIsLoopbackUnlessItIsTls() {
        assertThat(List.of("9000", ":9000", "udp://9000", "udp://:9000", "tcp://[::1]:9000", "tls://9000"))
                .allMatch(text -> ((InetSocketAddress)
                                ListenAddress.parseAddress(text).socketAddress())
                        .getAddress()
                        .isLoopbackAddress());
        for (String text : List.of("0.0.0.0:9000", "udp://[::]:9000")) {
            assertThatThrownBy(() -> ListenAddress.parseAddress(text)).hasMessageContaining("use tls://");
        }
        assertThat(ListenAddress.parseAddress("tls://0.0.0.0:9000").protocol()).isEqualTo(ListenAddress.Protocol.TLS);
        assertThatThrownBy(() -> ListenAddress.parseAddress("70000")).hasMessageContaining("is not valid");
    }

    private static int waitForPort(CommandProcess ingest) throws IOException, InterruptedException {
        return Integer.parseInt(
                ingest.waitForOutput("listening on \\S+:(\\d+)\n").group(1));
    }

    private static void sendText(Socket socket, String text) throws IOException {
        try (socket) {
            socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
        }
    }

    private static void sendDatagram(DatagramSocket socket, String text) throws IOException {
        socket.send(new DatagramPacket(text.getBytes(StandardCharsets.UTF_8), text.length()));
    }
}
