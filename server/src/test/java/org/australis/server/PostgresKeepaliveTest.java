package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@EnabledOnOs(OS.LINUX)
class PostgresKeepaliveTest {
    private static final String RETRANSMISSION_TIMER = "01";
    private static final String KEEPALIVE_TIMER = "02";

    @Test
    void theSocketOfASessionHasAKeepaliveTimer(@TempDir Path path) throws Exception {
        try (TestCluster cluster = new TestCluster(path, 1)) {
            URI address = URI.create(cluster.getNode("n0").getUrl());
            try (Socket socket = new Socket(address.getHost(), address.getPort())) {
                byte[] parameters = "user\0australis\0\0".getBytes(StandardCharsets.UTF_8);
                DataOutputStream output = new DataOutputStream(socket.getOutputStream());
                output.writeInt(8 + parameters.length);
                output.writeInt(3 << 16);
                output.write(parameters);
                assertThat(socket.getInputStream().read()).isEqualTo('R');

                // Until the client has acknowledged the response, the table shows only that timer.
                String timer = readPeerTimer(socket);
                while (timer.isEmpty() || timer.equals(RETRANSMISSION_TIMER)) {
                    Thread.sleep(20);
                    timer = readPeerTimer(socket);
                }
                assertThat(timer).isEqualTo(KEEPALIVE_TIMER);
            }
        }
    }

    /** Returns the kernel's code for the active timer of the other end. It is empty if concurrent changes of the table have hidden that socket. */
    private static String readPeerTimer(Socket socket) throws IOException {
        List<String> lines = new ArrayList<>();
        for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
            lines.addAll(Files.exists(table) ? Files.readAllLines(table) : List.of());
        }
        return lines.stream()
                .map(line -> line.strip().split(" +", -1))
                .filter(fields -> fields[1].endsWith(":%04X".formatted(socket.getPort()))
                        && fields[2].endsWith(":%04X".formatted(socket.getLocalPort())))
                .map(fields -> fields[5].substring(0, 2))
                .findFirst()
                .orElse("");
    }
}
