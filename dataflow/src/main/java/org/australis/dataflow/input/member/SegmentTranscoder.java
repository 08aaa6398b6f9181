package org.australis.dataflow.input.member;

import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.batch.DividedBatchCodec;
import org.australis.core.batch.PlainBatch;
import org.australis.core.selection.Selection;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.ScratchPool;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.dataflow.input.wire.EncodedRows;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.LogEntry;
import org.jspecify.annotations.Nullable;

/**
 * Applies a selection to the logged segments of one step, and decodes only the columns of its filter. Each segment becomes one part of a
 * divided batch. One thread at a time may use it.
 */
final class SegmentTranscoder implements PartitionView.SegmentConsumer {
    /** Smaller segments are decoded and joined, since each part repeats the headers of its columns. */
    private static final int MIN_ROW_COUNT = 16;
    /** Segments beyond this decoded size are left to the view, which enforces the memory quota. */
    private static final long MAX_INPUT_BYTES = 8 << 20;
    /** A segment is copied whole unless the filter drops over 1 in this many rows, since a gather costs more than their transfer. */
    private static final int MIN_DROP_DIVISOR = 16;

    private static final ScratchPool<WireWriter> WRITERS = new ScratchPool<>(() -> new WireWriter(64 << 10));

    private final Selection selection;
    private final List<Integer> filterColumns;
    private final Span span;
    /** A segment with fewer columns is left to the view, which adds NULLs. */
    private final int readColumnCount;

    /** By the index in the table's schema. */
    private final @Nullable ColumnBuilder[] decodedColumns;

    private @Nullable WireWriter writer;
    private int[] rows = {};
    private long inputBytes;
    private int rowCount;
    private long firstRowTime = Timestamps.END;
    private long rowsEnd = Timestamps.BEGINNING;

    SegmentTranscoder(int columnCount, Selection selection, Span span) {
        this.selection = selection;
        this.span = span;
        readColumnCount = selection.findReadColumns().length();
        filterColumns = selection.filter().listConstrainedColumns();
        decodedColumns = new ColumnBuilder[columnCount];
    }

    @Override
    public boolean tryConsumeSegment(LogEntry.Segment segment, WireReader encodedRows) {
        long byteCount = encodedRows.remaining() + (long) segment.rowCount() * decodedColumns.length * Long.BYTES;
        PlainBatch batch = segment.rowCount() < MIN_ROW_COUNT || inputBytes + byteCount > MAX_INPUT_BYTES
                ? null
                : PlainBatch.tryRead(encodedRows);
        if (batch == null || batch.getColumnCount() < readColumnCount) {
            return false;
        }
        inputBytes += byteCount;
        int count = filterRows(batch);
        if (segment.firstRowTime() < span.from() || segment.rowsEnd() > span.to()) {
            count = filterTimes(((Column.Longs) decodeColumn(batch, batch.getTimeColumn())).values(), count);
        } else if (batch.getRowCount() - count <= batch.getRowCount() / MIN_DROP_DIVISOR) {
            count = batch.getRowCount();
        }
        if (count > 0) {
            batch.writeRows(getWriter(), selection.columns(), rows, count);
            recordRows(count, Math.max(span.from(), segment.firstRowTime()), Math.min(span.to(), segment.rowsEnd()));
        }
        return true;
    }

    /** Returns the rows of the consumed segments together with {@code otherRows}, which have only the selected columns. Call it once. */
    EncodedRows finishStep(Batch otherRows) {
        EncodedRows other = EncodedRows.encodeBatch(otherRows);
        WireWriter parts = writer;
        if (parts == null) {
            return other;
        }
        long decodedBytes = (selection.columns().size() + 1L) * Long.BYTES * rowCount + other.decodedBytes();
        recordRows(other.rowCount(), other.firstRowTime(), other.rowsEnd());
        DividedBatchCodec.appendParts(parts, other.payload());
        DividedBatchCodec.endParts(parts);
        ChunkedBytes payload = ChunkedBytes.wrapArray(parts.toByteArray());
        WRITERS.releaseBuffer(parts);
        return new EncodedRows(rowCount, firstRowTime, rowsEnd, decodedBytes, payload);
    }

    private WireWriter getWriter() {
        if (writer == null) {
            writer = WRITERS.acquireBuffer();
            writer.clear();
            DividedBatchCodec.beginParts(writer);
        }
        return writer;
    }

    private void recordRows(int count, long from, long to) {
        rowCount += count;
        firstRowTime = Math.min(firstRowTime, from);
        rowsEnd = Math.max(rowsEnd, to);
    }

    /** Writes the indexes of the rows that pass the filter to {@link #rows}, and returns their count. */
    private int filterRows(PlainBatch batch) {
        if (rows.length < batch.getRowCount()) {
            rows = new int[2 * batch.getRowCount()];
        }
        Column[] columns = new Column[decodedColumns.length];
        for (int column : filterColumns) {
            columns[column] = decodeColumn(batch, column);
        }
        return selection.filter().findRows(new Batch(batch.getRowCount(), Batch.EMPTY.times(), columns), rows);
    }

    private int filterTimes(long[] times, int count) {
        long from = span.from();
        long to = span.to();
        int passCount = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            rows[passCount] = row;
            passCount += times[row] >= from && times[row] < to ? 1 : 0;
        }
        return passCount;
    }

    /** The result is valid until the next call for {@code column}. */
    private Column decodeColumn(PlainBatch batch, int column) {
        ColumnBuilder builder = decodedColumns[column];
        if (builder == null) {
            builder = new ColumnBuilder(batch.getType(column), batch.getRowCount());
            decodedColumns[column] = builder;
        }
        builder.clear();
        batch.decodeColumn(column, builder);
        return builder.build();
    }
}
