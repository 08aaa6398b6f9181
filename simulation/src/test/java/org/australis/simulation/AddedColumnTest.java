package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.client.RowBuffer;
import org.australis.client.source.SourceSender;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.TableDefinition;
import org.junit.jupiter.api.Test;

class AddedColumnTest {
    private static final String ADD_COLUMN = "ALTER TABLE readings ADD COLUMN label VARCHAR";
    private static final String WINDOWS =
            "SELECT * FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND))";

    private final ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
    private final SourceSender sender = new SourceSender(script.cluster.createClient("sender", "r1"), "readings");
    private final TableDefinition initialTable = getTable();

    @Test
    void runningQueryKeepsItsColumnsAndANewOneReadsNullInEarlierRows() {
        RecordReader earlier = script.createQuery("earlier", "regions = 'r1,r2'", WINDOWS);
        executeStatement("CREATE QUERY amounts AS SELECT amount FROM readings");
        commitRows(initialTable, 0, 1, 1);
        script.cluster.executeSql(ADD_COLUMN);
        commitRows(getTable(), 1, 2, 1, "a");
        commitRows(initialTable, 2, 3, 1);
        RecordReader later = script.createQuery(
                "later", "regions = 'r1,r2', start = 'earliest'", "SELECT amount, label FROM readings");
        commitRows(getTable(), 3, 4, 1, "b");

        script.waitUntilStable(earlier, 4);
        script.waitUntilStable(later, 4);
        assertThat(later.formatStableValues()).containsExactly("[0.0, null]", "[1.0, a]", "[2.0, null]", "[3.0, b]");
        assertThat(earlier.getStableRows())
                .hasSize(4)
                .allSatisfy(row -> assertThat(row.values()).hasSize(6).doesNotContainNull());
        assertThat(executeStatement("CREATE OR REPLACE QUERY amounts AS SELECT amount FROM readings"))
                .endsWith("is unchanged");
    }

    @Test
    void replacementAppendsColumnsAndEachSubscriptionKeepsThoseOfItsStart() {
        RecordReader earlier = script.createQuery("q", "start = 'earliest'", "SELECT amount FROM readings");
        commitRows(initialTable, 0, 2, 1);
        executeStatement(ADD_COLUMN);
        String replacement = "CREATE OR REPLACE QUERY q AS SELECT amount, label, stream_id FROM readings";
        assertThat(executeStatement(replacement)).startsWith("replaced query q");
        commitRows(getTable(), 2, 3, 1, "a");
        RecordReader later = script.subscribe("q", BEGINNING);

        script.waitUntilStable(earlier, 3);
        script.waitUntilStable(later, 3);
        assertThat(earlier.formatStableValues()).containsExactly("[0.0]", "[1.0]", "[2.0]");
        assertThat(later.formatStableValues()).containsExactly("[0.0, null, null]", "[1.0, null, null]", "[2.0, a, 1]");
        assertThat(later.getSchema().getType(2).nullable()).isTrue();
        assertThat(script.cluster.getCatalog().get(QueryEntry.KIND, "q").keyColumns())
                .containsExactly(0);
        assertThat(executeStatement(replacement)).endsWith("is unchanged");
        assertThatThrownBy(() -> executeStatement("CREATE OR REPLACE QUERY q AS SELECT amount FROM readings"))
                .hasMessageContaining("can only append columns");
    }

    @Test
    void replayReadsLargeSegmentsOfBothWidths() {
        int rowCount = 500;
        script.cluster.executeSql(ADD_COLUMN);
        for (int second = 0; second < 400; second += 2) {
            commitRows(initialTable, second, second + 1, rowCount);
            commitRows(getTable(), second + 1, second + 2, rowCount, "a");
        }
        script.restartNodes();
        script.world.runFor(20 * SECOND);
        RecordReader counts = script.createQuery(
                "counts",
                "start = 'earliest'",
                "SELECT COUNT(*), COUNT(label) FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '200' SECOND)) GROUP BY window_start, window_end");

        script.waitUntilStable(counts, 400);
        assertThat(counts.formatStableValues()).containsExactly("[100000, 50000]", "[100000, 50000]");
    }

    @Test
    void resendIsEqualIfItHasNullWhereTheLogLacksTheColumn() {
        commitRows(initialTable, 0, 2, 1);
        script.cluster.executeSql(ADD_COLUMN);
        commitRows(getTable(), 2, 4, 1);
        commitRows(getTable(), 4, 5, 1, "a");

        commitRows(getTable(), 0, 2, 1);
        commitRows(initialTable, 1, 3, 1);
        commitRows(getTable(), 4, 5, 1, "a");
        assertThatThrownBy(() -> commitRows(getTable(), 0, 2, 1, "a")).hasStackTraceContaining("other rows");
        assertThatThrownBy(() -> commitRows(getTable(), 4, 5, 1, "b")).hasStackTraceContaining("other rows");
        assertThatThrownBy(() -> commitRows(initialTable, 4, 5, 1)).hasStackTraceContaining("other rows");
    }

    @Test
    void memberWithAStaleCatalogDefersTheRows() {
        script.createStream(ScriptedCluster.READINGS, 3);
        SourceSender remoteSender = new SourceSender(script.cluster.createClient("remote-sender", "r3"), "readings");
        script.world.runFor(SECOND);
        script.world.getNetwork().isolate("r3");
        assertThatThrownBy(() -> executeStatement(ADD_COLUMN))
                .hasMessageContaining("may still get the earlier ones from r3-n1, r3-n2");
        RowBuffer rows = new RowBuffer(getTable());
        rows.appendRow(Instant.EPOCH, 3, 1.0, "a");
        CompletableFuture<Void> acknowledgement = remoteSender.send(List.of("3"), BEGINNING, SECOND, rows.takeRows());
        script.world.runFor(30 * SECOND);
        assertThat(acknowledgement).isNotDone();

        script.world.getNetwork().heal();
        script.cluster.await(acknowledgement);
        assertThat(executeStatement(ADD_COLUMN.replace("COLUMN", "COLUMN IF NOT EXISTS")))
                .isEqualTo("altered table readings");
    }

    @Test
    void rowsWithAColumnThatWasNeverAddedAreRefused() {
        TableDefinition wider =
                initialTable.withSchema(initialTable.schema().append(List.of(new Field("label", DataType.VARCHAR))));

        assertThatThrownBy(() -> commitRows(wider, 0, 1, 1, "a"))
                .hasStackTraceContaining("its rows have 4 columns; expected 3");
    }

    private String executeStatement(String sql) {
        return script.cluster.executeSql(sql).results().getFirst().message();
    }

    private TableDefinition getTable() {
        script.world.runFor(SECOND / 2);
        return script.cluster.getCatalog().get(TableEntry.KIND, "readings").definition();
    }

    /** Sends {@code rowCount} rows for each second, whose amount is that second. */
    private void commitRows(TableDefinition table, int fromSecond, int toSecond, int rowCount, String... addedValues) {
        RowBuffer rows = new RowBuffer(table);
        for (int index = fromSecond * rowCount; index < toSecond * rowCount; index++) {
            int second = index / rowCount;
            rows.appendRow(
                    Stream.concat(Stream.of(Instant.ofEpochSecond(second), 1, (double) second), Stream.of(addedValues))
                            .toArray());
        }
        script.cluster.await(sender.send(
                List.of("1"), fromSecond == 0 ? BEGINNING : fromSecond * SECOND, toSecond * SECOND, rows.takeRows()));
    }
}
