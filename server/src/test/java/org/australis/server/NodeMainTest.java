package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.australis.client.AustralisClient;
import org.australis.runtime.ClusterDirectory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class NodeMainTest {
    @TempDir
    Path path;

    private final List<Process> processes = new ArrayList<>();

    @AfterEach
    void killProcesses() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }

    @Test
    void survivesGarbageLocksItsDirectoryAndExitsCleanlyOnSigterm() throws Exception {
        ClusterDirectory directory = TestCluster.createDirectory(path, 1);
        Process node = startNode();
        assertThat(node.errorReader().lines().anyMatch(line -> line.contains("is serving")))
                .isTrue();

        for (int length : new int[] {-1, 0, 60}) {
            try (Socket socket = new Socket(
                    InetAddress.getLoopbackAddress(),
                    directory.readConfig().getNode("n0").port())) {
                byte[] garbage = new byte[64];
                new Random(length).nextBytes(garbage);
                socket.getOutputStream()
                        .write(ByteBuffer.wrap(garbage).putInt(length).array());
                socket.getInputStream().readAllBytes();
            }
        }
        try (AustralisClient client = AustralisClient.connect(directory, "r01")) {
            assertThat(client.getStatus().nodes().getFirst().reachable()).isTrue();
        }
        assertFailure(startNode(), "is in use by a running node");

        node.toHandle().destroy();
        assertThat(node.waitFor()).isZero();
    }

    @Test
    void exitsWithAMessageIfItsPortIsTaken() throws Exception {
        int port =
                TestCluster.createDirectory(path, 1).readConfig().getNode("n0").port();
        try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            assertFailure(startNode(), "cannot listen on 127.0.0.1:" + port);
        }
    }

    private static void assertFailure(Process process, String expectedMessage) throws InterruptedException {
        assertThat(process.errorReader().lines()).anyMatch(line -> line.contains(expectedMessage));
        assertThat(process.waitFor()).isOne();
    }

    private Process startNode() throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        NodeMain.class.getName(),
                        "--cluster",
                        path.toString(),
                        "--name",
                        "n0")
                .start();
        processes.add(process);
        return process;
    }
}
