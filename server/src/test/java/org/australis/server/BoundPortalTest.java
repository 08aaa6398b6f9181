package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.server.PostgresFuzzTest.encodeMessage;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A portal that has not run retains its catalog version. With 1,900 views, the budget of a node of 256 MiB holds about 200 versions. */
@Timeout(300)
class BoundPortalTest {
    private static final int PORTAL_COUNT = 300;

    @Test
    void eachRetainedCatalogVersionCountsOnce(@TempDir Path path) throws IOException {
        try (NodeProcess node = new NodeProcess(path)) {
            node.waitUntilReady();
            node.client.executeSql("CREATE TABLE t (ts TIMESTAMP(6) NOT NULL, id BIGINT)");
            node.client.executeSql(IntStream.range(0, 1900)
                    .mapToObj(index -> "CREATE VIEW v" + index + " AS SELECT id FROM t")
                    .collect(Collectors.joining(";")));
            URI address = URI.create(node.directory.readConfig().getNode("n0").url());
            try (Socket socket = new Socket(address.getHost(), address.getPort())) {
                socket.setTcpNoDelay(true);
                exchangeMessages(
                        socket,
                        encodeMessage("", 3 << 16, "user", "australis", ""),
                        encodeMessage("p", node.directory.readToken()));
                exchangeMessages(socket, encodeMessage("Q", "BEGIN"));
                for (int index = 0; index < PORTAL_COUNT; index++) {
                    assertThat(bindPortal(socket, "shared" + index)).isEmpty();
                }

                String error = "";
                for (int index = 0; index < PORTAL_COUNT && error.isEmpty(); index++) {
                    changeCatalog(node, index);
                    error = bindPortal(socket, "separate" + index);
                }
                assertThat(error).contains("prepared statements in progress on the node exceed");

                exchangeMessages(socket, encodeMessage("Q", "ROLLBACK"));
                exchangeMessages(socket, encodeMessage("Q", "BEGIN"));
                for (int index = 0; index < PORTAL_COUNT / 3; index++) {
                    changeCatalog(node, PORTAL_COUNT + index);
                    assertThat(bindPortal(socket, "later" + index)).isEmpty();
                }
            }
        }
    }

    private static void changeCatalog(NodeProcess node, int changeIndex) {
        node.client.executeSql("ALTER TABLE t SET (max_clock_skew = '" + (61 + changeIndex) + "s')");
    }

    private static String bindPortal(Socket socket, String name) throws IOException {
        short zero = 0;
        return exchangeMessages(
                socket,
                encodeMessage("P", "", "SELECT id FROM t", zero),
                encodeMessage("B", name, "", zero, zero, zero),
                encodeMessage("S"));
    }

    /** Returns the fields of the errors before the next ReadyForQuery. */
    private static String exchangeMessages(Socket socket, byte[]... messages) throws IOException {
        for (byte[] message : messages) {
            socket.getOutputStream().write(message);
        }
        DataInputStream input = new DataInputStream(socket.getInputStream());
        StringBuilder errors = new StringBuilder();
        for (byte type = 0; type != 'Z'; ) {
            type = input.readByte();
            byte[] body = input.readNBytes(input.readInt() - Integer.BYTES);
            errors.append(type == 'E' ? new String(body, StandardCharsets.UTF_8) : "");
        }
        return errors.toString();
    }
}
