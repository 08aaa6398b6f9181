package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(90)
class PausedAgentTest extends SingleNodeFixture {
    /** The agent tolerates 2 s of silence, which a stall can spread over two measured intervals. */
    private static final Duration MAX_BATCH_INTERVAL = Duration.ofSeconds(1);

    private record Batch(Duration delay, List<Integer> values) {}

    private record BacklogResult(List<String> rows, Duration longestBatchInterval) {}

    /** The sender writes each row in time, but its first handshake waits for the stopped agent, and the other rows queue behind it. */
    @Test
    void theClockWaitsForTheBacklogOfADistantSender() throws Exception {
        List<Batch> batches = IntStream.range(0, 4)
                .mapToObj(value -> new Batch(Duration.ofMillis(300), List.of(value)))
                .toList();
        assertBacklogIsRecorded("distant", Duration.ofSeconds(4), batches, "1,11,0", "1,11,1", "1,11,2", "1,11,3");
    }

    /** The batches before the row have only a header, and their handshakes take 3 s in total. */
    @Test
    void theClockWaitsForABacklogThatBeginsWithEmptyBatches() throws Exception {
        List<Batch> batches = new ArrayList<>(Collections.nCopies(10, new Batch(Duration.ofMillis(300), List.of())));
        batches.add(new Batch(Duration.ZERO, List.of(10)));
        assertBacklogIsRecorded("sparse", Duration.ofSeconds(8), batches, "1,11,10");
    }

    /**
     * Each TLS handshake needs the sender's thread. If that has stalled, the agent is right to end its wait, so the trial has not
     * produced the workload and is replaced. Only a trial with all of {@code expectedRows} passes.
     */
    private void assertBacklogIsRecorded(String table, Duration pause, List<Batch> batches, String... expectedRows)
            throws Exception {
        BacklogResult result;
        int trialCount = 0;
        do {
            result = sendBacklog(table + "_" + trialCount++, pause, batches);
            System.out.println(table + ", trial " + trialCount + ": " + result);
        } while (result.rows().size() < expectedRows.length
                && result.longestBatchInterval().compareTo(MAX_BATCH_INTERVAL) >= 0);
        assertThat(result.rows()).containsExactlyInAnyOrder(expectedRows);
    }

    /** Queues {@code batches} at a TLS sender while its agent is stopped for {@code pause}. */
    private BacklogResult sendBacklog(String table, Duration pause, List<Batch> batches) throws Exception {
        createTable(table, 1);
        try (TlsSender sender = new TlsSender(directory.resolve(table + "-authority"))) {
            List<String> arguments = new ArrayList<>(List.of("ingest", table, "--stream=1", "--max-lag=1s"));
            arguments.addAll(sender.listArguments());
            arguments.add("--on-error=skip");
            try (CommandProcess agent = startCommand(arguments.toArray())) {
                agent.waitForOutput("boundary 2");
                agent.sendSignal("STOP");
                Instant time = Instant.ofEpochMilli(System.currentTimeMillis());
                List<Future<Long>> completionTimes = new ArrayList<>();
                for (Batch batch : batches) {
                    List<String> lines = new ArrayList<>(List.of("ts,id,n"));
                    batch.values().forEach(value -> lines.add(time + ",1," + value));
                    sender.delayNextConnection(batch.delay());
                    sender.writeLines(lines);
                    completionTimes.add(sender.measureCompletionTime());
                }
                Thread.sleep(pause);
                long previousNanos = System.nanoTime();
                agent.sendSignal("CONT");
                long longestIntervalNanos = 0;
                for (Future<Long> completionTime : completionTimes) {
                    longestIntervalNanos = Math.max(longestIntervalNanos, completionTime.get() - previousNanos);
                    previousNanos = completionTime.get();
                }
                CommandResult result = runCommand(
                        "subscribe", table + "_rows", "--stable-only", "--format=csv", "--until", time.plusMillis(1));
                return new BacklogResult(
                        result.assertSuccess().output().lines().skip(1).toList(),
                        Duration.ofNanos(longestIntervalNanos));
            }
        }
    }

    /** A backlog may hold the clock for 40 s after this pause. */
    @Test
    void healthChecksAfterAPauseDoNotHoldTheClock() throws Exception {
        createTable("checked", 1);
        Path path = directory.resolve("checked.socket");
        try (CommandProcess agent =
                startCommand("ingest", "checked", "--listen=unix:" + path, "--stream=1", "--max-lag=100ms")) {
            agent.waitForOutput("boundary 2");
            agent.sendSignal("STOP");
            Thread.sleep(Duration.ofSeconds(10));
            Instant pauseEnd = Instant.now();
            agent.sendSignal("CONT");
            while (listStatuses("checked").getFirst().liveFrontier() < Timestamps.fromInstant(pauseEnd)) {
                assertThat(Instant.now()).isBefore(pauseEnd.plusSeconds(30));
                GapTest.sendText(path, "\n");
                Thread.sleep(200);
            }
        }
    }

    /**
     * An agent of stream 1 is stopped. The test's process also holds the locks that an agent can have in the middle of a
     * write: the shared one of a line file, and the exclusive one of the boundary file of earlier releases.
     */
    @Test
    void pausedAgentDoesNotBlockTheAgentOfAnotherStream() throws Exception {
        createTable("paused", 1, 2);
        try (CommandProcess pausedAgent =
                startCommand("ingest", "paused", writeFile("1,1,10"), "--follow", "--max-lag=100ms")) {
            pausedAgent.waitForOutput("acknowledged 1");
            pausedAgent.sendSignal("STOP");
            String prefix;
            try (DirectoryStream<Path> paths =
                    Files.newDirectoryStream(directory.resolve("boundaries"), "*[0-9].streams.lock")) {
                prefix = paths.iterator().next().toString().replace("streams.lock", "");
            }
            try (FileChannel boundaryChannel = FileChannel.open(
                            Path.of(prefix + "v1.json.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    FileLock boundaryLock = boundaryChannel.tryLock();
                    FileChannel listChannel = FileChannel.open(Path.of(prefix + "spools.v1"));
                    FileLock _ = listChannel.lock(0, Long.MAX_VALUE, true)) {
                assertThat(boundaryLock).isNotNull();
                // The limit begins at the bad row, so it excludes only the start of the JVM.
                try (CommandProcess agent =
                        startCommand("ingest", "paused", writeFile("0,2,x", "1,2,20"), "--on-error=skip")) {
                    agent.waitForOutput("skipped");
                    FutureTask<Integer> exit = new FutureTask<>(agent::waitForExit);
                    Thread.ofVirtual().start(exit);
                    assertThat(exit).succeedsWithin(Duration.ofSeconds(10)).isEqualTo(0);
                }
                // A new spool directory is appended to the locked list.
                try (CommandProcess _ = startCommand(
                        "ingest",
                        "paused",
                        writeFile("5,2,50"),
                        "--follow",
                        "--from=boundary",
                        "--spool",
                        directory.resolve("other"))) {
                    assertThat(readRecordUntil("paused", 4)).isEqualTo("1,11,10 2,12,20");
                }
            }
        }
    }
}
