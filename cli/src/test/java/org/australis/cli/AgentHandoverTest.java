package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.cli.SpooledRowsTest.closeAndReadRecord;
import static org.australis.cli.SpooledRowsTest.startFollowing;

import java.io.IOException;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What an agent takes over from its predecessor: the spool, the pipe and the rejections. */
@Timeout(60)
class AgentHandoverTest extends SingleNodeFixture {
    @Test
    void aBadRowWaitsUntilItsFileIsWritable() throws Exception {
        createTable("unlogged", 1);
        Path file = writeFile("1,1,10", "3,1,30");
        try (CommandProcess agent = startFollowing("unlogged", file, "--on-error=skip")) {
            Path obstacle = Files.createSymbolicLink(
                    directory.resolve("spool/unlogged.bad-rows.jsonl"), directory.resolve("absent/file"));
            appendText(file, formatTime(4) + ",1,x\n" + formatTime(9) + ",1,90\n");
            assertThat(agent.waitForOutput("error|retrying").group()).isEqualTo("retrying");
            Files.delete(obstacle);
            assertThat(readRecordUntil("unlogged", 8)).isEqualTo("1,11,10 1,11,30");
            assertThat(obstacle).content().hasLineCount(1);
        }
    }

    @Test
    void aMissingSpoolStopsItsStreamsUntilItIsBack() throws Exception {
        createTable("unmounted", 1, 2);
        Path spool = directory.resolve("mount");
        startFollowing("unmounted", writeFile("1,1,10", "3,1,30"), "--all-streams", "--spool=" + spool)
                .close();
        Path movedSpool = Files.move(spool, directory.resolve("other-mount"));
        Path file = writeFile("5,1,50");

        runCommand("ingest", "unmounted", file).assertFailure("may have unsent rows", spool.toString());
        runCommand("ingest", "unmounted", file, "--all-streams", "--close", "--spool", movedSpool)
                .assertSuccess();

        assertThat(readRecord("unmounted")).isEqualTo("1,11,10 1,11,30 1,11,50");
    }

    @Test
    void aLostSpoolIsIgnoredOnceItsRegistrationIsDeleted() throws Exception {
        createTable("lost", 1);
        startFollowing("lost", writeFile("1,1,10", "3,1,30")).close();
        Files.move(directory.resolve("spool/lost"), directory.resolve("lost-spool"));

        Matcher advice = Pattern.compile("delete \\[(.+)]")
                .matcher(runWithInput("", "ingest", "lost").errors());
        assertThat(advice.find()).isTrue();
        Files.delete(Path.of(advice.group(1)));

        assertThat(closeAndReadRecord("lost", "3,1,30")).isEqualTo("1,11,10 1,11,30");
    }

    /** Each marker ends a chunk, so the rows after the bad one are in later chunks of the same read. */
    @Test
    void aFatalBadRowKeepsTheRowsThatWereReadAhead() throws Exception {
        createTable("ahead", 1);
        Path pipe = directory.resolve("ahead.pipe");
        Path rejects = directory.resolve("ahead.rejects");
        new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor();
        try (FileChannel producer = FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE);
                CommandProcess agent =
                        startCommand("ingest", "ahead", pipe, "--follow", "--marker=END", "--rejects", rejects)) {
            producer.write(StandardCharsets.UTF_8.encode(
                    formatRows("1,1,10", "2,1,x", "3,1,30", "4,1,y", "5,1,50").replace("\n", "\nEND\n")));
            assertThat(agent.waitForExit()).isOne();
        }

        assertThat(closeAndReadRecord("ahead", "6,1,60")).isEqualTo("1,11,10 1,11,30 1,11,50 1,11,60");
        assertThat(rejects).content().hasLineCount(1);
        assertThat(directory.resolve("spool/ahead.bad-rows.jsonl")).content().hasLineCount(1);
    }

    /** The first capture has a parsed row only of stream 1, and its successor begins with stream 2. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @Timeout(180)
    void aSuccessorThatBeginsWithAnotherStreamParsesTheCapture(boolean hasSameSocket) throws Exception {
        String table = "unparsed_" + hasSameSocket;
        createTable(table, 1, 2);
        Path path = directory.resolve(table + ".socket");
        try (CommandProcess agent = startCommand("ingest", table, "--listen=unix:" + path, "--marker=END")) {
            agent.waitForOutput("listening on");
            GapTest.sendText(path, formatRows("1,1,10", "2,1,x\nEND", "3,1,30"));
            agent.waitForExit();
        }
        Path laterPath = hasSameSocket ? path : directory.resolve(table + ".other");
        try (CommandProcess agent = startCommand(
                "ingest",
                table,
                "--listen=unix:" + laterPath,
                "--marker=END",
                "--from=boundary",
                "--on-overlap=continue")) {
            agent.waitForOutput("listening on");
            GapTest.sendText(laterPath, formatRows("5,2,50"));
            agent.waitForOutput("rows read 1");
            GapTest.sendText(laterPath, formatRows("6,1,60\nEND"));
            agent.waitForOutput("rows read 2");
            assertThat(directory
                            .resolve("spool/" + table + ".captures")
                            .toFile()
                            .list())
                    .hasSize(1);
            assertThat(readRecordUntil(table, 6)).isEqualTo("1,11,10 1,11,30 2,12,50");
        }
    }

    /** Without {@code --from}, the successor leaves a gap after the rows of the capture. */
    @Test
    @Timeout(180)
    void anUnchangedCommandThatBeginsWithAnotherStreamParsesTheCapture() throws Exception {
        createTable("unparsed", 1, 2);
        Path path = directory.resolve("unparsed.socket");
        Object[] command = {"ingest", "unparsed", "--listen=unix:" + path, "--marker=END"};
        try (CommandProcess agent = startCommand(command)) {
            agent.waitForOutput("listening on");
            GapTest.sendText(path, formatRows("1,1,10", "2,1,x\nEND", "3,1,30"));
            agent.waitForExit();
        }
        try (CommandProcess agent = startCommand(command)) {
            agent.waitForOutput("listening on");
            GapTest.sendText(path, formatRows("5,2,50"));
            agent.waitForOutput("rows read 1");
            GapTest.sendText(path, formatRows("6,1,60"));
            agent.waitForOutput("rows read 2");
            assertThat(directory.resolve("spool/unparsed.captures").toFile().list())
                    .hasSize(1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(180)
    void aCommandWithAnotherSitesTokenLeavesTheCapture(boolean selectsSite) throws Exception {
        String table = "tokens_" + selectsSite;
        createTable(table, 1, 2);
        Path path = directory.resolve(table + ".socket");
        NodeOutage outage = new NodeOutage();
        outage.stopNode();
        try (CommandProcess agent =
                startCommand("ingest", table, "--listen=unix:" + path, selectsSite ? "--site=11" : "--senders=1")) {
            agent.waitForOutput("listening on");
            GapTest.sendText(path, formatRows("1,1,10", "3,1,30"));
            waitForCapturedText(table, ",1,30");
        } finally {
            outage.startNode();
        }

        runWithInput(
                        selectsSite ? "" : formatRows("2,2,20"),
                        "ingest",
                        table,
                        "--token-file",
                        createSiteToken(table, 12))
                .assertSuccess();
        runWithInput("", "ingest", table, "--site=11", "--close", "--token-file", createSiteToken(table, 11))
                .assertSuccess();

        runWithInput("", "ingest", table, "--site=12", "--close").assertSuccess();
        assertThat(readRecord(table)).contains("1,11,10", "1,11,30");
    }

    /** The second agent holds the row as a possible repetition, and no marker lets it compare that row. */
    @Test
    void anEarlyRowAfterABreakSurvivesAKill() throws Exception {
        createTable("early", 1);
        Path file = writeFile("1,1,10", "3,1,30");
        startFollowing("early", file).close();
        Files.writeString(file, formatRows("1.5,1,15"));
        try (CommandProcess agent = startCommand("ingest", "early", file, "--follow", "--marker=END")) {
            agent.waitForOutput("rows read 1");
        }

        runWithInput("", "ingest", "early", "--close", "--on-gap=abandon").assertSuccess();

        assertThat(directory.resolve("spool/early.rejected.jsonl"))
                .content()
                .hasLineCount(1)
                .contains("\"n\":15");
    }

    @Test
    void aRowThatCorrectedInputRepeatsIsNotAlsoRejected() {
        createTable("resupplied", 1);
        for (int runCount = 0; runCount < 2; runCount++) {
            runWithInput(formatRows("1,1,10", "1.5,1,15", "2,1,x"), "ingest", "resupplied")
                    .assertFailure("line 4");
        }

        runWithInput(formatRows("1,1,10", "2,1,20"), "ingest", "resupplied", "--on-overlap=repeat", "--close")
                .assertSuccess();
        assertThat(readRecord("resupplied")).isEqualTo("1,11,10 1,11,20");
        assertThat(directory.resolve("spool/resupplied.rejected.jsonl"))
                .content()
                .hasLineCount(1)
                .contains("\"n\":15");
    }

    @Test
    void anAbandonedRowOfARecoveredSegmentAndOfTheInputIsStoredOnce() throws Exception {
        createTable("abandoned", 1, 2);
        runCommand("sql", "-e", "ALTER STREAM '1' INTO abandoned PAUSE").assertSuccess();
        Path file = writeFile("1,1,10", "3,1,30");
        try (CommandProcess agent = startCommand("ingest", "abandoned", file, "--follow", "--stream=1")) {
            agent.waitForOutput("waiting for RESUME");
        }
        runCommand("ingest", "abandoned", writeFile(), "--stream=2", "--until", formatTime(2))
                .assertSuccess();
        readRecordUntil("abandoned", 2);
        runCommand("sql", "-e", "ALTER STREAM '1' INTO abandoned RESUME").assertSuccess();

        runCommand("ingest", "abandoned", file, "--all-streams", "--close").assertSuccess();

        assertThat(readRecord("abandoned")).isEqualTo("1,11,30");
        assertThat(directory.resolve("spool/abandoned.abandoned.jsonl"))
                .content()
                .hasLineCount(1);
    }

    /** A dangling link in place of a file makes its write fail, for root too. */
    @Test
    void theFirstRowsWaitUntilTheSpoolIsWritable() throws Exception {
        String table = "unwritable";
        createTable(table, 1, 2);
        runCommand("sql", "-e", "ALTER STREAM '2' INTO unwritable CLOSE").assertSuccess();
        Path file = writeFile();
        try (CommandProcess agent = startCommand("ingest", table, file, "--follow")) {
            agent.waitForOutput("rows read 0");
            Path obstacle = waitForStreamList(table);
            Files.delete(obstacle);
            Files.createSymbolicLink(obstacle, directory.resolve("absent/file"));
            appendText(file, formatTime(1) + ",1,10\n" + formatTime(3) + ",1,30\n");
            assertThat(agent.waitForOutput("error|retrying").group()).isEqualTo("retrying");
            Files.delete(obstacle);

            assertThat(readRecordUntil(table, 2)).isEqualTo("1,11,10");
        }
    }

    /** The first progress report may precede the creation of the spool. */
    private static Path waitForStreamList(String table) throws IOException, InterruptedException {
        Path root = directory.resolve("spool").resolve(table);
        for (; ; Thread.sleep(20)) {
            try (Stream<Path> spools = Files.isDirectory(root) ? Files.list(root) : Stream.empty()) {
                Optional<Path> path = spools.map(spool -> spool.resolve("streams.v1"))
                        .filter(file -> file.toFile().length() > 0)
                        .findFirst();
                if (path.isPresent()) {
                    return path.get();
                }
            }
        }
    }

    @Test
    void equalRowsOfOneAnonymousPipeCountTwice() throws Exception {
        createTable("twins", 1);
        Process agents = startTwoAgentsOnOnePipe("twins", ":");
        try (Writer producer = agents.outputWriter(StandardCharsets.UTF_8)) {
            producer.append(formatRows("1,1,10", "2,1,x")).flush();
            assertThat(agents.inputReader(StandardCharsets.UTF_8).readLine()).isEqualTo("restarting");
            producer.append(formatRows("1,1,10"));
        }

        assertThat(agents.waitFor()).isZero();
        assertThat(readRecord("twins")).isEqualTo("1,11,10 1,11,10");
    }

    /** The first {@code read} takes the line feed that the agent has left. */
    @Test
    @Timeout(180)
    void linesThatAnotherProgramTakesFromThePipeLeaveAGap() throws Exception {
        assertTakenLineLeavesGap("taken", "read line; read line", "\n");
    }

    @Test
    @Timeout(180)
    void theGapOfTakenLinesSurvivesAnAgentThatStopsAtTheLoss() throws Exception {
        assertTakenLineLeavesGap("taken_stopping", "read line; read line; \"$@\"", "\n");
    }

    @Test
    @Timeout(180)
    void takenLinesThatEndWithCarriageReturnsLeaveAGap() throws Exception {
        assertTakenLineLeavesGap(
                "taken_returns",
                "dd bs=1 count=" + (formatTime(4) + ",1,40\r").length() + " of=/dev/null; dd bs=1 count=1 of=/dev/null",
                "\r");
    }

    /** The truncation leaves the spool of an agent that was killed between the move of its lines and the copy of their last line feed. */
    @Test
    @Timeout(180)
    void linesThatAreTakenAfterAKillBetweenTwoWritesLeaveAGap() throws Exception {
        assertTakenLineLeavesGap(
                "taken_between",
                "truncate -s -1 " + directory + "/spool/taken_between.captures/*/0-0.raw; read line; read line",
                "\n");
    }

    /** The other program takes the line feed and the first digit of 71. */
    @Test
    @Timeout(180)
    void theRestOfALineThatAnotherProgramHasBegunIsABadRow() throws Exception {
        createTable("cut_line", 1);
        Process agents = startTwoAgentsOnOnePipe(
                "cut_line", "dd bs=1 count=2 of=/dev/null; set -- \"$@\" --on-error=skip --on-gap=abandon");
        try (Writer producer = agents.outputWriter(StandardCharsets.UTF_8)) {
            producer.append("n,id,ts\n10,1," + formatTime(1) + "\nx,1," + formatTime(2) + "\n")
                    .flush();
            agents.inputReader(StandardCharsets.UTF_8).readLine();
            producer.append("71,1," + formatTime(4) + "\n50,1," + formatTime(5) + "\n90,1," + formatTime(9) + "\n");
        }
        assertThat(agents.waitFor()).isZero();
        assertThat(directory.resolve("spool/cut_line.abandoned.jsonl"))
                .content()
                .contains("\"n\":50")
                .doesNotContain("\"n\":1}");
        assertThat(directory.resolve("spool/cut_line.bad-rows.jsonl")).content().contains("its start may be missing");
    }

    /** The pipe then begins with a line feed, as if nobody had read from it. */
    @Test
    @ExpectedToFail(value = "U12", withExceptions = AssertionError.class)
    @Timeout(180)
    void aProgramThatStopsReadingJustBeforeALineFeedLeavesAGapToo() throws Exception {
        int byteCount = (formatTime(4) + ",1,40\n").length();
        assertTakenLineLeavesGap("taken_exactly", "dd bs=1 count=" + byteCount + " of=/dev/null", "\n");
    }

    /** The second agent skips the loss and the line after it, which are bad rows. */
    private static void assertTakenLineLeavesGap(String table, String script, String terminator) throws Exception {
        createTable(table, 1);
        Process agents = startTwoAgentsOnOnePipe(table, script + "; set -- \"$@\" --on-error=skip");
        try (Writer producer = agents.outputWriter(StandardCharsets.UTF_8)) {
            producer.append(formatRows("1,1,10", "2,1,x").replace("\n", terminator))
                    .flush();
            agents.inputReader(StandardCharsets.UTF_8).readLine();
            producer.append(String.join(
                    terminator, formatTime(4) + ",1,40", formatTime(8) + ",1,80", formatTime(9) + ",1,90", ""));
        }
        agents.waitFor();
        assertThat(listStatuses(table).getFirst().listHoles())
                .anyMatch(hole -> hole.from() <= GapTest.createSpan(4, 5).from()
                        && hole.to() > GapTest.createSpan(4, 5).from());
    }

    private static Path createSiteToken(String table, int site) throws IOException {
        String name = table.replace('_', '-') + "-" + site;
        return Files.writeString(
                directory.resolve(name),
                runCommand("token", "create", name, "--role=ingest", "--sites=" + site)
                        .assertSuccess()
                        .output());
    }

    /** A shell runs {@code script} between them, after it has printed a line. */
    private static Process startTwoAgentsOnOnePipe(String table, String script) throws IOException {
        List<String> command =
                new ArrayList<>(List.of("sh", "-c", "\"$@\"; echo restarting; " + script + "; exec \"$@\"", "sh"));
        command.addAll(CommandProcess.createCommand(
                List.of(), Main.class, "ingest", table, "--close", "--cluster", directory));
        return new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWaitingAgentContinuesAfterTheRejectionsOfItsPredecessor(boolean namesStreams) throws Exception {
        String table = "waiting_" + namesStreams;
        createTable(table, 1, 2);
        Path file = writeFile("1,1,10", "1,2,11");
        String[] options = {"--max-lag=100ms", "--max-disorder=1s", "--on-error=skip", "--all-streams=" + namesStreams};
        try (CommandProcess first = startFollowing(table, file, options);
                CommandProcess second = startCommand(
                        "ingest", table, file, "--follow", options[0], options[1], options[2], options[3])) {
            second.waitForOutput("waiting until it ends");
            appendText(file, formatTime(0.5) + ",1,5\n");
            first.waitForOutput("the row is late");
            first.sendSignal("KILL");

            appendText(file, formatTime(0.7) + ",1,7\n");
            assertThat(second.waitForOutput("error.*|line 5").group()).isEqualTo("line 5");
        }
        runWithInput("", "ingest", table, "--all-streams", "--close").assertSuccess();
        assertThat(readRecord(table)).isEqualTo("1,11,10 2,12,11");
        assertThat(directory.resolve("spool/" + table + ".bad-rows.jsonl"))
                .content()
                .hasLineCount(2);
    }

    @Test
    void theFirstRowsSurviveAKillDuringTheWaitForTheirLock() throws Exception {
        createTable("deferred", 1, 2);
        Path pipe = directory.resolve("deferred.pipe");
        new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor();
        Object[] command = {"ingest", "deferred", pipe, "--follow", "--columns=ts,id,n", "--from=boundary"};
        try (FileChannel producer = FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            producer.write(StandardCharsets.UTF_8.encode(formatTime(4) + ",1,40\n"));
            try (CommandProcess _ = startFollowing("deferred", writeFile("1,1,10", "3,1,30"), "--all-streams");
                    CommandProcess agent = startCommand(command)) {
                agent.waitForOutput("waiting until it ends");
            }
            producer.write(StandardCharsets.UTF_8.encode(formatTime(9) + ",1,90\n" + formatTime(9) + ",2,91\n"));
            try (CommandProcess _ = startCommand(command)) {
                assertThat(readRecordUntil("deferred", 8)).isEqualTo("1,11,10 1,11,30 1,11,40");
            }
        }
    }

    @Test
    void theFirstRowOfALaterStreamSurvivesAKillDuringTheWaitForItsLock() throws Exception {
        createTable("joining", 1, 2);
        Path pipe = directory.resolve("joining.pipe");
        new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor();
        Object[] command = {"ingest", "joining", pipe, "--follow", "--columns=ts,id,n", "--from=boundary"};
        try (FileChannel producer = FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            producer.write(StandardCharsets.UTF_8.encode(formatTime(1) + ",1,10\n" + formatTime(3) + ",1,30\n"));
            try (CommandProcess owner = startCommand("ingest", "joining", writeFile("1,2,11", "3,2,31"), "--follow");
                    CommandProcess agent = startCommand(command)) {
                readRecordUntil("joining", 2);
                owner.sendSignal("STOP");
                producer.write(StandardCharsets.UTF_8.encode(formatTime(5) + ",2,51\n"));
                waitForCapturedText("joining", ",2,51");
            }
            producer.write(StandardCharsets.UTF_8.encode(formatTime(9) + ",1,90\n" + formatTime(9) + ",2,91\n"));
            try (CommandProcess _ = startCommand(command)) {
                assertThat(readRecordUntil("joining", 8)).endsWith(",51");
            }
        }
    }

    @Test
    void aFirstRowOfAnotherAgentsStreamDoesNotBlockTheOwnStreams() throws Exception {
        createTable("early_stray", 1, 2);
        Path ownerFile = writeFile("1,2,11", "9,2,91");
        try (CommandProcess owner = startCommand("ingest", "early_stray", ownerFile, "--follow")) {
            owner.waitForOutput("acknowledged 1");
            try (CommandProcess agent = startCommand(
                    "ingest",
                    "early_stray",
                    writeFile("9,2,92", "8,1,80", "9.5,1,95"),
                    "--follow",
                    "--on-error=skip")) {
                assertThat(agent.waitForOutput("waiting until|acknowledged 1").group())
                        .isEqualTo("acknowledged 1");
                assertThat(directory.resolve("spool/early_stray.bad-rows.jsonl"))
                        .content()
                        .contains(",2,92");
            }
        }
    }

    @Test
    void aRowOfAnotherAgentsStreamDoesNotBlockTheOwnStreams() throws Exception {
        createTable("stray", 1, 2);
        Path file = writeFile("1,1,10", "3,1,30");
        try (CommandProcess owner = startCommand("ingest", "stray", writeFile("1,2,11", "9,2,91"), "--follow");
                CommandProcess agent = startCommand("ingest", "stray", file, "--follow", "--on-error=skip")) {
            owner.waitForOutput("acknowledged 1");
            agent.waitForOutput("acknowledged 1");
            appendText(file, formatTime(4) + ",2,41\n" + formatTime(6) + ",1,60\n");

            assertThat(agent.waitForOutput("waiting until|acknowledged 2").group())
                    .isEqualTo("acknowledged 2");
            assertThat(agent.readOutput()).contains("line 4, column 'id': another ingest on this machine");
            agent.sendSignal("KILL");
            owner.sendSignal("KILL");
            try (CommandProcess _ = startCommand("ingest", "stray", file, "--follow", "--on-error=skip")) {
                appendText(file, formatTime(8) + ",1,80\n");
                assertThat(readRecordUntil("stray", 7)).isEqualTo("1,11,10 2,12,11 1,11,30 1,11,60");
            }
        }
    }
}
