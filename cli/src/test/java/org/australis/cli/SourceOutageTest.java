package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.australis.client.AustralisClient;
import org.australis.client.Source;
import org.australis.client.SourceOptions;
import org.australis.client.StreamWriter;
import org.australis.client.source.PauseHandler;
import org.australis.core.batch.Batch;
import org.australis.runtime.ClusterDirectory;
import org.australis.server.NodeServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Sources whose segments cannot all commit at once. */
@Timeout(90)
class SourceOutageTest extends SingleNodeFixture {
    @Test
    void aFileIsResumedAfterAKillWhileItsStreamHadNoStatus() throws Exception {
        createTable("unresolved", 1, 2);
        Path file = writeFile();
        try (CommandProcess agent = startCommand("ingest", "unresolved", file, "--follow")) {
            agent.waitForOutput("rows read 0");
            node.close();
            appendText(file, formatTime(1) + ",1,1\n" + formatTime(3) + ",2,3\n" + formatTime(9) + ",1,9\n");
            agent.waitForOutput("retrying");
        } finally {
            restartNode();
        }
        try (CommandProcess _ = startCommand("ingest", "unresolved", file, "--follow")) {
            assertThat(readRecordUntil("unresolved", 8)).isEqualTo("1,11,1 2,12,3");
        }
    }

    @Test
    void aRowOfAnUnknownStreamWaitsThroughAnOutageWhileThePipeIsSpooled() throws Exception {
        createTable("mistyped", 1);
        Path pipe = directory.resolve("mistyped.pipe");
        new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor();
        try (FileChannel producer = FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE);
                CommandProcess agent = startCommand("ingest", "mistyped", pipe, "--follow", "--on-error=skip")) {
            producer.write(StandardCharsets.UTF_8.encode(formatRows("1,1,10")));
            readRecordUntil("mistyped", 0);
            runCommand("sql", "-e", "CREATE STREAM '2' INTO mistyped WITH (site = '12', start = 'earliest')")
                    .assertSuccess();
            node.close();
            try {
                producer.write(StandardCharsets.UTF_8.encode(formatTime(2) + ",2,20\n" + formatTime(2) + ",99,21\n"));
                agent.waitForOutput("retrying|skipped");
                producer.write(StandardCharsets.UTF_8.encode(formatTime(4) + ",1,40\n"));
                waitForCapturedText("mistyped", ",1,40");
            } finally {
                restartNode();
            }
            assertThat(readRecordUntil("mistyped", 3)).isEqualTo("1,11,10 2,12,20");
        }
    }

    /** The pause handler delays the outcome of the first segment, as an outage delays a backlog. */
    @Test
    void anAcknowledgementFollowsThoseOfTheEarlierSegmentsOfItsStream() throws Exception {
        createTable("ordered", 1, 2);
        runCommand("sql", "-e", "ALTER SITE '11' INTO ordered PAUSE").assertSuccess();
        runCommand("ingest", "ordered", writeFile(), "--stream=2", "--until", formatTime(2))
                .assertSuccess();
        readRecordUntil("ordered", 2);
        runCommand("sql", "-e", "ALTER SITE '11' INTO ordered RESUME").assertSuccess();
        CompletableFuture<Void> storage = new CompletableFuture<>();
        PauseHandler handler = new PauseHandler() {
            @Override
            public void onPause(String stream) {}

            @Override
            public void storeAbandonedRows(Batch rows) {
                storage.join();
            }
        };
        try (AustralisClient client = AustralisClient.connect(new ClusterDirectory(directory), "r01")) {
            Source source = client.openSource("ordered", new SourceOptions(1 << 20, null).withPauseHandler(handler));
            StreamWriter writer = source.openStream("1");
            writer.appendRow(formatTime(1), 1, 11, 10);
            CompletableFuture<Void> _ = writer.sendBoundary(Instant.parse(formatTime(2)));
            CompletableFuture<Boolean> isInOrder =
                    writer.sendBoundary(Instant.parse(formatTime(3))).thenApply(_ -> storage.isDone());
            try {
                source.openStream("2")
                        .sendBoundary(Instant.parse(formatTime(3)))
                        .get();
            } finally {
                storage.complete(null);
            }
            assertThat(isInOrder.get()).isTrue();
        }
    }

    @Test
    void anAgentWaitsForAnotherWriterOfTheAbandonedRows() throws Exception {
        createTable("shared", 1, 2);
        runCommand("sql", "-e", "ALTER SITE '11' INTO shared PAUSE").assertSuccess();
        runCommand("ingest", "shared", writeFile(), "--stream=2", "--until", formatTime(2))
                .assertSuccess();
        readRecordUntil("shared", 2);
        Path path = Files.createDirectories(directory.resolve("spool")).resolve("shared.abandoned.jsonl");
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            FileLock lock = channel.lock();
            channel.write(StandardCharsets.UTF_8.encode("{"));
            try (CommandProcess agent = startCommand("ingest", "shared", writeFile("1,1,10"))) {
                agent.waitForOutput("rows read 1|rows of abandoned spans");
                channel.write(StandardCharsets.UTF_8.encode("}\n"));
                lock.release();
                assertThat(agent.waitForExit()).isZero();
            }
        }
        assertThat(path).content().hasLineCount(2).startsWith("{}\n").contains("\"n\":10");
    }

    @Test
    void anAgentThatRestartsWithoutANodeListens() throws Exception {
        createTable("isolated", 1);
        runWithInput(formatRows("1,1,10"), "ingest", "isolated").assertSuccess();
        node.close();
        try (CommandProcess agent = startCommand("ingest", "isolated", "--listen=0", "--allow-unauthenticated")) {
            assertThat(agent.waitForOutput("listening on|retrying").group()).isEqualTo("listening on");
        } finally {
            restartNode();
        }
    }

    @Test
    void aRestartContinuesWithinALineOfANamedPipe() throws Exception {
        createTable("named", 1);
        Path pipe = directory.resolve("named.pipe");
        new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor();
        Object[] command = {"ingest", "named", pipe, "--follow", "--columns=n,ts", "--from=boundary"};
        try (FileChannel producer = FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            producer.write(StandardCharsets.UTF_8.encode("30," + formatTime(3) + "\n4"));
            try (CommandProcess _ = startCommand(command)) {
                readRecordUntil("named", 2);
            }
            producer.write(StandardCharsets.UTF_8.encode("1," + formatTime(4) + "\n60," + formatTime(6) + "\n"));
            try (CommandProcess _ = startCommand(command)) {
                assertThat(readRecordUntil("named", 5)).isEqualTo("1,11,30 1,11,41");
            }
        }
    }

    @Test
    void theNextWriterOfANamedPipeDoesNotContinueAnIncompleteLine() throws Exception {
        createTable("joined", 1);
        Path pipe = directory.resolve("joined.pipe");
        new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor();
        try (CommandProcess agent =
                startCommand("ingest", "joined", pipe, "--follow", "--columns=n,ts", "--on-error=skip")) {
            appendText(pipe, "30," + formatTime(3) + "\n4");
            agent.waitForOutput("line 2: a writer's last line has no line terminator");
            appendText(pipe, "41," + formatTime(4) + "\n60," + formatTime(6) + "\n");
            assertThat(readRecordUntil("joined", 5)).isEqualTo("1,11,30 1,11,41");
        }
    }

    @Test
    void anAgentThatRestartsWithoutANodeSpoolsItsPipeAndThenCoversANewerStream() throws Exception {
        createTable("offline", 1);
        runWithInput(formatRows("1,1,10"), "ingest", "offline").assertSuccess();
        runCommand("sql", "-e", "CREATE STREAM '2' INTO offline WITH (site = '12', start = 'earliest')")
                .assertSuccess();
        runCommand("sql", "-e", "ALTER TABLE offline SET (max_clock_skew = '7m')")
                .assertSuccess();
        Path pipe = directory.resolve("offline.pipe");
        new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor();
        node.close();
        try (FileChannel producer = FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE);
                CommandProcess _ = startCommand(
                        "ingest", "offline", pipe, "--follow", "--from=boundary", "--all-streams", "--on-error=skip")) {
            try {
                producer.write(StandardCharsets.UTF_8.encode(formatRows("3,1,30", "4,99,40", "9,1,90")));
                waitForCapturedText("offline", ",1,90");
            } finally {
                restartNode();
            }
            assertThat(readRecordUntil("offline", 8)).isEqualTo("1,11,10 1,11,30");
        }
    }

    private static void restartNode() {
        node.close();
        node = NodeServer.start(new ClusterDirectory(directory), "r01-n01");
    }
}
