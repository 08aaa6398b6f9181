package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.australis.client.AustralisClient;
import org.australis.client.StreamWriter;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.Directories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sources after the cluster is restored from a copy that lacks acknowledged rows. */
@Timeout(120)
class RestoredClusterTest extends RestoreFixture {
    private static final String HOLE = "[" + formatTime(2) + ", " + formatTime(5) + ") of stream '1'";

    @Test
    void resumeSendsAgainWhatOnlyTheSpoolCallsCommitted() throws Exception {
        Path file = ingestAndRestore("replayed");
        appendText(file, formatTime(6) + ",1,60\n");
        assertThat(runCommand("ingest", "replayed", file, "--marker=#end", "--resume", "--all-streams", "--close")
                        .assertSuccess()
                        .errors())
                .contains("skipped 1 rows")
                .doesNotContain("lacks");
        assertThat(readRecord("replayed")).isEqualTo("1,11,10 1,11,30 1,11,40 1,11,60");
        assertThat(directory.resolve("spool").resolve("replayed")).isEmptyDirectory();
    }

    @Test
    void aSpanThatTheInputLacksIsNamedAndStaysOpenUntilItIsSentOrAbandoned() throws Exception {
        ingestAndRestore("continued");
        assertThat(runWithInput("", "ingest", "continued").assertSuccess().errors())
                .contains("lacks " + HOLE);
        assertThat(runWithInput(formatRows("6,1,60"), "ingest", "continued", "--from=boundary", "--all-streams")
                        .assertSuccess()
                        .errors())
                .contains("lacks " + HOLE + " and of 1 other streams");
        assertThat(runWithInput(
                                formatRows("7,1,70"),
                                "ingest",
                                "continued",
                                "--from=boundary",
                                "--all-streams",
                                "--close")
                        .assertSuccess()
                        .errors())
                .contains("lacks " + HOLE);
        while (!runCommand("status", "continued_rows", "--json").output().contains("\"cause\":\"hole\"")) {
            Thread.sleep(200);
        }
        assertThat(runCommand("status", "continued_rows").output()).contains("no source is sending " + HOLE);

        runCommand("ingest", "continued", writeFile("1,1,10", "3,1,30"), "--resume")
                .assertSuccess();
        runCommand("sql", "-e", "ALTER SITE '11' INTO continued PAUSE; ALTER SITE '12' INTO continued PAUSE")
                .assertSuccess();
        assertThat(readRecord("continued")).isEqualTo("1,11,10 1,11,30 1,11,60 1,11,70");
    }

    @Test
    void theBlockOfARotationIsFilledByBothFiles() throws Exception {
        createTable("divided", 1, 2);
        Path file = Files.writeString(directory.resolve("divided.csv"), formatRows("1,1,10") + formatMarker(2));
        Path oldFile = directory.resolve("divided.1");
        String expectedRecord;
        try (CommandProcess agent = SpooledRowsTest.startFollowing("divided", file, "--marker=#end", "--all-streams")) {
            restartNode(this::saveCopy);
            appendText(Files.move(file, oldFile), formatTime(2.5) + ",1,25\n" + formatTime(4) + ",1,40\n");
            Files.writeString(file, formatRows("3,1,30", "3.5,2,35", "4.5,1,45", "4.6,2,46") + formatMarker(5));
            expectedRecord = readRecordUntil("divided", 5);
            agent.waitForOutput("acknowledged 7; boundary " + formatTime(5));
        }
        assertThat(expectedRecord.split(" ")).hasSize(7);
        restartNode(this::restoreCopy);
        for (Path part : List.of(oldFile, file)) {
            runCommand("ingest", "divided", part, "--marker=#end", "--resume").assertFailure("rows of holes");
        }
        assertThat(runCommand("ingest", "divided", file, oldFile, "--marker=#end", "--resume", "--close")
                        .assertSuccess()
                        .errors())
                .doesNotContain("the cluster lacks");
        assertThat(readRecord("divided")).isEqualTo(expectedRecord);
    }

    @ParameterizedTest
    @ValueSource(strings = {"skip", "fail"})
    void aLateRowOfLiveInputDoesNotCloseAHole(String policy) throws Exception {
        String table = "late_" + policy;
        Path file = ingestAndRestore(table);
        CommandResult result = runWithInput(
                formatRows("6,1,60", "2.5,1,25") + formatMarker(7),
                "ingest",
                table,
                "--marker=#end",
                "--stream=1",
                "--from=boundary",
                "--on-error=" + policy);
        assertThat(result.exitCode()).isEqualTo(policy.equals("skip") ? 0 : 1);
        runCommand("ingest", table, file, "--marker=#end", "--resume", "--all-streams", "--close")
                .assertSuccess();
        assertThat(readRecord(table)).isEqualTo("1,11,10 1,11,30 1,11,40 1,11,60");
    }

    @Test
    void aMarkerDoesNotDeclareTheLostSpanAfterItEmpty() throws Exception {
        ingestAndRestore("marked");
        String input = formatRows() + formatMarker(3) + formatTime(6) + ",1,60\n" + formatMarker(7);
        assertThat(runWithInput(input, "ingest", "marked", "--from=boundary", "--marker=#end", "--stream=1")
                        .assertSuccess()
                        .errors())
                .contains("lacks " + HOLE);
    }

    @Test
    void aStreamThatJoinedARunIsKnownAsEmptyUpToThen() throws Exception {
        createTable("joined", 1, 2);
        Path file = writeFile("1,1,10", "4,1,40");
        try (CommandProcess agent = startCommand("ingest", "joined", file, "--follow", "--no-spool")) {
            agent.waitForOutput("acknowledged 1");
            restartNode(this::saveCopy);
            appendText(file, formatTime(3) + ",2,30\n" + formatTime(6) + ",2,60\n");
            readRecordUntil("joined", 5);
        }
        restartNode(this::restoreCopy);
        assertThat(runWithInput(formatRows("3,2,30", "4,1,40", "6,2,60"), "ingest", "joined")
                        .assertSuccess()
                        .errors())
                .doesNotContain("lacks");
    }

    /** The agent is killed before it stores its first acknowledged boundary. */
    @Test
    void theGapBeforeTheFirstSpooledRowIsKnownAsEmpty() throws Exception {
        createTable("begun", 1);
        Path file = Files.writeString(directory.resolve("begun.csv"), formatRows("3,1,30") + formatMarker(5));
        restartNode(this::saveCopy);
        try (CommandProcess _ = startCommand("ingest", "begun", file, "--follow", "--marker=#end")) {
            readRecordUntil("begun", 5);
        }
        restartNode(this::restoreCopy);

        assertThat(runCommand("ingest", "begun", file, "--marker=#end", "--resume", "--close")
                        .assertSuccess()
                        .errors())
                .doesNotContain("lacks");
        assertThat(readRecord("begun")).isEqualTo("1,11,30");
    }

    /** The restarts give the source a later term than the restored cluster will have. */
    @Test
    void runningSourcesAreAcknowledgedAgainAndTheAgentNamesTheHole() throws Exception {
        createTable("running", 1, 2);
        Path file = Files.writeString(directory.resolve("running.csv"), formatRows("1,1,10") + formatMarker(2));
        try (AustralisClient client = AustralisClient.connect(new ClusterDirectory(directory), "r01");
                CommandProcess ingest = startCommand("ingest", "running", file, "--follow", "--marker=#end")) {
            StreamWriter writer = client.openSource("running").openStream("2");
            sendBoundary(writer, 2);
            assertThat(readRecordUntil("running", 2)).isEqualTo("1,11,10");
            restartNode(this::saveCopy);
            sendBoundary(writer, 3);
            restartNode(() -> {});
            sendBoundary(writer, 4);
            restartNode(() -> {});
            appendText(file, formatMarker(5));
            sendBoundary(writer, 5);
            readRecordUntil("running", 5);
            restartNode(this::restoreCopy);
            sendBoundary(writer, 6);
            for (int second = 6; !ingest.readOutput().contains("lacks " + HOLE); second++) {
                appendText(file, formatMarker(second));
                ingest.requireNoFailure();
                Thread.sleep(100);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"files", "pipe", "unspooled"})
    void theSuccessorOfARunThatEndedNormallyNamesTheLostSpan(String table) throws Exception {
        createTable(table, 1);
        ingestRow(table, "1,1,10", 2);
        restartNode(this::saveCopy);
        ingestRow(table, "2,1,30", 5);
        restartNode(this::restoreCopy);

        assertThat(ingestRow(table, "6,1,60", 7)).contains("lacks " + HOLE);
        assertThat(ingestRow(table, "2,1,30", 5)).doesNotContain("lacks");
        assertThat(readRecordUntil(table, 7)).isEqualTo("1,11,10 1,11,30 1,11,60");
    }

    @Test
    void filesThatAreSentAgainLeaveNoHoleBetweenThem() throws Exception {
        createTable("repeated", 1, 2);
        restartNode(this::saveCopy);
        List<Path> files = List.of(writeFile("1,1,10"), writeFile("3,2,30"), writeFile("5,1,50"));
        files.forEach(
                file -> runCommand("ingest", "repeated", file, "--all-streams").assertSuccess());
        restartNode(this::restoreCopy);

        for (Path file : List.of(files.get(2), files.get(0))) {
            assertThat(runCommand("ingest", "repeated", file, "--all-streams")
                            .assertSuccess()
                            .errors())
                    .contains("lacks");
        }
        assertThat(runCommand("ingest", "repeated", files.get(1), "--all-streams")
                        .assertSuccess()
                        .errors())
                .doesNotContain("lacks");
        assertThat(readRecordUntil("repeated", 5)).isEqualTo("1,11,10 2,12,30");
    }

    @Test
    void theFileOfARunningAgentFillsTheHole() throws Exception {
        createTable("refilled", 1);
        Path file = Files.writeString(directory.resolve("refilled.csv"), formatRows("1,1,10") + formatMarker(2));
        try (CommandProcess ingest = startCommand("ingest", "refilled", file, "--follow", "--marker=#end")) {
            readRecordUntil("refilled", 2);
            restartNode(this::saveCopy);
            appendText(file, formatTime(3) + ",1,30\n" + formatMarker(5));
            ingest.waitForOutput("acknowledged 2; boundary " + formatTime(5));
            restartNode(this::restoreCopy);
            appendText(file, formatMarker(6));
            runCommand("ingest", "refilled", file, "--marker=#end", "--resume").assertSuccess();
            assertThat(readRecordUntil("refilled", 6)).isEqualTo("1,11,10 1,11,30");
        }
    }

    @Test
    void resumeFillsTheEndOfAHoleThatARunWithAnotherSpoolHasLeft() throws Exception {
        createTable("custom", 1);
        ingestRow("custom", "1,1,10", 2);
        restartNode(this::saveCopy);
        runWithInput(
                        formatRows("3,1,30"),
                        "ingest",
                        "custom",
                        "--from=boundary",
                        "--until",
                        formatTime(5),
                        "--spool",
                        copy.resolve("spool"))
                .assertSuccess();
        restartNode(this::restoreCopy);
        assertThat(ingestRow("custom", "6,1,60", 7)).contains("lacks");
        assertThat(runCommand("ingest", "custom", writeFile("1,1,10", "3,1,30", "6,1,60"), "--resume")
                        .assertSuccess()
                        .errors())
                .doesNotContain("lacks");
        assertThat(readRecordUntil("custom", 7)).isEqualTo("1,11,10 1,11,30 1,11,60");
    }

    @Test
    void aMachineWithoutStoredBoundariesLeavesTheLostSpanOpen() throws Exception {
        createTable("elsewhere", 1);
        ingestRow("elsewhere", "1,1,10", 2);
        restartNode(this::saveCopy);
        ingestRow("elsewhere", "2,1,30", 5);
        restartNode(this::restoreCopy);
        Directories.deleteRecursively(directory.resolve("boundaries"));
        assertThat(ingestRow("elsewhere", "6,1,60", 7)).contains("lacks");
        ingestRow("elsewhere", "2,1,30", 6);
        assertThat(readRecordUntil("elsewhere", 7)).isEqualTo("1,11,10 1,11,30 1,11,60");
    }

    @Test
    void laterRunsOfAMachineWithoutStoredBoundariesLeaveGapsOpenUntilAPause() throws Exception {
        createTable("moved", 1);
        ingestRow("moved", "1,1,10", 2);
        restartNode(this::saveCopy);
        restartNode(this::restoreCopy);
        Directories.deleteRecursively(directory.resolve("boundaries"));
        ingestRow("moved", "2,1,20", 3);
        assertThat(ingestRow("moved", "4,1,40", 5)).contains("lacks [" + formatTime(3) + ", " + formatTime(4) + ")");

        runCommand("sql", "-e", "ALTER STREAM '1' INTO moved PAUSE; ALTER STREAM '1' INTO moved RESUME")
                .assertSuccess();
        assertThat(ingestRow("moved", "6,1,60", 7)).doesNotContain("lacks");
        assertThat(readRecordUntil("moved", 7)).isEqualTo("1,11,10 1,11,20 1,11,40 1,11,60");
    }

    @Test
    void aStreamThatIsCreatedAgainWithAnEarlierStartHasNoHole() throws Exception {
        String statement = "CREATE STREAM '2' INTO extended WITH (site = '12', start = '%s')";
        createTable("extended", 1);
        restartNode(this::saveCopy);
        runCommand("sql", "-e", statement.formatted(formatTime(3))).assertSuccess();
        ingestRow("extended", "4,2,40", 5);
        restartNode(this::restoreCopy);
        runCommand("sql", "-e", statement.formatted(formatTime(1))).assertSuccess();

        assertThat(ingestRow("extended", "4,2,40", 5)).doesNotContain("lacks");
    }

    @Test
    void aStreamThatIsCreatedAgainKeepsItsLostSpanOpenWithoutStoredBoundaries() throws Exception {
        createTable("inherited", 1);
        restartNode(this::saveCopy);
        restartNode(this::restoreCopy);
        runCommand("sql", "-e", "CREATE STREAM '2' INTO inherited WITH (site = '12')")
                .assertSuccess();

        assertThat(ingestRow("inherited", "4,2,40", 5)).contains("lacks");
    }

    @Test
    void aPartitionThatIsCreatedAgainKeepsItsLostSpanOpenWithoutStoredBoundaries() throws Exception {
        String statement = "CREATE STREAM '1' INTO unpartitioned WITH (site = '11')";
        createTable("unpartitioned");
        restartNode(this::saveCopy);
        runCommand("sql", "-e", statement).assertSuccess();
        ingestRow("unpartitioned", "1,1,10", 2);
        restartNode(this::restoreCopy);
        Directories.deleteRecursively(directory.resolve("boundaries"));
        runCommand("sql", "-e", statement).assertSuccess();

        assertThat(ingestRow("unpartitioned", "4,1,40", 5)).contains("lacks");
        ingestRow("unpartitioned", "1,1,10", 4);
        runCommand("sql", "-e", "ALTER STREAM '1' INTO unpartitioned PAUSE").assertSuccess();
        assertThat(readRecordUntil("unpartitioned", 5)).isEqualTo("1,11,10 1,11,40");
    }

    @Test
    void aNewTableWithTheSameNamesHasNoHole() throws Exception {
        restartNode(this::saveCopy);
        createTable("recreated", 1);
        ingestRow("recreated", "3,1,30", 5);
        restartNode(this::restoreCopy);
        createTable("recreated", 1);

        assertThat(ingestRow("recreated", "6,1,60", 7)).doesNotContain("lacks");
        assertThat(readRecordUntil("recreated", 7)).isEqualTo("1,11,60");
    }

    /** A regular file in place of the directory makes it unwritable for root too. */
    @Test
    void boundariesAreStoredInTheHomeDirectoryIfTheClusterDirectoryIsNotWritable(@TempDir Path home) throws Exception {
        Path boundaryDirectory = directory.resolve("boundaries");
        Directories.deleteRecursively(boundaryDirectory);
        Files.createFile(boundaryDirectory);
        String originalHome = System.setProperty("user.home", home.toString());
        try {
            createTable("unwritable", 1);
            ingestRow("unwritable", "1,1,10", 2);
            restartNode(this::saveCopy);
            ingestRow("unwritable", "2,1,30", 5);
            restartNode(this::restoreCopy);
            assertThat(ingestRow("unwritable", "6,1,60", 7)).contains("lacks " + HOLE);
        } finally {
            System.setProperty("user.home", originalHome);
            Files.delete(boundaryDirectory);
        }
    }

    /** Returns the messages of a run that ends normally. The table's name selects the kind of input. */
    private static String ingestRow(String table, String row, int untilSecond) throws IOException {
        String until = "--until=" + formatTime(untilSecond);
        CommandResult result = switch (table) {
            case "pipe" -> runWithInput(formatRows(row), "ingest", table, until, "--from=boundary");
            case "unspooled" -> runWithInput(formatRows(row), "ingest", table, until, "--from=boundary", "--no-spool");
            default -> runCommand("ingest", table, writeFile(row), until);
        };
        return result.assertSuccess().errors();
    }

    /** Returns a followed file whose span from second 2 to 5 the spool of a killed agent calls acknowledged. */
    private Path ingestAndRestore(String table) throws Exception {
        createTable(table, 1, 2);
        Path file = Files.writeString(directory.resolve(table + ".csv"), formatRows("1,1,10") + formatMarker(2));
        try (CommandProcess ingest =
                startCommand("ingest", table, file, "--follow", "--marker=#end", "--all-streams")) {
            readRecordUntil(table, 2);
            restartNode(this::saveCopy);
            appendText(file, formatTime(3) + ",1,30\n" + formatTime(4) + ",1,40\n" + formatMarker(5));
            ingest.waitForOutput("acknowledged 3; boundary " + formatTime(5));
        }
        restartNode(this::restoreCopy);
        return file;
    }

    private static void sendBoundary(StreamWriter writer, int second) throws Exception {
        writer.sendBoundary(Instant.parse(formatTime(second))).get(60, TimeUnit.SECONDS);
    }

    private static String formatMarker(int second) {
        return "#end " + formatTime(second) + "\n";
    }
}
