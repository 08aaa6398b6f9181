package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The table option max_clock_skew, through the ingest command and HTTP. */
@Timeout(120)
class ClockSkewCommandTest extends SingleNodeFixture {
    private static final String FUTURE_ROW = "2172-01-08 05:00:00,1,99\n";
    private static final String CAUSE = "2172-01-08T05:00:00Z is ahead of the cluster's clock, 20";

    @Test
    void aRowThatWasAheadOfTheClockAndIsReadLateMakesNoRowLate() throws Exception {
        runCommand("sql", "-e", """
                CREATE TABLE delayed (ts TIMESTAMP(3), n INT) WITH (max_clock_skew = '2s'); CREATE STREAM '1' INTO delayed;
                CREATE QUERY delayed_rows WITH (replicas = 1) AS SELECT n FROM delayed""").assertSuccess();
        Path file = Files.writeString(
                directory.resolve("delayed.csv"), "ts,n\n" + formatTime(1) + ",1\n" + formatTime(3) + ",2\n");
        Object[] command = {"ingest", "delayed", file, "--follow"};
        try (CommandProcess _ = startCommand(command)) {
            readRecordUntil("delayed", 2);
        }
        Instant futureTime = Instant.ofEpochMilli(System.currentTimeMillis() + 2100);
        appendText(file, futureTime + ",9\n" + formatTime(4) + ",3\n" + formatTime(6) + ",4\n");
        Thread.sleep(Duration.between(Instant.now(), futureTime.minusSeconds(1)));
        try (CommandProcess agent = startCommand(command)) {
            agent.waitForOutput("rows read 3");
            assertThat(readRecordUntil("delayed", 5)).isEqualTo("1 2 3");
        }
    }

    @Test
    void futureRowStopsTheCommandAtItsLineAndTheStreamStaysUsable() throws IOException {
        createTable("mistyped", 1);
        String text = formatRows("1,1,10") + FUTURE_ROW;

        runCommand("ingest", "mistyped", Files.writeString(directory.resolve("mistyped.csv"), text))
                .assertFailure("mistyped.csv, line 3, column 'ts': " + CAUSE);
        runCommand("ingest", "mistyped", writeFile("1,1,10"), "--until=2172-01-08T05:00:00Z")
                .assertFailure("boundary " + CAUSE);

        runCommand("ingest", "mistyped", writeFile("2,1,20"), "--close").assertSuccess();
        assertThat(readRecord("mistyped")).isEqualTo("1,11,10 1,11,20");
    }

    @Test
    void skippedFutureRowOrMarkerMakesNoOtherRowLate() {
        createTable("skipped", 1);
        Path rejects = directory.resolve("future.jsonl");
        String text = formatRows("1,1,10") + FUTURE_ROW + "#end 2172-01-08T05:00:00Z\n2027-01-01 00:00:02,1,20\n";

        runWithInput(
                        text,
                        "ingest",
                        "skipped",
                        "--marker=#end",
                        "--max-disorder=1s",
                        "--on-error=skip",
                        "--rejects",
                        rejects,
                        "--close")
                .assertSuccess();

        assertThat(rejects).content().hasLineCount(2).contains("\"line\":3", "\"file\":\"marker\"", CAUSE);
        assertThat(readRecord("skipped")).isEqualTo("1,11,10 1,11,20");
    }

    @Test
    void httpRefusesAFutureRowUntilTheOptionAdmitsIt() throws IOException, InterruptedException {
        createTable("posted", 1);

        HttpResponse<String> refusal = postFutureRow("posted");
        assertThat(refusal.statusCode()).isEqualTo(400);
        assertThat(refusal.body()).contains("row 1, column 'ts': " + CAUSE);

        runCommand("sql", "-e", "ALTER TABLE posted SET (max_clock_skew = 'soon')")
                .assertFailure("soon");
        runCommand("sql", "-e", "ALTER TABLE posted SET (max_clock_skew = 'unlimited')")
                .assertSuccess();
        assertThat(postFutureRow("posted").statusCode()).isEqualTo(200);
        assertThat(readRecord("posted")).isEqualTo("1,11,99");
    }

    private static HttpResponse<String> postFutureRow(String table) throws IOException, InterruptedException {
        return postSegments(table, """
                {"stream": "1", "from": null, "to": null, "rows": [{"ts": "2172-01-08T05:00:00Z", "n": 99}]}""");
    }
}
