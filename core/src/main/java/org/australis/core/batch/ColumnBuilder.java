package org.australis.core.batch;

import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.australis.core.schema.PhysicalType;
import org.jspecify.annotations.Nullable;

/** Appends values of one physical type. Columns that it has built stay valid while it keeps appending. */
public final class ColumnBuilder {
    private static final int MAX_DOUBLED_BYTES = 1 << 20;

    private final PhysicalType type;
    private int size;
    private int capacity;
    private int[] ints = IntArrays.EMPTY_ARRAY;
    private long[] longs = LongArrays.EMPTY_ARRAY;
    private double[] doubles = DoubleArrays.EMPTY_ARRAY;
    private int[] offsets = {0};
    private byte[] data = {};
    private boolean @Nullable [] nulls;

    public ColumnBuilder(PhysicalType type, int initialCapacity) {
        this.type = type;
        reserve(initialCapacity);
    }

    /** Creates an empty builder that writes to the value array of a fixed-width column, up to {@code capacity} rows. */
    public static ColumnBuilder overwriteColumn(Column target, int capacity) {
        ColumnBuilder builder = new ColumnBuilder(target.physicalType(), 0);
        switch (target) {
            case Column.Ints column -> builder.ints = column.values();
            case Column.Longs column -> builder.longs = column.values();
            case Column.Doubles column -> builder.doubles = column.values();
            case Column.Bytes column ->
                throw new IllegalArgumentException(column.physicalType() + " has no fixed width");
        }
        builder.capacity = capacity;
        return builder;
    }

    public PhysicalType getPhysicalType() {
        return type;
    }

    public int size() {
        return size;
    }

    /** Returns the total length of the VARCHAR or BINARY values, or 0 for another type. */
    public int getDataBytes() {
        return type == PhysicalType.BYTES ? offsets[size] : 0;
    }

    public void appendInt(int value) {
        reserve(1);
        ints[size++] = value;
    }

    public void appendLong(long value) {
        reserve(1);
        longs[size++] = value;
    }

    public void appendDouble(double value) {
        reserve(1);
        doubles[size++] = value;
    }

    public void appendBytes(byte[] bytes, int offset, int length) {
        reserve(1);
        int end = appendData(bytes, offset, length);
        offsets[++size] = end;
    }

    public void appendString(String value) {
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        appendBytes(bytes, 0, bytes.length);
    }

    public void appendNull() {
        reserve(1);
        allocateNulls()[size] = true;
        switch (type) {
            case INT -> ints[size] = 0;
            case LONG -> longs[size] = 0;
            case DOUBLE -> doubles[size] = 0;
            case BYTES -> offsets[size + 1] = offsets[size];
        }
        size++;
    }

    /** Appends one row of a column of the same physical type. */
    public void appendRow(Column source, int row) {
        if (source.isNull(row)) {
            appendNull();
        } else if (source instanceof Column.Doubles column) {
            appendDouble(column.values()[row]);
        } else if (source instanceof Column.Longs column) {
            appendLong(column.values()[row]);
        } else if (source instanceof Column.Ints column) {
            appendInt(column.values()[row]);
        } else if (source instanceof Column.Bytes column) {
            appendBytes(column.data(), column.offsets()[row], column.getLength(row));
        }
    }

    /** Appends the rows {@code rows[0..count)} of a column of the same physical type. */
    public void appendRows(Column source, int[] rows, int count) {
        if (source.nulls() != null || type == PhysicalType.BYTES) {
            for (int index = 0; index < count; index++) {
                appendRow(source, rows[index]);
            }
            return;
        }
        reserve(count);
        if (source instanceof Column.Doubles column) {
            column.gatherValues(rows, count, doubles, size);
        } else if (source instanceof Column.Longs column) {
            column.gatherValues(rows, count, longs, size);
        } else if (source instanceof Column.Ints column) {
            column.gatherValues(rows, count, ints, size);
        }
        size += count;
    }

    /** Appends {@code count} numbers that the caller must write to the array of {@link #build}, and returns the index of the first. */
    int appendUndefinedValues(int count) {
        reserve(count);
        size += count;
        return size - count;
    }

    /** Removes all rows and keeps the arrays, so later rows overwrite the columns that were built before. */
    public void clear() {
        size = 0;
        nulls = null;
    }

    /** Appends {@code count} consecutive rows of a column of the same physical type. */
    public void appendRange(Column source, int firstRow, int count) {
        reserve(count);
        boolean[] sourceNulls = source.nulls();
        if (sourceNulls != null) {
            System.arraycopy(sourceNulls, firstRow, allocateNulls(), size, count);
        }
        switch (source) {
            case Column.Ints column -> System.arraycopy(column.values(), firstRow, ints, size, count);
            case Column.Longs column -> System.arraycopy(column.values(), firstRow, longs, size, count);
            case Column.Doubles column -> System.arraycopy(column.values(), firstRow, doubles, size, count);
            case Column.Bytes column -> {
                int[] sourceOffsets = column.offsets();
                int start = sourceOffsets[firstRow];
                appendData(column.data(), start, sourceOffsets[firstRow + count] - start);
                int shift = offsets[size] - start;
                for (int index = 1; index <= count; index++) {
                    offsets[size + index] = sourceOffsets[firstRow + index] + shift;
                }
            }
        }
        size += count;
    }

    public Column build() {
        return switch (type) {
            case INT -> new Column.Ints(ints, nulls);
            case LONG -> new Column.Longs(longs, nulls);
            case DOUBLE -> new Column.Doubles(doubles, nulls);
            case BYTES -> new Column.Bytes(offsets, data, nulls);
        };
    }

    /** Copies bytes to the end of the last row's data, and returns their end offset. */
    private int appendData(byte[] bytes, int offset, int length) {
        int start = offsets[size];
        reserveData(length);
        System.arraycopy(bytes, offset, data, start, length);
        return start + length;
    }

    /** Ensures capacity for {@code byteCount} more bytes of VARCHAR or BINARY values. */
    public void reserveData(int byteCount) {
        int end = Math.addExact(getDataBytes(), byteCount);
        if (end > data.length) {
            data = Arrays.copyOf(data, Math.max(end, computeNextCapacity(data.length, Byte.BYTES)));
        }
    }

    /** Quotas count values and not capacity, so a large array grows by an eighth instead of doubling. */
    private static int computeNextCapacity(int length, int elementBytes) {
        return length + Math.max(length / 8, Math.min(length, MAX_DOUBLED_BYTES / elementBytes));
    }

    private boolean[] allocateNulls() {
        if (nulls == null) {
            nulls = new boolean[capacity];
        }
        return nulls;
    }

    private void reserve(int rowCount) {
        if (size + rowCount > capacity) {
            grow(Math.max(size + rowCount, computeNextCapacity(capacity, Long.BYTES)));
        }
    }

    private void grow(int newCapacity) {
        capacity = newCapacity;
        switch (type) {
            case INT -> ints = Arrays.copyOf(ints, capacity);
            case LONG -> longs = Arrays.copyOf(longs, capacity);
            case DOUBLE -> doubles = Arrays.copyOf(doubles, capacity);
            case BYTES -> offsets = Arrays.copyOf(offsets, capacity + 1);
        }
        if (nulls != null) {
            nulls = Arrays.copyOf(nulls, capacity);
        }
    }
}
