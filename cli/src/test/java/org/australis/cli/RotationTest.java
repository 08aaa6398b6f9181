package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.cli.SpooledRowsTest.startFollowing;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.core.time.Span;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.Directories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A followed file is rotated, truncated or corrected. */
@Timeout(90)
class RotationTest extends SingleNodeFixture {
    @Test
    void aLongerCopyCompletesTheFirstRowAfterAMarker() throws Exception {
        createTable("quiet_copy", 1);
        String text = "ts,id,n\n#end " + formatTime(1) + "\n" + formatTime(2) + ",1,2";
        Path file = Files.writeString(directory.resolve("quiet_copy.csv"), text);
        try (CommandProcess agent =
                startCommand("ingest", "quiet_copy", file, "--follow", "--marker=#end", "--stream=1")) {
            readRecordUntil("quiet_copy", 1);
            Path copy = Files.writeString(Path.of(file + ".new"), text + "0\n#end " + formatTime(3) + "\n");
            Files.move(copy, file, StandardCopyOption.ATOMIC_MOVE);
            assertThat(agent.waitForOutput("error|acknowledged 1").group()).isEqualTo("acknowledged 1");
            assertThat(readRecordUntil("quiet_copy", 3)).isEqualTo("1,11,20");
        }
    }

    @Test
    void aLongerCopyOfTheFileRepeatsItsRows() throws Exception {
        createTable("copied", 1);
        Path file = writeFile("1,1,10", "3,1,30");
        try (CommandProcess _ = startFollowing("copied", file, "--on-error=skip")) {
            Files.move(writeFile("1,1,10", "3,1,30", "5,1,50", "9,1,90"), file, StandardCopyOption.ATOMIC_MOVE);
            assertThat(readRecordUntil("copied", 8)).isEqualTo("1,11,10 1,11,30 1,11,50");
        }
    }

    @Test
    void aFileThatHasLostCommittedRowsContinuesAfterAGap() throws Exception {
        createTable("unsynced", 1);
        Path file = writeFile("0,1,1", "1,1,10", "3,1,30");
        startFollowing("unsynced", file).close();
        Files.writeString(file, formatRows("0,1,1", "5,1,50", "7,1,70", "9,1,90"));
        try (CommandProcess agent = startCommand("ingest", "unsynced", file, "--follow", "--on-gap=abandon")) {
            agent.waitForOutput("so that span is abandoned");
            assertThat(readRecordUntil("unsynced", 8)).isEqualTo("1,11,1 1,11,10 1,11,70");
        }
        assertThat(listStatuses("unsynced").getFirst().abandonedSpans())
                .containsExactly(new Span(
                        GapTest.createSpan(2, 6).from(),
                        GapTest.createSpan(2, 6).to() + 1));
        assertThat(directory.resolve("spool/unsynced.rejected.jsonl")).content().hasLineCount(1);
    }

    /** The first agent holds the late row, and has no boundary with which to compare it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateFirstRowAfterATruncationIsNoProofForTheNextRun(boolean declaresRepetition) throws Exception {
        String table = "uncompared_" + declaresRepetition;
        String option = declaresRepetition ? "--on-overlap=repeat" : "--max-disorder=1s";
        Path file = truncateFollowedFile(table, "0.5,1,5");
        try (CommandProcess agent = startCommand("ingest", table, file, "--follow", option)) {
            agent.waitForOutput("rows read 1");
        }
        appendText(file, formatTime(5) + ",1,50\n" + formatTime(7) + ",1,70\n" + formatTime(9) + ",1,90\n");
        assertGapAfterTruncation(table, file, option);
    }

    /** The first agent has spooled the segment with the late row, but the node has not got it. */
    @Test
    void anUnfinishedComparisonAfterATruncationIsNoProofForTheNextRun() throws Exception {
        Path file = truncateFollowedFile("unfinished", "0.5,1,5");
        NodeOutage outage = new NodeOutage();
        try (CommandProcess agent = startCommand("ingest", "unfinished", file, "--follow", "--marker=#end")) {
            agent.waitForOutput("rows read 1");
            outage.stopNode();
            appendText(file, "#end " + formatTime(1) + "\n");
            agent.waitForOutput("sent 1");
        } finally {
            outage.startNode();
        }
        appendText(file, formatTime(5) + ",1,50\n" + formatTime(7) + ",1,70\n" + formatTime(9) + ",1,90\n");
        assertGapAfterTruncation("unfinished", file, "--marker=#end", "--max-disorder=1s");
    }

    @Test
    void aLateFirstRowAfterATruncationIsNoProofWithResume() throws Exception {
        Path file = truncateFollowedFile("skipped", "0.5,1,5", "5,1,50", "7,1,70", "9,1,90");
        assertGapAfterTruncation("skipped", file, "--resume");
    }

    @Test
    void aLateFirstRowOfAnotherStreamAfterATruncationIsNoProof() throws Exception {
        createTable("crossed", 1, 2);
        Path file = writeFile("0,1,1", "1,1,10", "3,1,30");
        try (CommandProcess agent = startCommand("ingest", "crossed", file, "--follow")) {
            agent.waitForOutput("acknowledged 2");
        }
        Files.writeString(file, formatRows("0.5,2,5", "5,1,50", "7,1,70", "9,1,90"));
        assertGapAfterTruncation("crossed", file);
    }

    /** The first row may be late, so the rows that the earlier file may have had from second 20 on still leave a gap. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void olderRowsOfANewStreamAreSentAfterATruncation(boolean hasRestart) throws Exception {
        String table = "reused_" + hasRestart;
        createTable(table, 1, 2);
        Path file = followAndTruncateFile(table);
        runCommand("ingest", table, writeFile(), "--stream=1", "--close").assertSuccess();
        appendText(file, formatSecondStream(0, 5, 10));
        if (hasRestart) {
            try (CommandProcess agent = startCommand("ingest", table, file, "--follow", "--on-gap=abandon")) {
                agent.waitForOutput("boundary \\S+00:09Z");
                readRecordUntil(table, 9);
            }
        }
        appendText(file, formatSecondStream(15, 25, 30, 35));
        try (CommandProcess _ = startCommand("ingest", table, file, "--follow", "--on-gap=abandon")) {
            assertThat(readRecordUntil(table, 34).split(" "))
                    .containsExactlyInAnyOrder("1,11,10", "1,11,210", "2,12,5", "2,12,10", "2,12,15", "2,12,30");
        }
        Span gap = GapTest.createSpan(20, 26);
        assertThat(listStatuses(table).getLast().abandonedSpans())
                .hasSize(2)
                .endsWith(new Span(gap.from(), gap.to() + 1));
    }

    @Test
    @ExpectedToFail(value = "N3283", withExceptions = AssertionError.class)
    void olderRowsOfAUsedStreamAreSentAfterATruncation() throws Exception {
        createTable("reassigned", 1, 2);
        runCommand("ingest", "reassigned", writeFile("0,2,0")).assertSuccess();
        Path file = followAndTruncateFile("reassigned");
        appendText(file, formatSecondStream(5, 10, 15, 25, 30));
        try (CommandProcess _ = startCommand("ingest", "reassigned", file, "--follow", "--on-gap=abandon")) {
            assertThat(readRecordUntil("reassigned", 20)).contains("2,12,15");
        }
    }

    /** Returns a file that was followed up to second 20 of stream 1, and now has only a header. */
    private static Path followAndTruncateFile(String table) throws Exception {
        Path file = writeFile("1,1,10");
        appendText(file, formatTime(21) + ",1,210\n");
        try (CommandProcess agent = startCommand("ingest", table, file, "--follow")) {
            agent.waitForOutput("acknowledged 1; boundary \\S+00:20Z");
        }
        return Files.writeString(file, formatRows());
    }

    private static String formatSecondStream(int... seconds) {
        return Arrays.stream(seconds)
                .mapToObj(second -> formatTime(second) + ",2," + second + "\n")
                .collect(Collectors.joining());
    }

    @Test
    void aFileThatBeginsInTheSpanOfAPauseLeavesNoHoleAfterIt() throws Exception {
        createTable("suspended", 1, 2);
        runCommand("ingest", "suspended", writeFile("0,2,2"), "--until", formatTime(2))
                .assertSuccess();
        Path file = writeFile("1,1,10", "3,1,30");
        startFollowing("suspended", file).close();
        runCommand("sql", "-e", "ALTER STREAM '1' INTO suspended PAUSE").assertSuccess();
        runCommand("ingest", "suspended", writeFile(), "--stream=2", "--until", formatTime(6))
                .assertSuccess();
        readRecordUntil("suspended", 6);
        runCommand("sql", "-e", "ALTER STREAM '1' INTO suspended RESUME").assertSuccess();
        runCommand("ingest", "suspended", writeFile(), "--stream=2", "--close").assertSuccess();
        Files.writeString(file, formatRows("4,1,40", "6.5,1,65", "9,1,90"));
        try (CommandProcess _ = startFollowing("suspended", file, "--on-gap=abandon")) {
            assertThat(readRecordUntil("suspended", 8)).isEqualTo("2,12,2 1,11,10 1,11,65");
        }
    }

    /** Returns a file that was followed up to second 2, and then truncated and written with {@code rows}. */
    private static Path truncateFollowedFile(String table, String... rows) throws IOException {
        createTable(table, 1);
        Path file = writeFile("0,1,1", "1,1,10", "3,1,30");
        startFollowing(table, file).close();
        return Files.writeString(file, formatRows(rows));
    }

    /** The first row of {@code file} after the boundary is that of second 5. */
    private static void assertGapAfterTruncation(String table, Path file, String... options) throws IOException {
        String[] arguments = Stream.concat(Arrays.stream(options), Stream.of("--on-gap=abandon"))
                .toArray(String[]::new);
        try (CommandProcess _ = startFollowing(table, file, arguments)) {
            assertThat(readRecordUntil(table, 8)).isEqualTo("1,11,1 1,11,10 1,11,70");
        }
        Span gap = GapTest.createSpan(2, 6);
        assertThat(listStatuses(table).getFirst().abandonedSpans()).containsExactly(new Span(gap.from(), gap.to() + 1));
    }

    /** The new span is shared, and the stream of the first row repeats its rows exactly. */
    @Test
    void aFileThatContradictsItsSecondStreamExtendsNone() throws Exception {
        createTable("second", 1, 2);
        runCommand("ingest", "second", writeFile("0,2,1", "1,1,10", "2,1,20")).assertSuccess();
        Path file = writeFile("0,2,1", "1,1,10", "4,1,40", "9,1,90");
        runCommand("ingest", "second", file, "--follow").assertFailure("already committed");
        assertThat(listStatuses("second"))
                .allMatch(status ->
                        status.findLastBoundary() < GapTest.createSpan(3, 4).from());
    }

    /** Without its stored cursor, the state is that of a run that was killed just after the conflict. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileIsReadAgainAfterAKillAtItsConflict(boolean hasBackfill) throws Exception {
        String table = "interrupted_" + hasBackfill;
        createTable(table, 1);
        runCommand("ingest", table, writeFile("1,1,10", "2,1,20")).assertSuccess();
        Path file = writeFile("1,1,10", "4,1,40", "9,1,90");
        runCommand("ingest", table, file, "--follow").assertFailure("already committed");
        try (DirectoryStream<Path> cursors =
                Files.newDirectoryStream(directory.resolve("boundaries"), table + ".*.cursor-*")) {
            cursors.forEach(Directories::deleteRecursively);
        }
        if (hasBackfill) {
            runCommand("ingest", table, writeFile("1,1,10", "2,1,20")).assertSuccess();
        }
        try (CommandProcess agent = startCommand("ingest", table, file, "--follow")) {
            agent.waitForOutput("already committed");
            assertThat(agent.waitForExit()).isOne();
        }
    }

    @Test
    void aNewTableOfTheSameNameReadsTheFileFromItsStart() throws Exception {
        createTable("renewed", 1);
        Path file = writeFile("1,1,10", "3,1,30");
        startFollowing("renewed", file).close();
        RestoreFixture.restartWithoutRelease(() ->
                Directories.deleteRecursively(new ClusterDirectory(directory).getDataDirectory(RestoreFixture.NODE)));
        createTable("renewed", 1);
        appendText(file, formatTime(9) + ",1,90\n");
        try (CommandProcess agent = startCommand("ingest", "renewed", file, "--follow")) {
            assertThat(agent.waitForOutput("rows read [1-9]").group()).isEqualTo("rows read 3");
            assertThat(readRecordUntil("renewed", 8)).isEqualTo("1,11,10 1,11,30");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAgentContinuesThroughARotationWithinABlock(boolean hasNoSpool) throws Exception {
        String table = "shuffled_" + hasNoSpool;
        createTable(table, 1);
        Path file = writeFile("4,1,40");
        appendText(file, "#end " + formatTime(2) + "\n");
        try (CommandProcess agent = startFollowing(table, file, "--marker=#end", "--no-spool=" + hasNoSpool)) {
            agent.sendSignal("STOP");
            appendText(Files.move(file, Path.of(file + ".1")), formatTime(3) + ",1,30\n");
            Files.writeString(file, formatRows("3,1,30") + "#end " + formatTime(5) + "\n");
            agent.sendSignal("CONT");
            assertThat(readRecordUntil(table, 5)).isEqualTo("1,11,30 1,11,30 1,11,40");
            assertThat(agent.isAlive()).isTrue();
        }
    }

    @Test
    void aRestartAfterAWatchedRotationContinuesAtItsOffset() throws Exception {
        createTable("resumed", 1);
        Path file = writeFile("1,1,10", "3,1,30");
        try (CommandProcess _ = startFollowing("resumed", file)) {
            Files.delete(file);
            Files.writeString(file, formatRows("2.5,1,25", "6,1,60"));
            readRecordUntil("resumed", 5);
        }
        appendText(file, formatTime(6) + ",1,60\n" + formatTime(9) + ",1,90\n");
        try (CommandProcess _ = startFollowing("resumed", file, "--stream=1")) {
            assertThat(readRecordUntil("resumed", 8)).isEqualTo("1,11,10 1,11,25 1,11,30 1,11,60 1,11,60");
        }
    }

    /** The file of second 6 has had the path while the agent was killed or stopped. The unrelated file has a rotated name. */
    @ParameterizedTest
    @ValueSource(strings = {"KILL", "STOP"})
    void aFileThatNoAgentHasSeenLeavesAHoleThatItCanFill(String signal) throws Exception {
        String table = "unseen_" + signal.toLowerCase(Locale.ROOT);
        createTable(table, 1);
        Path file = writeFile("1,1,10", "3,1,30");
        try (CommandProcess agent = startFollowing(table, file)) {
            agent.sendSignal(signal);
            appendText(Files.move(file, Path.of(file + ".old")), formatTime(5) + ",1,50\n");
            Path unseenFile = Files.move(
                    Files.writeString(file, formatRows("6,1,60")),
                    Files.createDirectory(directory.resolve(table)).resolve("archived"));
            Files.writeString(Path.of(file + ".4711"), formatRows("6,1,66"));
            Files.writeString(file, formatRows("7,1,70", "8.5,1,85") + formatTime(10) + ",1,100\n");
            agent.sendSignal("CONT");
            try (CommandProcess _ = signal.equals("KILL") ? startFollowing(table, file, "--resume") : null) {
                Span hole = GapTest.waitForHole(table);
                assertThat(hole)
                        .isEqualTo(new Span(
                                GapTest.createSpan(4, 8).from(),
                                GapTest.createSpan(4, 8).to() + 1));
                GapTest.fillHole(table, hole, unseenFile);
                assertThat(readRecordUntil(table, 9)).isEqualTo("1,11,10 1,11,30 1,11,50 1,11,60 1,11,70 1,11,85");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"KILL", "STOP"})
    void rowsThatAreTruncatedBeforeAnyAgentHasSeenAByteLeaveAHole(String signal) throws Exception {
        String table = "unread_" + signal.toLowerCase(Locale.ROOT);
        createTable(table, 1);
        Path file = writeFile("1,1,10", "3,1,30");
        try (CommandProcess agent = startFollowing(table, file)) {
            agent.sendSignal(signal);
            Files.move(file, Path.of(file + ".1"));
            Path copy = Files.copy(Files.writeString(file, formatRows("6,1,60")), Path.of(file + ".2"));
            Files.writeString(file, formatRows("7,1,70", "8.5,1,85") + formatTime(10) + ",1,100\n");
            agent.sendSignal("CONT");
            try (CommandProcess _ = signal.equals("KILL") ? startFollowing(table, file) : null) {
                GapTest.fillHole(table, GapTest.waitForHole(table), copy);
                assertThat(readRecordUntil(table, 9)).isEqualTo("1,11,10 1,11,30 1,11,60 1,11,70 1,11,85");
            }
        }
    }

    @Test
    void anAgentThatStartsBetweenARenameAndTheNewFileWaitsForIt() throws Exception {
        createTable("absent", 1);
        Path file = writeFile("1,1,10", "3,1,30");
        startFollowing("absent", file).close();
        appendText(Files.move(file, Path.of(file + ".1")), formatTime(5) + ",1,50\n");
        try (CommandProcess agent = startCommand("ingest", "absent", file, "--follow", "--from=boundary")) {
            agent.waitForOutput("does not exist; waiting");
            Files.move(writeFile("7,1,70", "9,1,90"), file);
            assertThat(readRecordUntil("absent", 8)).isEqualTo("1,11,10 1,11,30 1,11,50 1,11,70");
        }
    }

    @Test
    void aTruncationFailsTheAgentAndItsSuccessorAbandonsTheGap() throws Exception {
        createTable("truncated", 1);
        Path file = writeFile("1,1,10", "3,1,30");
        try (CommandProcess agent = startFollowing("truncated", file)) {
            Files.writeString(file, formatRows("5,1,50", "7,1,70", "9,1,90"));
            assertThat(agent.waitForExit()).isOne();
        }
        try (CommandProcess _ = startFollowing("truncated", file, "--on-gap=abandon")) {
            assertThat(readRecordUntil("truncated", 8)).isEqualTo("1,11,10 1,11,70");
        }
        assertThat(listStatuses("truncated").getFirst().abandonedSpans())
                .containsExactly(new Span(
                        GapTest.createSpan(2, 6).from(),
                        GapTest.createSpan(2, 6).to() + 1));
        assertThat(directory.resolve("spool/truncated.abandoned.jsonl"))
                .content()
                .hasLineCount(2)
                .contains("\"n\":30", "\"n\":50");
    }

    @Test
    void aFileThatIsRewrittenWhileItsAgentWaitsFailsTheCommand() throws Exception {
        createTable("rewritten", 1);
        Path file = writeFile("4,1,40");
        try (CommandProcess owner = startFollowing("rewritten", writeFile("1,1,10", "3,1,30"));
                CommandProcess agent = startCommand("ingest", "rewritten", file, "--follow")) {
            agent.waitForOutput("waiting until it ends");
            Files.writeString(file, formatRows("5,1,50"));
            owner.sendSignal("KILL");
            assertThat(agent.waitForOutput("truncated|rows read 1").group()).isEqualTo("truncated");
        }
    }

    @Test
    void aBadRowThatIsCorrectedInPlaceIsReadAgain() throws Exception {
        createTable("edited", 1);
        Path file = writeFile("1,1,10", "3,1,30");
        startFollowing("edited", file).close();
        appendText(file, formatTime(5) + ",1,x\n");
        runCommand("ingest", "edited", file, "--follow").assertFailure("line 4");
        Files.writeString(file, formatRows("1,1,10", "3,1,30", "5,1,50", "9,1,90"));
        try (CommandProcess _ = startFollowing("edited", file)) {
            assertThat(readRecordUntil("edited", 8)).isEqualTo("1,11,10 1,11,30 1,11,50");
        }
    }

    @Test
    void theBackupOfACorrectedFileStopsTheAgentUntilItIsDeleted() throws Exception {
        createTable("backup", 1);
        Path file = writeFile("1,1,11", "3,1,x");
        runCommand("ingest", "backup", file, "--follow").assertFailure("line 3");
        Path backup = Files.move(file, directory.resolve("edited.backup"));
        Files.writeString(file, formatRows("1,1,10", "3,1,30"));
        runCommand("ingest", "backup", file, "--follow").assertFailure("line 3");
        Files.delete(backup);
        startFollowing("backup", file, "--from=boundary").close();
        assertThat(SpooledRowsTest.closeAndReadRecord("backup")).isEqualTo("1,11,10 1,11,30");
    }

    @Test
    void aRenamedFileWithABadFirstRowIsReadToItsUnterminatedLastLine() throws Exception {
        createTable("early", 1);
        Path file = writeFile("1,1,x");
        runCommand("ingest", "early", file, "--follow").assertFailure("line 2");
        appendText(Files.move(file, Path.of(file + ".1")), formatTime(5) + ",1,50\n" + formatTime(6) + ",1,6");
        Files.writeString(file, formatRows("7,1,70", "9,1,90"));
        try (CommandProcess _ = startFollowing("early", file, "--on-error=skip", "--from=boundary")) {
            assertThat(readRecordUntil("early", 8)).isEqualTo("1,11,50 1,11,70");
        }
        assertThat(directory.resolve("spool/early.bad-rows.jsonl"))
                .content()
                .hasLineCount(2)
                .contains("no line terminator");
    }
}
