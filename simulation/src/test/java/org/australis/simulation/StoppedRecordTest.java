package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.List;
import java.util.stream.IntStream;
import org.australis.catalog.metadata.DrainEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.placement.PlacedFragment;
import org.australis.core.io.Capacities;
import org.australis.protocol.admin.NodeMethods.NodeState;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.simulation.workload.Row;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The delivered stable rows of a query stay in its record after it has failed, or has been replaced or dropped. */
class StoppedRecordTest {
    /** Gives fragments a quota of 1 MiB. */
    private static final long SMALL_HEAP_BYTES = 8 << 20;

    private static final String PAIRS =
            "SELECT a.amount AS first_amount, b.amount AS second_amount FROM readings a JOIN readings b ON a.ts = b.ts";
    private static final String REPLACEMENT =
            "CREATE OR REPLACE QUERY q AS SELECT amount AS first_amount, -amount AS second_amount FROM readings";
    /** Its pairs have one timestamp, and exceed the small quota. */
    private static final int BURST_ROW_COUNT = 400;

    private final ScriptedCluster script =
            new ScriptedCluster(1, new Topology(3, 4, 1), createCapacities(SMALL_HEAP_BYTES), ", retention = '600s'");
    private int nextSecond;

    @BeforeEach
    void createStream() {
        script.createStream(READINGS, 1);
    }

    @Test
    void recordOfAQueryThatFailedBeforeItsFirstCheckpointSurvivesARestart() {
        List<Row> deliveredRows = failQuery();
        script.restartNodes();
        script.world.getNetwork().split(script.cluster.listMembers(READINGS, "r1"), listReplicas());

        assertRecordEndsAfter(deliveredRows, "memory quota");
    }

    @Test
    void erasedReplicasCopyTheRecordOfAFailedQueryInTurn() {
        RecordReader reader = createQuery(PAIRS);
        outlastRetention();
        sendBurst();
        for (String node : listReplicas()) {
            eraseFragments(node);
            script.world.runFor(15 * SECOND);
        }

        assertRecordEndsAfter(reader.getStableRows(), "memory quota");
    }

    @Test
    void recordOfAFailedQueryIsRecomputedAfterEveryReplicaHasLostIt() {
        List<Row> deliveredRows = failQuery();
        listReplicas().forEach(this::eraseFragments);

        assertRecordEndsAfter(deliveredRows, "memory quota");
        assertThat(script.showQueries().getFirst()).contains("failed");
    }

    @Test
    void damagedBlockOfAFailedQueryIsRecomputed() {
        List<Row> deliveredRows = failQuery();
        for (String node : listReplicas()) {
            SimulatedDisk disk = script.world.getProcess(node).getDisk();
            disk.listFiles().stream()
                    .filter(path -> path.contains("/output-0/stable/") && disk.getFileSize(path) > 64)
                    .forEach(path -> disk.corruptFile(path, 64));
            script.world.getProcess(node).restart();
        }

        assertRecordEndsAfter(deliveredRows, "memory quota");
    }

    @Test
    void restartDoesNotLoadTheStateOfAFailedQuery() {
        createQuery(PAIRS.replace("a.ts = b.ts", "b.ts BETWEEN a.ts - INTERVAL '1' HOUR AND a.ts"));
        sendSeconds(12);
        sendBurst();
        script.restartNodes();

        assertThat(script.world.tryRunUntil(
                        () -> listReplicas().stream()
                                .flatMap(node -> script.cluster.getNode(node).listFragmentStatuses().stream())
                                .anyMatch(status -> status.stateBytes() > 0),
                        10 * SECOND))
                .isFalse();
        assertThat(script.listFragments("q")).hasSize(2);
    }

    @Test
    void failedQueryResumesWithoutAGapAfterTheRetentionOfItsTable() {
        failQuery();
        int rowCount = nextSecond - 1 + BURST_ROW_COUNT * BURST_ROW_COUNT + outlastRetention();
        listReplicas().forEach(node -> setHeap(node, 16 * SMALL_HEAP_BYTES));
        script.world.runFor(10 * SECOND);
        script.cluster.executeSql("ALTER QUERY q RESUME");

        assertThat(readCompleteRecord()).hasSize(rowCount);
    }

    @Test
    void replacementAfterLostDisksAndAnEarlierFailureKeepsTheDeliveredRows() {
        script.listNodeNames().forEach(node -> setHeap(node, 16 * SMALL_HEAP_BYTES));
        script.world.runFor(10 * SECOND);
        RecordReader reader = createQuery(PAIRS);
        sendBurst();
        script.waitUntilStable(reader, nextSecond);
        for (String node : listReplicas()) {
            script.world.getProcess(node).setCapacities(createCapacities(SMALL_HEAP_BYTES));
            eraseFragments(node);
        }
        script.world.runFor(10 * SECOND);
        assertThat(script.showQueries().getFirst()).contains("failed");
        script.cluster.executeSql(REPLACEMENT);

        assertThat(script.cluster.getCatalog().get(QueryEntry.KIND, "q").computeRecordStart())
                .isGreaterThanOrEqualTo(nextSecond * SECOND);
    }

    @Test
    void replacementOfAFailedQueryDuringADrainLeavesNoGap() {
        failQuery();
        drainNode(listReplicas().getFirst());
        script.world.runUntil(() -> listReplicas().size() == 3, 30 * SECOND);
        SimulatedProcess addedNode = script.world.getProcess(listReplicas().getLast());
        addedNode.pause();
        script.cluster.executeSql(REPLACEMENT);
        addedNode.resume();

        assertThat(readCompleteRecord()).hasSize(nextSecond - 1 + BURST_ROW_COUNT);
    }

    @Test
    void drainMovesTheRecordOfAFailedQuery() {
        List<Row> deliveredRows = failQuery();
        List<String> oldReplicas = listReplicas();
        oldReplicas.forEach(this::drainNode);
        script.world.runFor(90 * SECOND);

        assertThat(listReplicas()).hasSize(2).doesNotContainAnyElementsOf(oldReplicas);
        assertRecordEndsAfter(deliveredRows, "memory quota");
        script.cluster.executeSql(REPLACEMENT);
        assertThat(readCompleteRecord()).hasSize(nextSecond - 1 + BURST_ROW_COUNT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SHOW QUERIES", "DROP QUERY q", REPLACEMENT})
    void drainOfANodeThatIsDownEndsForAnEmptyRecord(String statement) {
        createQuery(PAIRS);
        String node = listReplicas().getFirst();
        script.cluster.executeSql(statement);
        script.world.runFor(10 * SECOND);
        script.world.getProcess(node).crash();
        drainNode(node);
        script.world.runFor(120 * SECOND);

        assertThat(PlacedFragment.listFragments(script.cluster.getCatalog()))
                .noneMatch(fragment -> fragment.listReplicas().contains(node));
    }

    @Test
    void replicaThatHasCopiedAPeerKnowsTheEndOfItsRecord() {
        createQuery(PAIRS);
        outlastRetention();
        drainNode(listReplicas().getFirst());
        script.world.runUntil(() -> listReplicas().size() == 3, 30 * SECOND);
        script.world.runFor(3 * SECOND);
        commitBurst();
        sendSeconds(3);
        script.cluster.executeSql(REPLACEMENT);

        assertThat(readCompleteRecord())
                .filteredOn(row -> row.time() == (nextSecond - 4) * SECOND)
                .hasSize(BURST_ROW_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void replacementContinuesAtThePartitionThatFailsFirst(int firstKey) {
        script.createQuery("q", "parallelism = 2", PAIRS + " AND a.amount = b.amount");
        sendSeconds(3);
        nextSecond = 7;
        script.commitSegment(
                1,
                3,
                7,
                IntStream.range(0, 4 * BURST_ROW_COUNT)
                        .map(row -> row / BURST_ROW_COUNT)
                        .mapToObj(index -> new Reading(3 + index, (firstKey + index) % 4))
                        .toArray(Reading[]::new));
        script.world.runFor(5 * SECOND);
        script.cluster.executeSql(REPLACEMENT);

        assertThat(readCompleteRecord()).hasSize(3 + 4 * BURST_ROW_COUNT);
    }

    @Test
    void dropAfterACrashKeepsTheRowsThatWereNotSynced() {
        RecordReader reader = createQuery(PAIRS);
        sendSeconds(15);
        List<Row> deliveredRows = List.copyOf(reader.getStableRows());
        listReplicas().forEach(node -> script.world.getProcess(node).crash());
        script.cluster.executeSql("DROP QUERY q");
        listReplicas().forEach(this::eraseFragments);

        assertRecordEndsAfter(deliveredRows, "was dropped");
        assertThat(script.cluster.getCatalog().list(DrainEntry.KIND)).isEmpty();
    }

    @Test
    void droppedQueryReleasesItsInputIfAnEarlierStageFails() {
        script.listNodeNames().forEach(node -> setHeap(node, 16 * SMALL_HEAP_BYTES));
        script.world.runFor(10 * SECOND);
        script.createQuery("q", "parallelism = 2, regions = 'r2,r3'", PAIRS + " AND a.stream_id = b.stream_id");
        sendBurst();
        script.world.getProcess(listReplicas().getLast()).crash();
        script.cluster.executeSql("DROP QUERY q");
        script.world.runFor(10 * SECOND);
        assertThat(script.cluster.getCatalog().list(DrainEntry.KIND))
                .singleElement()
                .matches(drain -> drain.end() >= nextSecond * SECOND);
        for (String node : script.listNodeNames()) {
            script.world.getProcess(node).setCapacities(createCapacities(SMALL_HEAP_BYTES));
            eraseFragments(node);
        }
        script.world.runFor(60 * SECOND);

        assertThat(script.cluster.getCatalog().list(DrainEntry.KIND)).isEmpty();
    }

    private RecordReader createQuery(String select) {
        return script.createQuery("q", "regions = 'r2,r3'", select);
    }

    /** Returns the rows that were delivered. */
    private List<Row> failQuery() {
        sendBurst();
        RecordReader reader = script.createQuery("q", "regions = 'r2,r3', start = 'earliest'", PAIRS);
        script.world.runFor(3 * SECOND);
        assertThat(reader.getFailure()).contains("memory quota");
        return reader.getStableRows();
    }

    private void assertRecordEndsAfter(List<Row> expectedRows, String expectedReason) {
        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runFor(30 * SECOND);
        assertThat(reader.getStableRows()).isNotEmpty().isEqualTo(expectedRows);
        assertThat(reader.getFailure()).contains(expectedReason);
    }

    private List<Row> readCompleteRecord() {
        script.world.runFor(5 * SECOND);
        RecordReader reader = script.subscribe("q", BEGINNING);
        script.waitUntilStable(reader, nextSecond);
        return reader.getStableRows();
    }

    private void sendBurst() {
        sendSeconds(3);
        commitBurst();
        sendSeconds(3);
    }

    private void commitBurst() {
        int second = nextSecond++;
        script.commitSegment(
                1,
                second,
                second + 1,
                IntStream.range(0, BURST_ROW_COUNT)
                        .mapToObj(row -> new Reading(second, row))
                        .toArray(Reading[]::new));
    }

    private void sendSeconds(int count) {
        for (int index = 0; index < count; index++) {
            script.sendSecond(1, nextSecond++);
            script.world.runFor(SECOND);
        }
    }

    /** Sends one row per second for three times the table's retention, and returns their count. */
    private int outlastRetention() {
        for (int index = 0; index < 90; index++, nextSecond += 20) {
            script.commitSegment(
                    1,
                    nextSecond,
                    nextSecond + 20,
                    IntStream.range(nextSecond, nextSecond + 20)
                            .mapToObj(second -> new Reading(second, second))
                            .toArray(Reading[]::new));
            script.world.runFor(SECOND);
        }
        return 1800;
    }

    private List<String> listReplicas() {
        return script.cluster.listReplicas("q", -1);
    }

    private void drainNode(String node) {
        script.cluster.await(script.cluster.getAdmin().setNodeState(node, NodeState.DRAINING));
    }

    /** Deletes only the files of the fragments, so that the catalog and the ingest log stay available. */
    private void eraseFragments(String node) {
        SimulatedProcess process = script.world.getProcess(node);
        if (!process.isRunning()) {
            process.restart();
        }
        process.getEnvironment().storage().delete("fragments");

        process.restart();
    }

    private void setHeap(String node, long heapBytes) {
        SimulatedProcess process = script.world.getProcess(node);
        process.crash();
        process.setCapacities(createCapacities(heapBytes));
        process.restart();
    }

    private static Capacities createCapacities(long heapBytes) {
        Capacities defaults = Capacities.DEFAULT;
        return new Capacities(
                defaults.stepRowCount(),
                defaults.creditBytes(),
                defaults.blockBytes(),
                8 << 10,
                defaults.spoolQuotaBytes(),
                heapBytes);
    }
}
