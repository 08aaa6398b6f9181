package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.client.AustralisClient;
import org.australis.client.Source;
import org.australis.client.StreamWriter;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Large and concurrent requests to a node process with a heap of 256 MiB, which exits if that is exhausted. */
@Timeout(180)
class RequestMemoryTest {
    private static final int STREAM_COUNT = 30_000;
    private static final HttpClient HTTP = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    @TempDir
    Path path;

    private NodeProcess node;
    private AustralisClient client;

    @BeforeEach
    void startNode() throws IOException {
        node = new NodeProcess(path);
        node.waitUntilReady();
        client = node.client;
        client.executeSql(
                "CREATE TABLE beams (ts TIMESTAMP(6), beam INT NOT NULL, snr DOUBLE) WITH (stream_column = 'beam')");
    }

    @AfterEach
    void stopNode() throws IOException {
        node.close();
    }

    @Test
    void scriptsBeyondALimitAreRefusedAndChangeNothing() {
        String insert = "INSERT INTO beams VALUES " + "(1,2,3),".repeat(300_000);
        assertResponse(post("/v1/sql", insert), 400, "but found 'INSERT'");
        assertResponse(post("/v1/sql", "CREATE QUERY q AS SELECT " + "1,".repeat(4_000_000)), 413, "100000 tokens");
        assertResponse(post("/v1/sql", formatCreations(0, 100_000)), 413, "50000 statements");
        assertResponse(post("/v1/sql", "CREATE QUERY q AS SELECT 1;".repeat(2_001)), 413, "2000 statements");
        for (String sql : List.of(formatCreations(0, 100_000), " ".repeat(17 << 20), " ".repeat(60 << 20))) {
            assertThatThrownBy(() -> client.executeSql(sql))
                    .isInstanceOfSatisfying(
                            AustralisException.class,
                            error -> assertThat(error.code())
                                    .as(error.getMessage())
                                    .isEqualTo(AustralisException.Code.LIMIT_EXCEEDED));
        }
        assertThat(client.executeSql("/* é€" + " ".repeat((16 << 20) - 20) + "*/ SHOW TABLES"))
                .hasSize(1);
        assertResponse(send(createRequest("/v1/status")), 200, "\"streams\":[]");
    }

    @Test
    void concurrentSubscribersReadAWindowNearItsQuota() {
        client.executeSql("""
                CREATE STREAM '0' INTO beams WITH (region = 'r01', start = 'earliest');
                CREATE QUERY q WITH (replicas = 1, start = 'earliest') AS
                SELECT snr, MAX(LPAD(CAST(snr AS VARCHAR), 1000, 'x')) AS label
                FROM TABLE(TUMBLE(TABLE beams, DESCRIPTOR(ts), INTERVAL '1' HOUR)) GROUP BY window_start, window_end, snr""");
        List<CompletableFuture<HttpResponse<Path>>> responses = IntStream.range(0, 16)
                .mapToObj(index -> HTTP.sendAsync(
                        createRequest("/v1/queries/q/events").build(),
                        HttpResponse.BodyHandlers.ofFile(path.resolve("events-" + index))))
                .toList();

        try (Source source = client.openSource("beams")) {
            StreamWriter writer = source.openStream("0");
            IntStream.range(0, 20_000).forEach(row -> writer.appendRow(Instant.ofEpochMilli(row), 0, (double) row));
            writer.closeStream().join();
        }

        assertThat(responses)
                .allSatisfy(response -> assertThat(
                                Files.readAllLines(response.join().body()).stream()
                                        .filter(line -> line.stripLeading().startsWith("{\"type\":\"stable\""))
                                        .mapToLong(line -> Pattern.compile("\"label\":")
                                                .matcher(line)
                                                .results()
                                                .count())
                                        .sum())
                        .isEqualTo(20_000));
    }

    @Test
    void idleSubscribersDelayNoOtherAndMissNothing() throws IOException {
        client.executeSql("""
                CREATE STREAM '0' INTO beams WITH (region = 'r01', start = 'earliest');
                CREATE QUERY q WITH (replicas = 1, start = 'earliest') AS
                SELECT snr, MAX(LPAD(CAST(snr AS VARCHAR), 1000, 'x')) AS label
                FROM TABLE(TUMBLE(TABLE beams, DESCRIPTOR(ts), INTERVAL '15' SECOND)) GROUP BY window_start, window_end, snr""");
        List<InputStream> idleBodies = IntStream.range(0, 6)
                .mapToObj(_ -> HTTP.sendAsync(
                                createRequest("/v1/queries/q/events").build(),
                                HttpResponse.BodyHandlers.ofInputStream())
                        .join()
                        .body())
                .toList();
        writeRows(45_000);

        assertThat(send(createRequest("/v1/queries/q/events"))
                        .thenApply(response -> countStableLabels(response.body())))
                .succeedsWithin(Duration.ofSeconds(60))
                .isEqualTo(45_000L);
        for (InputStream body : idleBodies) {
            try (body) {
                assertThat(countStableLabels(new String(body.readAllBytes(), StandardCharsets.UTF_8)))
                        .isEqualTo(45_000);
            }
        }
    }

    @Test
    void lateralJoinRepeatsAWideRowInBoundedMemory() {
        client.executeSql("CREATE STREAM '0' INTO beams WITH (region = 'r01', start = 'earliest')");
        writeRows(2_000);
        client.executeSql("""
                CREATE QUERY q WITH (replicas = 1, start = 'earliest') AS
                WITH notices AS (
                    SELECT ts, MAX(LPAD(CAST(snr AS VARCHAR), 400000, 'x')) OVER (ORDER BY ts ROWS 1 PRECEDING) AS body
                    FROM beams WHERE snr = 0)
                SELECT SUBSTRING(body, CAST(b.snr AS INT) + 1, 1) AS label FROM beams b, LATERAL (
                    SELECT body FROM notices n WHERE n.ts BETWEEN b.ts - INTERVAL '1' HOUR AND b.ts ORDER BY n.ts DESC LIMIT 1)""");

        assertThat(countStableLabels(
                        send(createRequest("/v1/queries/q/events")).join().body()))
                .isEqualTo(2_000);
    }

    @Test
    void longConstantTextIsPlannedInBoundedMemory() {
        String columns = join(1_000_000, 1_000_400, length -> "REPEAT('x', " + length + ")", ",");
        client.executeSql("CREATE STREAM '0' INTO beams");
        assertResponse(post("/v1/sql", "EXPLAIN SELECT " + columns + " FROM beams"), 200, "1000399");
    }

    private void writeRows(int rowCount) {
        try (Source source = client.openSource("beams")) {
            StreamWriter writer = source.openStream("0");
            IntStream.range(0, rowCount).forEach(row -> writer.appendRow(Instant.ofEpochMilli(row), 0, (double) row));
            writer.closeStream().join();
        }
    }

    private static long countStableLabels(String events) {
        return events.lines()
                .filter(line -> line.stripLeading().startsWith("{\"type\":\"stable\""))
                .mapToLong(line ->
                        Pattern.compile("\"label\":").matcher(line).results().count())
                .sum();
    }

    @Test
    void thirtyThousandStreamsAreCreatedWrittenAndListedUnderConcurrentRequests() {
        assertResponse(post("/v1/sql", formatCreations(0, STREAM_COUNT)), 200, "created stream '29999'");
        assertResponse(post("/v1/sql", formatCreations(STREAM_COUNT, 70_000)), 413, "at most 65536 streams");
        assertResponse(post("/v1/sql", "SHOW STREAMS;".repeat(1_000)), 413, "results of the earlier statements");
        client.executeSql("CREATE QUERY bright WITH (replicas = 1) AS SELECT beam FROM beams WHERE snr > 10");

        runConcurrently(40, index -> createPost("/v1/tables/beams/segments", formatSegments(index % 4, "1")));
        runConcurrently(40, _ -> createRequest("/v1/status"));
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            assertThat(IntStream.range(0, 200)
                            .mapToObj(_ -> CompletableFuture.supplyAsync(
                                            () -> client.executeSql("SHOW STREAMS")
                                                    .getFirst()
                                                    .rows()
                                                    .size(),
                                            threads)
                                    .exceptionally(error ->
                                            Futures.unwrapError(error).code() == AustralisException.Code.UNAVAILABLE
                                                    ? 0
                                                    : -1))
                            .toList())
                    .extracting(CompletableFuture::join)
                    .containsOnly(0, STREAM_COUNT);
        }
        for (int second = 0; second < 4; second++) {
            String body = formatSegments(second, "1");
            TestCluster.waitUntil(
                    () -> post("/v1/tables/beams/segments", body).join().statusCode() == 200);
        }
        String conflict = formatSegments(3, "1").replace("20000,\"snr\":1", "20000,\"snr\":2");
        assertResponse(post("/v1/tables/beams/segments", conflict), 409, "segments[20000]: ");
        long frontier = Duration.ofSeconds(4).toNanos();
        assertThat(client.getStatus().streams())
                .hasSize(STREAM_COUNT)
                .allMatch(stream -> stream.committedFrontier() == frontier);
    }

    /** An absent column takes no byte of the body. */
    @Test
    void requestsThatExpandInMemoryAreServedOrDeferred() {
        client.executeSql("CREATE TABLE wide (ts TIMESTAMP(6), beam INT NOT NULL"
                + join(0, 998, index -> ", c" + index + " DOUBLE", "")
                + ") WITH (stream_column = 'beam'); CREATE STREAM '0' INTO wide");
        String body = "{\"segments\":[" + join(0, 2_000, second -> formatSegment(0, second, ""), ",") + "]}";
        runConcurrently(16, _ -> createPost("/v1/tables/wide/segments", body));
        TestCluster.waitUntil(
                () -> post("/v1/tables/wide/segments", body).join().statusCode() == 200);
    }

    /** Planning and starting 5,000 queries takes several times as long on shared cores. */
    @Test
    @Timeout(900)
    void queriesAndViewsBeyondTheLimitsAreRefused() {
        assertLimit(2_000, index -> "CREATE VIEW v" + index + " AS SELECT beam FROM beams", "at most 5000 views");
        assertLimit(
                2_000,
                index -> "CREATE QUERY q" + index + " WITH (replicas = 1) AS SELECT beam FROM beams",
                "at most 5000 queries");
        client.executeSql("DROP QUERY q0 PURGE; CREATE QUERY q0 WITH (replicas = 1) AS SELECT snr FROM beams");
    }

    /** A table of 1,000 columns is small when compressed, and takes 100 kB of the heap. */
    @Test
    void aCatalogThatIsFullOfWideTablesRefusesMoreAndSurvivesAllKindsOfRequestAtOnce() {
        assertResponse(post("/v1/sql", formatCreations(0, STREAM_COUNT)), 200, "created stream '29999'");
        String columns = join(0, 999, index -> ", c" + index + " INT", "");
        assertLimit(100, index -> "CREATE TABLE w" + index + " (ts TIMESTAMP(6)" + columns + ")", "bytes uncompressed");

        String segments = formatSegments(0, "1");
        String script = "/* é€" + " ".repeat((16 << 20) - 20) + "*/ SHOW TABLES";
        List<Runnable> requests = List.of(
                () -> runConcurrently(4, _ -> createPost("/v1/tables/beams/segments", segments)),
                () -> runConcurrently(4, _ -> createRequest("/v1/status")),
                () -> runConcurrently(4, _ -> createPost("/v1/sql", "SHOW STREAMS")),
                () -> runConcurrently(2, _ -> createPost("/v1/sql", "SHOW TABLES" + " ".repeat(7 << 20))),
                () -> executeUnlessUnavailable(script));
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            requests.stream()
                    .map(request -> CompletableFuture.runAsync(request, threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        client.executeSql("DROP TABLE w0");
    }

    @Test
    void tablesBeyondTheLimitAreRefused() {
        assertLimit(1_000, index -> "CREATE TABLE t" + index + " (ts TIMESTAMP(6))", "at most 2000 tables");
    }

    /** Sends up to 30 scripts of {@code statementCount} statements, until one is refused. */
    private void assertLimit(int statementCount, IntFunction<String> formatter, String expectedText) {
        CompletableFuture<HttpResponse<String>> response;
        int from = 0;
        do {
            response = post("/v1/sql", join(from, from + statementCount, formatter, ";"));
            from += statementCount;
        } while (response.join().statusCode() == 200 && from < 30 * statementCount);
        assertResponse(response, 413, expectedText);
    }

    private void executeUnlessUnavailable(String sql) {
        try {
            client.executeSql(sql);
        } catch (AustralisException error) {
            assertThat(error.code()).as(error.getMessage()).isEqualTo(AustralisException.Code.UNAVAILABLE);
        }
    }

    private void runConcurrently(int requestCount, IntFunction<HttpRequest.Builder> requests) {
        List<CompletableFuture<HttpResponse<String>>> responses = IntStream.range(0, requestCount)
                .mapToObj(requests)
                .map(RequestMemoryTest::send)
                .toList();
        assertThat(responses)
                .extracting(response -> response.join().statusCode())
                .isSubsetOf(200, 503);
    }

    private static void assertResponse(
            CompletableFuture<HttpResponse<String>> response, int expectedStatus, String expectedText) {
        String body = response.join().body();
        String prefix = body.substring(0, Math.min(body.length(), 500));
        assertThat(response.join().statusCode()).as(prefix).isEqualTo(expectedStatus);
        assertThat(body.contains(expectedText)).as(prefix).isTrue();
    }

    private static String formatCreations(int from, int to) {
        return join(
                from,
                to,
                index ->
                        "CREATE STREAM '" + index + "' INTO beams WITH (region = 'r01', site = '" + index / 600 + "');",
                "\n");
    }

    private static String formatSegments(int second, String snr) {
        return "{\"segments\":[" + join(0, STREAM_COUNT, beam -> formatSegment(beam, second, ",\"snr\":" + snr), ",")
                + "]}";
    }

    private static String formatSegment(int beam, int second, String moreValues) {
        String from = "\"" + Instant.ofEpochSecond(second) + "\"";
        return "{\"stream\":" + beam + ",\"from\":" + (second == 0 ? "null" : from) + ",\"to\":\""
                + Instant.ofEpochSecond(second + 1L) + "\",\"rows\":[{\"ts\":" + from + ",\"beam\":" + beam + moreValues
                + "}]}";
    }

    private static String join(int from, int to, IntFunction<String> formatter, String separator) {
        return IntStream.range(from, to).mapToObj(formatter).collect(Collectors.joining(separator));
    }

    private CompletableFuture<HttpResponse<String>> post(String target, String body) {
        return send(createPost(target, body));
    }

    private HttpRequest.Builder createPost(String target, String body) {
        return createRequest(target).POST(HttpRequest.BodyPublishers.ofString(body));
    }

    private HttpRequest.Builder createRequest(String target) {
        return HttpRequest.newBuilder(
                        URI.create(node.directory.readConfig().getNode("n0").url() + target))
                .header("Authorization", "Bearer " + node.directory.readToken());
    }

    private static CompletableFuture<HttpResponse<String>> send(HttpRequest.Builder request) {
        return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
    }
}
