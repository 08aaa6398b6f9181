package org.australis.core.batch;

import java.nio.charset.StandardCharsets;
import org.australis.core.schema.PhysicalType;
import org.jspecify.annotations.Nullable;

/**
 * The values of one column of a {@link Batch}. The arrays may be longer than the batch, are shared between batches,
 * and must not be modified. A null row holds zero or no bytes.
 */
public sealed interface Column {
    /** Returns a flag per row, or null if no row is NULL. */
    boolean @Nullable [] nulls();

    PhysicalType physicalType();

    default boolean isNull(int row) {
        boolean[] nulls = nulls();
        return nulls != null && nulls[row];
    }

    /** Returns the approximate heap size of the first {@code rowCount} rows. */
    default long estimateBytes(int rowCount) {
        long fixedBytes = (long) rowCount * (this instanceof Ints ? Integer.BYTES : Long.BYTES);
        return this instanceof Bytes bytes ? fixedBytes + bytes.offsets()[rowCount] : fixedBytes;
    }

    /** Returns a column of the rows {@code rows[0..count)}. */
    Column gather(int[] rows, int count);

    /** BOOLEAN and INT values. */
    record Ints(int[] values, boolean @Nullable [] nulls) implements Column {
        @Override
        public PhysicalType physicalType() {
            return PhysicalType.INT;
        }

        @Override
        public Ints gather(int[] rows, int count) {
            return gatherInto(new int[count], rows, count);
        }

        /** Like {@link #gather}, with the values in {@code result}. */
        public Ints gatherInto(int[] result, int[] rows, int count) {
            for (int index = 0; index < count; index++) {
                result[index] = values[rows[index]];
            }
            return new Ints(result, gatherNulls(nulls, rows, count));
        }
    }

    /** BIGINT, DECIMAL, TIMESTAMP and INTERVAL values. */
    record Longs(long[] values, boolean @Nullable [] nulls) implements Column {
        @Override
        public PhysicalType physicalType() {
            return PhysicalType.LONG;
        }

        @Override
        public Longs gather(int[] rows, int count) {
            return gatherInto(new long[count], rows, count);
        }

        /** Like {@link #gather}, with the values in {@code result}. */
        public Longs gatherInto(long[] result, int[] rows, int count) {
            for (int index = 0; index < count; index++) {
                result[index] = values[rows[index]];
            }
            return new Longs(result, gatherNulls(nulls, rows, count));
        }
    }

    /** DOUBLE values. */
    record Doubles(double[] values, boolean @Nullable [] nulls) implements Column {
        @Override
        public PhysicalType physicalType() {
            return PhysicalType.DOUBLE;
        }

        @Override
        public Doubles gather(int[] rows, int count) {
            return gatherInto(new double[count], rows, count);
        }

        /** Like {@link #gather}, with the values in {@code result}. */
        public Doubles gatherInto(double[] result, int[] rows, int count) {
            for (int index = 0; index < count; index++) {
                result[index] = values[rows[index]];
            }
            return new Doubles(result, gatherNulls(nulls, rows, count));
        }
    }

    /** VARCHAR (UTF-8) and BINARY values. Row {@code i} is {@code data[offsets[i]..offsets[i + 1])}; offsets[0] is 0. */
    record Bytes(int[] offsets, byte[] data, boolean @Nullable [] nulls) implements Column {
        @Override
        public PhysicalType physicalType() {
            return PhysicalType.BYTES;
        }

        public int getLength(int row) {
            return offsets[row + 1] - offsets[row];
        }

        public String getString(int row) {
            return new String(data, offsets[row], getLength(row), StandardCharsets.UTF_8);
        }

        @Override
        public Bytes gather(int[] rows, int count) {
            int[] resultOffsets = new int[count + 1];
            for (int index = 0; index < count; index++) {
                resultOffsets[index + 1] = Math.addExact(resultOffsets[index], getLength(rows[index]));
            }
            byte[] result = new byte[resultOffsets[count]];
            for (int index = 0; index < count; index++) {
                System.arraycopy(data, offsets[rows[index]], result, resultOffsets[index], getLength(rows[index]));
            }
            return new Bytes(resultOffsets, result, gatherNulls(nulls, rows, count));
        }
    }

    private static boolean @Nullable [] gatherNulls(boolean @Nullable [] nulls, int[] rows, int count) {
        if (nulls == null) {
            return null;
        }
        boolean[] result = new boolean[count];
        for (int index = 0; index < count; index++) {
            result[index] = nulls[rows[index]];
        }
        return result;
    }
}
