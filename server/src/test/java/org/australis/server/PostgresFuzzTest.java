package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Sends mutations of a valid conversation to a node. The property {@code australis.fuzz.count} configures a longer run. */
@Timeout(600)
class PostgresFuzzTest {
    private static final int CONVERSATION_COUNT = Integer.getInteger("australis.fuzz.count", 1000);
    private static final List<String> STATEMENTS = List.of(
            "SELECT $1 + $2 , $3 , $4 , $5",
            "SELECT pg_catalog . format_type ( oid , 1 ) , E'a\\n' , CAST ( 1 AS numeric ) FROM pg_type t WHERE t . typname OPERATOR ( pg_catalog . ~ ) '^i' COLLATE default",
            "SELECT ( SELECT 1 FROM pg_index ) , 'a' :: regclass , current_setting ( 'x' ) , $1",
            "BEGIN ; SET TIME ZONE 'UTC' ; SHOW TABLES ; DEALLOCATE ALL ; ROLLBACK",
            "COPY ( SUBSCRIBE q FROM '2020-01-01' ) TO STDOUT");

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<String, Integer> countsByAnswer = new TreeMap<>();

    @Test
    void mutatedMessagesGetAnErrorOrAnAnswer(@TempDir Path path) throws IOException {
        try (TestCluster cluster = new TestCluster(path, 1)) {
            URI address = URI.create(cluster.getNode("n0").getUrl());
            for (int index = 0; index < CONVERSATION_COUNT; index++) {
                try (Socket socket = new Socket(address.getHost(), address.getPort())) {
                    socket.setSoTimeout(60_000);
                    socket.setTcpNoDelay(true);
                    runConversation(socket, cluster.getDirectory().readToken());
                } catch (EOFException | SocketException _) {
                    countsByAnswer.merge("closed", 1, Integer::sum);
                }
            }
            assertThat(countsByAnswer)
                    .containsKeys("D", "closed", "08P01", "28P01", "42000")
                    .doesNotContainKey("XX000");
            TestCluster.waitUntil(() -> cluster.getNode("n0").getSelectService().countRunningSelects() == 0);
            assertThat(SelectFixture.selectRows(cluster.getClient(), "SELECT 1"))
                    .containsExactly("1");
        }
    }

    @Test
    void dataAfterARefusedCopyIsDropped(@TempDir Path path) throws IOException {
        try (TestCluster cluster = new TestCluster(path, 1)) {
            URI address = URI.create(cluster.getNode("n0").getUrl());
            try (Socket socket = new Socket(address.getHost(), address.getPort())) {
                for (byte[] message : List.of(
                        encodeMessage("", 3 << 16, "user", "australis", ""),
                        encodeMessage("p", cluster.getDirectory().readToken()))) {
                    socket.getOutputStream().write(message);
                }
                DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
                readUntilReady(input);
                for (byte[] message : List.of(
                        encodeMessage("Q", "COPY t FROM STDIN"),
                        encodeMessage("d", "1"),
                        encodeMessage("c"),
                        encodeMessage("Q", "SELECT 1"),
                        encodeMessage("S"))) {
                    socket.getOutputStream().write(message);
                }
                readUntilReady(input);
                readUntilReady(input);
                assertThat(countsByAnswer).containsKeys("42000", "D").doesNotContainKey("08P01");
            }
        }
    }

    private void runConversation(Socket socket, String token) throws IOException {
        List<byte[]> messages = new ArrayList<>(List.of(
                encodeMessage("", 3 << 16, "user", "australis", "_pq_.option", "1", ""),
                encodeMessage("p", token),
                encodeMessage("P", "s", drawStatement(), (short) 5, 23, 1700, 1184, 1186, 0),
                encodeMessage("D", "Ss"),
                encodeMessage(
                        "B",
                        "",
                        "s",
                        (short) 1,
                        (short) 1,
                        (short) 5,
                        4,
                        7,
                        10,
                        (short) 1,
                        (short) 0,
                        2,
                        (short) 15,
                        8,
                        0,
                        1,
                        16,
                        0,
                        1,
                        2,
                        0,
                        -1,
                        (short) 1,
                        (short) 0),
                encodeMessage("E", "", 1),
                encodeMessage("C", "P"),
                encodeMessage("S"),
                encodeMessage("Q", drawStatement())));
        int mutatedIndex = random.nextInt(messages.size());
        byte[] mutated = messages.get(mutatedIndex);
        // A changed header leaves the node waiting for other bytes, so the client then closes instead of waiting for an
        // answer.
        boolean breaksFraming = mutated.length == 5 || random.nextInt(5) == 0;
        for (int count = random.nextInt(3); count > 0; count--) {
            mutated[random.nextInt(breaksFraming ? 0 : 5, mutated.length)] =
                    (byte) (random.nextBoolean() ? random.nextInt(-1, 3) : random.nextInt());
        }
        DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        for (int index = 0; index < messages.size(); index++) {
            socket.getOutputStream().write(messages.get(index));
            if (breaksFraming && index == mutatedIndex) {
                socket.shutdownOutput();
                input.readAllBytes();
                return;
            }
            if ("pSQ".indexOf(messages.get(index)[0]) >= 0) {
                readUntilReady(input);
            }
        }
    }

    private void readUntilReady(DataInputStream input) throws IOException {
        for (char type = 0; type != 'Z'; ) {
            type = (char) input.readUnsignedByte();
            String body = new String(input.readNBytes(input.readInt() - Integer.BYTES), StandardCharsets.UTF_8);
            assertThat(body).doesNotContain("CXX000");
            countsByAnswer.merge(
                    type == 'E' ? body.split("\0", -1)[2].substring(1) : String.valueOf(type), 1, Integer::sum);
        }
    }

    private String drawStatement() {
        List<String> tokens = new ArrayList<>(
                List.of(STATEMENTS.get(random.nextInt(STATEMENTS.size())).split(" ")));
        for (int count = random.nextInt(-1, 3); count > 0; count--) {
            tokens.set(
                    random.nextInt(tokens.size()),
                    random.nextBoolean() ? "" : tokens.get(random.nextInt(tokens.size())));
        }
        return String.join(" ", tokens);
    }

    static byte[] encodeMessage(String type, Object... fields) {
        ByteBuf bytes = Unpooled.buffer()
                .writeBytes(type.getBytes(StandardCharsets.UTF_8))
                .writeInt(0);
        for (Object field : fields) {
            switch (field) {
                case Short number -> bytes.writeShort(number);
                case Integer number -> bytes.writeInt(number);
                default -> bytes.writeBytes((field + "\0").getBytes(StandardCharsets.UTF_8));
            }
        }
        return ByteBufUtil.getBytes(bytes.setInt(type.length(), bytes.writerIndex() - type.length()));
    }
}
