package org.australis.core.selection;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import org.australis.core.batch.Column;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The values of one column that pass: a closed interval of numbers, or one text. NULL and NaN pass every range, and so
 * does every value of a column of the other kind.
 *
 * @param minKey the physical value of an INT or LONG column, or the {@linkplain #encodeDouble key} of a DOUBLE
 * @param maxKey not below {@code minKey}
 * @param text null for an interval. With a text, both keys are 0.
 */
public record ColumnRange(
        int column, long minKey, long maxKey, @Nullable String text) {
    static final Comparator<ColumnRange> ORDER = Comparator.comparingInt(ColumnRange::column)
            .thenComparingLong(ColumnRange::minKey)
            .thenComparingLong(ColumnRange::maxKey)
            .thenComparing(ColumnRange::text, Comparator.nullsFirst(Comparator.naturalOrder()));

    public static ColumnRange createInterval(int column, long minKey, long maxKey) {
        return new ColumnRange(column, minKey, maxKey, null);
    }

    public static ColumnRange createText(int column, String text) {
        return new ColumnRange(column, 0, 0, text);
    }

    /** Maps doubles to keys in the order of SQL: -0.0 equals 0.0, and NaN follows infinity. */
    public static long encodeDouble(double value) {
        return invertIfNegative(Double.doubleToLongBits(value + 0.0));
    }

    /** Inverts {@link #encodeDouble}. A key beyond that of an infinity gives that infinity. */
    public static double decodeDouble(long key) {
        return Double.longBitsToDouble(invertIfNegative(
                Math.clamp(key, encodeDouble(Double.NEGATIVE_INFINITY), encodeDouble(Double.POSITIVE_INFINITY))));
    }

    private static long invertIfNegative(long bits) {
        return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
    }

    /** Like {@link #intersect} and {@link #enclose}, it takes a range of the same column. */
    boolean contains(ColumnRange other) {
        return Objects.equals(text, other.text) && minKey <= other.minKey && other.maxKey <= maxKey;
    }

    /** Returns the common values, or null if there are none. */
    @Nullable
    ColumnRange intersect(ColumnRange other) {
        if (text != null || other.text != null) {
            return equals(other) ? this : null;
        }
        long min = Math.max(minKey, other.minKey);
        long max = Math.min(maxKey, other.maxKey);
        return min <= max ? createInterval(column, min, max) : null;
    }

    /** Returns the smallest range that contains both, or null if that passes every value. */
    @Nullable
    ColumnRange enclose(ColumnRange other) {
        if (text != null || other.text != null) {
            return equals(other) ? this : null;
        }
        long min = Math.min(minKey, other.minKey);
        long max = Math.max(maxKey, other.maxKey);
        return min == Long.MIN_VALUE && max == Long.MAX_VALUE ? null : createInterval(column, min, max);
    }

    /** Returns whether both are intervals with no key between them. */
    boolean isConnectedTo(ColumnRange other) {
        long min = Math.max(minKey, other.minKey);
        long max = Math.min(maxKey, other.maxKey);
        return text == null && other.text == null && (min <= max || min - 1 == max);
    }

    /** Keeps those of {@code rows[0..count)} that pass, in order, and returns their count. */
    int filterRows(Column values, int[] rows, int count) {
        return switch (values) {
            case Column.Ints ints when text == null -> filterInts(ints.values(), ints.nulls(), rows, count);
            case Column.Longs longs when text == null -> filterLongs(longs.values(), longs.nulls(), rows, count);
            case Column.Doubles doubles
            when text == null -> filterDoubles(doubles.values(), doubles.nulls(), rows, count);
            case Column.Bytes bytes
            when text != null -> filterBytes(bytes, text.getBytes(StandardCharsets.UTF_8), rows, count);
            default -> count;
        };
    }

    private int filterInts(int[] values, boolean @Nullable [] nulls, int[] rows, int count) {
        long min = minKey;
        long biasedWidth = maxKey - min + Long.MIN_VALUE;
        int passCount = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            rows[passCount] = row;
            passCount += nulls != null && nulls[row] ? 1 : countWithin(values[row] - min, biasedWidth);
        }
        return passCount;
    }

    private int filterLongs(long[] values, boolean @Nullable [] nulls, int[] rows, int count) {
        long min = minKey;
        long biasedWidth = maxKey - min + Long.MIN_VALUE;
        int passCount = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            rows[passCount] = row;
            passCount += nulls != null && nulls[row] ? 1 : countWithin(values[row] - min, biasedWidth);
        }
        return passCount;
    }

    /** Tests both bounds with one unsigned comparison, which compiles without a branch. */
    private static int countWithin(long offset, long biasedWidth) {
        return offset + Long.MIN_VALUE <= biasedWidth ? 1 : 0;
    }

    private int filterDoubles(double[] values, boolean @Nullable [] nulls, int[] rows, int count) {
        double min = decodeDouble(minKey);
        double max = decodeDouble(maxKey);
        int passCount = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            rows[passCount] = row;
            passCount += nulls != null && nulls[row] ? 1 : (values[row] < min ? 0 : 1) & (values[row] > max ? 0 : 1);
        }
        return passCount;
    }

    private static int filterBytes(Column.Bytes values, byte[] expected, int[] rows, int count) {
        int[] offsets = values.offsets();
        int passCount = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            if (values.isNull(row)
                    || Arrays.equals(values.data(), offsets[row], offsets[row + 1], expected, 0, expected.length)) {
                rows[passCount++] = row;
            }
        }
        return passCount;
    }

    void write(WireWriter writer) {
        writer.writeVarLong(column);
        writer.writeBoolean(text != null);
        if (text != null) {
            writer.writeString(text);
        } else {
            writer.writeSignedVarLong(minKey);
            writer.writeSignedVarLong(maxKey);
        }
    }

    static ColumnRange read(WireReader reader, int maxColumn) {
        int column = reader.readCount(maxColumn);
        ColumnRange range = reader.readBoolean()
                ? createText(column, reader.readString())
                : createInterval(column, reader.readSignedVarLong(), reader.readSignedVarLong());
        if (range.minKey > range.maxKey) {
            throw reader.createError("minKey " + range.minKey + " exceeds maxKey " + range.maxKey);
        }
        return range;
    }
}
