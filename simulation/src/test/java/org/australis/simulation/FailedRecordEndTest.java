package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.client.subscriber.QueryDroppedException;
import org.australis.simulation.workload.Row;
import org.junit.jupiter.api.Test;

/** A reader learns that a failure has ended the record. */
class FailedRecordEndTest extends FailingQueryFixture {
    private static final String DROP_AFTER_FAILURE =
            "the record ends at the failure of query q, after which it was dropped";

    @Test
    void dropDoesNotHideTheFailure() {
        List<Row> rows = failQuery();
        assertThat(fetchRecordFailure()).contains("memory quota");

        script.cluster.executeSql("DROP QUERY q");

        assertThat(fetchRecordFailure()).isEqualTo(DROP_AFTER_FAILURE);
        script.world.runFor(SECOND);
        assertRecordEndsAfter(rows, DROP_AFTER_FAILURE);
        script.restartNodes();
        assertRecordEndsAfter(rows, DROP_AFTER_FAILURE);
        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runFor(3 * SECOND);
        assertThat(reader.findError())
                .isInstanceOfSatisfying(
                        QueryDroppedException.class,
                        error -> assertThat(error.isRecordComplete()).isFalse());
        assertThat(fetchRecordFailure()).isEqualTo(DROP_AFTER_FAILURE);
    }

    @Test
    void dropDoesNotHideAFailureAfterARestart() {
        RecordReader reader = createQuery(PAIRS);
        sendSeconds(3);
        listReplicas().forEach(node -> script.world.getProcess(node).crash());
        commitBurst();
        sendSeconds(3);
        listReplicas().forEach(node -> script.world.getProcess(node).restart());
        sendSeconds(10);
        assertThat(reader.getFailure()).contains("memory quota");

        script.cluster.executeSql("DROP QUERY q");
        sendSeconds(1);

        assertRecordEndsAfter(reader.getStableRows(), "fail");
        assertRecordEndsAfter(reader.getStableRows(), "fail");
        assertThat(fetchRecordFailure()).isEqualTo(DROP_AFTER_FAILURE);
    }

    @Test
    void dropOfARunningQueryIsNoFailure() {
        RecordReader reader = createQuery(PAIRS);
        sendSeconds(3);

        script.cluster.executeSql("DROP QUERY q");
        sendSeconds(15);

        assertThat(reader.getFailure()).isEqualTo("query q was dropped");
        assertThat(reader.findError())
                .isInstanceOfSatisfying(
                        QueryDroppedException.class,
                        error -> assertThat(error.isRecordComplete()).isTrue());
        assertThat(fetchRecordFailure()).isEmpty();
    }

    @Test
    void subscriberDoesNotWaitForAReplicaThatIsDown() {
        List<Row> rows = failQuery();

        script.world.getProcess(listReplicas().getLast()).crash();

        assertRecordEndsAfter(rows, "memory quota");
    }

    @Test
    void subscriberOfADroppedQueryDoesNotWaitForAReplicaThatIsDown() {
        List<Row> rows = failQuery();
        script.world.getProcess(listReplicas().getLast()).crash();

        script.cluster.executeSql("DROP QUERY q");
        script.world.runFor(SECOND);

        assertRecordEndsAfter(rows, DROP_AFTER_FAILURE);
    }

    @Test
    void continuationComputesNoInputThatFollowsTheDrop() {
        script.createStream(ScriptedCluster.READINGS, 2);
        createQuery(PAIRS);
        script.cluster.executeSql(REPLACEMENT.replace("q AS", "q WITH (start = '1970-01-02T00:00:00Z') AS"));
        script.commitSegment(2, 0, 5);
        sendBurst();
        int expectedRowCount = nextSecond - 1 + BURST_ROW_COUNT;

        script.cluster.executeSql(REPLACEMENT + "; DROP QUERY q");
        script.world.runFor(15 * SECOND);
        script.commitSegment(2, 5, 100);
        sendSeconds(10);

        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runFor(30 * SECOND);
        assertThat(reader.getStableRows()).hasSize(expectedRowCount);
        assertThat(reader.getFailure()).isEqualTo("query q was dropped");
    }

    private String fetchRecordFailure() {
        return script.cluster
                .await(script.cluster.getAdmin().getStatus("q"))
                .queries()
                .getFirst()
                .recordFailure();
    }
}
