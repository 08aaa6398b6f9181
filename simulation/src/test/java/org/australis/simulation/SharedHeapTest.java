package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.catalog.metadata.ReferenceTableEntry;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.io.HeapBudget;
import org.australis.node.ClusterNode;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.simulation.ScriptedCluster.Reading;
import org.junit.jupiter.api.Test;

/** What each of many queries or tables may hold fits the heap together. */
class SharedHeapTest {
    private static final long MAX_HELD_BYTES = QuotaFixture.HEAP_BYTES / 2;
    static final String LAG_OF_TEXT = "SELECT CHAR_LENGTH(LAG(LPAD(CAST(amount AS VARCHAR), 1000, 'x'))"
            + " OVER (PARTITION BY amount ORDER BY ts)) AS previous_length FROM readings";

    private final QuotaFixture fixture = new QuotaFixture();
    private final ScriptedCluster script = fixture.script;

    @Test
    void recentOutputOfManyQueriesFitsTheHeap() {
        createQueries(160, "SELECT LPAD(CAST(amount AS VARCHAR), 1000, 'x') AS label FROM readings");
        RecordReader reader = script.subscribe("q0", BEGINNING);
        fixture.sendLiveRows(0, 2, 1, false);

        for (int second = 2; second < 8; second++) {
            script.commitSegment(2, second, second + 1L);
            fixture.sendRows(second, second + 1, 100);
            script.world.runFor(100 * MILLISECOND);
        }

        assertThat(fixture.estimateMaxHeapBytes()).isLessThan(MAX_HELD_BYTES);
        script.waitUntilStable(reader, 8);
        assertThat(reader.formatStableValues()).hasSize(602);
    }

    @Test
    void cachesOfManyActiveTablesFitTheHeap() {
        List<Integer> streams = IntStream.range(3, 19).boxed().toList();
        for (int stream : streams) {
            script.cluster.executeSql("CREATE TABLE t" + stream + " (ts TIMESTAMP(6), stream_id INT, amount DOUBLE);"
                    + "CREATE STREAM '" + stream + "' INTO t" + stream + " WITH (region = 'r1')");
            script.startSource("t" + stream, stream);
            script.commitSegment(stream, 0, 1);
        }

        // The rows of each segment take 4 MB.
        Reading[] rows = Collections.nCopies(150_000, new Reading(1, 0)).toArray(Reading[]::new);
        List<CompletableFuture<?>> acknowledgements = new ArrayList<>();
        streams.forEach(stream -> acknowledgements.add(script.sendSegment(stream, 1, 2, rows)));

        while (!acknowledgements.stream().allMatch(CompletableFuture::isDone)) {
            script.world.runFor(20 * MILLISECOND);
            assertThat(fixture.estimateMaxHeapBytes()).isLessThan(MAX_HELD_BYTES);
        }
        acknowledgements.forEach(script.cluster::await);
    }

    @Test
    void stateThatOneSegmentGivesManyQueriesIsLimitedAtOnce() {
        createQueries(80, LAG_OF_TEXT);
        RecordReader counter = script.createQuery(
                "counter", "regions = 'r2'", "SELECT COUNT(*) AS row_count" + ScriptedCluster.TUMBLING_WINDOWS);
        fixture.sendLiveRows(0, 2, 1, false);
        LongSummaryStatistics stateBytes = new LongSummaryStatistics();
        for (String name : script.listNodeNames()) {
            ClusterNode node = script.cluster.getNode(name);
            node.setStepListener(_ -> stateBytes.accept(node.listFragmentStatuses().stream()
                    .mapToLong(ClusterStatus.FragmentStatus::stateBytes)
                    .sum()));
        }

        fixture.sendLiveRows(2, 3, 1_500, false);
        fixture.sendLiveRows(3, 10, 0, false);

        assertThat(stateBytes.getMax()).isBetween(QuotaFixture.HEAP_BYTES / 4, QuotaFixture.HEAP_BYTES * 2 / 3);
        script.waitUntilStable(counter, 10);
        assertThat(counter.formatStableValues()).containsExactly("[1502]");
    }

    @Test
    void stepsThatWaitForTheirTurnFitTheHeap() {
        createQueries(
                30,
                "SELECT amount, MAX(LPAD(CAST(amount AS VARCHAR), 1000, 'x')) AS label"
                        + ScriptedCluster.TUMBLING_WINDOWS + ", amount");
        RecordReader reader = script.subscribe("q29", BEGINNING);
        fixture.sendLiveRows(0, 9, 0, false);
        LongSummaryStatistics heapBytes = new LongSummaryStatistics();
        for (String name : script.listNodeNames()) {
            script.cluster
                    .getNode(name)
                    .setStepListener(_ -> heapBytes.accept(fixture.estimateMaxHeapBytes(List.of(name))));
        }
        script.commitSegment(2, 9, 10);

        fixture.sendRows(9, 10, 3_000);
        script.waitUntilStable(reader, 10);

        assertThat(heapBytes.getMax()).isLessThan(MAX_HELD_BYTES);
        assertThat(reader.formatStableValues()).hasSize(3_000);
    }

    @Test
    void checkpointsThatWaitForAStalledDiskTakeTurns() {
        createQueries(4, LAG_OF_TEXT);
        fixture.sendLiveRows(0, 9, 500, false);
        List<String> nodes = script.listFragments("q0").stream()
                .map(ClusterStatus.FragmentStatus::node)
                .toList();
        nodes.forEach(node -> script.world.getProcess(node).getDisk().hangSyncs());

        script.world.runFor(12 * SECOND);

        // Each state takes 5 MB, and its checkpoint twice as much.
        assertThat(nodes)
                .allSatisfy(node ->
                        assertThat(countCheckpointBytes(node)).isBetween(5_000_000L, QuotaFixture.HEAP_BYTES / 4));
        nodes.forEach(node -> script.world.getProcess(node).getDisk().releaseSyncs());
        script.world.runFor(12 * SECOND);
        assertThat(nodes)
                .allSatisfy(node -> assertThat(countCheckpointBytes(node)).isZero());
        assertThat(IntStream.range(0, 4)
                        .mapToObj(index -> script.listFragments("q" + index))
                        .flatMap(List::stream))
                .allMatch(fragment -> fragment.checkpointTime() == 9 * SECOND);
    }

    @Test
    void unusedReferenceTablesFailNoQuery() {
        createQueries(4, LAG_OF_TEXT);
        RecordReader reader = script.subscribe("q0", BEGINNING);
        fixture.sendLiveRows(0, 9, 500, false);
        loadReferenceTables(6);
        fixture.sendLiveRows(9, 11, 1, false);

        script.waitUntilStable(reader, 11);
        assertThat(IntStream.range(0, 4)
                        .mapToObj(index -> script.listFragments("q" + index))
                        .flatMap(List::stream))
                .allMatch(fragment -> fragment.failure().isEmpty()
                        && script.cluster.getEndpoint(fragment.node()).heap().getBytes(HeapBudget.Holder.CATALOG)
                                < 1 << 20);
    }

    @Test
    void supersededRowsOfManyQueriesFailNone() {
        // The queries need 17 MB of the node's 25 MB, and none comes near its own quota.
        createQueries(8, LAG_OF_TEXT.replace("BY amount", "BY MOD(CAST(amount AS INT), 2000)"));
        List<RecordReader> readers = IntStream.range(0, 8)
                .mapToObj(index -> script.subscribe("q" + index, BEGINNING))
                .toList();

        fixture.sendLiveRows(0, 30, 400, false);

        for (RecordReader reader : readers) {
            script.waitUntilStable(reader, 30);
            assertThat(reader.formatStableValues()).hasSize(12_000);
        }
    }

    @Test
    void referenceTablesThatWereReadOnceStayDeflated() {
        loadReferenceTables(3);
        script.world.runFor(SECOND);
        String node = script.listNodeNames().getFirst();
        long initialBytes = fixture.estimateMaxHeapBytes(List.of(node));

        assertThat(script.cluster.getNode(node).getCatalog().getSnapshot().list(ReferenceTableEntry.KIND))
                .hasSize(3);

        assertThat(fixture.estimateMaxHeapBytes(List.of(node)) - initialBytes).isLessThan(1 << 20);
    }

    /** Each takes 3 MB, and little in the catalog. */
    private void loadReferenceTables(int tableCount) {
        int rowCount = 400_000;
        double[] amounts =
                IntStream.range(0, rowCount).mapToDouble(row -> row % 7 / 3.0).toArray();

        for (int index = 0; index < tableCount; index++) {
            script.cluster.executeSql("CREATE REFERENCE TABLE amounts" + index + " (amount DOUBLE NOT NULL)");
            script.cluster.await(script.cluster
                    .getAdmin()
                    .loadReferenceTable(
                            "amounts" + index,
                            new Batch(rowCount, new long[rowCount], new Column[] {new Column.Doubles(amounts, null)})));
        }
    }

    private long countCheckpointBytes(String node) {
        return script.cluster.getEndpoint(node).heap().getBytes(HeapBudget.Holder.CHECKPOINTS);
    }

    private void createQueries(int queryCount, String select) {
        script.cluster.executeSql(IntStream.range(0, queryCount)
                .mapToObj(index -> "CREATE QUERY q" + index + " WITH (regions = 'r2') AS " + select)
                .collect(Collectors.joining(";")));
    }
}
