package org.australis.ingest.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.Column;
import org.australis.core.io.Capacities;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.ingest.PartitionView;
import org.australis.ingest.ViewReads;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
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

    /** Each step reads the whole segment. */
    @Test
    void largeSegmentIsReadInFewStepsOfABoundedSize() {
        int rowCount = 1 << 20;
        Schema schema = new Schema(List.of(new Field("ts", DataType.TIMESTAMP), new Field("id", DataType.BIGINT)));
        PartitionStore store = createStore(new SimulatedWorld(1), schema, 1);
        long[] times = LongStream.range(0, rowCount).toArray();
        Batch rows = new Batch(
                rowCount, times, new Column[] {new Column.Longs(times, null), Column.Longs.repeatValue(1, rowCount)});
        LogEntry.Segment segment = LogEntry.Segment.describe(StreamSet.fromIndexes(0), 0, rowCount, rows);
        store.append(SegmentRows.encode(segment, rows).encoded(), null, PartitionView.NO_ORIGIN);
        store.commit(store.getLog().getLastIndex());

        List<Integer> rowCounts = new ArrayList<>();
        for (long from = 0, to; from < rowCount; from = to) {
            to = store.getView().findStepEnd(from, rowCount, Capacities.DEFAULT.stepRowCount());
            Batch stepRows = ViewReads.readRows(store.getView(), from, to);
            assertThat(stepRows.estimateBytes()).isLessThan(5 << 20);
            rowCounts.add(stepRows.rowCount());
        }

        assertThat(rowCounts).hasSize(8).containsOnly(rowCount / 8);
    }

    @Test
    @ExpectedToFail(value = "K23", withExceptions = AssertionError.class)
    void rowsOfOneTimestampAreReadInBoundedMemory() {
        checkSteps(1, 1_000_000, SEGMENT_ROW_COUNT, true);
    }

    @Test
    void rowsOfOneTimestampBeyondTheQuotaAreRefused() {
        SimulatedWorld world = new SimulatedWorld(1);
        world.setCapacities(new Capacities(16_384, 4 << 20, 64 << 10, 32 << 20, 96 << 20, 256 << 20));
        Schema schema = new Schema(List.of(new Field("ts", DataType.TIMESTAMP), new Field("text", DataType.VARCHAR)));
        int streamCount = 34;
        PartitionStore store = createStore(world, schema, streamCount);
        for (int index = 0; index < streamCount; index++) {
            store.append(createSegment(schema, index, 0, "x".repeat(100_000), true), null, PartitionView.NO_ORIGIN);
        }
        store.commit(store.getLog().getLastIndex());

        assertThatThrownBy(() -> ViewReads.readRows(store.getView(), 0, 1))
                .hasMessageContaining("memory quota of 33554432");
        assertThatThrownBy(() -> world.await(ViewReads.readCommittedRows(store.getView(), 0, 1), 60 * Timestamps.SECOND)
                        .get())
                .hasMessageContaining("memory quota of 33554432");
    }

    @Test
    void replayDoesNotHoldAllOverlappingSegments() {
        SimulatedWorld world = new SimulatedWorld(1);
        Schema schema = new Schema(List.of(new Field("ts", DataType.TIMESTAMP), new Field("text", DataType.VARCHAR)));
        int streamCount = 60;
        PartitionStore store = createStore(world, schema, streamCount);
        for (int index = 0; index < streamCount; index++) {
            store.append(createSegment(schema, index, 0, "x".repeat(100_000), false), null, PartitionView.NO_ORIGIN);
        }
        store.commit(store.getLog().getLastIndex());

        Supplier<Batch> decoder =
                world.await(ViewReads.readCommittedRows(store.getView(), 3, 4), 60 * Timestamps.SECOND);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        Batch rows = decoder.get();

        // Decoding allocates at least the size of the entries that are still held.
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(40 << 20);
        assertThat(rows.rowCount()).isEqualTo(streamCount);
    }

    @Test
    @ExpectedToFail(value = "U61", withExceptions = AssertionError.class)
    void replayOfOverlappingSegmentsReadsALinearNumberOfBytes() {
        // Four times the input gives a ratio of 4 if the cost is linear, and of 16 if it is quadratic.
        assertThat(measureReplayBytes(40_000)).isLessThan(6 * measureReplayBytes(10_000));
    }

    /** Returns the bytes that a replay reads from the disk, for 60 overlapping segments with values of {@code textLength}. */
    private static long measureReplayBytes(int textLength) {
        SimulatedWorld world = new SimulatedWorld(1);
        Schema schema = new Schema(List.of(new Field("ts", DataType.TIMESTAMP), new Field("text", DataType.VARCHAR)));
        int streamCount = 60;
        PartitionStore store = createStore(world, schema, streamCount);
        for (int index = 0; index < streamCount; index++) {
            store.append(createSegment(schema, index, 0, "x".repeat(textLength), false), null, PartitionView.NO_ORIGIN);
        }
        store.commit(store.getLog().getLastIndex());

        long startBytes = world.getProcess("node").getDisk().getReadByteCount();
        for (long from = 0, to; from < SEGMENT_ROW_COUNT; from = to) {
            to = store.getView().findStepEnd(from, SEGMENT_ROW_COUNT, Capacities.DEFAULT.stepRowCount());
            Batch _ = world.await(ViewReads.readCommittedRows(store.getView(), from, to), 60 * Timestamps.SECOND)
                    .get();
        }
        return world.getProcess("node").getDisk().getReadByteCount() - startBytes;
    }

    private static PartitionStore createStore(SimulatedWorld world, Schema schema, int streamCount) {
        PartitionStore store = new PartitionStore(
                world.addProcess("node", "region").start(),
                "copy",
                new TableDefinition("events", schema, false, 0, -1, -1, Map.of()),
                4 << 20);
        List<TableEntry.Stream> streams = IntStream.range(0, streamCount)
                .mapToObj(index -> new TableEntry.Stream("s" + index, "", "region", 0, 0))
                .toList();
        store.append(EncodedEntry.encode(new LogEntry.StreamCreation(streams)), null, PartitionView.NO_ORIGIN);
        return store;
    }

    private static void checkSteps(int textColumnCount, int textLength, int rowCount, boolean hasEqualTimes) {
        List<Field> fields = new ArrayList<>(List.of(new Field("ts", DataType.TIMESTAMP)));
        IntStream.range(0, textColumnCount).forEach(index -> fields.add(new Field("c" + index, DataType.VARCHAR)));
        Schema schema = new Schema(fields);
        PartitionStore store = createStore(new SimulatedWorld(1), schema, 1);
        for (int from = 0; from < rowCount; from += SEGMENT_ROW_COUNT) {
            store.append(
                    createSegment(schema, 0, from, "x".repeat(textLength), hasEqualTimes),
                    null,
                    PartitionView.NO_ORIGIN);
        }

        store.commit(store.getLog().getLastIndex());
        int readRowCount = 0;
        for (long from = 0, to; from < rowCount; from = to) {
            to = store.getView().findStepEnd(from, rowCount, Capacities.DEFAULT.stepRowCount());
            Batch rows = ViewReads.readRows(store.getView(), from, to);
            assertThat(rows.estimateBytes()).isLessThan(5 << 20);
            readRowCount += rows.rowCount();
        }

        assertThat(readRowCount).isEqualTo(rowCount);
    }

    private static EncodedEntry createSegment(
            Schema schema, int streamIndex, long from, String text, boolean hasEqualTimes) {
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
                        LogEntry.Segment.describe(
                                StreamSet.fromIndexes(streamIndex), from, from + SEGMENT_ROW_COUNT, rows),
                        rows)
                .encoded();
    }
}
