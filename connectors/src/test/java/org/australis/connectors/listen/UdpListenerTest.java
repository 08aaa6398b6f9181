package org.australis.connectors.listen;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.australis.connectors.input.InputLayout;
import org.australis.connectors.input.InputReader;
import org.australis.connectors.input.RowChunk;
import org.australis.connectors.input.StreamAssigner;
import org.australis.core.schema.TableDefinition;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class UdpListenerTest {
    /** Nothing reads while 96 MB arrive, so the queue or the kernel's buffer overflows. */
    @Test
    @Timeout(60)
    @EnabledOnOs(OS.LINUX)
    void lostDatagramsAreReported() throws Exception {
        TableDefinition table = ((Statement.CreateTable) StatementParser.parseScript("CREATE TABLE t (ts TIMESTAMP(3))")
                        .getFirst())
                .definition();
        byte[] line = ("{\"ts\": \"2027-01-01\"}" + " ".repeat(60_000)).getBytes(StandardCharsets.UTF_8);
        try (SocketListener listener =
                        SocketListener.bindAddress(ListenAddress.parseAddress("udp://0"), null, 1, _ -> {});
                DatagramSocket sender = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
            sender.connect(
                    InetAddress.getLoopbackAddress(),
                    URI.create(listener.getUrl()).getPort());
            int missingCount = 1600;
            for (int index = 0; index < missingCount; index++) {
                sender.send(new DatagramPacket(line, line.length));
            }
            try (InputReader reader = new InputReader(
                    table,
                    InputLayout.fromOptions(table, Map.of()),
                    List.of(listener.toInput()),
                    _ -> StreamAssigner.createEmpty(table))) {
                int lostCount = 0;
                while (missingCount > lostCount) {
                    RowChunk chunk = reader.pollChunk(Long.MAX_VALUE);
                    missingCount -= chunk.getRows().rowCount();
                    lostCount += chunk.getRejections().stream()
                            .mapToInt(loss -> Integer.parseInt(loss.cause().replaceFirst(" datagrams were lost.*", "")))
                            .sum();
                }
                assertThat(lostCount).isPositive().isEqualTo(missingCount);
            }
        }
    }
}
