package org.australis.engine.expression;

import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.engine.state.OrderedBits;
import org.jspecify.annotations.Nullable;

/**
 * The values of a DOUBLE column that pass one or two {@link Threshold}s, tested in one pass without a branch or a call.
 *
 * <p>A value's <em>rank</em> is its position in the order of its bits, as an unsigned number from 0 for negative infinity.
 * The NaNs of both signs follow positive infinity, as in a comparison, and -0.0 directly precedes 0.0.
 *
 * @param firstRank the lowest rank that passes
 * @param lastRank the highest rank that passes, which is not below {@code firstRank}
 */
record DoubleInterval(int column, long firstRank, long lastRank) {
    private static final long NEGATIVE_INFINITY_KEY = OrderedBits.encodeDouble(Double.NEGATIVE_INFINITY);

    /** Returns the interval of a threshold, or null if its bound is not finite. */
    static @Nullable DoubleInterval fromThreshold(Threshold threshold) {
        if (!Double.isFinite(threshold.bound())) {
            return null;
        }
        long firstEqualRank =
                OrderedBits.encodeDouble(threshold.bound() == 0 ? -0.0 : threshold.bound()) - NEGATIVE_INFINITY_KEY;
        long lastEqualRank = firstEqualRank + (threshold.bound() == 0 ? 1 : 0);
        return threshold.isLowerBound()
                ? new DoubleInterval(threshold.column(), threshold.isStrict() ? lastEqualRank + 1 : firstEqualRank, -1)
                : new DoubleInterval(threshold.column(), 0, threshold.isStrict() ? firstEqualRank - 1 : lastEqualRank);
    }

    static long computeRank(double value) {
        long bits = Double.doubleToRawLongBits(value);
        return (bits ^ (bits >> 63 >>> 1)) - NEGATIVE_INFINITY_KEY;
    }

    /** Returns the values in both intervals, or null if there are none or the columns differ. */
    @Nullable
    DoubleInterval intersect(DoubleInterval other) {
        long first = Long.compareUnsigned(firstRank, other.firstRank) > 0 ? firstRank : other.firstRank;
        long last = Long.compareUnsigned(lastRank, other.lastRank) < 0 ? lastRank : other.lastRank;
        return column == other.column && Long.compareUnsigned(first, last) <= 0
                ? new DoubleInterval(column, first, last)
                : null;
    }

    boolean contains(DoubleInterval other) {
        return column == other.column
                && Long.compareUnsigned(firstRank, other.firstRank) <= 0
                && Long.compareUnsigned(other.lastRank, lastRank) <= 0;
    }

    boolean canFilter(Batch batch) {
        return batch.getColumn(column) instanceof Column.Doubles doubles && doubles.nulls() == null;
    }

    /** Filters as a kernel of the RANGE or SELECTION loop does, if {@link #canFilter} is true. */
    int filterRows(Kernel.Loop loop, Batch batch, int from, int to, int[] rows) {
        // The sign bit can test for at most half of all ranks, so a larger interval is tested by its complement.
        boolean isComplement = lastRank - firstRank < 0;
        long firstKey = NEGATIVE_INFINITY_KEY + (isComplement ? lastRank + 1 : firstRank);
        long keyCount = isComplement ? ~(lastRank - firstRank) : lastRank - firstRank + 1;
        return loop == Kernel.Loop.RANGE
                ? filterRange(batch.getDoubles(column), from, to, rows, firstKey, keyCount, isComplement ? 1 : 0)
                : filterSelection(batch.getDoubles(column), from, to, rows, firstKey, keyCount, isComplement ? 1 : 0);
    }

    private static int filterRange(
            double[] values, int from, int to, int[] rows, long firstKey, long keyCount, int inversion) {
        int count = 0;
        for (int row = from; row < to; row++) {
            long bits = Double.doubleToRawLongBits(values[row]);
            long offset = (bits ^ (bits >> 63 >>> 1)) - firstKey;
            rows[count] = row;
            count += (int) ((~offset & (offset - keyCount)) >>> 63) ^ inversion;
        }
        return count;
    }

    private static int filterSelection(
            double[] values, int from, int to, int[] rows, long firstKey, long keyCount, int inversion) {
        int count = 0;
        for (int index = from; index < to; index++) {
            int row = rows[index];
            long bits = Double.doubleToRawLongBits(values[row]);
            long offset = (bits ^ (bits >> 63 >>> 1)) - firstKey;
            rows[count] = row;
            count += (int) ((~offset & (offset - keyCount)) >>> 63) ^ inversion;
        }
        return count;
    }
}
