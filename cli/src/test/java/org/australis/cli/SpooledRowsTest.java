package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No error or second run loses a spooled row or sends it twice. Streams 1 and 2 have the sites 11 and 12. */
@Timeout(60)
class SpooledRowsTest extends SingleNodeFixture {
    @Test
    void aSecondRunWaitsForTheRunThatHasItsStream() throws Exception {
        createTable("overtaken", 1);
        try (CommandProcess first = startFollowing("overtaken", writeFile("1,1,10", "3,1,30"));
                CommandProcess second = startCommand("ingest", "overtaken", writeFile("5,1,50"), "--close")) {
            second.waitForOutput("waiting until it ends|acknowledged 1 rows");
            killProcess(first);
            assertThat(second.waitForExit()).isZero();
        }
        assertThat(readRecord("overtaken")).isEqualTo("1,11,10 1,11,30 1,11,50");
    }

    @Test
    void overlappingAgentsSpoolEachRowOnce() throws Exception {
        createTable("overlapped", 1);
        Path file = writeFile("1,1,10", "3,1,30");
        try (CommandProcess _ = startFollowing("overlapped", file);
                CommandProcess second = startCommand("ingest", "overlapped", file, "--follow")) {
            second.waitForOutput("(?s)waiting until it ends|rows read 2");
        }
        assertThat(closeAndReadRecord("overlapped")).isEqualTo("1,11,10 1,11,30");
    }

    @Test
    void aRunFindsTheSpoolOfAnotherSpoolDirectory() throws Exception {
        createTable("moved", 1);
        startFollowing("moved", writeFile("1,1,10", "3,1,30"), "--spool=" + directory.resolve("custom"))
                .close();
        runCommand("ingest", "moved", writeFile("5,1,50"), "--no-spool", "--close")
                .assertSuccess();
        assertThat(readRecord("moved")).isEqualTo("1,11,10 1,11,30 1,11,50");
    }

    @Test
    void aProducerThatContinuesAfterABadRowLosesNoOtherRow() {
        createTable("continued", 1);
        runWithInput(formatRows("1,1,10", "2,1,x"), "ingest", "continued").assertFailure("line 3");
        assertThat(closeAndReadRecord("continued", "3,1,30")).isEqualTo("1,11,10 1,11,30");
    }

    @Test
    void correctedInputReplacesTheUnsentRowsOfTheFailedRun() {
        createTable("corrected", 1);
        runWithInput(formatRows("9,1,10", "2,1,20"), "ingest", "corrected").assertFailure("the row is late");
        runWithInput(formatRows("1,1,10", "2,1,20"), "ingest", "corrected", "--on-overlap=repeat", "--close")
                .assertSuccess();
        assertThat(readRecord("corrected")).isEqualTo("1,11,10 1,11,20");
        assertThat(directory.resolve("spool/corrected.rejected.jsonl"))
                .content()
                .hasLineCount(1)
                .contains("00:00:09");
    }

    @Test
    void theRowsOfARefusedSegmentAreStoredAndItsInputAddsNothing() throws Exception {
        createTable("refused", 1);
        runCommand("ingest", "refused", writeFile("1,1,10")).assertSuccess();
        try (CommandProcess agent =
                startCommand("ingest", "refused", writeFile("1,1,11", "2,1,20", "5,1,50"), "--follow")) {
            assertThat(agent.waitForExit()).isOne();
        }
        assertThat(closeAndReadRecord("refused", "7,1,70")).isEqualTo("1,11,10 1,11,70");
        assertThat(directory.resolve("spool/refused.rejected.jsonl"))
                .content()
                .contains("\"n\":11", "\"n\":20", "\"n\":50");
    }

    @Test
    void aTruncatedLastLineOfAPipeIsNotSent() {
        createTable("truncated", 1);
        runWithInput(formatRows("1,1,10", "2,1,2").strip(), "ingest", "truncated", "--on-error=skip")
                .assertFailure("line 3", "no line terminator");
        runWithInput(formatRows("1,1,10", "2,1,20"), "ingest", "truncated", "--on-overlap=repeat")
                .assertSuccess();
        runWithInput("{\"ts\":\"" + formatTime(3) + "\",\"n\":30}", "ingest", "truncated", "--from=boundary", "--close")
                .assertSuccess();
        assertThat(readRecord("truncated")).isEqualTo("1,11,10 1,11,20 1,11,30");
    }

    @Test
    void aRowBehindTheBoundaryOfAnEarlierRunIsLateOnASocket() throws Exception {
        createTable("listening", 1);
        startFollowing("listening", writeFile("1,1,10", "3,1,30")).close();
        try (CommandProcess agent = startCommand(
                        "ingest",
                        "listening",
                        "--from=boundary",
                        "--listen=0",
                        "--allow-unauthenticated",
                        "--on-error=skip");
                Socket socket = new Socket(
                        InetAddress.getLoopbackAddress(),
                        Integer.parseInt(agent.waitForOutput("listening on \\S+:(\\d+)\n")
                                .group(1)))) {
            socket.getOutputStream().write(formatRows("1,1,11", "4,1,40").getBytes(StandardCharsets.UTF_8));
            agent.waitForOutput("the row is late.*which an earlier run has set");
            readRecordUntil("listening", 3);
        }
        assertThat(closeAndReadRecord("listening")).isEqualTo("1,11,10 1,11,30 1,11,40");
    }

    @Test
    void aRowBehindTheBoundaryOfAnEarlierRunIsLateInContinuedInput() throws Exception {
        createTable("piped", 1);
        startFollowing("piped", writeFile("1,1,10", "3,1,30")).close();
        runWithInput(formatRows("2,1,20", "1,1,11"), "ingest", "piped", "--from=boundary", "--on-error=skip", "--close")
                .assertSuccess();
        assertThat(readRecord("piped")).isEqualTo("1,11,10 1,11,20 1,11,30");
    }

    @Test
    void aRowThatTheClockHasRejectedIsRejectedAgain() throws Exception {
        createTable("lagging", 1);
        Path file = writeFile("1,1,10");
        try (CommandProcess agent = startFollowing("lagging", file, "--max-lag=100ms")) {
            appendText(file, formatTime(3) + ",1,30\n");
            assertThat(agent.waitForExit()).isOne();
        }
        try (CommandProcess agent =
                startCommand("ingest", "lagging", file, "--follow", "--max-lag=100ms", "--on-error=skip")) {
            agent.waitForOutput("line 3.*the row is late.*which an earlier run has set");
        }
        assertThat(closeAndReadRecord("lagging")).isEqualTo("1,11,10");
        assertThat(directory.resolve("spool/lagging.bad-rows.jsonl")).content().hasLineCount(1);
    }

    @Test
    void agentsOfSingleStreamsShareTheSpoolOfTheirPredecessor() throws Exception {
        createTable("divided", 1, 2);
        startFollowing("divided", writeFile("1,1,10", "3,1,30", "3,2,31"), "--all-streams")
                .close();
        try (CommandProcess agent =
                startCommand("ingest", "divided", writeFile("9,1,90"), "--follow", "--from=boundary")) {
            agent.waitForOutput("recovered");
            runCommand("ingest", "divided", writeFile("5,2,50"), "--close").assertSuccess();
            assertThat(readRecordUntil("divided", 8)).isEqualTo("1,11,10 1,11,30 2,12,31 2,12,50");
        }
    }

    @Test
    void closingOneStreamDoesNotRefuseTheRowsOfAnother() throws Exception {
        createTable("halved", 1, 2);
        Path file = writeFile("1,1,10", "3,1,30", "3,2,31");
        try (CommandProcess agent = startFollowing("halved", file, "--all-streams")) {
            runCommand("sql", "-e", "ALTER STREAM '2' INTO halved CLOSE").assertSuccess();
            appendText(file, formatTime(6) + ",1,60\n");
            agent.waitForOutput("halved.abandoned.jsonl");
            assertThat(readRecordUntil("halved", 5)).isEqualTo("1,11,10 1,11,30");
        }
    }

    @Test
    void aStreamContinuesAfterWhatAnotherSourceHasSentSinceTheStart() throws Exception {
        createTable("backfilled", 1, 2);
        Path file = writeFile("1,1,10", "3,1,30");
        try (CommandProcess agent = startCommand("ingest", "backfilled", file, "--follow", "--from=boundary")) {
            agent.waitForOutput("acknowledged 1");
            String segment = "{\"stream\":\"2\",\"from\":null,\"to\":\"%s\",\"rows\":[{\"ts\":\"%s\",\"n\":20}]}"
                    .formatted(formatTime(3), formatTime(2));
            assertThat(postSegments("backfilled", segment).statusCode()).isEqualTo(200);
            appendText(file, formatTime(4) + ",2,40\n" + formatTime(6) + ",2,60\n");
            agent.waitForOutput("acknowledged 3");
            assertThat(readRecordUntil("backfilled", 5)).isEqualTo("1,11,10 2,12,20 1,11,30 2,12,40");
        }
    }

    @Test
    void emptyInputDoesNotEndTheBlockOfAnEarlierRun() throws Exception {
        createTable("drained", 1);
        Path file = writeFile("1,1,10", "4,1,40");
        appendText(file, "#end " + formatTime(2) + "\n");
        startFollowing("drained", file, "--marker=#end").close();
        assertThat(runWithInput("", "ingest", "drained").assertSuccess().errors())
                .contains("keeps rows", "incomplete block");
        assertThat(closeAndReadRecord("drained", "3,1,30")).isEqualTo("1,11,10 1,11,30 1,11,40");
    }

    @Test
    void runningAgentSendsTheFieldOfAnAddedColumn() throws Exception {
        createTable("outdated", 1);
        Path file = writeFile();
        Files.writeString(file, formatRows("1,1,10,a", "3,1,30,b").replace("ts,id,n", "ts,id,n,tag"));
        try (CommandProcess _ = startFollowing("outdated", file)) {
            runCommand("sql", "-e", "ALTER TABLE outdated ADD COLUMN tag VARCHAR")
                    .assertSuccess();
            Files.writeString(
                    file, formatRows("5,1,50,c", "7,1,70,d").replace("ts,id,n\n", ""), StandardOpenOption.APPEND);
            readRecordUntil("outdated", 6);
        }
        assertThat(runCommand("sql", "-e", "SELECT tag FROM outdated WHERE n = 50", "--format=csv")
                        .output()
                        .lines())
                .containsExactly("tag", "c");
    }

    @Test
    void anOpenConnectionSendsTheFieldOfAnAddedColumn() throws Exception {
        createTable("connected", 1);
        try (CommandProcess agent = startCommand("ingest", "connected", "--listen=0", "--allow-unauthenticated");
                Socket socket = new Socket(
                        InetAddress.getLoopbackAddress(),
                        Integer.parseInt(agent.waitForOutput("listening on \\S+:(\\d+)\n")
                                .group(1)))) {
            String firstRows = formatRows("1,1,10,a", "3,1,30,b").replace("ts,id,n", "ts,id,n,tag");
            socket.getOutputStream().write(firstRows.getBytes(StandardCharsets.UTF_8));
            readRecordUntil("connected", 2);
            runCommand("sql", "-e", "ALTER TABLE connected ADD COLUMN tag VARCHAR")
                    .assertSuccess();
            String laterRows = formatRows("5,1,50,c", "7,1,70,d").replace("ts,id,n\n", "");
            socket.getOutputStream().write(laterRows.getBytes(StandardCharsets.UTF_8));
            assertThat(readRecordUntil("connected", 6)).isEqualTo("1,11,10 1,11,30 1,11,50");
        }
        assertThat(runCommand("sql", "-e", "SELECT tag FROM connected WHERE n = 50", "--format=csv")
                        .output()
                        .lines())
                .containsExactly("tag", "c");
    }

    @Test
    void aNamedPipeSendsTheFieldOfAnAddedColumn() throws Exception {
        createTable("fifo", 1);
        Path pipe = directory.resolve("added-column.pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        try (CommandProcess _ = startCommand("ingest", "fifo", pipe, "--follow")) {
            appendText(pipe, formatRows("1,1,10,a", "3,1,30,b").replace("ts,id,n", "ts,id,n,tag"));
            readRecordUntil("fifo", 2);
            runCommand("sql", "-e", "ALTER TABLE fifo ADD COLUMN tag VARCHAR").assertSuccess();
            appendText(pipe, formatRows("5,1,50,c", "7,1,70,d").replace("ts,id,n\n", ""));
            assertThat(readRecordUntil("fifo", 6)).isEqualTo("1,11,10 1,11,30 1,11,50");
        }
        assertThat(runCommand("sql", "-e", "SELECT tag FROM fifo WHERE n = 50", "--format=csv")
                        .output()
                        .lines())
                .containsExactly("tag", "c");
    }

    @Test
    void anAgentWithoutASpoolStopsAtAnAddedColumn() throws Exception {
        createTable("unspooled", 1);
        try (CommandProcess agent = startFollowing("unspooled", writeFile("1,1,10", "3,1,30"), "--no-spool")) {
            runCommand("sql", "-e", "ALTER TABLE unspooled ADD COLUMN tag VARCHAR")
                    .assertSuccess();
            assertThat(agent.waitForExit()).isNotZero();
            assertThat(agent.readOutput()).contains("a column was added");
        }
    }

    @Test
    void heldRowsAreRecognizedAfterAColumnIsAdded() throws Exception {
        createTable("widened", 1);
        startFollowing("widened", writeFile("1,1,10", "3,1,30", "3,1,31")).close();
        runCommand("sql", "-e", "ALTER TABLE widened ADD COLUMN tag VARCHAR").assertSuccess();
        String input = formatRows("3,1,30,a", "4,1,40,b").replace("ts,id,n", "ts,id,n,tag");
        runWithInput(input, "ingest", "widened", "--from=boundary", "--on-overlap=repeat")
                .assertSuccess();
        runCommand("ingest", "widened", writeFile("5,1,50"), "--close").assertSuccess();

        assertThat(readRecord("widened")).isEqualTo("1,11,10 1,11,30 1,11,31 1,11,40 1,11,50");
        assertThat(runCommand("sql", "-e", "SELECT n, tag FROM widened ORDER BY n", "--format=csv")
                        .assertSuccess()
                        .output()
                        .lines())
                .containsExactly("n,tag", "10,", "30,a", "31,", "40,b", "50,");
    }

    @Test
    void aRestartKeepsTheRejectsOfStandardInput() {
        createTable("rejecting", 1);
        Path rejects = directory.resolve("rejects.jsonl");
        for (String row : List.of("1,1,x", "2,1,y")) {
            runWithInput(formatRows(row), "ingest", "rejecting", "--on-error=skip", "--rejects", rejects)
                    .assertSuccess();
        }
        assertThat(rejects).content().hasLineCount(2);
    }

    @ParameterizedTest
    @CsvSource({"repeat, 1", "continue, 2"})
    void aRowThatEqualsAHeldRowStopsTheAgentUntilAnOptionDecides(String overlap, int expectedCount) throws Exception {
        String table = "twins_" + overlap;
        createTable(table, 1);
        startFollowing(table, writeFile("1,1,10", "3,1,30")).close();
        runWithInput(formatRows("3,1,30"), "ingest", table, "--from=boundary", "--close")
                .assertFailure("--on-overlap");
        runWithInput("", "ingest", table, "--on-overlap=" + overlap, "--close").assertSuccess();
        assertThat(readRecord(table)).isEqualTo("1,11,10" + " 1,11,30".repeat(expectedCount));
    }

    @Test
    void aRowOfASiteThatTheTokenLacksIsABadRow() {
        createTable("restricted", 1, 2);
        Path token = directory.resolve("site.token");
        runCommand("token", "create", "site", "--role=ingest", "--site=11", "-o", token)
                .assertSuccess();
        assertThat(runWithInput(
                                formatRows("1,1,10", "1,2,11"),
                                "ingest",
                                "restricted",
                                "--token-file",
                                token,
                                "--on-error=skip")
                        .assertSuccess()
                        .errors())
                .contains("not a stream of the token's sites");
        runWithInput("", "ingest", "restricted", "--all-streams", "--close").assertSuccess();
        assertThat(readRecord("restricted")).isEqualTo("1,11,10");
    }

    /** Returns an agent that has committed the span before second 2. */
    static CommandProcess startFollowing(String table, Path file, String... options) throws IOException {
        CommandProcess agent = startCommand(
                Stream.concat(Stream.of("ingest", table, file.toString(), "--follow"), Arrays.stream(options))
                        .toArray());
        try {
            readRecordUntil(table, 2);
        } catch (AssertionError error) {
            agent.close();
            throw error;
        }
        return agent;
    }

    private static void killProcess(CommandProcess process) {
        process.close();
    }

    /** Sends {@code rows} through a pipe that is declared to continue the previous input. */
    static String closeAndReadRecord(String table, String... rows) {
        runWithInput(formatRows(rows), "ingest", table, "--from=boundary", "--close")
                .assertSuccess();
        return readRecord(table);
    }
}
