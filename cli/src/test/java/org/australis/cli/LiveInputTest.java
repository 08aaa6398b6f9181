package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Markers, the clock and late rows in followed files and standard input. */
@Timeout(180)
class LiveInputTest extends SingleNodeFixture {
    private static final int BLOCK_ROW_COUNT = 400;

    @Test
    void eachShuffledBlockOfAFollowedFileIsStableAtItsMarkerAlsoWhenEmptyAndAfterACrash() throws Exception {
        createTable("blocks", 1, 2);
        Path file = Files.writeString(directory.resolve("blocks.csv"), "#end " + formatTime(0) + "\nts,id,n\n");
        Object[] command = {"ingest", "blocks", file, "--follow", "--marker=#end", "--all-streams"};
        try (CommandProcess _ = startCommand(command)) {
            appendText(file, formatBlock(0) + "#end " + formatTime(4) + "\n");
            assertThat(readRecordUntil("blocks", 4)).isEqualTo(formatExpectedRows(0));
            appendText(file, "#end " + formatTime(8) + "\n" + formatBlock(2));
            assertThat(readRecordUntil("blocks", 8)).isEqualTo(formatExpectedRows(0));
        }
        try (CommandProcess ingest = startCommand(command)) {
            appendText(file, "#end " + formatTime(12) + "\n");
            assertThat(readRecordUntil("blocks", 12)).isEqualTo(formatExpectedRows(0, 2));
            appendText(file, formatTime(11) + ",1,0\n");
            ingest.waitForOutput("line 806, column 'ts': the row is late.*which a marker has set");
            assertThat(ingest.waitForExit()).isOne();
        }
    }

    @Test
    void shuffledBlocksWithoutMarkersNeedTheBlockLengthAsDisorder() {
        createTable("unmarked", 1);
        String text = "ts,id,n\n" + formatBlock(0) + formatBlock(1);
        runWithInput(text, "ingest", "unmarked").assertFailure("raise it to the block length or use --marker");
        runWithInput(text, "ingest", "unmarked", "--max-disorder=4s", "--on-overlap=repeat", "--close")
                .assertSuccess();
        assertThat(readRecord("unmarked")).isEqualTo(formatExpectedRows(0, 1));
    }

    @Test
    void aMarkerMayHaveABlockNumberOrNoTime() {
        createTable("numbered", 1);
        String expression =
                "--marker-time=TIMESTAMP '2027-01-01 00:00:00' + (CAST(marker AS INT) + 1) * INTERVAL '4' SECOND";
        runWithInput(
                        formatRows("3,1,30", "1,1,10") + "gulp: 0\ngulp: 1\n",
                        "ingest",
                        "numbered",
                        "--marker=gulp",
                        expression)
                .assertSuccess();
        assertThat(readRecordUntil("numbered", 8)).isEqualTo("1,11,10 1,11,30");
        runWithInput("gulp x\n", "ingest", "numbered", "--marker=gulp", expression)
                .assertFailure("line 1: the marker has no valid time");
        runWithInput(
                        formatRows("9,1,90") + "END\n" + formatRows("9,1,91"),
                        "ingest",
                        "numbered",
                        "--marker=END",
                        "--from=boundary")
                .assertFailure("line 5", "late");
    }

    @Test
    void aMarkerDoesNotPassLinesThatMayBeRows() {
        createTable("unresolved", 1);
        String marker = "#end " + formatTime(4) + "\n";
        runWithInput(formatTime(1) + ",1,10\n" + marker + formatRows(), "ingest", "unresolved", "--marker=#end")
                .assertFailure("line 1", "header");
        runWithInput(formatRows("1,1,\"10") + marker + "\"\n", "ingest", "unresolved", "--marker=#end")
                .assertFailure("line 2", "closing quote");
        runWithInput(formatRows("1,1,10") + marker, "ingest", "unresolved", "--marker=#end")
                .assertSuccess();
        assertThat(readRecordUntil("unresolved", 4)).isEqualTo("1,11,10");
    }

    @Test
    void resumeCountsTheRowsThatItSkips() throws IOException {
        createTable("skipping", 1);
        runCommand("ingest", "skipping", writeFile("1,1,10", "2,1,20")).assertSuccess();
        assertThat(runCommand("ingest", "skipping", writeFile("2,1,20", "3,1,30"), "--resume", "--close")
                        .assertSuccess()
                        .errors())
                .contains("skipped 1 rows");
        assertThat(readRecord("skipping")).isEqualTo("1,11,10 1,11,20 1,11,30");
    }

    @ParameterizedTest
    @ValueSource(strings = {"overlapping_file", "overlapping_pipe"})
    void resumeFailsAndStoresSkippedRowsThatTheRecordLacks(String table) throws IOException {
        createTable(table, 1);
        runCommand("ingest", table, writeFile("1,1,10", "3,1,30"), "--resume").assertSuccess();
        String[] rows = {"2,1,20", "4,1,40"};

        CommandResult result = table.endsWith("file")
                ? runCommand("ingest", table, writeFile(rows), "--resume", "--close")
                : runWithInput(formatRows(rows), "ingest", table, "--resume", "--close");

        result.assertFailure("the record may lack skipped rows", table + ".rejected.jsonl");
        assertThat(Files.readAllLines(directory.resolve("spool/" + table + ".rejected.jsonl")))
                .singleElement()
                .asString()
                .contains("00:00:02");
        assertThat(readRecord(table)).isEqualTo("1,11,10 1,11,30 1,11,40");
    }

    @Test
    void pipeWithoutAHeaderIsReportedAtItsFirstLine() throws Exception {
        createTable("headless", 1);
        Path path = directory.resolve("headless.pipe");
        try (AgentInput pipe = new AgentInput.NamedPipe(path);
                CommandProcess agent = startCommand("ingest", "headless", path, "--follow")) {
            pipe.writeLines(List.of(formatTime(1) + ",1,10"));
            assertThat(agent.waitForOutput("no row is read until a header arrives.*")
                            .group())
                    .contains("line 1", "the columns and delimiter options");
        }
    }

    /** Stream 2 is an hour ahead, so the query is stable only as far as the clock takes the quiet stream 1. */
    @Test
    void theClockKeepsAQuietStreamStableWithoutPassingItsBacklog() throws Exception {
        createTable("quiet", 1, 2);
        runCommand("sql", "-e", "ALTER TABLE quiet SET (max_clock_skew = '2h')").assertSuccess();
        Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS);
        runCommand("ingest", "quiet", writeFile(), "--stream=2", "--until", start.plusSeconds(3600))
                .assertSuccess();
        Path file = Files.writeString(
                directory.resolve("quiet.csv"),
                IntStream.range(0, 100_000)
                        .mapToObj(index -> start.minusSeconds(200_000 - index) + ",1,1\n")
                        .collect(Collectors.joining("", "ts,id,n\n", "")));
        try (CommandProcess ingest =
                startCommand("ingest", "quiet", file, "--follow", "--site=11", "--max-lag=200ms")) {
            assertThat(runCommand("export", "quiet_rows", "--timeout=2m", "--until", start.plusSeconds(2))
                            .assertSuccess()
                            .output())
                    .contains(" of 100000 rows");
            appendText(file, start + ",1,2\n");
            ingest.waitForOutput("the row is late.*which --max-lag has set");
            assertThat(ingest.waitForExit()).isOne();
        }
    }

    /** Row {@code n} is at {@code n} times 10 ms. Shuffling puts about 98% of the rows behind an earlier line. */
    private static String formatBlock(int block) {
        List<String> lines = new ArrayList<>(listRowNumbers(block)
                .mapToObj(n -> formatTime(n / 100.0) + ",1," + n + "\n")
                .toList());
        Collections.shuffle(lines, new Random(block));
        return String.join("", lines);
    }

    private static String formatExpectedRows(int... blocks) {
        return Arrays.stream(blocks)
                .flatMap(LiveInputTest::listRowNumbers)
                .mapToObj(n -> "1,11," + n)
                .collect(Collectors.joining(" "));
    }

    private static IntStream listRowNumbers(int block) {
        return IntStream.range(block * BLOCK_ROW_COUNT, (block + 1) * BLOCK_ROW_COUNT);
    }
}
