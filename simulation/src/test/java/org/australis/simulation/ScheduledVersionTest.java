package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.simulation.ScriptedCluster.MARKERS;
import static org.australis.simulation.ScriptedCluster.READINGS;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replacement cancels the versions with a future boundary, and changes no earlier output. */
class ScheduledVersionTest extends FailingQueryFixture {
    private static final String FUTURE_START = "start = '1970-01-02 00:00:00'";
    private static final String PROJECTION = "SELECT amount AS first_amount, -amount AS second_amount FROM readings";

    @Test
    void cancelledVersionExpiresNoPredecessor() {
        String retention = "retention = '30d'";
        RecordReader reader = script.createQuery("q", retention, PROJECTION);
        sendSeconds(5);
        replaceQuery(retention + ", " + FUTURE_START, PROJECTION);
        sendSeconds(3);

        replaceQuery(retention, PROJECTION);
        sendSeconds(15);

        assertThat(readCompleteRecord()).hasSize(nextSecond).isEqualTo(reader.getStableRows());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacementCancelsAVersionThatReadsAnotherTable(boolean tableHasStream) {
        if (tableHasStream) {
            script.createStream(MARKERS, 2);
        }
        RecordReader reader = createQuery("SELECT 1 AS number FROM readings");
        sendSeconds(2);
        replaceQuery(FUTURE_START, "SELECT 2 AS number FROM markers");
        sendSeconds(2);

        script.cluster.executeSql("CREATE OR REPLACE QUERY q AS SELECT 3 AS number FROM readings");
        sendSeconds(6);

        assertThat(readCompleteRecord()).isEqualTo(reader.getStableRows());
        assertThat(String.join("", reader.formatStableValues())).isEqualTo("[1]".repeat(4) + "[3]".repeat(6));
    }

    @Test
    void replacementCancelsAVersionThatFailedBeforeItsBoundary() {
        RecordReader reader = createQuery("SELECT 1 AS number FROM readings");
        sendSeconds(2);
        replaceQuery("start = '1970-01-01 00:10:00'", """
                SELECT 2 AS number FROM readings a JOIN readings b ON a.ts = b.ts
                JOIN readings c ON c.amount = a.amount + b.amount AND c.ts BETWEEN a.ts AND a.ts + INTERVAL '1' HOUR""");
        sendBurst();
        assertThat(script.showQueries()).anyMatch(row -> row.contains("failed"));

        script.cluster.executeSql("CREATE OR REPLACE QUERY q AS SELECT 3 AS number FROM readings");
        sendSeconds(6);

        assertThat(readCompleteRecord()).isEqualTo(reader.getStableRows());
        assertThat(String.join("", reader.formatStableValues())).endsWith("[1]" + "[3]".repeat(6));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failedQueryWithAScheduledVersionHasTentativeOutputAfterItsReplacement(boolean isRescheduled) {
        script.createStream(READINGS, 2);
        createQuery(PAIRS);
        script.commitSegment(2, 0, 7);
        replaceQuery(FUTURE_START, PROJECTION);
        sendBurst();
        assertThat(script.showQueries()).anyMatch(row -> row.contains("failed"));
        if (isRescheduled) {
            replaceQuery(FUTURE_START, PROJECTION);
        }

        script.cluster.executeSql(REPLACEMENT);
        sendSeconds(3);
        RecordReader reader = script.subscribe("q", BEGINNING);
        sendSeconds(30);

        assertThat(reader.getStableRows()).hasSize(6 + BURST_ROW_COUNT);
        assertThat(reader.getTentativeRows()).hasSizeGreaterThan(25);
    }

    private void replaceQuery(String options, String select) {
        script.cluster.executeSql("CREATE OR REPLACE QUERY q WITH (" + options + ") AS " + select);
    }
}
