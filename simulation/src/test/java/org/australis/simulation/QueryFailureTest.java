package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.io.Capacities;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A query survives bursts of output. One that fails is shown as failed, keeps its input, and continues without a gap. */
class QueryFailureTest {
    /** Gives fragments a quota of 1 MiB. */
    private static final long SMALL_HEAP_BYTES = 8 << 20;

    private static final String PAIRS =
            "SELECT a.amount AS first_amount, b.amount AS second_amount FROM readings a JOIN readings b ON a.ts = b.ts";

    /** Its 160,000 pairs have one timestamp, so they cannot be divided and exceed the small quota. */
    private static final int BURST_ROW_COUNT = 400;

    private final ScriptedCluster script =
            new ScriptedCluster(1, new Topology(3, 2, 1), createCapacities(SMALL_HEAP_BYTES), ", retention = '600s'");

    @BeforeEach
    void createStream() {
        script.createStream(READINGS, 1);
    }

    @Test
    void burstOfPairsBeyondTheQuotaIsEmittedInChunks() {
        RecordReader reader = createQuery("SELECT a.amount AS first_amount, b.amount AS second_amount"
                + " FROM readings a JOIN readings b"
                + " ON b.ts BETWEEN a.ts - INTERVAL '100' SECOND AND a.ts + INTERVAL '100' SECOND");
        script.commitSegment(1, 0, 50, createReadings(BURST_ROW_COUNT, row -> row / 8));
        script.waitUntilStable(reader, 50);
        assertThat(reader.getStableRows()).hasSize(BURST_ROW_COUNT * BURST_ROW_COUNT);
        assertThat(Set.copyOf(reader.getStableRows())).hasSize(BURST_ROW_COUNT * BURST_ROW_COUNT);
    }

    @Test
    void longStepOverHoppingWindowsIsEmittedInChunks() {
        RecordReader reader = createQuery("SELECT amount, COUNT(*) AS row_count"
                + " FROM TABLE(HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '500' SECOND))"
                + " GROUP BY window_start, window_end, amount");
        script.commitSegment(1, 0, 501, createReadings(200, _ -> 0));
        script.waitUntilStable(reader, 501);
        assertThat(reader.getStableRows()).hasSize(200 * 500);
    }

    @Test
    void failureOfTentativeOutputLeavesStableOutputRunning() {
        script.createStream(READINGS, 2);
        RecordReader reader = createQuery("""
                WITH kept AS (SELECT ts, amount FROM readings r WHERE stream_id = 1 AND NOT EXISTS (
                  SELECT 1 FROM readings v WHERE v.stream_id = 2 AND v.amount < 0 AND v.ts = r.ts))
                SELECT a.amount AS first_amount, b.amount AS second_amount FROM kept a JOIN kept b ON a.ts = b.ts""");
        script.commitSegment(2, 0, 1);
        script.commitSegment(1, 0, 2, createReadings(BURST_ROW_COUNT, _ -> 1));
        sendSeconds(2, 10);
        assertThat(reader.getTentativeRows()).anyMatch(row -> row.time() == 8 * SECOND);
        // The late veto removes the burst from the stable result.
        script.commitSegment(2, 1, 10, new Reading(1, -1));
        script.waitUntilStable(reader, 10);
        assertThat(reader.getStableRows()).hasSize(8);
    }

    @Test
    void failedQueryIsShownAndKeepsItsInputUntilItIsDropped() {
        failQuery();
        assertThat(showQuery()).contains("failed").anyMatch(value -> value.contains("memory quota"));
        assertThat(script.cluster
                        .await(script.cluster.getAdmin().getStatus("q"))
                        .queries()
                        .getFirst()
                        .blockers())
                .singleElement()
                .satisfies(blocker ->
                        assertThat(blocker.detail()).contains("memory quota", "retention of readings is suspended"));

        long peakBytes = outlastRetention();
        assertThat(countIngestBytes()).isGreaterThanOrEqualTo(peakBytes);

        script.cluster.executeSql("DROP QUERY q");
        sendSeconds(2000, 2074);
        assertThat(countIngestBytes()).isLessThan(peakBytes / 2);
    }

    @Test
    void failedQueryResumesFromItsCheckpointWithMoreMemory() {
        failQuery();
        script.listNodeNames().forEach(node -> setHeap(node, 16 * SMALL_HEAP_BYTES));
        script.world.runFor(10 * SECOND);
        script.cluster.executeSql("ALTER QUERY q RESUME");
        script.world.runFor(SECOND);
        RecordReader reader = script.subscribe("q", BEGINNING);
        script.waitUntilStable(reader, 20);
        assertThat(reader.getStableRows()).hasSize(19 + BURST_ROW_COUNT * BURST_ROW_COUNT);
        assertThat(showQuery()).contains("running");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacementContinuesTheRecordOfAFailedQueryWithoutAGap(boolean failsAgainAfterRestart) {
        failQuery();
        if (failsAgainAfterRestart) {
            script.restartNodes();
            script.world.runFor(10 * SECOND);
            script.cluster.executeSql("ALTER QUERY q RESUME");
            script.world.runFor(10 * SECOND);
            assertThat(showQuery()).contains("failed");
        }
        script.cluster.executeSql(
                "CREATE OR REPLACE QUERY q AS SELECT amount AS first_amount, amount AS second_amount FROM readings");
        script.world.runFor(SECOND);
        RecordReader reader = script.subscribe("q", BEGINNING);
        script.waitUntilStable(reader, 20);
        assertThat(reader.getStableRows()).hasSize(19 + BURST_ROW_COUNT);
        script.world.runFor(15 * SECOND);
        assertThat(script.showQueries()).extracting(row -> row.get(1)).containsExactly("running", "replaced");
    }

    /** The estimate of a join's state depends on batch edges, so a second run can exceed the quota at an earlier time. */
    @ParameterizedTest
    @CsvSource({"300, false", "450, false", "300, true", "450, true"})
    void replacementKeepsTheRecordOfAQueryWhoseStateExceededTheQuota(int rowsPerSecond, boolean restartsNodes) {
        RecordReader firstReader = createQuery("SELECT a.amount AS first_amount, b.amount AS second_amount"
                + " FROM readings a JOIN readings b ON a.amount = b.amount"
                + " AND b.ts BETWEEN a.ts - INTERVAL '1' HOUR AND a.ts + INTERVAL '1' HOUR");
        int second = 0;
        for (; firstReader.getFailure().isEmpty(); second++) {
            int start = second;
            script.commitSegment(
                    1,
                    start,
                    start + 1,
                    IntStream.range(0, rowsPerSecond)
                            .mapToObj(row -> new Reading(start, start * rowsPerSecond + row))
                            .toArray(Reading[]::new));
            script.world.runFor(SECOND / 10);
        }
        script.world.runFor(5 * SECOND);
        if (restartsNodes) {
            script.restartNodes();
            script.world.runFor(10 * SECOND);
        }
        script.cluster.executeSql(
                "CREATE OR REPLACE QUERY q AS SELECT amount AS first_amount, amount AS second_amount FROM readings");
        script.world.runFor(15 * SECOND);
        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runFor(5 * SECOND);
        assertThat(reader.getFailure()).isEmpty();
        assertThat(reader.getStableRows()).hasSize(second * rowsPerSecond);
    }

    @Test
    void replacementContinuesAFailedQueryAfterTheRetentionOfItsTable() {
        RecordReader firstReader = createQuery(PAIRS);
        sendBurst();
        assertThat(firstReader.getStableRows()).hasSize(12);
        outlastRetention();
        script.cluster.executeSql(
                "CREATE OR REPLACE QUERY q AS SELECT amount AS first_amount, amount AS second_amount FROM readings");
        script.world.runFor(15 * SECOND);
        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runFor(5 * SECOND);
        assertThat(reader.getFailure()).isEmpty();
        assertThat(reader.getStableRows().subList(0, 12)).isEqualTo(firstReader.getStableRows());
        assertThat(reader.getStableRows()).hasSize(19 + BURST_ROW_COUNT + 5 * 1500 + 74);
    }

    @Test
    void replacementAfterACrashAndAnEarlierFailureRedefinesNoDeliveredRow() {
        script.listNodeNames().forEach(node -> setHeap(node, 16 * SMALL_HEAP_BYTES));
        script.world.runFor(10 * SECOND);
        RecordReader reader = createQuery(PAIRS);
        sendSeconds(0, 12);

        List<String> replicas = script.cluster.listReplicas("q", -1);

        script.commitSegment(1, 12, 14, createReadings(BURST_ROW_COUNT, _ -> 12));
        script.waitUntilStable(reader, 14);
        replicas.forEach(node -> setHeap(node, SMALL_HEAP_BYTES));
        script.world.runFor(8 * SECOND);
        assertThat(showQuery()).contains("failed");
        assertThatThrownBy(() -> script.cluster.executeSql(FailingQueryFixture.REPLACEMENT))
                .hasMessageContaining("has delivered stable rows up to 1970-01-01T00:00:14Z");
        script.cluster.executeSql(FailingQueryFixture.REPLACEMENT_WITH_START);
        assertThat(script.cluster.getCatalog().get(QueryEntry.KIND, "q").computeRecordStart())
                .isGreaterThanOrEqualTo(14 * SECOND);
    }

    @Test
    void failedReplicaIsReplacedAndHoldsNoInput() {
        script.listNodeNames().forEach(node -> setHeap(node, 16 * SMALL_HEAP_BYTES));
        script.world.runFor(10 * SECOND);
        RecordReader reader = createQuery(PAIRS);
        String smallNode = script.cluster.listReplicas("q", -1).getFirst();
        setHeap(smallNode, SMALL_HEAP_BYTES);
        script.world.runFor(5 * SECOND);
        sendBurst();
        script.waitUntilStable(reader, 20);
        long peakBytes = outlastRetention();
        assertThat(script.cluster.listReplicas("q", -1)).hasSize(2).doesNotContain(smallNode);
        assertThat(countIngestBytes()).isLessThan(peakBytes / 2);
        assertThat(script.listFragments("q"))
                .hasSize(2)
                .allMatch(fragment -> fragment.failure().isEmpty());
        assertThat(reader.getFailure()).isEmpty();
    }

    @Test
    void resumeOfAnUnknownQueryIsRefused() {
        assertThatThrownBy(() -> script.cluster.executeSql("ALTER QUERY unknown RESUME"))
                .hasMessageContaining("unknown");
    }

    private RecordReader createQuery(String select) {
        return script.createQuery("q", "max_delay = '3s'", select);
    }

    private void failQuery() {
        RecordReader reader = createQuery(PAIRS);
        sendBurst();
        assertThat(reader.getFailure()).contains("memory quota");
    }

    /** Sends one row in each of the first 20 seconds, but a burst in second 12. */
    private void sendBurst() {
        sendSeconds(0, 12);
        script.commitSegment(1, 12, 13, createReadings(BURST_ROW_COUNT, _ -> 12));
        sendSeconds(13, 20);
    }

    private void sendSeconds(int fromSecond, int toSecond) {
        for (int second = fromSecond; second < toSecond; second++) {
            script.sendSecond(1, second);
            script.world.runFor(SECOND);
        }
    }

    /** Sends many rows, and then no rows for longer than the retention. Returns the largest size of the ingest logs. */
    private long outlastRetention() {
        for (int second = 20; second < 520; second += 100) {
            int start = second;
            script.commitSegment(1, start, start + 100, createReadings(1500, row -> start + row / 15));
        }
        long peakBytes = countIngestBytes();
        for (int second = 520; second < 2000; second += 20) {
            script.commitSegment(1, second, second + 20, new Reading(second, 0));
            script.world.runFor(SECOND);
        }
        return peakBytes;
    }

    private long countIngestBytes() {
        return script.listNodeNames().stream()
                .map(node -> script.world.getProcess(node).getDisk())
                .flatMapToLong(disk -> disk.listFiles().stream()
                        .filter(path -> path.startsWith("ingest/"))
                        .mapToLong(disk::getFileSize))
                .sum();
    }

    private List<String> showQuery() {
        return script.showQueries().getFirst();
    }

    private void setHeap(String node, long heapBytes) {
        SimulatedProcess process = script.world.getProcess(node);
        process.crash();
        process.setCapacities(createCapacities(heapBytes));
        process.restart();
    }

    private static Reading[] createReadings(int rowCount, IntUnaryOperator rowToSecond) {
        return IntStream.range(0, rowCount)
                .mapToObj(row -> new Reading(rowToSecond.applyAsInt(row), row))
                .toArray(Reading[]::new);
    }

    /** All state stays on the heap, where the quotas apply. */
    private static Capacities createCapacities(long heapBytes) {
        Capacities defaults = Capacities.DEFAULT;
        return new Capacities(
                defaults.stepRowCount(),
                defaults.creditBytes(),
                defaults.blockBytes(),
                8 << 10,
                defaults.spoolQuotaBytes(),
                heapBytes,
                Long.MAX_VALUE);
    }
}
