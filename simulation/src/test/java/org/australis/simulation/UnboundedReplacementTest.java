package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;

import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replaces a query with an unbounded lookback whose new version cannot read all of the old one's input. */
class UnboundedReplacementTest {
    private static final String COUNTS = "SELECT COUNT(*) AS row_count" + ScriptedCluster.TUMBLING_WINDOWS;
    private static final String THROTTLED_COUNTS = """
            WITH kept AS (SELECT ts FROM TABLE(THROTTLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '0.5' SECOND)))
            SELECT COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE kept, DESCRIPTOR(ts), INTERVAL '10' SECOND)) GROUP BY window_start, window_end""";

    @Test
    void windowThatIsOpenAtTheStartOfTheReplacementIsComplete() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        RecordReader reader = script.createQuery("q", "replicas = 2", THROTTLED_COUNTS);
        for (int second = 0; second < 40; second++) {
            script.sendSecond(1, second);
            script.world.runFor(SECOND);
            if (second == 15) {
                script.cluster.executeSql(
                        "CREATE OR REPLACE QUERY q WITH (start = '1970-01-01T00:00:13Z') AS " + THROTTLED_COUNTS);
            }
        }
        script.waitUntilStable(reader, 40);

        assertThat(reader.formatStableValues()).containsExactly("[10]", "[10]", "[10]", "[10]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                THROTTLED_COUNTS,
                "SELECT LAG(amount) OVER (ORDER BY ts) AS previous_amount FROM readings",
                "SELECT COUNT(*) AS row_count FROM TABLE(SESSION(TABLE readings, DESCRIPTOR(ts), INTERVAL '2' SECOND)) GROUP BY window_start, window_end"
            })
    void replacementResetsStateOverExpiredInputOnlyIfItGivesAStart(String select) {
        ScriptedCluster script = startQueryOverExpiredInput(select);

        assertThatThrownBy(() ->
                        script.cluster.executeSql("CREATE OR REPLACE QUERY q WITH (max_delay = '5s') AS " + select))
                .hasMessageContaining("give a start of at least");
        script.cluster.executeSql("CREATE OR REPLACE QUERY q WITH (start = '1970-01-01T00:00:08Z') AS " + select);
        script.cluster.executeSql("CREATE OR REPLACE QUERY q AS " + select);
        assertThat(script.cluster.getCatalog().get(QueryEntry.KIND, "q").start())
                .isEqualTo(8 * SECOND);
    }

    @Test
    void replacementThatCancelsAScheduledVersionNeedsAStartOverExpiredInput() {
        ScriptedCluster script = startQueryOverExpiredInput(THROTTLED_COUNTS);
        script.cluster.executeSql(
                "CREATE OR REPLACE QUERY q WITH (start = '1970-01-01T01:00:00Z') AS " + THROTTLED_COUNTS);

        assertThatThrownBy(() -> script.cluster.executeSql("CREATE OR REPLACE QUERY q AS " + THROTTLED_COUNTS))
                .hasMessageContaining("give a start of at least");
    }

    @Test
    void replacementWithTheSameSqlKeepsStateOverExpiredInput() {
        String select = "SELECT amount FROM TABLE(THROTTLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '6.5' SECOND))";
        ScriptedCluster script = startQueryOverExpiredInput(select);
        RecordReader reader = script.subscribe("q", 0);

        assertThatCode(() -> script.cluster.executeSql("CREATE OR REPLACE QUERY q AS " + select))
                .doesNotThrowAnyException();
        for (int second = 20; second < 30; second++) {
            script.sendSecond(1, second);
            script.world.runFor(SECOND);
        }
        script.waitUntilStable(reader, 30);
        assertThat(reader.formatStableValues()).containsExactly("[0.0]", "[7.0]", "[14.0]", "[21.0]", "[28.0]");
    }

    /** Sends 20 seconds of input, and sets the trim limit to second 5. */
    private static ScriptedCluster startQueryOverExpiredInput(String select) {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        script.createQuery("q", "replicas = 2", select);
        for (int second = 0; second < 20; second++) {
            script.sendSecond(1, second);
            script.world.runFor(SECOND);
        }
        Transaction transaction = Transaction.create();
        transaction.put(TrimLimitEntry.KIND, ScriptedCluster.READINGS, new TrimLimitEntry(5 * SECOND));
        script.cluster.await(script.cluster.getNode("r1-n1").getCatalog().submit(transaction));
        return script;
    }

    @Test
    void requestedStartMayPrecedeThatOfThePredecessor() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        RecordReader reader = script.createQuery("q", "replicas = 2", COUNTS);
        for (int second = 0; second < 40; second++) {
            script.sendSecond(1, second);
            script.world.runFor(SECOND);
            if (second == 13) {
                script.cluster.executeSql(
                        "CREATE OR REPLACE QUERY q WITH (start = '1970-01-01T00:00:13Z') AS"
                                + " SELECT CAST(1 AS BIGINT) AS row_count FROM TABLE(THROTTLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))");
            } else if (second == 15) {
                script.cluster.executeSql(
                        "CREATE OR REPLACE QUERY q WITH (start = '1970-01-01T00:00:01Z') AS " + THROTTLED_COUNTS);
            }
        }

        script.waitUntilStable(reader, 40);
        assertThat(reader.formatStableValues()).endsWith("[1]", "[10]", "[10]", "[10]");
    }

    @ParameterizedTest
    @ValueSource(strings = {COUNTS, THROTTLED_COUNTS})
    void successorDoesNotOmitAWindowThatBeganBeforeTheStartOfItsPredecessor(String select) {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        RecordReader reader = script.createQuery("q", "replicas = 2", COUNTS);
        for (int second = 0; second < 40; second++) {
            script.sendSecond(1, second);
            script.world.runFor(SECOND);
            if (second == 13) {
                script.cluster.executeSql(
                        "CREATE OR REPLACE QUERY q WITH (start = '1970-01-01T00:00:13Z') AS"
                                + " SELECT CAST(1 AS BIGINT) AS row_count FROM TABLE(THROTTLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))");
            } else if (second == 15) {
                script.cluster.executeSql("CREATE OR REPLACE QUERY q AS " + select);
            }
        }

        script.waitUntilStable(reader, 40);
        long boundary = script.cluster.getCatalog().get(QueryEntry.KIND, "q").computeRecordStart();
        assertThat(boundary).isLessThan(30 * SECOND);
        assertThat(reader.getStableRows())
                .filteredOn(row -> row.time() >= boundary)
                .map(row -> row.values().toString())
                .containsOnly("[10]")
                .hasSize(4 - (int) (boundary / (10 * SECOND)));
    }
}
