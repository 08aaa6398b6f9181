package org.australis.dataflow.input.wire;

import org.australis.core.batch.Batch;
import org.australis.core.batch.DividedBatchCodec;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * Selected rows in their wire form, with what a reader must know before it decodes them. Any thread may use it.
 *
 * @param firstRowTime the smallest row time, or {@code END} if there are no rows
 * @param rowsEnd the largest row time plus 1, or {@code BEGINNING} if there are no rows
 */
public record EncodedRows(int rowCount, long firstRowTime, long rowsEnd, long decodedBytes, ChunkedBytes payload) {
    public static final EncodedRows EMPTY =
            new EncodedRows(0, Timestamps.END, Timestamps.BEGINNING, 0, ChunkedBytes.EMPTY);

    private static final long BLOCK_OVERHEAD_BYTES = 640;

    public static EncodedRows encodeBatch(Batch rows) {
        if (rows.isEmpty()) {
            return EMPTY;
        }
        long[] times = rows.times();
        long minTime = times[0];
        long maxTime = times[0];
        for (int row = 1; row < rows.rowCount(); row++) {
            minTime = Math.min(minTime, times[row]);
            maxTime = Math.max(maxTime, times[row]);
        }
        return new EncodedRows(
                rows.rowCount(), minTime, maxTime + 1, rows.estimateBytes(), DividedBatchCodec.encodeCompactly(rows));
    }

    /** Returns the heap size of these rows in a node's buffer. */
    public long estimateBufferedBytes() {
        return BLOCK_OVERHEAD_BYTES + payload.getSize();
    }

    /** Estimates the rows in {@code [from, to)}, which must overlap them, as if they were evenly spaced. The result is at least 1. */
    public int estimateRowCount(long from, long to) {
        double overlap = (double) (Math.min(to, rowsEnd) / 2 - Math.max(from, firstRowTime) / 2) + 1;
        return Math.clamp(
                Math.round(rowCount * overlap / ((double) (rowsEnd / 2 - firstRowTime / 2) + 1)), 1, rowCount);
    }

    public EncodedRows withPayload(ChunkedBytes newPayload) {
        return new EncodedRows(rowCount, firstRowTime, rowsEnd, decodedBytes, newPayload);
    }

    public Batch decodeBatch() {
        return rowCount == 0 ? Batch.EMPTY : DividedBatchCodec.readBatch(new WireReader(payload));
    }

    public void write(WireWriter writer) {
        writer.writeVarLong(rowCount);
        if (rowCount > 0) {
            writer.writeLong(firstRowTime);
            writer.writeLong(rowsEnd);
            writer.writeVarLong(decodedBytes);
            writer.writeChunks(payload);
        }
    }

    public static EncodedRows read(WireReader reader) {
        int rowCount = reader.readVarInt();
        return rowCount == 0
                ? EMPTY
                : new EncodedRows(
                        rowCount, reader.readLong(), reader.readLong(), reader.readVarLong(), reader.readChunks());
    }
}
