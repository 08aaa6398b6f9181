package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Resends of rows that the retention has removed, through HTTP and the ingest command. */
@Timeout(120)
class TrimmedResendCommandTest extends SingleNodeFixture {
    /** More than a chunk holds. Segment {@code n} spans second {@code n}, and has a row in each half. */
    private static final int SEGMENT_COUNT = 4200;

    @Test
    void sourcesContinueAndOnlyComparedRowsAreAcknowledged() throws IOException, InterruptedException {
        runCommand(
                        "sql",
                        "-e",
                        "CREATE TABLE t (ts TIMESTAMP(6), n INT) WITH (retention = '1s'); CREATE STREAM 's' INTO t")
                .assertSuccess();
        for (int first = 0; first < SEGMENT_COUNT; first += 600) {
            String segments = IntStream.range(first, first + 600)
                    .mapToObj(second -> formatSegment(second, 1, second, second + 0.5))
                    .collect(Collectors.joining(","));
            assertThat(postSegments("t", segments).statusCode()).isEqualTo(200);
        }
        String splitSegment = formatSegment(5, 0.5, 5);
        while (postSegments("t", splitSegment).statusCode() == 200) {
            Thread.sleep(200);
        }

        assertThat(postSegments("t", formatSegment(5, 1, 5, 5.5)).statusCode()).isEqualTo(200);
        assertThat(postSegments("t", formatSegment(5, 1, 5, 5.6)).statusCode()).isEqualTo(409);
        HttpResponse<String> response =
                postSegments("t", splitSegment + "," + formatSegment(SEGMENT_COUNT, 1, SEGMENT_COUNT));
        assertThat(response.statusCode()).isEqualTo(410);
        assertThat(response.body()).contains("\"trimmed\"", "segments[0]");
        assertThat(postSegments("t", formatSegment(SEGMENT_COUNT, 1)).statusCode())
                .isEqualTo(409);

        runCommand("ingest", "t", writeHalfSeconds(10, 2 * SEGMENT_COUNT + 1)).assertSuccess();
        runCommand("ingest", "t", writeHalfSeconds(11, 2 * SEGMENT_COUNT + 1), "--close")
                .assertFailure("rows are not acknowledged");
        assertThat(runCommand("status", "--json").output()).contains("\"closed\"");
    }

    private static String formatSegment(int fromSecond, double seconds, double... rowSeconds) {
        String rows = Arrays.stream(rowSeconds)
                .mapToObj(second -> "{\"ts\": \"" + formatTime(second) + "\", \"n\": 1}")
                .collect(Collectors.joining(","));
        return "{\"stream\": \"s\", \"from\": " + (fromSecond == 0 ? "null" : "\"" + formatTime(fromSecond) + "\"")
                + ", \"to\": \"" + formatTime(fromSecond + seconds) + "\", \"rows\": [" + rows + "]}";
    }

    private static Path writeHalfSeconds(int firstIndex, int endIndex) throws IOException {
        return Files.writeString(
                Files.createTempFile(directory, "input", ".csv"),
                IntStream.range(firstIndex, endIndex)
                        .mapToObj(index -> formatTime(index / 2.0) + ",1\n")
                        .collect(Collectors.joining("", "ts,n\n", "")));
    }
}
