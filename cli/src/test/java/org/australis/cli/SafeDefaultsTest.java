package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.Test;

/** Commands that would lose rows or hide a fault if they did what their arguments literally say. */
class SafeDefaultsTest extends SingleNodeFixture {
    @Test
    void aSkippedFileCanStillBeLoaded() throws IOException {
        createTable("nights", 1);
        runCommand("ingest", "nights", writeNight(1)).assertSuccess();
        runCommand("ingest", "nights", writeNight(3)).assertFailure("no input has covered", "--from boundary");
        runCommand("ingest", "nights", writeNight(2), "--from=boundary").assertSuccess();
        runCommand("ingest", "nights", writeNight(3), "--from=boundary", "--close")
                .assertSuccess();
        assertThat(readRecord("nights")).isEqualTo("1,11,1 1,11,2 1,11,3");
    }

    @Test
    void aFileWithTooManyRowsOfOneTimeCommitsNothing() throws IOException {
        runCommand("sql", "-e", "CREATE TABLE dense (ts TIMESTAMP(6), note VARCHAR); CREATE STREAM 's' INTO dense")
                .assertSuccess();
        String rows = IntStream.range(0, 40)
                .mapToObj(index -> formatTime(2) + "," + index + "x".repeat(500_000) + "\n")
                .collect(Collectors.joining());
        Path file = Files.writeString(directory.resolve("dense.csv"), "ts,note\n" + formatTime(1) + ",first\n" + rows);
        runCommand("ingest", "dense", file, "--until", formatTime(9)).assertFailure("the limit for one timestamp");
        assertThat(listStatuses("dense").getFirst().liveFrontier()).isEqualTo(Timestamps.BEGINNING);
        Files.writeString(file, "ts,note\n" + formatTime(0) + ",corrected\n");
        runCommand("ingest", "dense", file).assertSuccess();
    }

    /** The skew is a day, so that the row stays ahead of the clock however slow the test is. */
    @Test
    void aRowAheadOfTheClockCommitsNoSpanOfTheFuture() {
        runCommand(
                        "sql",
                        "-e",
                        "CREATE TABLE skewed (ts TIMESTAMP(6), n INT) WITH (max_clock_skew = '1d'); CREATE STREAM 's' INTO skewed")
                .assertSuccess();
        Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
        String text = "ts,n\n" + now.minusSeconds(9) + ",1\n" + now.plusSeconds(36_000) + ",2\n" + now.minusSeconds(8)
                + ",3\n";
        assertThat(runWithInput(text, "ingest", "skewed").assertSuccess().errors())
                .contains("acknowledged 2 rows", "ahead of the clock");
        assertThat(listStatuses("skewed").getFirst().liveFrontier())
                .isEqualTo(Timestamps.fromInstant(now.minusSeconds(8)) + 1);
        assertThat(directory.resolve("spool/skewed.rejected.jsonl"))
                .content()
                .hasLineCount(1)
                .containsPattern("\"n\": ?2");
    }

    @Test
    void aUrlIsNotALocalPath() {
        runCommand("export", "any", "--output", "s3://bucket/record.parquet")
                .assertFailure("found a URL that begins with s3://");
        runCommand("ingest", "any", "--spool", "gs://bucket/spool").assertFailure("found a URL");
    }

    @Test
    void exportAndStatusReportFailedExpressions() throws IOException {
        createTable("quotients", 1);
        runCommand(
                        "sql",
                        "-e",
                        "CREATE QUERY inverses WITH (replicas = 1) AS SELECT 10 / SUM(n) AS inverse FROM TABLE(TUMBLE(TABLE quotients, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end")
                .assertSuccess();
        runCommand("ingest", "quotients", writeFile("1,1,0", "2,1,5"), "--close")
                .assertSuccess();
        assertThat(runCommand("export", "inverses", "--until", formatTime(9))
                        .assertSuccess()
                        .errors())
                .contains("inverses has had 1 expression errors");
        assertThat(runCommand("status").assertSuccess().output()).contains("inverses has had 1 expression errors");
    }

    private static Path writeNight(int day) throws IOException {
        return Files.writeString(
                directory.resolve("night" + day + ".csv"), "ts,id,n\n2026-01-0" + day + "T01:00:00Z,1," + day + "\n");
    }
}
