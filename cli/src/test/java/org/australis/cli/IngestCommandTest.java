package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.australis.client.AustralisClient;
import org.australis.runtime.ClusterDirectory;
import org.australis.server.NodeServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The ingest command on files and standard input. */
@Timeout(120)
class IngestCommandTest extends SingleNodeFixture {
    @Test
    void laterFilesContinueTheStreamsAndRepeatedFilesChangeNothing() throws IOException {
        createTable("continued", 1, 2);
        Path first = writeFile("3,1,30", "1,2,10", "2,1,20", "2,1,20");
        Path second = writeFile("9,2,90", "7,1,70");
        for (Path file : List.of(first, first, second, first)) {
            runCommand("ingest", "continued", file).assertSuccess();
        }
        runCommand("ingest", "continued", second, first, "--close").assertSuccess();
        runCommand("ingest", "continued", second, first, "--close").assertSuccess();
        assertThat(readRecord("continued")).isEqualTo("2,12,10 1,11,20 1,11,20 1,11,30 1,11,70 2,12,90");
    }

    @Test
    void aRerunCompletesAnInterruptedIngestButOtherContentAddsNothing() throws IOException {
        createTable("resumed", 1);
        runCommand("ingest", "resumed", writeFile("1,1,10", "2,1,20")).assertSuccess();
        runCommand("ingest", "resumed", writeFile("1,1,11", "2,1,20"), "--close")
                .assertFailure("Committed spans cannot change");
        runCommand("ingest", "resumed", writeFile("1,1,11", "2,1,20", "3,1,31"), "--close")
                .assertFailure("Committed spans cannot change");
        runCommand("ingest", "resumed", writeFile("1,1,10", "2,1,20", "3,1,30"), "--close")
                .assertSuccess();
        assertThat(readRecord("resumed")).isEqualTo("1,11,10 1,11,20 1,11,30");
    }

    @Test
    void standardInputIsReorderedAndALateRowIsReported() throws IOException {
        createTable("reordered", 1);
        String text = formatRows("5,1,50", "3,1,30", "6,1,60", "3,1,31", "4,1,40");
        runWithInput(text, "ingest", "reordered", "--max-disorder", "2s")
                .assertFailure("standard input, line 5, column 'ts': the row is late");
        Path rejects = directory.resolve("late.jsonl");
        runWithInput(
                        text,
                        "ingest",
                        "reordered",
                        "--max-disorder",
                        "2s",
                        "--on-overlap=repeat",
                        "--on-error",
                        "skip",
                        "--rejects",
                        rejects,
                        "--close")
                .assertSuccess();
        assertThat(rejects).content().hasLineCount(1).contains("\"line\":5");
        assertThat(readRecord("reordered")).isEqualTo("1,11,30 1,11,40 1,11,50 1,11,60");
    }

    @Test
    void rowsAreRoutedOnlyToExistingAndListedStreams() throws IOException {
        createTable("routed", 1, 2);
        runCommand("ingest", "routed", writeFile("1,1,10", "2,3,20"))
                .assertFailure("line 3, column 'id': stream '3' is not a stream");
        runCommand("ingest", "routed", writeFile("1,2,10"), "--stream", 1)
                .assertFailure("stream '2' is not listed in --stream");
        runCommand("ingest", "routed", writeFile("1,,10")).assertFailure("the row names no stream");
        runCommand("ingest", "absent", writeFile()).assertFailure("absent");
        runCommand("ingest", "routed", writeFile("1,,10"), "--stream", 2).assertSuccess();
        runCommand("ingest", "routed", writeFile(), "--stream", 1, "--stream", 2, "--close")
                .assertSuccess();
        assertThat(readRecord("routed")).isEqualTo("2,12,10");
    }

    @Test
    void aPacedReplayTakesEventTimeAndSendsBoundariesThroughQuietPeriods() throws IOException {
        createTable("paced", 1);
        Path file = writeFile("1,1,10", "9,1,90");
        long startNanos = System.nanoTime();
        CompletableFuture<CommandResult> ingest =
                CompletableFuture.supplyAsync(() -> runCommand("ingest", "paced", file, "--speed", 2, "--close"));
        Set<Long> frontiers = new HashSet<>();
        try (AustralisClient client = AustralisClient.connect(new ClusterDirectory(directory), "r01")) {
            while (!ingest.isDone()) {
                client.getStatus().streams().stream()
                        .filter(stream -> stream.table().equals("paced"))
                        .forEach(stream -> frontiers.add(stream.committedFrontier()));
            }
        }
        ingest.join().assertSuccess();
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofSeconds(4));
        assertThat(frontiers).hasSizeGreaterThan(5);
        assertThat(readRecord("paced")).isEqualTo("1,11,10 1,11,90");
    }

    /** Each killed process has rows 1 to 3 in segments, and no boundary has passed its rows at second 5. */
    @Test
    void standardInputSurvivesAKillDuringAnOutage() throws Exception {
        List<Process> processes = new ArrayList<>();
        try {
            for (String table : List.of("continues", "replays", "ends")) {
                createTable(table, 1, 2);
                processes.add(startIngestProcess(table));
            }
            writeInputUntil(processes, formatRows("1,1,10", "2,2,20"), ".*rows read 2,.*");
            node.close();
            writeInputUntil(
                    processes,
                    formatRows("3,1,30", "5,1,50", "5,2,51", "5,2,51").replace("ts,id,n\n", ""),
                    ".*rows read 6, sent 3, acknowledged 0.*retrying");
        } finally {
            for (Process process : processes) {
                process.destroyForcibly().waitFor();
            }
        }
        node = NodeServer.start(new ClusterDirectory(directory), "r01-n01");

        String recoveredRows = "1,11,10 2,12,20 1,11,30 1,11,50 2,12,51 2,12,51";
        assertThat(resumeIngest("continues", "6,1,60", "6,2,61")).isEqualTo(recoveredRows + " 1,11,60 2,12,61");
        assertThat(resumeIngest("replays", "1,1,10", "2,2,20", "3,1,30", "5,1,50", "5,2,51", "5,2,51", "6,1,60"))
                .isEqualTo(recoveredRows + " 1,11,60");
        assertThat(resumeIngest("ends")).isEqualTo(recoveredRows);
    }

    private static Process startIngestProcess(String table) throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "ingest",
                        table,
                        "--cluster",
                        directory.toString())
                .start();
    }

    private static void writeInputUntil(List<Process> processes, String text, String expectedProgressPattern)
            throws IOException {
        for (Process process : processes) {
            process.outputWriter(StandardCharsets.UTF_8).append(text).flush();
        }
        assertThat(processes)
                .allMatch(process -> process.errorReader(StandardCharsets.UTF_8)
                        .lines()
                        .anyMatch(line -> line.matches(expectedProgressPattern)));
    }

    /** Ingests {@code rows}, closes the streams and returns the record. */
    private static String resumeIngest(String table, String... rows) {
        assertThat(runWithInput(formatRows(rows), "ingest", table, "--from=boundary", "--close")
                        .assertSuccess()
                        .errors())
                .contains("3 unsent rows");
        assertThat(directory.resolve("spool").resolve(table)).isEmptyDirectory();
        return readRecord(table);
    }
}
