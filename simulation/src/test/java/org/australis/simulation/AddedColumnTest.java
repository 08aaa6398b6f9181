package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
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
        assertThat(script.cluster
                        .executeSql("CREATE OR REPLACE QUERY earlier WITH (regions = 'r1,r2') AS " + WINDOWS)
                        .results()
                        .getFirst()
                        .message())
                .contains("is unchanged");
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
        script.cluster.executeSql(ADD_COLUMN);
        RowBuffer rows = new RowBuffer(getTable());
        rows.appendRow(Instant.EPOCH, 3, 1.0, "a");
        CompletableFuture<Void> acknowledgement = remoteSender.send(List.of("3"), BEGINNING, SECOND, rows.takeRows());
        script.world.runFor(30 * SECOND);
        assertThat(acknowledgement).isNotDone();

        script.world.getNetwork().heal();
        script.cluster.await(acknowledgement);
    }

    @Test
    void rowsWithAColumnThatWasNeverAddedAreRefused() {
        TableDefinition wider =
                initialTable.withSchema(initialTable.schema().append(List.of(new Field("label", DataType.VARCHAR))));

        assertThatThrownBy(() -> commitRows(wider, 0, 1, 1, "a"))
                .hasStackTraceContaining("its rows have 4 columns; expected 3");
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
