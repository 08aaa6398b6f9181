package org.australis.engine.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.BatchCodec;
import org.australis.core.batch.Column;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** Splits batches of any size into chunks that fit the limits of {@link BatchCodec}. */
public final class BatchChunks {
    /** With at most 1,024 columns, a chunk stays within the codec's limit on values. */
    private static final int MAX_CHUNK_ROW_COUNT = 8192;

    private BatchChunks() {}

    /** Passes the rows to {@code output} in non-empty chunks, in their order. */
    public static void emitChunks(Batch batch, Consumer<Batch> output) {
        for (int first = 0; first < batch.rowCount(); first += MAX_CHUNK_ROW_COUNT) {
            output.accept(copyRange(batch, first, Math.min(batch.rowCount(), first + MAX_CHUNK_ROW_COUNT)));
        }
    }

    /** Returns the rows {@code [first, end)}, which is {@code batch} itself if those are all its rows. */
    public static Batch copyRange(Batch batch, int first, int end) {
        if (end - first == batch.rowCount()) {
            return batch;
        }
        BatchBuilder builder = new BatchBuilder(batch, end - first);
        builder.appendRange(batch, first, end - first);
        int timeColumn = batch.findTimeColumn();
        return timeColumn >= 0 ? builder.buildWithTimeColumn(timeColumn) : builder.build();
    }

    public static void writeBatch(WireWriter writer, Batch batch) {
        List<Batch> chunks = new ArrayList<>();
        emitChunks(batch, chunks::add);
        writer.writeList(chunks, BatchCodec::write);
    }

    public static Batch readBatch(WireReader reader) {
        return Batch.concatenate(reader.readList(BatchCodec::read));
    }

    /** Returns an array of {@code rowCount} equal timestamps. */
    public static long[] repeatTime(long time, int rowCount) {
        return Column.Longs.repeatValue(time, rowCount).values();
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
}
