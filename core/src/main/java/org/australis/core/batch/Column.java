package org.australis.core.batch;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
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
            gatherValues(rows, count, result, 0);
            return new Ints(result, gatherNulls(nulls, rows, count));
        }

        void gatherValues(int[] rows, int count, int[] target, int targetOffset) {
            for (int index = 0; index < count; index++) {
                target[targetOffset + index] = values[rows[index]];
            }
        }
    }

    /** BIGINT, DECIMAL, TIMESTAMP and INTERVAL values. */
    record Longs(long[] values, boolean @Nullable [] nulls) implements Column {
        private static final int FILL_BLOCK_LENGTH = 128;

        /** Returns a constant column. Only the optimizing compiler vectorizes a fill, so most of it is copied. */
        public static Longs repeatValue(long value, int rowCount) {
            long[] values = new long[rowCount];
            Arrays.fill(values, 0, Math.min(rowCount, FILL_BLOCK_LENGTH), value);
            for (int first = FILL_BLOCK_LENGTH; value != 0 && first < rowCount; first += FILL_BLOCK_LENGTH) {
                System.arraycopy(values, 0, values, first, Math.min(rowCount - first, FILL_BLOCK_LENGTH));
            }
            return new Longs(values, null);
        }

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
            gatherValues(rows, count, result, 0);
            return new Longs(result, gatherNulls(nulls, rows, count));
        }

        void gatherValues(int[] rows, int count, long[] target, int targetOffset) {
            for (int index = 0; index < count; index++) {
                target[targetOffset + index] = values[rows[index]];
            }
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
            gatherValues(rows, count, result, 0);
            return new Doubles(result, gatherNulls(nulls, rows, count));
        }

        void gatherValues(int[] rows, int count, double[] target, int targetOffset) {
            for (int index = 0; index < count; index++) {
                target[targetOffset + index] = values[rows[index]];
            }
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
            if (data.length == 0) {
                return new Bytes(resultOffsets, data, gatherNulls(nulls, rows, count));
            }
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
