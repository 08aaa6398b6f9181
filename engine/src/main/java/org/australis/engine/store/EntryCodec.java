package org.australis.engine.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.PhysicalType;
import org.australis.core.wire.WireWriter;

/**
 * The stored form of an entry: the length of the rest, the key, the time in 8 bytes, and the other columns. A key is its length and its
 * columns, and equal keys have equal bytes. Lengths are varints. An integer is its byte count and its zigzag form, a double is
 * 8 and its bits, and a text is its length plus one and its bytes. The encoding and {@link #hashKey} must never change.
 */
final class EntryCodec {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int NULL_NUMBER = 9;
    private static final int NULL_TEXT = 0;

    private final StoreLayout layout;

    /** The columns after the time. A key lacks the sign of a zero and the payload of a NaN, so its doubles are also among these. */
    private final int[] valueColumns;

    /** The column of each field of the key, or -1 if another field has its value. */
    private final int[] keyTargets;

    private final PhysicalType[] keyTypes;

    EntryCodec(StoreLayout layout) {
        this.layout = layout;
        List<Integer> keys = layout.keys();
        valueColumns = IntStream.range(0, layout.types().size())
                .filter(column -> column != layout.timeColumn()
                        && (!keys.contains(column) || layout.types().get(column) == PhysicalType.DOUBLE))
                .toArray();
        keyTypes = keys.stream().map(layout.types()::get).toArray(PhysicalType[]::new);
        keyTargets = IntStream.range(0, keys.size())
                .map(index -> keyTypes[index] == PhysicalType.DOUBLE
                                || keys.get(index) == layout.timeColumn()
                                || keys.indexOf(keys.get(index)) < index
                        ? -1
                        : keys.get(index))
                .toArray();
    }

    /** Writes the columns of a key, without its length. */
    static void writeKeyColumns(WireWriter writer, Column[] columns, int row) {
        for (Column column : columns) {
            if (column instanceof Column.Doubles doubles && !column.isNull(row)) {
                writer.writeByte(Double.BYTES);
                writer.writeLong(Double.doubleToLongBits(doubles.values()[row] + 0.0));
            } else {
                writeValue(writer, column, row);
            }
        }
    }

    /** Writes what follows the key. */
    void writeTimeAndValues(WireWriter writer, Batch batch, int row) {
        writer.writeLong(batch.times()[row]);
        for (int column : valueColumns) {
            writeValue(writer, batch.getColumn(column), row);
        }
    }

    /** Decodes the entries that start at {@code offsets[order[i]]}. Each has at least 8 further bytes after it in {@code bytes}. */
    Batch decodeEntries(byte[] bytes, int[] offsets, int[] order) {
        ColumnBuilder[] builders = new ColumnBuilder[layout.types().size()];
        Arrays.setAll(
                builders,
                column -> new ColumnBuilder(
                        layout.types().get(column), column == layout.timeColumn() ? 0 : order.length));
        long[] times = new long[order.length];
        for (int row = 0; row < order.length; row++) {
            int position = skipLength(bytes, skipLength(bytes, offsets[order[row]]));
            for (int index = 0; index < keyTargets.length; index++) {
                position = keyTargets[index] < 0
                        ? skipValue(bytes, position, keyTypes[index])
                        : readValue(bytes, position, builders[keyTargets[index]]);
            }
            times[row] = getLong(bytes, position);
            position += Long.BYTES;
            for (int column : valueColumns) {
                position = readValue(bytes, position, builders[column]);
            }
        }
        Column[] columns = new Column[builders.length];
        Arrays.setAll(
                columns,
                column -> column == layout.timeColumn() ? new Column.Longs(times, null) : builders[column].build());
        return new Batch(order.length, times, columns);
    }

    /** Hashes the key in {@code bytes[start, end)}, which at least 8 bytes follow. */
    static long hashKey(byte[] bytes, int start, int end) {
        long hash = 0;
        for (int position = start; position < end; position += Long.BYTES) {
            hash += getPrefix(bytes, position, end - position) + 0x9E37_79B9_7F4A_7C15L;
            hash = (hash ^ (hash >>> 30)) * 0xBF58_476D_1CE4_E5B9L;
            hash = (hash ^ (hash >>> 27)) * 0x94D0_49BB_1331_11EBL;
            hash ^= hash >>> 31;
        }
        return hash;
    }

    static long hashEntry(byte[] bytes, int offset) {
        int keyStart = skipLength(bytes, offset);
        return hashKey(bytes, keyStart, findEnd(bytes, keyStart));
    }

    static long getLong(byte[] bytes, int position) {
        return (long) LONGS.get(bytes, position);
    }

    /** Returns the first {@code length} bytes, at least 1 and at most 8, of the 8 at {@code position}. */
    static long getPrefix(byte[] bytes, int position, int length) {
        return getLong(bytes, position) & (-1L >>> (Long.SIZE - Byte.SIZE * Math.min(length, Long.BYTES)));
    }

    static int getLength(byte[] bytes, int position) {
        int length = bytes[position];
        return length >= 0 ? length : (length & 0x7F) | (getLength(bytes, position + 1) << 7);
    }

    static int skipLength(byte[] bytes, int position) {
        int next = position;
        while (bytes[next] < 0) {
            next++;
        }
        return next + 1;
    }

    /** Returns the end of the entry or key that starts at {@code position}. */
    static int findEnd(byte[] bytes, int position) {
        int length = bytes[position];
        return length >= 0 ? position + 1 + length : skipLength(bytes, position) + getLength(bytes, position);
    }

    private static void writeValue(WireWriter writer, Column column, int row) {
        if (column.isNull(row)) {
            writer.writeByte(column instanceof Column.Bytes ? NULL_TEXT : NULL_NUMBER);
        } else if (column instanceof Column.Doubles doubles) {
            writer.writeByte(Double.BYTES);
            writer.writeDouble(doubles.values()[row]);
        } else if (column instanceof Column.Longs longs) {
            writeInteger(writer, longs.values()[row]);
        } else if (column instanceof Column.Ints ints) {
            writeInteger(writer, ints.values()[row]);
        } else if (column instanceof Column.Bytes text) {
            writer.writeVarLong(text.getLength(row) + 1L);
            writer.writeRaw(text.data(), text.offsets()[row], text.getLength(row));
        }
    }

    private static void writeInteger(WireWriter writer, long value) {
        long bits = (value << 1) ^ (value >> 63);
        writer.writeByte(Long.BYTES - Long.numberOfLeadingZeros(bits) / Byte.SIZE);
        for (; bits != 0; bits >>>= Byte.SIZE) {
            writer.writeByte((int) bits);
        }
    }

    private static int readValue(byte[] bytes, int position, ColumnBuilder builder) {
        PhysicalType type = builder.getPhysicalType();
        int tag = bytes[position];
        if (tag == (type == PhysicalType.BYTES ? NULL_TEXT : NULL_NUMBER)) {
            builder.appendNull();
        } else if (type == PhysicalType.BYTES) {
            builder.appendBytes(bytes, skipLength(bytes, position), getLength(bytes, position) - 1);
        } else if (type == PhysicalType.DOUBLE) {
            builder.appendDouble(Double.longBitsToDouble(getLong(bytes, position + 1)));
        } else {
            long bits = tag == 0 ? 0 : getPrefix(bytes, position + 1, tag);
            long value = (bits >>> 1) ^ -(bits & 1);
            if (type == PhysicalType.LONG) {
                builder.appendLong(value);
            } else {
                builder.appendInt((int) value);
            }
        }
        return skipValue(bytes, position, type);
    }

    private static int skipValue(byte[] bytes, int position, PhysicalType type) {
        if (type == PhysicalType.BYTES) {
            return bytes[position] == NULL_TEXT ? position + 1 : findEnd(bytes, position) - 1;
        }
        return position + 1 + (bytes[position] == NULL_NUMBER ? 0 : bytes[position]);
    }
}
