package org.australis.engine.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.batch.DividedBatchCodec;
import org.australis.core.schema.PhysicalType;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** Splits batches of any size into chunks of a bounded size. */
public final class BatchChunks {
    private static final int MAX_CHUNK_ROW_COUNT = 8192;

    private BatchChunks() {}

    /** Passes the rows to {@code output} in non-empty chunks, in their order. */
    public static void emitChunks(Batch batch, Consumer<Batch> output) {
        for (int first = 0, end; first < batch.rowCount(); first = end) {
            end = findChunkEnd(batch, first);
            output.accept(batch.copyRange(first, end));
        }
    }

    private static int findChunkEnd(Batch batch, int first) {
        return Math.min(batch.findRangeEnd(first, DividedBatchCodec.MAX_PART_BYTES), first + MAX_CHUNK_ROW_COUNT);
    }

    /** Writes a list of chunks, of which only one is copied at a time. */
    public static void writeBatch(WireWriter writer, Batch batch) {
        writeRowsFrom(writer, batch, 0);
    }

    /** Like {@link #writeBatch}, for the rows from {@code firstRow} on. */
    public static void writeRowsFrom(WireWriter writer, Batch batch, int firstRow) {
        IntArrayList bounds = IntArrayList.of(firstRow);
        while (bounds.topInt() < batch.rowCount()) {
            bounds.add(findChunkEnd(batch, bounds.topInt()));
        }
        writeChunks(writer, bounds, batch::copyRange);
    }

    /** Like {@link #writeBatch}, for the {@code rows} of {@code batch} in that order. */
    public static void writeRows(WireWriter writer, Batch batch, int[] rows) {
        IntArrayList bounds = IntArrayList.of(0);
        long chunkBytes = 0;
        for (int index = 0; index < rows.length; index++) {
            long rowBytes = batch.estimateRangeBytes(rows[index], rows[index] + 1);
            if (index > bounds.topInt()
                    && (chunkBytes + rowBytes > DividedBatchCodec.MAX_PART_BYTES
                            || index - bounds.topInt() == MAX_CHUNK_ROW_COUNT)) {
                bounds.add(index);
                chunkBytes = 0;
            }
            chunkBytes += rowBytes;
        }
        if (rows.length > 0) {
            bounds.add(rows.length);
        }
        writeChunks(writer, bounds, (first, end) -> batch.gather(Arrays.copyOfRange(rows, first, end), end - first));
    }

    private static void writeChunks(
            WireWriter writer, IntArrayList bounds, BiFunction<Integer, Integer, Batch> copier) {
        writer.writeVarLong(bounds.size() - 1L);
        for (int index = 1; index < bounds.size(); index++) {
            DividedBatchCodec.writeBatch(writer, copier.apply(bounds.getInt(index - 1), bounds.getInt(index)));
        }
    }

    /** Decodes the chunks twice, so that they are not all in memory beside their concatenation. */
    public static Batch readBatch(WireReader reader) {
        List<WireReader> parts = reader.readList(DividedBatchCodec::skipParts).stream()
                .flatMap(List::stream)
                .toList();
        return Batch.concatenate(new AbstractList<Batch>() {
            @Override
            public Batch get(int index) {
                Batch part = DividedBatchCodec.readBatch(parts.get(index).duplicate());
                if (part.rowCount() > MAX_CHUNK_ROW_COUNT) {
                    throw reader.createError(
                            "a chunk has " + part.rowCount() + " rows, above the limit of " + MAX_CHUNK_ROW_COUNT);
                }
                return part;
            }

            @Override
            public int size() {
                return parts.size();
            }
        });
    }

    /** Returns the rows whose indexes satisfy {@code predicate}, which is {@code batch} itself if all do. */
    public static Batch filterRows(Batch batch, IntPredicate predicate) {
        int[] rows = new int[batch.rowCount()];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            if (predicate.test(row)) {
                rows[count++] = row;
            }
        }
        return count == rows.length ? batch : batch.gather(rows, count);
    }

    /** Returns an array of {@code rowCount} equal timestamps. */
    public static long[] repeatTime(long time, int rowCount) {
        return Column.Longs.repeatValue(time, rowCount).values();
    }

    /** Appends the result time of each row as a column. */
    public static Batch appendTimeColumn(Batch batch) {
        Column[] columns = Arrays.copyOf(batch.columns(), batch.columns().length + 1);
        columns[columns.length - 1] = new Column.Longs(batch.times(), null);
        return new Batch(batch.rowCount(), batch.times(), columns);
    }

    /** Appends {@code columns} to the rows of {@code batch}, and adds {@code delay} to their times. */
    public static Batch extendRows(Batch batch, List<Column> columns, long delay) {
        long[] resultTimes = new long[batch.rowCount()];
        Arrays.setAll(resultTimes, row -> batch.times()[row] + delay);
        return new Batch(
                batch.rowCount(),
                resultTimes,
                Stream.concat(Stream.of(batch.columns()), columns.stream()).toArray(Column[]::new));
    }

    /**
     * Emits {@code batch} like {@link #extendRows}, with the values that {@code resultAppender} appends for each row in turn. They
     * can be far larger than the rows, so they leave in chunks.
     */
    public static void emitWithResults(
            Batch batch,
            List<PhysicalType> resultTypes,
            long delay,
            ObjIntConsumer<List<ColumnBuilder>> resultAppender,
            Consumer<Batch> output) {
        int maxRowCount = Math.clamp(
                DividedBatchCodec.MAX_PART_BYTES / Long.BYTES / Math.max(1, resultTypes.size()),
                1,
                MAX_CHUNK_ROW_COUNT);
        for (int first = 0, end = 0; first < batch.rowCount(); first = end) {
            int capacity = Math.min(batch.rowCount() - first, maxRowCount);
            List<ColumnBuilder> results = resultTypes.stream()
                    .map(type -> new ColumnBuilder(type, capacity))
                    .toList();
            while (end < first + capacity && countDataBytes(results) < DividedBatchCodec.MAX_PART_BYTES) {
                resultAppender.accept(results, end++);
            }
            output.accept(extendRows(
                    batch.copyRange(first, end),
                    results.stream().map(ColumnBuilder::build).toList(),
                    delay));
        }
    }

    private static long countDataBytes(List<ColumnBuilder> builders) {
        long byteCount = 0;
        for (int index = 0; index < builders.size(); index++) {
            byteCount += builders.get(index).getDataBytes();
        }
        return byteCount;
    }
}
