package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.List;
import java.util.stream.IntStream;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.VersionState;
import org.australis.catalog.placement.PlacedFragment;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.simulation.workload.Row;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The delivered stable rows of a query stay in its record after it has failed, or has been replaced or dropped. */
class StoppedRecordTest extends FailingQueryFixture {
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
        listReplicas().forEach(this::damageOutput);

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

        assertThatThrownBy(() -> script.cluster.executeSql(REPLACEMENT))
                .hasMessageContaining("has delivered stable rows");
        script.cluster.executeSql(REPLACEMENT_WITH_START);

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
        assertThat(script.cluster.getCatalog().list(QueryEntry.KIND)).noneMatch(query -> query.findDrain() != null);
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
        assertThat(script.cluster.getCatalog().list(QueryEntry.KIND))
                .singleElement()
                .matches(query ->
                        query.state() instanceof VersionState.Draining drain && drain.end() >= nextSecond * SECOND);
        for (String node : script.listNodeNames()) {
            script.world.getProcess(node).setCapacities(createCapacities(SMALL_HEAP_BYTES));
            eraseFragments(node);
        }
        script.world.runFor(60 * SECOND);

        assertThat(script.cluster.getCatalog().list(QueryEntry.KIND)).noneMatch(query -> query.findDrain() != null);
    }
}
