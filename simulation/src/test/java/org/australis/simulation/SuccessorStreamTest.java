package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import org.australis.catalog.metadata.TableEntry;
import org.australis.simulation.ScriptedCluster.Reading;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stream is created after all streams of a query's input have been closed. */
class SuccessorStreamTest {
    @ParameterizedTest
    @CsvSource({"1970-01-01T00:00:20Z, 20", "2200-01-01T00:00:00Z, 10"})
    void versionsDelayTheStartOnlyUpToTheClock(String versionBoundary, long expectedStartSecond) {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        script.cluster.executeSql(
                "CREATE TABLE labels (ts TIMESTAMP(6) NOT NULL, id INT PRIMARY KEY) WITH (max_clock_skew = 'unlimited');"
                        + "CREATE STREAM 'a' INTO labels WITH (region = 'r2', start = '" + versionBoundary + "')");
        RecordReader reader = script.createQuery(
                "labelled",
                "start = 'earliest'",
                "SELECT r.stream_id FROM readings r LEFT JOIN labels FOR SYSTEM_TIME AS OF r.ts AS l ON l.id = r.stream_id");
        script.commitSegment(1, 0, 10, new Reading(5, 0));
        script.cluster.executeSql("ALTER STREAM '1' INTO readings CLOSE");

        script.cluster.executeSql("CREATE STREAM '2' INTO readings WITH (region = 'r1')");

        assertThat(script.cluster
                        .getCatalog()
                        .get(TableEntry.KIND, READINGS)
                        .streams()
                        .getLast()
                        .start())
                .isEqualTo(expectedStartSecond * SECOND);
        script.waitUntilStable(reader, 10);
        assertThat(reader.formatStableValues()).containsExactly("[1]");
    }
}
