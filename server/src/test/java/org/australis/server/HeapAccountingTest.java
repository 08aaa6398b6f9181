package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.client.AustralisClient;
import org.australis.client.SelectResult;
import org.australis.client.Source;
import org.australis.client.StreamWriter;
import org.australis.core.io.HeapBudget.Holder;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Compares the live heap of a node process with what it has counted. No step depends on how long another takes. */
@Timeout(300)
class HeapAccountingTest {
    private static final long MEBIBYTE = 1 << 20;
    private static final long OLD_GENERATION_BYTES = 184 * MEBIBYTE;

    /** The classes, the planner and the buffers of a node that has run a query. */
    private static final long MAX_UNCOUNTED_BYTES = 36 * MEBIBYTE;

    private static final int STATEFUL_QUERY_COUNT = 2;
    private static final int FILTER_COUNT = 60;
    private static final int IDLE_READER_COUNT = 8;
    private static final int ROWS_PER_SECOND = 1_000;
    private static final int HEALTHY_SECONDS = 16;
    private static final int OUTAGE_SECONDS = 4;
    private static final String LABEL = "LPAD(CAST(id AS VARCHAR), 1000, 'x')";

    private static final Set<Holder> TABLE_HOLDERS = Set.of(Holder.CATALOG, Holder.INGEST_BUFFERS, Holder.INGEST_ROWS);

    private record Sample(long liveBytes, Map<Holder, Long> bytesByHolder) {
        long countBytes() {
            return bytesByHolder.values().stream().mapToLong(Long::longValue).sum();
        }

        long getBytes(Holder holder) {
            return bytesByHolder.getOrDefault(holder, 0L);
        }
    }

    @TempDir
    Path path;

    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
    private NodeProcess node;
    private AustralisClient client;

    @BeforeEach
    void startNode() throws IOException {
        // With the first two, a full collection leaves only what is strongly reachable.
        List<String> options =
                List.of("-XX:SoftRefLRUPolicyMSPerMB=0", "-XX:MarkSweepDeadRatio=0", "-XX:TieredStopAtLevel=1");
        node = new NodeProcess(path, TestCluster.createDirectory(path, 1), "n0", MeasuredNodeMain.class, options);
        node.waitUntilReady();
        client = node.client;
    }

    @AfterEach
    void stopNode() throws IOException {
        http.shutdownNow();
        node.close();
    }

    @Test
    void liveHeapFollowsTheCountThroughAnOutageWithIdleReaders() throws IOException {
        createQueries();
        List<InputStream> idleBodies = IntStream.range(0, IDLE_READER_COUNT)
                .mapToObj(_ -> openEvents("labels"))
                .toList();
        int endSecond = HEALTHY_SECONDS + OUTAGE_SECONDS;
        try (Source source = client.openSource("events");
                Source otherSource = client.openSource("events")) {
            StreamWriter writer = source.openStream("a");
            StreamWriter otherWriter = otherSource.openStream("b");
            for (int second = 0; second < HEALTHY_SECONDS; second++) {
                otherWriter.sendBoundary(Instant.ofEpochSecond(second + 1L)).join();
                writeSecond(writer, second);
            }
            waitUntilStable(HEALTHY_SECONDS);
            checkHeap(sample -> sample.getBytes(Holder.STABLE_STATE) > 30 * MEBIBYTE);

            try (SelectResult idleResult =
                    client.select("SELECT id, " + LABEL + " AS label FROM events WHERE id < 12000 ORDER BY label")) {
                assertThat(idleResult.next().rowCount()).isPositive();
                checkHeap(sample -> sample.getBytes(Holder.SELECTS) > 10 * MEBIBYTE);

                for (int second = HEALTHY_SECONDS; second < endSecond; second++) {
                    writeSecond(writer, second);
                }
                checkHeap(sample -> sample.getBytes(Holder.TENTATIVE_STATE) > 10 * MEBIBYTE);
            }

            otherWriter.sendBoundary(Instant.ofEpochSecond(endSecond)).join();
            waitUntilStable(endSecond);
            checkHeap(sample -> sample.getBytes(Holder.TENTATIVE_STATE) + sample.getBytes(Holder.SELECTS) == 0);
            writer.closeStream().join();
            otherWriter.closeStream().join();
        }
        for (InputStream body : idleBodies) {
            try (body) {
                assertThat(countStableLabels(body)).isEqualTo((long) endSecond * ROWS_PER_SECOND);
            }
        }

        client.executeSql(client.getStatus().queries().stream()
                .map(query -> "DROP QUERY " + query.name() + " PURGE;")
                .collect(Collectors.joining()));
        checkHeap(sample -> Arrays.stream(Holder.values())
                .allMatch(holder -> sample.getBytes(holder) == 0 || TABLE_HOLDERS.contains(holder)));
    }

    private void createQueries() {
        String options = " WITH (replicas = 1, start = 'earliest', max_delay = '1s') AS ";
        StringBuilder script = new StringBuilder("""
                CREATE TABLE events (ts TIMESTAMP(6) NOT NULL, id BIGINT NOT NULL);
                CREATE STREAM 'a' INTO events WITH (region = 'r01', start = 'earliest');
                CREATE STREAM 'b' INTO events WITH (region = 'r01', start = 'earliest');""");
        script.append(
                "CREATE QUERY labels" + options + "SELECT MAX(" + LABEL + ") AS label FROM"
                        + " TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '2' SECOND)) GROUP BY window_start, window_end, id;");
        for (int index = 0; index < STATEFUL_QUERY_COUNT; index++) {
            // The rows of a short range stay on the heap.
            script.append(
                    "CREATE QUERY range" + index + options + "SELECT CHAR_LENGTH(MAX(" + LABEL
                            + ") OVER (PARTITION BY id ORDER BY ts RANGE INTERVAL '1' MINUTE PRECEDING)) AS max_length FROM events;");
        }
        // This state moves to disk.
        script.append("CREATE QUERY previous" + options + "SELECT CHAR_LENGTH(LAG(" + LABEL
                + ") OVER (PARTITION BY id ORDER BY ts)) AS previous_length FROM events;");
        for (int index = 0; index < FILTER_COUNT; index++) {
            script.append("CREATE QUERY filter" + index + options + "SELECT " + LABEL
                    + " AS label FROM events WHERE MOD(id, 10) = 0;");
        }
        client.executeSql(script.toString());
    }

    private static void writeSecond(StreamWriter writer, int second) {
        for (long row = 0; row < ROWS_PER_SECOND; row++) {
            writer.appendRow(Instant.ofEpochSecond(second).plusMillis(row), (long) second * ROWS_PER_SECOND + row);
        }
        writer.sendBoundary(Instant.ofEpochSecond(second + 1L)).join();
    }

    private void waitUntilStable(int second) {
        TestCluster.waitUntil(() -> {
            List<ClusterStatus.QueryStatus> queries = client.getStatus().queries();
            assertThat(queries)
                    .flatExtracting(ClusterStatus.QueryStatus::fragments)
                    .allSatisfy(fragment -> assertThat(fragment.failure()).isEmpty());
            return queries.stream().allMatch(query -> query.stableFrontier() >= second * Timestamps.SECOND);
        });
    }

    /**
     * Samples until {@code isReached} and the count is accurate. The copies of a step or a checkpoint are in no count, and end; a leak
     * does not, and fails the test at its timeout.
     */
    private void checkHeap(Predicate<Sample> isReached) throws IOException {
        while (true) {
            Sample sample = takeSample();
            if (isReached.test(sample)
                    && sample.liveBytes() <= sample.countBytes() + MAX_UNCOUNTED_BYTES
                    && sample.liveBytes() >= sample.countBytes() * 3 / 4
                    && sample.liveBytes() <= OLD_GENERATION_BYTES) {
                return;
            }
            try {
                Thread.sleep(500);
            } catch (InterruptedException exception) {
                throw new AssertionError("the last sample is " + sample, exception);
            }
        }
    }

    private Sample takeSample() throws IOException {
        node.process.getOutputStream().write(0);
        node.process.getOutputStream().flush();
        String line = node.process.inputReader(StandardCharsets.UTF_8).readLine();
        assertThat(line).as("the node's answer").isNotNull();
        List<String> values = List.of(line.split(" ", -1));
        Map<Holder, Long> bytesByHolder = new EnumMap<>(Holder.class);
        for (Holder holder : Holder.values()) {
            bytesByHolder.put(holder, Long.parseLong(values.get(1 + holder.ordinal())));
        }
        return new Sample(Long.parseLong(values.getFirst()), bytesByHolder);
    }

    private InputStream openEvents(String query) {
        return http.sendAsync(
                        HttpRequest.newBuilder(URI.create(node.directory
                                                .readConfig()
                                                .getNode("n0")
                                                .url() + "/v1/queries/" + query + "/events"))
                                .header("Authorization", "Bearer " + node.directory.readToken())
                                .build(),
                        HttpResponse.BodyHandlers.ofInputStream())
                .join()
                .body();
    }

    private static long countStableLabels(InputStream body) throws IOException {
        return new String(body.readAllBytes(), StandardCharsets.UTF_8)
                .lines()
                .filter(line -> line.stripLeading().startsWith("{\"type\":\"stable\""))
                .mapToLong(line -> line.split("\"label\":", -1).length - 1)
                .sum();
    }
}
