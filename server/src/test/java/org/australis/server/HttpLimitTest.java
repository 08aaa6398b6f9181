package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node with a heap of 256 MiB commits a request at a limit of docs/http.md, and refuses one that exceeds it by 1. */
@Timeout(180)
class HttpLimitTest {
    private static NodeProcess node;

    @BeforeAll
    @Timeout(180)
    static void startNode(@TempDir Path path) throws IOException {
        node = new NodeProcess(path);
        node.waitUntilReady();
    }

    @AfterAll
    static void stopNode() throws IOException {
        node.close();
    }

    @Test
    void bodyHasAtMost8MebibytesAnd2000000Values() {
        createTable("wide", 1000);
        String row = "{\"ts\":\"1970-01-01\"}";
        String segment = formatSegment(0, "\"stream\":\"0\",\"rows\":[" + joinItems(2000, _ -> row) + "]");
        String paddedSegment =
                segment + " ".repeat((8 << 20) - formatBody(segment).length());

        assertRefused("wide", paddedSegment + " ", "8388608 bytes");
        assertRefused("wide", segment.replace("[", "[" + row + ","), "2000000 values");
        commitSegments("wide", paddedSegment);
    }

    @Test
    void requestHasAtMost50000SegmentsAnd10000AfterMerging() {
        createTable("merged", 2);
        IntFunction<String> formatter = index -> formatSegment(index / 5, "\"stream\":\"" + index % 5 + "\"");

        assertRefused("merged", joinItems(50_001, formatter), "50000 segments");
        assertRefused("merged", joinItems(10_001, second -> formatter.apply(5 * second)), "10000 segments");
        commitSegments("merged", joinItems(50_000, formatter));
    }

    @Test
    void requestHasAtMost100000StreamNames() {
        createTable("named", 2);
        String streams = "\"streams\":[" + joinItems(100, "\"%d\""::formatted) + "]";
        String segments = joinItems(1000, second -> formatSegment(second, streams));

        assertRefused("named", segments + "," + formatSegment(1000, "\"streams\":[\"0\"]"), "100000 stream names");
        commitSegments("named", segments);
    }

    @Test
    void requestLineHasAtMost4KibibytesAndHeaders8() throws IOException {
        assertThat(sendPaddedRequest(4096, 8192)).startsWith("HTTP/1.1 401");
        assertThat(sendPaddedRequest(4097, 8192)).startsWith("HTTP/1.1 413");
        assertThat(sendPaddedRequest(4096, 8193)).startsWith("HTTP/1.1 413");
    }

    /** Sends no token, and returns the status line. The sizes exclude line ends. */
    private static String sendPaddedRequest(int lineBytes, int headerBytes) throws IOException {
        URI uri = URI.create(node.directory.readConfig().getNode("n0").url());
        try (Socket socket = new Socket(uri.getHost(), uri.getPort())) {
            String request = "GET /v1/queries/%s/events HTTP/1.1\r\nHost: h\r\nX: %s\r\n\r\n"
                    .formatted("x".repeat(lineBytes - 32), "x".repeat(headerBytes - 10));
            socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
            return new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII))
                    .readLine();
        }
    }

    private static void createTable(String table, int columnCount) {
        node.client.executeSql("CREATE TABLE " + table + " (ts TIMESTAMP(6), "
                + joinItems(columnCount - 1, "c%d INT"::formatted) + ") WITH (stream_column = 'c0');"
                + IntStream.range(0, 100)
                        .mapToObj(stream ->
                                "CREATE STREAM '" + stream + "' INTO " + table + " WITH (start = '1970-01-01');")
                        .collect(Collectors.joining()));
    }

    private static void commitSegments(String table, String segments) {
        assertResponse(table, segments, 200, "segment_count");
    }

    private static void assertRefused(String table, String segments, String expectedCause) {
        assertResponse(table, segments, 413, expectedCause);
    }

    /** Resends after a 503, which a commit of over 5 s or the memory reservation of the previous request can cause. */
    private static void assertResponse(String table, String segments, int expectedStatus, String expectedText) {
        TestCluster.waitUntil(() -> {
            HttpResponse<String> response =
                    node.sendRequest("POST", "/v1/tables/" + table + "/segments", formatBody(segments));
            if (response.statusCode() == 503) {
                return false;
            }
            assertThat(response.body()).contains(expectedText);
            assertThat(response.statusCode()).isEqualTo(expectedStatus);
            return true;
        });
    }

    private static String formatBody(String segments) {
        return "{\"segments\":[" + segments + "]}";
    }

    private static String formatSegment(int second, String fields) {
        return "{\"from\":\"" + Instant.ofEpochSecond(second) + "\",\"to\":\"" + Instant.ofEpochSecond(second + 1L)
                + "\"," + fields + "}";
    }

    private static String joinItems(int itemCount, IntFunction<String> formatter) {
        return IntStream.range(0, itemCount).mapToObj(formatter).collect(Collectors.joining(","));
    }
}
