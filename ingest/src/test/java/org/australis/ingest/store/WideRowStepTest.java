package org.australis.ingest.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.io.Capacities;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.LogEntry;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class WideRowStepTest {
    private static final int SEGMENT_ROW_COUNT = 10;

    @ParameterizedTest
    @CsvSource({"1, 40000, 500", "999, 0, 3000"})
    void stepOfWideRowsHasABoundedSize(int textColumnCount, int textLength, int rowCount) {
        checkSteps(textColumnCount, textLength, rowCount, false);
    }

    @Test
    @ExpectedToFail(value = "K23", withExceptions = AssertionError.class)
    void rowsOfOneTimestampAreReadInBoundedMemory() {
        checkSteps(1, 1_000_000, SEGMENT_ROW_COUNT, true);
    }

    private static void checkSteps(int textColumnCount, int textLength, int rowCount, boolean hasEqualTimes) {
        List<Field> fields = new ArrayList<>(List.of(new Field("ts", DataType.TIMESTAMP)));
        IntStream.range(0, textColumnCount).forEach(index -> fields.add(new Field("c" + index, DataType.VARCHAR)));
        Schema schema = new Schema(fields);
        PartitionStore store = new PartitionStore(
                new SimulatedWorld(1).addProcess("node", "region").start(),
                "copy",
                new TableDefinition("events", schema, false, 0, -1, -1, Map.of()),
                4 << 20);
        store.append(
                EncodedEntry.encode(
                        new LogEntry.StreamCreation(List.of(new TableEntry.Stream("a", "", "region", 0, 0)))),
                null,
                PartitionView.NO_ORIGIN);
        for (int from = 0; from < rowCount; from += SEGMENT_ROW_COUNT) {
            store.append(
                    createSegment(schema, from, "x".repeat(textLength), hasEqualTimes), null, PartitionView.NO_ORIGIN);
        }

        int readRowCount = 0;
        for (long from = 0, to; from < rowCount; from = to) {
            to = store.getView().findStepEnd(from, rowCount, Capacities.DEFAULT.stepRowCount());
            Batch rows = store.getView().read(from, to);
            assertThat(rows.estimateBytes()).isLessThan(5 << 20);
            readRowCount += rows.rowCount();
        }

        assertThat(readRowCount).isEqualTo(rowCount);
    }

    private static EncodedEntry createSegment(Schema schema, long from, String text, boolean hasEqualTimes) {
        BatchBuilder builder = new BatchBuilder(schema, SEGMENT_ROW_COUNT);
        for (int row = 0; row < SEGMENT_ROW_COUNT; row++) {
            long time = hasEqualTimes ? from : from + row;
            builder.getColumn(0).appendLong(time);
            IntStream.range(1, schema.size())
                    .forEach(column -> builder.getColumn(column).appendString(text));
            builder.endRow(time);
        }
        Batch rows = builder.buildWithTimeColumn(0);
        return SegmentRows.encode(
                        LogEntry.Segment.describe(BitSet.valueOf(new long[] {1}), from, from + SEGMENT_ROW_COUNT, rows),
                        rows)
                .encoded();
    }
}
