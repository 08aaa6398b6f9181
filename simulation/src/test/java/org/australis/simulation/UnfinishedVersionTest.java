package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.List;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.simulation.workload.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replaced or dropped version comes to an end, and delays no other query until then. */
class UnfinishedVersionTest extends FailingQueryFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacementContinuesAFailedEarlierVersion(boolean firstAttemptFails) {
        script.createStream(READINGS, 2);
        createQuery(PAIRS);
        script.commitSegment(2, 0, 60);
        sendSeconds(5);
        script.cluster.executeSql(REPLACEMENT);
        sendBurst();
        sendSeconds(60);
        script.commitSegment(2, 60, 10_000);
        outlastRetention();
        assertThat(listStates()).contains("failed");
        if (firstAttemptFails) {
            script.cluster.executeSql("CREATE OR REPLACE QUERY q AS " + PAIRS);
            sendSeconds(30);
            assertThat(listStates()).contains("failed");
        }

        script.cluster.executeSql(REPLACEMENT);
        sendSeconds(30);

        List<Row> rows = readCompleteRecord();
        assertThat(rows).hasSize(nextSecond + BURST_ROW_COUNT - 1);
        assertThat(listStates()).doesNotContain("failed");
        script.cluster.executeSql("ALTER QUERY q RESUME");
        script.restartNodes();
        script.world.runFor(20 * SECOND);
        assertThat(readCompleteRecord()).isEqualTo(rows);
    }

    @Test
    void retentionOfARestartedVersionWaitsForItsContinuation() {
        script.createStream(READINGS, 2);
        script.cluster.executeSql("CREATE QUERY q WITH (retention = '20s') AS " + PAIRS);
        script.commitSegment(2, 0, 3);
        sendBurst();
        sendSeconds(60);
        script.cluster.executeSql(REPLACEMENT);
        script.commitSegment(2, 3, 10);
        script.world.runFor(5 * SECOND);
        assertThat(listStates()).contains("failed");
        script.cluster.executeSql(REPLACEMENT);
        script.world.runFor(15 * SECOND);

        script.restartNodes();
        script.world.runFor(90 * SECOND);

        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runFor(10 * SECOND);
        assertThat(reader.getStableRows()).hasSize(9 + BURST_ROW_COUNT);
    }

    @Test
    void droppedTemporalJoinReadsNoLaterStream() {
        script.cluster.executeSql("""
                CREATE TABLE catalogue (ts TIMESTAMP(6) NOT NULL, stream_id INT NOT NULL PRIMARY KEY, amount DOUBLE)
                WITH (time_column = 'ts', stream_column = 'stream_id')""");
        script.createStream("catalogue", 2);
        createQuery("SELECT r.amount FROM readings r LEFT JOIN catalogue FOR SYSTEM_TIME AS OF r.ts AS c ON TRUE");
        script.commitSegment(1, 0, 10, new Reading(5, 1));
        script.commitSegment(2, 0, 10);
        script.cluster.executeSql("ALTER STREAM '1' INTO readings CLOSE");
        script.world.getProcess(listReplicas().getLast()).restart();
        script.world.runFor(10 * SECOND);
        script.cluster.executeSql("DROP QUERY q");
        script.world.runFor(20 * SECOND);

        script.createStream(READINGS, 3);
        script.commitSegment(3, 0, 100, new Reading(50, 2));
        script.commitSegment(2, 10, 100);

        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runFor(10 * SECOND);
        assertThat(reader.formatStableValues()).containsExactly("[1.0]");
        assertThat(reader.getFailure()).contains("was dropped");
    }

    @Test
    void dropDuringASplitDelaysNoQueryOfAHealthyRegion() {
        script.createStream(READINGS, 3);
        createQuery("SELECT amount FROM readings");
        RecordReader reader =
                script.createQuery("regional", "regions = 'r1,r2'", "SELECT amount FROM readings WHERE stream_id = 1");
        script.world.getNetwork().isolate("r3");
        sendSeconds(15);

        script.cluster.executeSql("DROP QUERY q");

        for (int index = 0; index < 60; index++) {
            sendSeconds(1);
            assertThat(reader.getFrontier()).isGreaterThan((nextSecond - 5) * SECOND);
        }
    }

    private List<String> listStates() {
        return script.showQueries().stream().map(row -> row.get(1)).toList();
    }
}
