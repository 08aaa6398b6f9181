package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.protocol.admin.AdminMethods.StatementResult;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ViewReplacementTest {
    private static final String VIEW =
            "CREATE OR REPLACE VIEW scaled AS SELECT ts, stream_id, amount * %d AS amount FROM readings;";

    private final ScriptedCluster script = ScriptedCluster.startWithStreams(1, 2);
    private long nextSecond;

    @BeforeEach
    void createViews() {
        listMessages(VIEW.formatted(1) + "CREATE VIEW first_stream AS SELECT * FROM scaled WHERE stream_id = 1");
    }

    @Test
    void directAndIndirectReadersSwitchAtOneBoundary() {
        RecordReader indirect = script.createQuery("indirect", "start = 'earliest'", "SELECT amount FROM first_stream");
        RecordReader direct =
                script.createQuery("direct", "start = 'earliest'", "SELECT amount FROM scaled WHERE stream_id = 2");
        script.createQuery("times", "start = 'earliest'", "SELECT ts FROM scaled");
        script.commitSegment(1, 0, 2, new ScriptedCluster.Reading(1, 1));
        script.commitSegment(2, 0, 4, new ScriptedCluster.Reading(3, 3));

        assertThat(listMessages(VIEW.formatted(10)))
                .containsExactly("replaced view scaled; replaced query direct, indirect at 1970-01-01T00:00:04Z");
        script.commitSegment(1, 2, 6, new ScriptedCluster.Reading(3, 3), new ScriptedCluster.Reading(5, 5));
        script.commitSegment(2, 4, 6, new ScriptedCluster.Reading(5, 5));

        script.waitUntilStable(indirect, 6);
        script.waitUntilStable(direct, 6);
        assertThat(indirect.formatStableValues()).containsExactly("[1.0]", "[3.0]", "[50.0]");
        assertThat(direct.formatStableValues()).containsExactly("[3.0]", "[50.0]");
        assertThat(countVersions("times")).isEqualTo(1);
    }

    @Test
    void laterStatementOfTheScriptSuppliesTheSqlOfAReader() {
        RecordReader reader = script.createQuery("q", "start = 'earliest'", "SELECT amount FROM first_stream");
        sendSeconds(2);
        String view = "CREATE OR REPLACE VIEW scaled AS SELECT ts, stream_id, amount * 10 AS renamed FROM readings;";

        assertThatThrownBy(() -> listMessages(view))
                .hasMessageContaining("query 'q' reads view 'scaled', and cannot follow it");
        assertThat(listMessages(view + "CREATE OR REPLACE QUERY q AS SELECT renamed AS amount FROM first_stream")
                        .getLast())
                .isEqualTo("query q is unchanged");
        sendSeconds(1);

        script.waitUntilStable(reader, 3);
        assertThat(reader.formatStableValues()).containsExactly("[0.0]", "[1.0]", "[20.0]");
        assertThat(countVersions("q")).isEqualTo(2);
    }

    @Test
    void scriptCanChangeAReaderAgainAfterAnotherKindOfStatement() {
        script.createQuery("q", "start = 'earliest'", "SELECT amount FROM scaled");
        sendSeconds(2);

        assertThat(listMessages(VIEW.formatted(10) + "SHOW VIEWS; DROP QUERY q").getLast())
                .startsWith("dropped query q");
    }

    @Test
    void requestedBoundaryIsExact() {
        RecordReader reader = script.createQuery("q", "start = 'earliest'", "SELECT amount FROM first_stream");
        sendSeconds(2);
        String statement =
                VIEW.formatted(10).replace(" AS SELECT", " WITH (boundary = '1970-01-01T00:00:0%dZ') AS SELECT");

        assertThatThrownBy(() -> listMessages(statement.formatted(1))).hasMessageContaining("cannot be replaced at");
        listMessages(statement.formatted(3));
        sendSeconds(2);

        script.waitUntilStable(reader, 4);
        assertThat(reader.formatStableValues()).containsExactly("[0.0]", "[1.0]", "[2.0]", "[30.0]");
    }

    @Test
    void viewIsUnchangedIfAPartitionOfAReaderCannotCommitTheFence() {
        script.createQuery("q", "start = 'earliest', regions = 'r1,r3'", "SELECT amount FROM scaled");
        sendSeconds(2);
        script.world.getNetwork().isolate("r2");

        assertThatThrownBy(() -> listMessages(VIEW.formatted(10))).hasMessageContaining("r2");
        assertThat(listMessages(VIEW.formatted(1)
                        + "CREATE OR REPLACE QUERY q WITH (regions = 'r1,r3') AS SELECT amount FROM scaled"))
                .containsExactly("view scaled is unchanged", "query q is unchanged");
    }

    @Test
    void viewOfARunningQueryCannotBeDropped() {
        script.createQuery("q", "start = 'earliest'", "SELECT amount FROM first_stream");

        assertThatThrownBy(() -> listMessages("DROP VIEW first_stream"))
                .hasMessageContaining("query 'q' reads 'first_stream'");
        assertThat(listMessages("DROP QUERY q; DROP VIEW first_stream").getLast())
                .isEqualTo("dropped view first_stream");
    }

    @Test
    void viewDoesNotStartTheScheduledSqlOfAReaderEarly() {
        RecordReader reader = script.createQuery("q", "start = 'earliest'", "SELECT amount FROM first_stream");
        sendSeconds(2);
        listMessages(
                "CREATE OR REPLACE QUERY q WITH (boundary = '1970-01-01T00:00:04Z') AS SELECT -amount AS amount FROM first_stream");

        assertThat(listMessages(VIEW.formatted(10)).getFirst()).endsWith("at 1970-01-01T00:00:04Z");
        sendSeconds(3);

        script.waitUntilStable(reader, 5);
        assertThat(reader.formatStableValues()).containsExactly("[0.0]", "[1.0]", "[2.0]", "[3.0]", "[-40.0]");
    }

    @Test
    void viewDoesNotStartTheScheduledSqlOfAnotherViewEarly() {
        RecordReader reader = script.createQuery("q", "start = 'earliest'", "SELECT amount FROM first_stream");
        sendSeconds(2);
        listMessages(VIEW.formatted(10).replace(" AS SELECT", " WITH (boundary = '1970-01-01T00:00:03Z') AS SELECT"));

        listMessages("CREATE OR REPLACE VIEW first_stream AS SELECT * FROM scaled WHERE stream_id = 1 AND amount > 0");
        sendSeconds(2);

        script.waitUntilStable(reader, 4);
        assertThat(reader.formatStableValues()).containsExactly("[0.0]", "[1.0]", "[2.0]", "[30.0]");
    }

    @Test
    void laterStatementOfTheScriptCancelsTheScheduledVersionOfAReader() {
        RecordReader reader = script.createQuery("q", "start = 'earliest'", "SELECT amount FROM first_stream");
        sendSeconds(2);
        listMessages(VIEW.formatted(10).replace(" AS SELECT", " WITH (boundary = '1970-01-01T00:00:03Z') AS SELECT"));

        listMessages(VIEW.formatted(100) + "CREATE OR REPLACE QUERY q AS SELECT amount FROM first_stream");
        sendSeconds(2);

        script.waitUntilStable(reader, 4);
        assertThat(reader.formatStableValues()).containsExactly("[0.0]", "[1.0]", "[200.0]", "[300.0]");
    }

    @Test
    void queryWhoseSqlAnAddedColumnMakesAmbiguousRemainsAReader() {
        listMessages("CREATE VIEW all_readings AS SELECT * FROM readings");
        script.createQuery(
                "q",
                "start = 'earliest'",
                "SELECT doubled FROM all_readings a JOIN (SELECT ts, 2 * amount AS doubled FROM scaled) s ON a.ts = s.ts");
        sendSeconds(2);
        listMessages("ALTER TABLE readings ADD COLUMN doubled DOUBLE");

        assertThatThrownBy(() -> listMessages(VIEW.formatted(10)))
                .hasMessageContaining("query 'q' reads view 'scaled', and cannot follow it");
        assertThatThrownBy(() -> listMessages("DROP VIEW all_readings"))
                .hasMessageContaining("query 'q' reads 'all_readings'");
    }

    private void sendSeconds(int count) {
        for (long end = nextSecond + count; nextSecond < end; nextSecond++) {
            script.sendSecond(1, nextSecond);
            script.sendSecond(2, nextSecond);
            script.world.runFor(SECOND);
        }
    }

    private int countVersions(String name) {
        script.world.runFor(SECOND);
        return script.cluster
                .getCatalog()
                .get(QueryEntry.KIND, name)
                .listVersions(script.cluster.getCatalog())
                .size();
    }

    private List<String> listMessages(String sql) {
        return script.cluster.executeSql(sql).results().stream()
                .map(StatementResult::message)
                .toList();
    }
}
