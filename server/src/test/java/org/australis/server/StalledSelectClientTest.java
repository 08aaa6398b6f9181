package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.server.PostgresFuzzTest.encodeMessage;

import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.client.Source;
import org.australis.client.StreamWriter;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients stop reading within a large row. Their SELECTs fail for lack of memory, and must then hold none. */
@Timeout(300)
class StalledSelectClientTest {
    private static final int CLIENT_COUNT = 32;
    private static final int READ_BYTES = 1 << 10;
    /** Each row takes 8 MB. */
    private static final String SELECT = IntStream.range(0, 8)
            .mapToObj(index -> "REPEAT('x', 1000000 - id - " + index + ")")
            .collect(Collectors.joining(", ", "SELECT ", " FROM numbers"));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failedSelectsKeepNoRowsForTheirClients(boolean usesPostgres, @TempDir Path path) throws IOException {
        List<Socket> sockets = new ArrayList<>();
        try (NodeProcess node = new NodeProcess(path)) {
            node.waitUntilReady();
            createNumbers(node);
            for (int index = 0; index < CLIENT_COUNT; index++) {
                sockets.add(sendSelect(node, usesPostgres));
                assertThat(readText(sockets.getLast(), READ_BYTES)).contains("xxx");
            }

            assertThat(SelectFixture.selectRows(node.client, "SELECT COUNT(*) FROM numbers"))
                    .containsExactly("20");
            if (!usesPostgres) {
                assertThat(readText(sockets.get(CLIENT_COUNT / 2), Integer.MAX_VALUE))
                        .contains("\n{\"type\":\"error\"", "\"code\":\"unavailable\"");
            }
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private static void createNumbers(NodeProcess node) {
        node.client.executeSql("CREATE TABLE numbers (ts TIMESTAMP(6) NOT NULL, id INT);"
                + "CREATE STREAM 's' INTO numbers WITH (start = 'earliest')");
        try (Source source = node.client.openSource("numbers")) {
            StreamWriter writer = source.openStream("s");
            IntStream.range(0, 20).forEach(id -> writer.appendRow(Instant.ofEpochSecond(id), id));
            writer.closeStream().join();
        }
    }

    private static Socket sendSelect(NodeProcess node, boolean usesPostgres) throws IOException {
        URI address = URI.create(node.directory.readConfig().getNode("n0").url());
        String token = node.directory.readToken();
        Socket socket = new Socket(address.getHost(), address.getPort());
        OutputStream output = socket.getOutputStream();
        if (usesPostgres) {
            output.write(encodeMessage("", 3 << 16, "user", "australis", ""));
            output.write(encodeMessage("p", token));
            output.write(encodeMessage("Q", SELECT));
        } else {
            output.write(("POST /v1/sql HTTP/1.1\r\nAuthorization: Bearer " + token
                            + "\r\nConnection: close\r\nContent-Length: " + SELECT.length() + "\r\n\r\n" + SELECT)
                    .getBytes(StandardCharsets.US_ASCII));
        }
        return socket;
    }

    private static String readText(Socket socket, int maxBytes) throws IOException {
        return new String(socket.getInputStream().readNBytes(maxBytes), StandardCharsets.ISO_8859_1);
    }
}
