package org.australis.core.batch;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.australis.core.schema.PhysicalType;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A table's rows in the plain form of {@link BatchCodec}, from which columns and rows can be copied without decoding them. It shares the
 * array from which it was read.
 */
public final class PlainBatch {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    /** The type and the flag for NULLs. */
    private static final int COLUMN_HEADER_BYTES = 2;

    private final byte[] bytes;
    private final int rowCount;
    /** The index in {@link #bytes} of each column, and of the end of the last. */
    private final int[] columnStarts;

    private final int timeColumn;

    private PlainBatch(byte[] bytes, int rowCount, int[] columnStarts, int timeColumn) {
        this.bytes = bytes;
        this.rowCount = rowCount;
        this.columnStarts = columnStarts;
        this.timeColumn = timeColumn;
    }

    /** Reads all remaining bytes. Returns null if the batch is empty, has a compact column, or lacks a time column without NULLs. */
    public static @Nullable PlainBatch tryRead(WireReader source) {
        ByteBuffer view = source.readView(source.remaining());
        byte[] bytes = view.array();
        WireReader reader = new WireReader(bytes, view.arrayOffset(), view.capacity());
        int rowCount = reader.readCount(BatchCodec.MAX_ROW_COUNT);
        if (rowCount == 0) {
            return null;
        }
        int columnCount = BatchCodec.readColumnCount(reader, rowCount, BatchCodec.MAX_COLUMN_COUNT);
        int[] starts = new int[columnCount + 1];
        for (int column = 0; column < columnCount; column++) {
            starts[column] = view.arrayOffset() + reader.position();
            int tag = reader.readByte();
            if (tag >= BatchCodec.COMPACT_FLAG) {
                return null;
            }
            BatchCodec.skipColumn(reader, tag, rowCount);
        }
        starts[columnCount] = view.arrayOffset() + reader.position();
        int timeColumn = reader.readCount(columnCount) - 1;
        PlainBatch batch = new PlainBatch(bytes, rowCount, starts, timeColumn);
        return timeColumn >= 0 && batch.getType(timeColumn) == PhysicalType.LONG && batch.hasFixedWidth(timeColumn)
                ? batch
                : null;
    }

    public int getColumnCount() {
        return columnStarts.length - 1;
    }

    public int getRowCount() {
        return rowCount;
    }

    public int getTimeColumn() {
        return timeColumn;
    }

    public PhysicalType getType(int column) {
        return BatchCodec.TYPES[bytes[columnStarts[column]]];
    }

    /** Appends the values of {@code column} to {@code target}, which must have its type. */
    public void decodeColumn(int column, ColumnBuilder target) {
        BatchCodec.appendColumn(openColumn(column), rowCount, target);
    }

    /** Writes a batch of {@code columns} and the rows {@code rows[0..count)}, which ascend. {@code count} must be positive. */
    public void writeRows(WireWriter writer, List<Integer> columns, int[] rows, int count) {
        writer.writeVarLong(count);
        writer.writeVarLong(columns.size());
        int timeIndex = -1;
        for (int index = 0; index < columns.size(); index++) {
            int column = columns.get(index);
            timeIndex = column == timeColumn ? index : timeIndex;
            if (count == rowCount || hasFixedWidth(column)) {
                copyValues(writer, column, columnStarts[column], rows, count);
            } else {
                Column values = BatchCodec.readTaggedColumn(openColumn(column), rowCount);
                writer.writeByte(values.physicalType().ordinal());
                BatchCodec.writeColumn(writer, values.gather(rows, count), count);
            }
        }
        writer.writeVarLong(timeIndex + 1L);
        if (timeIndex < 0) {
            copyValues(writer, timeColumn, columnStarts[timeColumn] + COLUMN_HEADER_BYTES, rows, count);
        }
    }

    private WireReader openColumn(int column) {
        return new WireReader(bytes, columnStarts[column], columnStarts[column + 1] - columnStarts[column]);
    }

    private boolean hasFixedWidth(int column) {
        return getType(column) != PhysicalType.BYTES && bytes[columnStarts[column] + 1] == 0;
    }

    /** Copies the header of {@code column} from the index {@code headerStart} on, and then its values in {@code rows[0..count)}. */
    private void copyValues(WireWriter writer, int column, int headerStart, int[] rows, int count) {
        int end = columnStarts[column + 1];
        if (count == rowCount) {
            writer.writeRaw(bytes, headerStart, end - headerStart);
            return;
        }
        boolean isDouble = getType(column) == PhysicalType.DOUBLE;
        int start = columnStarts[column] + COLUMN_HEADER_BYTES + (isDouble ? 0 : PackedIntegers.HEADER_BYTES);
        int width = isDouble ? Double.BYTES : bytes[start - 1];
        writer.writeRaw(bytes, headerStart, start - headerStart);
        ByteBuffer target = writer.reserve(count * width);
        gatherValues(start, width, rows, count, target.array(), target.arrayOffset());
    }

    private void gatherValues(int start, int width, int[] rows, int count, byte[] target, int offset) {
        byte[] source = bytes;
        if (width == Long.BYTES) {
            for (int index = 0; index < count; index++) {
                LONGS.set(target, offset + index * Long.BYTES, (long)
                        LONGS.get(source, start + rows[index] * Long.BYTES));
            }
        } else if (width == Integer.BYTES) {
            for (int index = 0; index < count; index++) {
                INTS.set(target, offset + index * Integer.BYTES, (int)
                        INTS.get(source, start + rows[index] * Integer.BYTES));
            }
        } else {
            for (int lane = 0; lane < width; lane++) {
                for (int index = 0; index < count; index++) {
                    target[offset + index * width + lane] = source[start + rows[index] * width + lane];
                }
            }
        }
    }
}
