package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.australis.client.AustralisClient;
import org.australis.core.config.ClusterConfig;
import org.australis.core.time.Timestamps;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.Directories;
import org.australis.server.NodeServer;
import org.australis.testkit.LoopbackPorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An agent that restarts while its partition logs segments but cannot commit them, as during a split. */
@Timeout(90)
class UncommittedRestartTest {
    @Test
    void liveRowsFollowTheRecoveredOnesWithoutACommit(@TempDir Path directory) throws Exception {
        ClusterDirectory cluster = createCluster(directory);
        Path file = Files.writeString(directory.resolve("live.csv"), "ts\n2026-01-01\n2026-01-02\n");
        Object[] command = {"ingest", "t", file, "--follow", "--cluster", directory};
        try (NodeServer _ = NodeServer.start(cluster, "n0")) {
            try (NodeServer _ = NodeServer.start(cluster, "n1")) {
                CommandResult.runCommand(
                                "sql",
                                "--cluster",
                                directory,
                                "-e",
                                "CREATE TABLE t (ts TIMESTAMP(6)); CREATE STREAM 's' INTO t")
                        .assertSuccess();
                try (CommandProcess agent = new CommandProcess(directory, Main.class, command)) {
                    agent.waitForOutput("acknowledged 1");
                }
            }
            try (CommandProcess agent = new CommandProcess(directory, Main.class, command)) {
                for (int day = 3; day <= 4; day++) {
                    SingleNodeFixture.appendText(file, "2026-01-0" + day + "\n");
                    agent.waitForOutput("rows read " + (day - 2) + ", sent " + (day - 2) + ", acknowledged 0");
                }
            }
        }
    }

    /** The node that restarts alone cannot become the primary. A changed second row contradicts the record. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(180)
    void repeatedInputGivesTentativeRowsWithoutAPrimary(boolean contradictsRecord, @TempDir Path directory)
            throws Exception {
        ClusterDirectory cluster = createCluster(directory);
        String rows = "ts\n2026-01-01\n2026-01-02\n";
        Path file = Files.writeString(directory.resolve("live.csv"), rows);
        try (NodeServer _ = NodeServer.start(cluster, "n0");
                NodeServer _ = NodeServer.start(cluster, "n1")) {
            String sql =
                    "CREATE TABLE t (ts TIMESTAMP(6)); CREATE STREAM 's' INTO t; CREATE QUERY q AS SELECT ts FROM t";
            CommandResult.runCommand("sql", "--cluster", directory, "-e", sql).assertSuccess();
            CommandResult.runCommand("ingest", "t", file, "--cluster", directory)
                    .assertSuccess();
            CommandResult.runCommand("subscribe", "q", "--until=2026-01-02", "--cluster", directory)
                    .assertSuccess();
        }
        Files.writeString(file, (contradictsRecord ? rows.replace("02\n", "01\n") : rows) + "2026-01-03\n");
        try (NodeServer _ = NodeServer.start(cluster, "n1");
                CommandProcess agent = new CommandProcess(
                        directory, Main.class, "ingest", "t", file, "--follow", "--cluster", directory);
                CommandProcess subscriber =
                        new CommandProcess(directory, Main.class, "subscribe", "q", "--cluster", directory)) {
            agent.waitForOutput("sent [1-9]");
            LocalDateTime time = LocalDateTime.parse("2026-02-01T00:00");
            for (int rowCount = 0; !subscriber.readOutput().contains("2026-02-") && rowCount < 300; rowCount++) {
                SingleNodeFixture.appendText(file, time.plusMinutes(rowCount) + "\n");
                Thread.sleep(200);
            }
            assertThat(subscriber.readOutput()).as(agent.readOutput()).contains("2026-02-");
            assertThat(agent.readOutput()).doesNotContainPattern("acknowledged [1-9]");
            try (NodeServer _ = NodeServer.start(cluster, "n0")) {
                if (contradictsRecord) {
                    assertThat(agent.waitForExit()).isOne();
                }
                Path record = directory.resolve("record.csv");
                String until = contradictsRecord ? "2026-01-02T00:00:00.000000001Z" : "2026-02-01T00:00:01Z";
                CommandResult.runCommand("export", "q", "--output", record, "--until", until, "--cluster", directory)
                        .assertSuccess();
                assertThat(record).content().hasLineCount(contradictsRecord ? 3 : 5);
                try (AustralisClient client = AustralisClient.connect(cluster, "r01")) {
                    assertThat(client.getStatus().streams().getFirst().findLastBoundary()
                                    > Timestamps.fromInstant(Instant.parse("2026-02-01T00:00:00Z")))
                            .isNotEqualTo(contradictsRecord);
                }
            }
        }
    }

    /** Without the voter, the agent's node cannot know whether stream 2 has been created. */
    @ParameterizedTest
    @ValueSource(strings = {"skip", "fail"})
    @Timeout(180)
    void aStreamThatMayExistBeyondASplitIsNotDeclaredEmpty(String errorPolicy, @TempDir Path directory)
            throws Exception {
        ClusterDirectory cluster = createCluster(directory);
        Path file = Files.writeString(directory.resolve("live.csv"), "ts,id\n2026-01-01,1\n2026-01-02,1\n");
        try (NodeServer _ = NodeServer.start(cluster, "n0");
                NodeServer voter = NodeServer.start(cluster, "n1")) {
            String sql =
                    "CREATE TABLE t (ts TIMESTAMP(6), id INT) WITH (stream_column = 'id'); CREATE STREAM '1' INTO t";
            CommandResult.runCommand("sql", "--cluster", directory, "-e", sql).assertSuccess();
            try (CommandProcess agent = new CommandProcess(
                    directory,
                    Main.class,
                    "ingest",
                    "t",
                    file,
                    "--follow",
                    "--all-streams",
                    "--on-error",
                    errorPolicy,
                    "--cluster",
                    directory)) {
                agent.waitForOutput("acknowledged 1");
                stopNode(voter);
                SingleNodeFixture.appendText(file, "2026-01-03,2\n");
                if (errorPolicy.equals("fail")) {
                    agent.waitForOutput("no node can confirm that stream '2' does not exist; retrying");
                    return;
                }
                agent.waitForOutput("is not a stream");
                try (NodeServer _ = NodeServer.start(cluster, "n1")) {
                    CommandResult.runCommand(
                                    "sql",
                                    "--cluster",
                                    directory,
                                    "-e",
                                    "CREATE STREAM '2' INTO t WITH (start = '2026-01-02')")
                            .assertSuccess();
                    SingleNodeFixture.appendText(file, "2026-01-04,2\n2026-01-05,2\n");
                    assertThat(agent.waitForOutput("not known to cover \\[2026-01-02\\S* 2026-01-04|acknowledged 3")
                                    .group())
                            .startsWith("not known");
                }
            }
        }
    }

    /** The remote member of stream 1 is in only one of these regions, so in the other that stream has no status. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aRegionThatDoesNotAnswerBlocksNoOtherStream(int localIndex, @TempDir Path directory) throws Exception {
        ClusterDirectory cluster = createCluster(directory, List.of("r0", "r1", "r2"));
        Path file = Files.writeString(directory.resolve("live.csv"), "ts,id\n2026-01-01,1\n2026-01-02,2\n");
        Object[] command = {
            "ingest",
            "t",
            file,
            "--follow",
            "--stream=1",
            "--stream=2",
            "--region=r" + localIndex,
            "--cluster",
            directory
        };
        try (NodeServer _ = NodeServer.start(cluster, "n" + localIndex)) {
            try (NodeServer _ = NodeServer.start(cluster, "n0");
                    NodeServer _ = NodeServer.start(cluster, "n" + (3 - localIndex))) {
                String sql = "CREATE TABLE t (ts TIMESTAMP(6), id INT) WITH (stream_column = 'id');"
                        + " CREATE STREAM '3' INTO t WITH (region = 'r0');"
                        + " CREATE STREAM '1' INTO t WITH (region = 'r0'); CREATE STREAM '2' INTO t WITH (region = 'r"
                        + localIndex + "')";
                CommandResult.runCommand("sql", "--cluster", directory, "-e", sql)
                        .assertSuccess();
                try (CommandProcess agent = new CommandProcess(directory, Main.class, command)) {
                    agent.waitForOutput("acknowledged 1");
                }
            }
            SingleNodeFixture.appendText(file, "2026-01-03,2\n");
            try (CommandProcess agent = new CommandProcess(directory, Main.class, command)) {
                agent.waitForOutput("rows read 1, sent 1");
            }
            // Stream 3 is new to this machine, so its command may have to wait. It must not hold back that of stream 2.
            Path remoteFile = Files.writeString(directory.resolve("remote.csv"), "ts,id\n2026-01-04,3\n");
            SingleNodeFixture.appendText(file, "2026-01-04,2\n");
            try (CommandProcess waiting = new CommandProcess(
                    directory,
                    Main.class,
                    "ingest",
                    "t",
                    remoteFile,
                    "--follow",
                    "--region=r" + localIndex,
                    "--cluster",
                    directory)) {
                waiting.waitForOutput("rows read");
                try (CommandProcess agent = new CommandProcess(directory, Main.class, command)) {
                    agent.waitForOutput("rows read 1, sent 1");
                }
            }
        }
    }

    /** An agent without stored boundaries asks again for a status that has uncommitted input. */
    @Test
    void rowsAreSpooledWhileAStaleStatusIsRefreshed(@TempDir Path directory) throws Exception {
        ClusterDirectory cluster = createCluster(directory);
        Path file = Files.writeString(directory.resolve("live.csv"), "ts\n2026-01-01\n2026-01-02\n");
        Object[] command = {"ingest", "t", file, "--follow", "--cluster", directory};
        try (NodeServer member = NodeServer.start(cluster, "n0");
                NodeServer voter = NodeServer.start(cluster, "n1")) {
            CommandResult.runCommand(
                            "sql",
                            "--cluster",
                            directory,
                            "-e",
                            "CREATE TABLE t (ts TIMESTAMP(6)); CREATE STREAM 's' INTO t")
                    .assertSuccess();
            try (CommandProcess agent = new CommandProcess(directory, Main.class, command)) {
                agent.waitForOutput("acknowledged 1");
                stopNode(voter);
                SingleNodeFixture.appendText(file, "2026-01-03\n");
                agent.waitForOutput("sent 2");
            }
            Directories.deleteRecursively(directory.resolve("boundaries"));
            Directories.deleteRecursively(directory.resolve("spool"));
            try (CommandProcess agent = new CommandProcess(
                            directory,
                            Main.class,
                            "ingest",
                            "t",
                            "--listen=0",
                            "--allow-unauthenticated",
                            "--cluster",
                            directory);
                    Socket sender = new Socket(
                            InetAddress.getLoopbackAddress(),
                            Integer.parseInt(agent.waitForOutput("listening on \\S+:(\\d+)\n")
                                    .group(1)))) {
                agent.waitForOutput("rows read 0");
                // The first status takes seconds without the voter.
                Thread.sleep(3_000);
                stopNode(member);
                sender.getOutputStream().write("ts\n2026-01-04\n".getBytes(StandardCharsets.UTF_8));
                while (!RowAudit.readText(directory.resolve("spool/t.captures")).contains("2026-01-04")) {
                    Thread.sleep(20);
                }
            }
        }
    }

    private static void stopNode(NodeServer node) {
        node.close();
    }

    private static ClusterDirectory createCluster(Path directory) throws IOException {
        return createCluster(directory, List.of("r01", "r01"));
    }

    /** Node nI is in the region of index I. */
    private static ClusterDirectory createCluster(Path directory, List<String> regions) throws IOException {
        Iterator<Integer> ports =
                LoopbackPorts.findFreePorts(2 * regions.size()).iterator();
        ClusterDirectory cluster = new ClusterDirectory(directory);
        cluster.write(new ClusterConfig(
                IntStream.range(0, regions.size())
                        .mapToObj(index -> new ClusterConfig.Node(
                                "n" + index,
                                regions.get(index),
                                "127.0.0.1",
                                ports.next(),
                                "http://127.0.0.1:" + ports.next()))
                        .toList(),
                List.of("n1"),
                Map.of()));
        return cluster;
    }
}
