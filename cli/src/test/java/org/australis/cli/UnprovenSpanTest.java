package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.cli.GapTest.createSpan;
import static org.australis.cli.GapTest.waitForHole;
import static org.australis.cli.SpooledRowsTest.startFollowing;

import java.net.InetAddress;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import org.australis.core.time.Span;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No end of an input, and no proof that holds for another stream or a later row, makes a span complete. */
@Timeout(120)
class UnprovenSpanTest extends SingleNodeFixture {
    @Test
    void anIdleStandbyLeavesAGapUpToItsFirstRow() throws Exception {
        createTable("standby", 1, 2);
        Path path = directory.resolve("standby.socket");
        try (CommandProcess agent =
                startCommand("ingest", "standby", "--listen=unix:" + path, "--marker=#end", "--max-disorder=1s")) {
            agent.waitForOutput("listening on");
            GapTest.sendText(path, "#end " + formatTime(0) + "\n#end " + formatTime(1) + "\n");
            runCommand("ingest", "standby", writeFile("2,1,20"), "--until", formatTime(3))
                    .assertSuccess();
            GapTest.sendText(path, formatRows("6,1,60", "9,1,90"));
            agent.waitForOutput("acknowledged 1|not known to cover");
            assertThat(agent.readOutput()).contains(extendSpan(createSpan(3, 7)).toString());
        }
    }

    @Test
    void aFirstRunThatHasWaitedForItsFileLeavesAGapAfterAMissedOne() throws Exception {
        createTable("missed", 1);
        Path file = directory.resolve("missed.csv");
        try (CommandProcess agent = startCommand("ingest", "missed", file, "--follow")) {
            agent.waitForOutput("waiting until it does");
            agent.sendSignal("STOP");
            Files.move(Files.writeString(file, formatRows("1,1,10")), Path.of(file + ".1"));
            Files.writeString(file, formatRows("3,1,30", "6,1,60", "9,1,90"));
            agent.sendSignal("CONT");
            assertThat(agent.waitForOutput("not known to cover|acknowledged 2").group())
                    .isEqualTo("not known to cover");
        }
    }

    @Test
    void eachGapOfAnInputHasItsOwnFile() throws Exception {
        createTable("twice", 1);
        try (CommandProcess agent =
                startCommand("ingest", "twice", "--listen=0", "--allow-unauthenticated", "--on-error=skip")) {
            int port = Integer.parseInt(
                    agent.waitForOutput("listening on \\S+:(\\d+)\n").group(1));
            for (int second = 1; second <= 7; second += 3) {
                try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
                    socket.getOutputStream()
                            .write(formatRows(second + ",1,10", (second + 2.5) + ",1,20")
                                    .getBytes(StandardCharsets.UTF_8));
                    agent.waitForOutput("boundary " + formatTime(second + 1.5));
                    socket.setSoLinger(second < 7, 0);
                }
            }
        }
        assertThat(directory.resolve("spool").toFile().list((_, name) -> name.startsWith("twice.gap.")))
                .hasSize(2);
    }

    /** The first agent is killed within the gap of both streams, and its successor gets a row of the second stream first. */
    @Test
    void aSuccessorThatBeginsWithAnotherStreamContinuesTheFileOfTheGap() throws Exception {
        createTable("continued_gap", 1, 2);
        runCommand("ingest", "continued_gap", writeFile("1,1,10", "1,2,20"), "--until", formatTime(2))
                .assertSuccess();
        Path path = directory.resolve("continued_gap.socket");
        for (String text : List.of(formatRows("4,1,11", "4,2,21", "6.05,1,12"), formatRows("5,2,22", "9,2,23"))) {
            try (CommandProcess agent =
                    startCommand("ingest", "continued_gap", "--listen=unix:" + path, "--max-disorder=2s")) {
                agent.waitForOutput("listening on");
                GapTest.sendText(path, text);
                agent.waitForOutput("rows of holes are in");
            }
        }
        assertThat(directory.resolve("spool").toFile().list((_, name) -> name.startsWith("continued_gap.gap.")))
                .hasSize(1);
    }

    @Test
    void theEndOfTheFirstBlockOfANewPipeLeavesTheGapBeforeIt() throws Exception {
        createTable("unproven", 1);
        runCommand("ingest", "unproven", writeFile("1,1,10"), "--until", formatTime(2))
                .assertSuccess();
        runWithInput(formatRows("7,1,70"), "ingest", "unproven", "--marker=#end")
                .assertFailure("ended within a block");
        runWithInput("", "ingest", "unproven", "--until", formatTime(9)).assertFailure("1 rows of holes");
        assertThat(waitForHole("unproven")).isEqualTo(extendSpan(createSpan(2, 7)));
    }

    @Test
    void aFirstBlockOfAnUnusedStreamKeepsTheProofOfTheOthers() {
        createTable("continued", 1, 2);
        runWithInput(formatRows("1,1,10") + "#end " + formatTime(2) + "\n", "ingest", "continued", "--marker=#end")
                .assertSuccess();
        String input = "#end " + formatTime(2) + "\n" + formatRows("3,2,30") + "#end " + formatTime(4) + "\n"
                + formatTime(5) + ",1,50\n";
        runWithInput(input, "ingest", "continued", "--marker=#end", "--close").assertSuccess();
        assertThat(readRecord("continued")).isEqualTo("1,11,10 2,12,30 1,11,50");
    }

    @Test
    void theEndOfAPipeDoesNotEndABlock() {
        createTable("partial", 1);
        String start = formatRows("1,1,10") + "#end " + formatTime(2) + "\n" + formatTime(4) + ",1,40\n";
        runWithInput(start, "ingest", "partial", "--marker=#end").assertFailure("ended within a block");
        runWithInput(
                        start + formatTime(3) + ",1,30\n#end " + formatTime(5) + "\n",
                        "ingest",
                        "partial",
                        "--marker=#end")
                .assertSuccess();
        assertThat(readRecordUntil("partial", 5)).isEqualTo("1,11,10 1,11,30 1,11,40");
    }

    @Test
    void aStreamThatIsTakenOverFromAnotherAgentHasAGapUpToItsFirstRow() throws Exception {
        createTable("failover", 2, 1);
        Path file = writeFile("0,2,1", "3,2,31");
        try (CommandProcess agent = startCommand("ingest", "failover", file, "--follow")) {
            agent.waitForOutput("acknowledged 1");
            startFollowing("failover", writeFile("1,1,10", "3,1,30")).close();
            appendText(file, formatTime(6) + ",1,60\n" + formatTime(9) + ",1,90\n");
            agent.waitForOutput("not known to cover");
            assertThat(agent.readOutput()).contains(extendSpan(createSpan(2, 7)).toString());
        }
    }

    /** With the second row, the successor has not yet passed the boundary of its stream. */
    @ParameterizedTest
    @ValueSource(ints = {9, 6})
    void emptyInputLeavesTheUnfinishedGapOfASocket(int second) throws Exception {
        String table = "flushed" + second;
        createTable(table, 1);
        runCommand("ingest", table, writeFile("1,1,10"), "--until", formatTime(2))
                .assertSuccess();
        Path path = directory.resolve(table + ".socket");
        try (CommandProcess agent = startCommand("ingest", table, "--listen=unix:" + path, "--max-disorder=5s")) {
            agent.waitForOutput("listening on");
            GapTest.sendText(path, formatRows(second + ",1,50"));
            agent.waitForOutput("rows read 1");
        }
        runCommand("ingest", table, writeFile(), "--stream=1", "--until", formatTime(20))
                .assertFailure("1 rows of holes");
        assertThat(waitForHole(table)).isEqualTo(extendSpan(createSpan(2, second + 5)));
    }

    /** The agent has had no row of stream 2, so only stream 1 has recorded the gap. */
    @Test
    void emptyInputDoesNotAdvanceAnotherStreamToARowOfAGap() throws Exception {
        createTable("unnamed", 1, 2);
        runCommand("ingest", "unnamed", writeFile("1,1,10", "1,2,20"), "--until", formatTime(2))
                .assertSuccess();
        Path path = directory.resolve("unnamed.socket");
        try (CommandProcess agent = startCommand("ingest", "unnamed", "--listen=unix:" + path)) {
            agent.waitForOutput("listening on");
            GapTest.sendText(path, formatRows("6,1,60"));
            agent.waitForOutput("rows read 1");
        }
        runCommand("ingest", "unnamed", writeFile(), "--all-streams").assertFailure("1 rows of holes");
        assertThat(listStatuses("unnamed"))
                .allMatch(
                        status -> status.findLastBoundary() == createSpan(2, 3).from());
    }

    /** The row of second 4 was held when the agent was killed, and only the rotated file has it. */
    @Test
    void aFirstRowWithinTheDisorderOfTheBoundaryProvesNothing() throws Exception {
        createTable("rotated", 1);
        Path file = writeFile("0,1,1", "4,1,40");
        String[] options = {"--max-disorder=3s", "--no-spool"};
        try (CommandProcess agent = startCommand("ingest", "rotated", file, "--follow", options[0], options[1])) {
            readRecordUntil("rotated", 1);
            Files.move(file, Path.of(file + ".1"));
            Files.writeString(file, formatRows("2,1,20", "6,1,60"));
            agent.waitForOutput("acknowledged 2");
        }
        appendText(file, formatTime(12) + ",1,120\n");
        try (CommandProcess _ = startCommand("ingest", "rotated", file, "--follow", options[0], options[1])) {
            assertThat(waitForHole("rotated")).isEqualTo(extendSpan(createSpan(3, 5)));
        }
    }

    @Test
    void theClockWaitsForANamedPipeThatIsCreatedAgain() throws Exception {
        createTable("recreated", 1);
        Path pipe = directory.resolve("recreated.pipe");
        new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor();
        try (CommandProcess agent = startCommand("ingest", "recreated", pipe, "--follow", "--max-lag=3s")) {
            agent.waitForOutput("boundary 2");
            Files.delete(pipe);
            Instant time = Instant.ofEpochMilli(System.currentTimeMillis());
            agent.sendSignal("STOP");
            new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor();
            try (FileChannel producer = FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                producer.write(StandardCharsets.UTF_8.encode("ts,id,n\n" + time + ",1,10\n"));
                agent.sendSignal("CONT");
                CommandResult result = runCommand(
                        "subscribe", "recreated_rows", "--stable-only", "--format=csv", "--until", time.plusMillis(1));
                assertThat(result.assertSuccess().output()).contains("1,11,10");
            }
        }
    }

    private static Span extendSpan(Span span) {
        return new Span(span.from(), span.to() + 1);
    }
}
