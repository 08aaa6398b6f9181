package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.ArrayList;
import java.util.List;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.PlanCheckEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.FeedState;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.sql.QueryPlanner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream is created after all event streams of a temporal join have been closed. */
class SuccessorStreamTest {
    private static final String JOIN =
            " FROM readings r LEFT JOIN labels FOR SYSTEM_TIME AS OF r.ts AS l ON l.id = r.stream_id";
    private static final String DISTANT_BOUNDARY = "2200-01-01T00:00:00Z";

    private final ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);

    @ParameterizedTest
    @ValueSource(strings = {"1970-01-01T00:00:40Z", DISTANT_BOUNDARY})
    void joinReadsTheNextStreamFromTheEndOfTheClosedOne(String versionBoundary) {
        RecordReader reader = createQuery(versionBoundary, "SELECT r.stream_id" + JOIN);
        closeFirstStream();
        script.restartNodes();
        script.world.runFor(20 * SECOND);

        assertThat(createStream(2)).isEqualTo(8 * SECOND);
        script.commitSegment(2, 0, 30, new Reading(12, 0));

        script.waitUntilStable(reader, 30);
        assertThat(reader.formatStableValues()).containsExactly("[1]", "[2]");
    }

    @Test
    void lastWindowOfTheClosedStreamIsStableBeforeTheNextStreamExists() {
        RecordReader reader = createQuery(
                DISTANT_BOUNDARY,
                "WITH labelled AS (SELECT r.ts" + JOIN + ") SELECT COUNT(*)"
                        + " FROM TABLE(TUMBLE(TABLE labelled, DESCRIPTOR(ts), INTERVAL '10' SECOND)) GROUP BY window_start, window_end");
        closeFirstStream();
        assertThat(reader.formatStableValues()).containsExactly("[1]");
        assertThat(script.listFragments("q")).allMatch(fragment -> fragment.state() == FeedState.STABLE);

        assertThat(createStream(2)).isBetween(reader.getFrontier(), 16 * SECOND);
        script.commitSegment(2, 0, 30, new Reading(17, 0), new Reading(18, 0));

        script.waitUntilStable(reader, 30);
        assertThat(reader.formatStableValues()).containsExactly("[1]", "[2]");
    }

    @Test
    void joinIsReplacedBetweenItsStreamsAndEndsWithItsVersions() {
        RecordReader reader = createQuery(DISTANT_BOUNDARY, "SELECT r.stream_id" + JOIN);
        closeFirstStream();

        script.cluster.executeSql("CREATE OR REPLACE QUERY q AS SELECT 0 AS stream_id" + JOIN);
        createStream(2);
        script.commitSegment(2, 0, 30, new Reading(12, 0));
        script.cluster.executeSql("ALTER STREAM '2' INTO readings CLOSE; ALTER STREAM 'a' INTO labels CLOSE");

        script.world.runUntil(() -> reader.getFrontier() == Timestamps.END, 30 * SECOND);
        assertThat(reader.formatStableValues()).containsExactly("[1]", "[0]");
    }

    @Test
    void joinOfAnEarlierReleaseMayBeStableUpToItsVersions() {
        createQuery("1970-01-01T01:00:00Z", "SELECT r.stream_id" + JOIN);
        QueryEntry query = script.cluster.getCatalog().get(QueryEntry.KIND, "q");
        String name = PlanCheckEntry.formatName(query);
        Transaction transaction = Transaction.create();
        transaction.put(PlanCheckEntry.KIND, name, new PlanCheckEntry(QueryPlanner.VERSION, "", false, false, false));
        script.cluster.await(script.cluster.getNode("r1-n1").getCatalog().submit(transaction));
        closeFirstStream();

        assertThat(createStream(2)).isEqualTo(3600 * SECOND);
        assertThat(script.cluster.getCatalog().get(PlanCheckEntry.KIND, name).awaitsEventStream())
                .isTrue();
    }

    @Test
    void joinThatAnEarlierReleaseMadeIgnoreNewStreamsFails() {
        RecordReader reader = createQuery("1970-01-01T01:00:00Z", "SELECT r.stream_id" + JOIN);
        closeFirstStream();
        QueryEntry query = script.cluster.getCatalog().get(QueryEntry.KIND, "q");
        List<QueryEntry.ScanAssignment> scans = new ArrayList<>(query.scans());
        scans.set(0, new QueryEntry.ScanAssignment(scans.getFirst().deadlineNanos(), 0));
        Transaction transaction = Transaction.create();
        transaction.put(QueryEntry.KIND, "q", query.withScans(scans));
        script.cluster.await(script.cluster.getNode("r1-n1").getCatalog().submit(transaction));

        script.world.runFor(20 * SECOND);

        assertThat(reader.getFailure()).contains("earlier release");
    }

    private RecordReader createQuery(String versionBoundary, String select) {
        script.cluster.executeSql(
                "CREATE TABLE labels (ts TIMESTAMP(6) NOT NULL, id INT PRIMARY KEY) WITH (max_clock_skew = 'unlimited');"
                        + "CREATE STREAM 'a' INTO labels WITH (region = 'r2', start = '" + versionBoundary + "')");
        return script.createQuery("q", "start = 'earliest'", select);
    }

    private void closeFirstStream() {
        script.commitSegment(1, 0, 8, new Reading(5, 0));
        script.cluster.executeSql("ALTER STREAM '1' INTO readings CLOSE");
        script.world.runFor(10 * SECOND);
    }

    /** Returns the start of the stream. */
    private long createStream(int stream) {
        script.createStream(READINGS, stream);
        return script.cluster
                .getCatalog()
                .get(TableEntry.KIND, READINGS)
                .streams()
                .getLast()
                .start();
    }
}
