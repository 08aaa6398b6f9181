package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.time.Timestamps;
import org.australis.node.select.StoredData;
import org.australis.protocol.admin.AdminMethods.StatementResult;
import org.australis.sql.statement.StatementParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MaterializedViewStatementTest {
    private static final String VIEW =
            "MATERIALIZED VIEW totals WITH (emit_interval = '2s', start = 'earliest') AS SELECT stream_id, SUM(amount) AS total FROM readings GROUP BY stream_id";

    private final ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);

    @Test
    void viewContinuesItsTotalsAfterAllNodesRestart() {
        assertThat(executeSql("CREATE " + VIEW).message()).startsWith("created materialized view totals");
        RecordReader reader = script.subscribe("totals", Timestamps.BEGINNING);
        script.commitSegment(
                1,
                0,
                4,
                new ScriptedCluster.Reading(0, 1),
                new ScriptedCluster.Reading(1, 2),
                new ScriptedCluster.Reading(3, 4));
        script.waitUntilStable(reader, 4);
        script.world.runFor(15 * Timestamps.SECOND);

        script.restartNodes();
        script.commitSegment(1, 4, 6, new ScriptedCluster.Reading(5, 8));
        script.waitUntilStable(reader, 6);

        assertThat(reader.formatStableValues()).containsExactly("[1, 3.0]", "[1, 7.0]", "[1, 15.0]");
        assertThat(script.cluster
                        .await(script.cluster.getAdmin().describeQuery("totals"))
                        .keyColumns())
                .containsExactly(0);
        QueryEntry view = script.cluster.getCatalog().get(QueryEntry.KIND, "totals");
        StoredData data =
                script.cluster.getNode(script.listNodeNames().getFirst()).getStoredData();
        for (int stream : List.of(1, 2)) {
            Batch key = new Batch(1, new long[1], new Column[] {new Column.Ints(new int[] {stream}, null)});
            assertThat(script.cluster
                            .await(data.findLastUpdate(view, key))
                            .orElseThrow()
                            .time())
                    .isEqualTo(stream == 1 ? 6 * Timestamps.SECOND - 1 : Timestamps.BEGINNING);
        }
    }

    @Test
    void viewWithoutKeysHasOneRow() {
        executeSql("CREATE MATERIALIZED VIEW total WITH (start = 'earliest') AS SELECT COUNT(*) FROM readings");
        RecordReader reader = script.subscribe("total", Timestamps.BEGINNING);
        script.commitSegment(
                1,
                0,
                2,
                new ScriptedCluster.Reading(0, 1),
                new ScriptedCluster.Reading(1, 2),
                new ScriptedCluster.Reading(1, 2));
        script.waitUntilStable(reader, 2);

        assertThat(reader.formatStableValues()).containsExactly("[1]", "[3]");
    }

    @Test
    void onlyAnUnchangedDefinitionReplacesAView() {
        executeSql("CREATE " + VIEW);

        assertThat(executeSql("SHOW CREATE MATERIALIZED VIEW totals").rows())
                .containsExactly(List.of("CREATE " + VIEW));
        assertThat(executeSql("CREATE OR REPLACE " + VIEW).message()).endsWith("is unchanged");
        for (String change : List.of(
                VIEW.replace("SUM", "MAX"),
                VIEW.replace("2s", "3s"),
                "QUERY totals WITH (key = 'stream_id') AS SELECT stream_id, amount AS total FROM readings")) {
            assertThatThrownBy(() -> executeSql("CREATE OR REPLACE " + change))
                    .hasMessageContaining("a materialized view can neither be changed");
        }
        assertThat(executeSql("DROP MATERIALIZED VIEW totals PURGE").message()).endsWith("purged its record");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "==>", quoteCharacter = '"', textBlock = """
            MATERIALIZED VIEW v WITH (retention = '1d') ==> option retention is not allowed here
            MATERIALIZED VIEW v WITH (key = 'stream_id') ==> option key is not allowed here
            MATERIALIZED VIEW v WITH (state_ttl = '4000d') ==> option state_ttl must be at most 3660d
            QUERY v WITH (emit_interval = '1s') ==> applies only to a MATERIALIZED VIEW
            """)
    void refusesAnOptionThatCannotApply(String heading, String expectedMessage) {
        assertThatThrownBy(() -> StatementParser.parseScript(
                        "CREATE " + heading + " AS SELECT DISTINCT stream_id FROM readings"))
                .hasMessageContaining(expectedMessage);
    }

    private StatementResult executeSql(String statement) {
        return script.cluster.executeSql(statement).results().getFirst();
    }
}
