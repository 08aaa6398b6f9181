package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.List;
import java.util.stream.IntStream;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replaces or drops a query after a backlog, a restart or a pending replacement. */
class LateStatementTest extends FailingQueryFixture {
    @Test
    void replacementContinuesAQueryThatFailedInABacklogBeyondTheRetention() {
        failInBacklog(PAIRS);
        script.cluster.executeSql(REPLACEMENT);

        assertThat(readCompleteRecord()).hasSize(nextSecond + BURST_ROW_COUNT);
    }

    @Test
    void replacementContinuesAFailedBacklogAlthoughAnUnreadRegionHasTrimmed() {
        failInBacklog(PAIRS + " WHERE a.stream_id = 2 AND b.stream_id = 2");

        script.cluster.executeSql(REPLACEMENT + " WHERE stream_id = 2");
        assertThat(readCompleteRecord()).hasSize(BURST_ROW_COUNT);
    }

    @Test
    void startThatARefusalNamesContinuesAFailedBacklogWithoutAGap() {
        script.createStream(READINGS, 2);
        createQuery(PAIRS);
        script.commitSegment(2, 0, 800);
        outlastRetention();
        trimBeyondTheBacklog();
        script.commitSegment(
                2,
                800,
                nextSecond,
                IntStream.range(0, BURST_ROW_COUNT)
                        .mapToObj(row -> new Reading(805, -1.0 - row))
                        .toArray(Reading[]::new));
        script.world.runFor(15 * SECOND);
        assertThat(TrimLimitEntry.findLimit(script.cluster.getCatalog(), READINGS))
                .isGreaterThan(805 * SECOND);
        String statement = REPLACEMENT.replace(
                READINGS, "TABLE(THROTTLE(TABLE readings PARTITION BY amount, DESCRIPTOR(ts), INTERVAL '1' SECOND))");

        assertThatThrownBy(() -> script.cluster.executeSql(
                        statement.replace("q AS", "q WITH (start = '1970-01-01 00:00:01') AS")))
                .hasMessageContaining("needs input before the retained input");
        String start = String.valueOf(catchThrowable(() -> script.cluster.executeSql(statement)))
                .replaceFirst(".*give a start of at least (\\S+) .*", "$1");
        assertThatThrownBy(() -> script.cluster.executeSql(
                        statement.replace("q AS", "q WITH (start = '1970-01-01 00:00:01') AS")))
                .hasMessageEndingWith("the earliest start of this query is " + start);
        script.world.runFor(60 * SECOND);
        script.cluster.executeSql(statement.replace("q AS", "q WITH (start = '" + start + "') AS"));
        assertThat(readCompleteRecord().size()).isEqualTo(nextSecond + BURST_ROW_COUNT);
    }

    @Test
    void replacementThatNeedsTrimmedInputIsRefused() {
        failInBacklog(PAIRS + " WHERE a.stream_id = 2 AND b.stream_id = 2");

        assertThatThrownBy(() -> script.cluster.executeSql(REPLACEMENT))
                .hasMessageContaining("accept the gap with start");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void replacementAfterARestartContinuesAtThePartitionThatFailsFirst(int delayedPartition) {
        script.createQuery("q", "parallelism = 2, regions = 'r2,r3'", PAIRS + " AND a.amount = b.amount");
        sendSeconds(3);
        List<SimulatedProcess> delayedNodes =
                script.cluster.getCatalog().get(QueryEntry.KIND, "q").listReplicas(0, delayedPartition).stream()
                        .map(script.world::getProcess)
                        .toList();
        delayedNodes.forEach(SimulatedProcess::pause);
        nextSecond = 7;
        script.commitSegment(
                1,
                3,
                7,
                IntStream.range(0, 4 * BURST_ROW_COUNT)
                        .map(row -> row / BURST_ROW_COUNT)
                        .mapToObj(key -> new Reading(3 + key, key))
                        .toArray(Reading[]::new));
        script.world.runFor(10 * SECOND);
        for (SimulatedProcess node : delayedNodes) {
            node.resume();
            node.delayBackground(10 * SECOND);
        }
        script.world.runFor(20 * SECOND);
        script.restartNodes();
        script.world.runFor(10 * SECOND);
        script.cluster.executeSql(REPLACEMENT);

        assertThat(readCompleteRecord()).hasSize(3 + 4 * BURST_ROW_COUNT);
    }

    @Test
    void droppedQueryThatFailedAfterARestartHasNoDamage() {
        RecordReader reader = failWithUnknownFrontier(PAIRS);
        script.cluster.executeSql("DROP QUERY q");
        script.world.runFor(40 * SECOND);

        assertRecordEndsAfter(reader.getStableRows(), "was dropped");
        assertThat(script.showQueries()).hasSize(1);
    }

    @Test
    void dropOfAFailedQueryDoesNotFailAnotherOne() {
        String history =
                "SELECT a.amount FROM readings a JOIN readings b ON a.amount = b.amount AND b.ts BETWEEN a.ts - INTERVAL '1' HOUR AND a.ts + INTERVAL '1' HOUR";
        String options = "replicas = 12, start = 'earliest'";
        RecordReader reader = script.createQuery("q", options, history);
        int rowCount = 0;
        while (findStateBytes("q") < 0.6 * SMALL_HEAP_BYTES / 8) {
            rowCount = commitDistinctRows(1, nextSecond++, rowCount, 200);
        }
        script.world.runFor(12 * SECOND);
        script.restartNodes();
        script.world.runFor(10 * SECOND);
        commitDistinctRows(1, nextSecond++, rowCount, 2 * rowCount);
        script.world.runFor(10 * SECOND);
        assertThat(reader.getFailure()).contains("memory quota");
        script.createStream(ScriptedCluster.MARKERS, 2);
        List.of("h1", "h2", "h3")
                .forEach(name -> script.createQuery(name, options, history.replace(READINGS, ScriptedCluster.MARKERS)));
        for (int second = 0; findStateBytes("h1") < 0.85 * SMALL_HEAP_BYTES / 8; second++) {
            commitDistinctRows(2, second, 200 * second, 200);
        }
        script.cluster.executeSql("DROP QUERY q");
        script.world.runFor(30 * SECOND);

        assertThat(script.showQueries())
                .extracting(row -> row.get(1))
                .containsExactly("running", "running", "running", "dropped");
    }

    @Test
    void dropDuringAPendingReplacementLeavesNoGap() {
        script.createStream(READINGS, 2);
        createQuery(PAIRS);
        script.commitSegment(2, 0, 2);
        sendSeconds(10);
        script.cluster.executeSql(REPLACEMENT + "; DROP QUERY q");
        script.world.runFor(15 * SECOND);
        script.commitSegment(2, 2, nextSecond);
        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runFor(15 * SECOND);

        assertThat(reader.getStableRows()).hasSize(2);
        assertThat(reader.getFailure()).isEqualTo("query q was dropped");
    }

    @Test
    void dropStopsAQueryWhoseReplacementHasALaterStart() {
        RecordReader reader = createQuery(PAIRS);
        sendSeconds(5);
        script.cluster.executeSql(REPLACEMENT.replace("q AS", "q WITH (start = '1970-01-02T00:00:00Z') AS"));
        sendSeconds(5);
        script.cluster.executeSql("DROP QUERY q");
        script.world.runFor(10 * SECOND);
        sendSeconds(10);

        assertThat(reader.getStableRows()).hasSize(10);
        assertThat(reader.getFailure()).contains("query q was dropped");
        assertRecordEndsAfter(reader.getStableRows(), "query q was dropped");
    }

    @Test
    void subscriberOfADroppedQueryDoesNotWaitForAPendingBoundary() {
        script.createStream(READINGS, 2);
        RecordReader reader = createQuery(PAIRS);
        script.commitSegment(2, 0, 2);
        sendSeconds(10);
        script.cluster.executeSql(REPLACEMENT + "; DROP QUERY q");
        script.world.runFor(15 * SECOND);
        assertThat(reader.getStableRows()).hasSize(2);
        assertThat(reader.getFailure()).contains("query q was dropped");

        sendSeconds(5);
        script.commitSegment(2, 2, nextSecond);
        script.world.runFor(15 * SECOND);
        assertRecordEndsAfter(reader.getStableRows(), "query q was dropped");
    }

    private long findStateBytes(String query) {
        return script.listFragments(query).getFirst().stateBytes();
    }

    /** Returns the next unused amount. */
    private int commitDistinctRows(int stream, int second, int firstAmount, int rowCount) {
        script.commitSegment(
                stream,
                second,
                second + 1,
                IntStream.range(firstAmount, firstAmount + rowCount)
                        .mapToObj(amount -> new Reading(second, amount))
                        .toArray(Reading[]::new));
        script.world.runFor(SECOND / 2);
        return firstAmount + rowCount;
    }

    private RecordReader failWithUnknownFrontier(String select) {
        RecordReader reader = createQuery(select);
        sendSeconds(3);
        script.world.getProcess(listReplicas().getFirst()).restart();
        script.world.runFor(10 * SECOND);
        commitBurst();
        sendSeconds(5);
        return reader;
    }

    private void failInBacklog(String select) {
        script.createStream(READINGS, 2);
        createQuery(select);
        outlastRetention();
        trimBeyondTheBacklog();
        script.commitSegment(
                2,
                0,
                nextSecond,
                IntStream.range(0, BURST_ROW_COUNT)
                        .mapToObj(row -> new Reading(5, row))
                        .toArray(Reading[]::new));
        script.world.runFor(15 * SECOND);
        assertThat(script.showQueries().getFirst()).contains("failed");
    }

    /** The limit can rise between the commit of a backlog and the failure of its query. Setting it here avoids that race. */
    private void trimBeyondTheBacklog() {
        Transaction transaction = Transaction.create();
        transaction.put(TrimLimitEntry.KIND, READINGS, new TrimLimitEntry((nextSecond - 600) * SECOND));
        script.cluster.await(script.cluster.getNode("r1-n1").getCatalog().submit(transaction));
        script.world.runFor(5 * SECOND);
    }
}
