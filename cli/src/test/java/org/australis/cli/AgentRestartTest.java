package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.cli.SpooledRowsTest.closeAndReadRecord;
import static org.australis.cli.SpooledRowsTest.startFollowing;

import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An agent continues after rotations, backfills, other agents and changes of a stream's state. */
@Timeout(60)
class AgentRestartTest extends SingleNodeFixture {
    @Test
    void aSocketRejectsTheRowOfAStreamThatAnotherRunHasLocked() throws Exception {
        createTable("stray", 1, 2);
        try (CommandProcess owner = startCommand("ingest", "stray", writeFile("1,2,11", "9,2,91"), "--follow");
                CommandProcess agent =
                        startCommand("ingest", "stray", "--listen=0", "--allow-unauthenticated", "--on-error=skip");
                Socket socket = new Socket(
                        InetAddress.getLoopbackAddress(),
                        Integer.parseInt(agent.waitForOutput("listening on \\S+:(\\d+)\n")
                                .group(1)))) {
            owner.waitForOutput("acknowledged 1");
            socket.getOutputStream()
                    .write(formatRows("2,1,20", "3,2,31", "6,1,60").getBytes(StandardCharsets.UTF_8));
            assertThat(agent.waitForOutput("waiting until|acknowledged 1").group())
                    .isEqualTo("acknowledged 1");
            assertThat(readRecordUntil("stray", 5)).isEqualTo("2,12,11 1,11,20");
        }
    }

    @Test
    void aRestartDoesNotParseALateFirstRowAgain() throws Exception {
        createTable("repeated", 1);
        startFollowing("repeated", writeFile("0,1,0", "3,1,30")).close();
        Path file = writeFile("1,1,10", "4,1,40", "6,1,60");
        try (CommandProcess _ =
                startFollowing("repeated", file, "--on-error=skip", "--on-overlap=continue", "--from=boundary")) {
            readRecordUntil("repeated", 5);
        }
        appendText(file, formatTime(8) + ",1,80\n");
        try (CommandProcess _ = startFollowing("repeated", file)) {
            assertThat(readRecordUntil("repeated", 7)).isEqualTo("1,11,0 1,11,30 1,11,40 1,11,60");
        }
    }

    /** The first run extends only stream 2, since its marker is before the boundary of stream 1. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestartContinuesAStreamThatItsInputHasNotYetExtended(boolean skipsCommittedSpans) throws Exception {
        String table = "unextended_" + skipsCommittedSpans;
        createTable(table, 1, 2);
        runCommand("ingest", table, writeFile("1,1,10"), "--until", formatTime(4))
                .assertSuccess();
        runCommand("ingest", table, writeFile("1,2,11")).assertSuccess();
        Path file = writeFile("1,1,10", "1,2,11", "2,2,21");
        appendText(file, "#end " + formatTime(3) + "\n");
        String[] options = {"--marker=#end", "--on-gap=abandon", "--resume=" + skipsCommittedSpans};
        try (CommandProcess _ = startFollowing(table, file, options)) {
            readRecordUntil(table, 3);
        }
        // A fatal bad row ends this run after it has deleted the spool of the first.
        String text = Files.readString(file);
        appendText(file, formatTime(5) + ",1,x\n");
        runCommand("ingest", table, file, "--follow", options[0], options[1], options[2])
                .assertFailure("'x'");
        Files.writeString(
                file, text + formatTime(5) + ",1,50\n#end " + formatTime(6) + "\n#end " + formatTime(8) + "\n");
        try (CommandProcess _ = startFollowing(table, file, options)) {
            assertThat(readRecordUntil(table, 8).split(" "))
                    .containsExactlyInAnyOrder("1,11,10", "2,12,11", "2,12,21", "1,11,50");
        }
    }

    @Test
    void resumeOfADifferingFileFinishesAfterItHasRecoveredHeldRows() throws Exception {
        createTable("differing", 1);
        try (CommandProcess _ = startFollowing("differing", writeFile("2,1,20", "6,1,60"))) {
            readRecordUntil("differing", 5);
        }
        runCommand("ingest", "differing", writeFile("1,1,10", "2,1,20", "6,1,60", "7,1,70"), "--resume", "--close")
                .assertFailure("all other input is sent, but the record may lack skipped rows");
        assertThat(readRecord("differing")).isEqualTo("1,11,20 1,11,60 1,11,70");
    }

    @Test
    void aFileThatOverlapsItsPredecessorCanBeRepeated() throws Exception {
        CommandResult result = repeatOverlappingFile("rotated");
        if (result.exitCode() != 0) {
            // N861
            result.assertFailure("all other input is sent, but the record may lack skipped rows");
        }
        assertThat(readRecord("rotated")).isEqualTo("1,11,10 1,11,25 1,11,30 1,11,60");
    }

    @Test
    @ExpectedToFail(value = "N861", withExceptions = AssertionError.class)
    void aRepetitionOfAPartOfACommittedSpanSucceeds() throws Exception {
        repeatOverlappingFile("partly_repeated").assertSuccess();
    }

    @Test
    void theNextRunCompletesAnInterruptedComparison() throws Exception {
        Path file = interruptComparison("interrupted");
        appendText(file, "#end " + formatTime(8) + "\n");
        try (CommandProcess agent = startCommand("ingest", "interrupted", file, "--follow", "--marker=#end")) {
            assertThat(agent.waitForOutput("already committed|acknowledged 2").group())
                    .isEqualTo("already committed");
            assertThat(agent.waitForExit()).isOne();
        }
        assertThat(closeAndReadRecord("interrupted")).isEqualTo("1,11,10 1,11,30");
        assertThat(directory.resolve("spool/interrupted.rejected.jsonl"))
                .content()
                .hasLineCount(4);
    }

    @Test
    void anotherInputDoesNotSendTheRowsOfAnInterruptedComparison() throws Exception {
        interruptComparison("superseded");
        Path file = writeFile("9,1,90");
        runCommand("ingest", "superseded", file, "--close").assertFailure("before its repeated rows were compared");
        runCommand("ingest", "superseded", file, "--close", "--on-overlap=repeat")
                .assertSuccess();
        assertThat(directory.resolve("spool/superseded.rejected.jsonl"))
                .content()
                .containsPattern("\"n\": ?50");
        assertThat(readRecord("superseded")).isEqualTo("1,11,10 1,11,30 1,11,90");
    }

    /** The repeated segment is spooled during an outage, so the first run gets no answer. */
    @Test
    @Timeout(180)
    void theNextRunWaitsForTheAnswerToASpooledComparison() throws Exception {
        createTable("unanswered", 1);
        runCommand("ingest", "unanswered", writeFile("1,1,10", "3,1,30")).assertSuccess();
        Path file = writeFile("1,1,11", "3,1,30");
        NodeOutage outage = new NodeOutage();
        try (CommandProcess agent = startCommand("ingest", "unanswered", file, "--follow", "--marker=#end")) {
            agent.waitForOutput("rows read 2");
            outage.stopNode();
            appendText(file, "#end " + formatTime(4) + "\n");
            agent.waitForOutput("sent 2");
        } finally {
            outage.startNode();
        }
        appendText(file, formatTime(5) + ",1,50\n#end " + formatTime(8) + "\n");
        runCommand("ingest", "unanswered", file, "--follow", "--marker=#end").assertFailure("already committed");
        assertThat(listStatuses("unanswered").getFirst().findLastBoundary())
                .isLessThan(Timestamps.fromInstant(Instant.parse(formatTime(4))));
    }

    /** Each of two killed runs holds a part of the repeated block. */
    @Test
    void aRepetitionAcrossRestartsRejectsNoRow() throws Exception {
        createTable("reassembled", 1);
        runCommand("ingest", "reassembled", writeFile("1,1,10", "2,1,20", "3,1,30"))
                .assertSuccess();
        Path file = writeFile();
        for (String rows : List.of(formatTime(3) + ",1,30\n", formatTime(1) + ",1,10\n")) {
            appendText(file, rows);
            try (CommandProcess agent = startCommand("ingest", "reassembled", file, "--follow", "--marker=#end")) {
                agent.waitForOutput("rows read 1");
            }
        }
        appendText(file, formatTime(5) + ",1,50\n" + formatTime(2) + ",1,20\n#end " + formatTime(8) + "\n");
        try (CommandProcess _ = startCommand("ingest", "reassembled", file, "--follow", "--marker=#end")) {
            assertThat(readRecordUntil("reassembled", 7)).isEqualTo("1,11,10 1,11,20 1,11,30 1,11,50");
        }
        assertThat(directory.resolve("spool/reassembled.rejected.jsonl")).doesNotExist();
    }

    /** The first row of the second run is new, and the next one is of the block that the first run has begun to repeat. */
    @Test
    void aRestartWithResumeTakesNoRepeatedRowForALateOne() throws Exception {
        createTable("reordered", 1);
        runCommand("ingest", "reordered", writeFile("1,1,10", "3,1,30")).assertSuccess();
        Path file = writeFile("1,1,10");
        Object[] arguments = {"ingest", "reordered", file, "--follow", "--marker=#end", "--resume"};
        try (CommandProcess agent = startCommand(arguments)) {
            agent.waitForOutput("rows read 1");
        }
        appendText(file, formatTime(5) + ",1,50\n" + formatTime(3) + ",1,30\n#end " + formatTime(8) + "\n");
        try (CommandProcess agent = startCommand(arguments)) {
            assertThat(agent.waitForOutput("the row is late|acknowledged 1").group())
                    .isEqualTo("acknowledged 1");
        }
    }

    /** The backfill deletes the spool with the first row, so the rest of the block would seem to differ from the record. */
    @Test
    void aBlockIsNotComparedOnceAnotherInputHasTakenAPartOfIt() throws Exception {
        createTable("divided", 1);
        Path backfill = writeFile("1,1,10", "2,1,20", "3,1,30");
        runCommand("ingest", "divided", backfill).assertSuccess();
        Path file = writeFile();
        for (String rows : List.of(formatTime(2) + ",1,20\n", formatTime(1) + ",1,10\n" + formatTime(5) + ",1,50\n")) {
            appendText(file, rows);
            try (CommandProcess agent = startCommand("ingest", "divided", file, "--follow", "--marker=#end")) {
                agent.waitForOutput("rows read " + rows.lines().count());
            }
        }
        runCommand("ingest", "divided", backfill).assertSuccess();
        appendText(file, formatTime(3) + ",1,30\n#end " + formatTime(8) + "\n");
        try (CommandProcess _ = startCommand("ingest", "divided", file, "--follow", "--marker=#end")) {
            assertThat(readRecordUntil("divided", 7)).isEqualTo("1,11,10 1,11,20 1,11,30 1,11,50");
        }
    }

    /** With a marker at 2 s, the first run has compared the first row. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void theUncomparedRowsOfAKilledRunGoToTheRejectedFile(boolean hasComparedRow, boolean skipsCommittedSpans)
            throws Exception {
        String table = "uncompared_" + hasComparedRow + "_" + skipsCommittedSpans;
        createTable(table, 1);
        runCommand("ingest", table, writeFile("1,1,10", "3,1,30")).assertSuccess();
        Path file = writeFile("1,1,10");
        appendText(file, (hasComparedRow ? "#end " + formatTime(2) + "\n" : "") + formatTime(3) + ",1,31\n");
        try (CommandProcess agent = startCommand("ingest", table, file, "--follow", "--marker=#end")) {
            agent.waitForOutput("rows read 2" + (hasComparedRow ? ".*acknowledged 1" : ""));
        }
        appendText(file, formatTime(5) + ",1,50\n#end " + formatTime(8) + "\n");
        if (skipsCommittedSpans) {
            try (CommandProcess _ = startCommand("ingest", table, file, "--follow", "--marker=#end", "--resume")) {
                assertThat(readRecordUntil(table, 7)).isEqualTo("1,11,10 1,11,30 1,11,50");
            }
        } else {
            runCommand("ingest", table, file, "--follow", "--marker=#end").assertFailure("already committed");
        }
        assertThat(directory.resolve("spool/" + table + ".rejected.jsonl"))
                .content()
                .hasLineCount(hasComparedRow ? 1 : 2)
                .containsPattern("\"n\": ?31");
    }

    @Test
    void theUncomparedRowsOfAPipeWithAFatalBadRowGoToTheRejectedFile() throws Exception {
        createTable("uncompared_pipe", 1);
        runCommand("ingest", "uncompared_pipe", writeFile("1,1,10", "3,1,30")).assertSuccess();
        runWithInput(formatRows("1,1,11", "3,1,x"), "ingest", "uncompared_pipe", "--marker=#end")
                .assertFailure("'x'");
        runCommand("ingest", "uncompared_pipe", writeFile("5,1,50"), "--close").assertSuccess();
        assertThat(directory.resolve("spool/uncompared_pipe.rejected.jsonl"))
                .content()
                .hasLineCount(1)
                .containsPattern("\"n\": ?11");
    }

    @Test
    void aRecoveredRowOfAnAbandonedSpanIsStoredOnceIfTheInputRepeatsIt() throws Exception {
        createTable("restored_once", 1);
        runCommand("ingest", "restored_once", writeFile("1,1,10")).assertSuccess();
        runCommand("ingest", "restored_once", writeFile("5,1,50"), "--on-gap=abandon")
                .assertSuccess();
        runWithInput(formatRows("3,1,30"), "ingest", "restored_once", "--marker=#end")
                .assertFailure("within a block");
        runCommand("ingest", "restored_once", writeFile("3,1,30")).assertSuccess();
        assertThat(directory.resolve("spool/restored_once.abandoned.jsonl"))
                .content()
                .hasLineCount(1);
    }

    /** Returns a file whose first row differs from the record, and whose killed follower has not seen a marker. */
    private static Path interruptComparison(String table) throws Exception {
        createTable(table, 1);
        runCommand("ingest", table, writeFile("1,1,10", "3,1,30")).assertSuccess();
        Path file = writeFile("1,1,11", "3,1,30", "5,1,50", "7,1,70");
        try (CommandProcess agent = startCommand("ingest", table, file, "--follow", "--marker=#end")) {
            agent.waitForOutput("rows read 4");
        }
        return file;
    }

    private static CommandResult repeatOverlappingFile(String table) throws Exception {
        createTable(table, 1);
        startFollowing(table, writeFile("1,1,10", "3,1,30")).close();
        try (CommandProcess _ = startFollowing(table, writeFile("2.5,1,25", "6,1,60"), "--from=boundary")) {
            readRecordUntil(table, 5);
        }
        return runWithInput(formatRows("2.5,1,25", "6,1,60"), "ingest", table, "--resume", "--close");
    }

    @Test
    void anIdleAgentReleasesASharedSpoolAndStillSendsItsRows() throws Exception {
        createTable("idle", 1, 2);
        startFollowing("idle", writeFile("1,1,10", "3,1,30", "3,2,31"), "--all-streams")
                .close();
        Path file = writeFile();
        try (CommandProcess agent = startCommand("ingest", "idle", file, "--follow", "--stream=1", "--from=boundary")) {
            agent.waitForOutput("recovered");
            runCommand("ingest", "idle", writeFile("5,2,50"), "--close").assertSuccess();
            appendText(file, formatTime(9) + ",1,90\n");
            assertThat(readRecordUntil("idle", 8)).isEqualTo("1,11,10 1,11,30 2,12,31 2,12,50");
        }
    }

    @Test
    void aRestartSendsTheActiveStreamsWhileAnotherIsPaused() throws Exception {
        createTable("suspended", 1, 2);
        Path file = writeFile("1,1,10", "1.5,2,15", "3,2,30");
        startFollowing("suspended", file, "--all-streams").close();
        runCommand("sql", "-e", "ALTER STREAM '1' INTO suspended PAUSE").assertSuccess();
        appendText(file, formatTime(6) + ",2,60\n");
        try (CommandProcess _ = startFollowing("suspended", file, "--all-streams")) {
            assertThat(readRecordUntil("suspended", 5)).isEqualTo("1,11,10 2,12,15 2,12,30");
        }
    }

    @Test
    void inputThatContradictsAPausedStreamFails() throws Exception {
        createTable("contradicted", 1, 2);
        runCommand("ingest", "contradicted", writeFile("1,1,10"), "--all-streams")
                .assertSuccess();
        runCommand("sql", "-e", "ALTER STREAM '1' INTO contradicted PAUSE").assertSuccess();
        runCommand("ingest", "contradicted", writeFile("1,1,11", "5,1,50")).assertFailure("--resume");
    }

    @Test
    void aBackfillDoesNotEndTheBlockOfAnEarlierRun() throws Exception {
        createTable("partial", 1);
        Path file = writeFile("1,1,10", "4,1,40");
        appendText(file, "#end " + formatTime(2) + "\n");
        startFollowing("partial", file, "--marker=#end").close();
        runCommand("ingest", "partial", writeFile("1,1,10"), "--resume").assertSuccess();
        assertThat(closeAndReadRecord("partial", "3,1,30")).isEqualTo("1,11,10 1,11,30 1,11,40");
    }

    @Test
    void aBackfillIsNoCorrectionOfAFailedRun() throws Exception {
        createTable("uncorrected", 1);
        Path file = writeFile("1,1,10");
        runCommand("ingest", "uncorrected", file).assertSuccess();
        runWithInput(formatRows("3,1,30", "4,1,x"), "ingest", "uncorrected", "--from=boundary")
                .assertFailure("line 3");
        runCommand("ingest", "uncorrected", file, "--resume").assertSuccess();
        assertThat(closeAndReadRecord("uncorrected")).isEqualTo("1,11,10 1,11,30");
    }

    @Test
    void aRestartAbandonsTheNewRowsOfAClosedStream() {
        createTable("halved", 1, 2);
        runWithInput(formatRows("1,1,10", "2,2,20"), "ingest", "halved").assertSuccess();
        runCommand("sql", "-e", "ALTER STREAM '2' INTO halved CLOSE").assertSuccess();
        assertThat(closeAndReadRecord("halved", "1,1,10", "2,2,20", "3,2,30", "9,1,40"))
                .isEqualTo("1,11,10 2,12,20 1,11,40");
        assertThat(directory.resolve("spool/halved.abandoned.jsonl"))
                .content()
                .hasLineCount(1)
                .contains("\"n\":30");
    }

    @Test
    void aRestartSkipsAnUnreadLateRowAfterTheLatestCommittedRow() throws Exception {
        assertRestartSkipsRow("quiet", 3);
    }

    @Test
    void aRestartSkipsAnUnreadLateRowBeforeTheLatestCommittedRow() throws Exception {
        assertRestartSkipsRow("disordered", 0.5);
    }

    private static void assertRestartSkipsRow(String table, double second) throws Exception {
        createTable(table, 1);
        Path file = writeFile("1,1,10");
        startFollowing(table, file, "--max-lag=100ms", "--max-disorder=1s").close();
        appendText(file, formatTime(second) + ",1,30\n");
        try (CommandProcess agent =
                startFollowing(table, file, "--max-lag=100ms", "--max-disorder=1s", "--on-error=skip")) {
            assertThat(agent.waitForOutput("--resume|the row is late").group()).isEqualTo("the row is late");
        }
        assertThat(closeAndReadRecord(table)).isEqualTo("1,11,10");
    }
}
