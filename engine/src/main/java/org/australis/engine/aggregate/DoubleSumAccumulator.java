package org.australis.engine.aggregate;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.plan.AggregateCall;
import org.jspecify.annotations.Nullable;

/**
 * Exact sums of doubles. A group's sum is {@code high + low + overflow} without any rounding. The two doubles hold
 * about 100 bits, and a group has an overflow only for terms outside them and for non-finite values. Results are
 * rounded once, so they do not depend on the order of the terms. A sum of zero is 0.0, never -0.0.
 */
final class DoubleSumAccumulator implements SumAccumulator {
    /** The exported low part is an integer multiple of {@code ulp(high) / LOW_BITS_SCALE}. */
    private static final double LOW_BITS_SCALE = 0x1p63;
    /** Above this magnitude, an underflow in the correction of a quotient cannot change its rounding. */
    private static final double MIN_FAST_DIVIDEND = 1e-200;
    /** Exceeds the relative error of the two operations that compute the correction of a quotient. */
    private static final double CORRECTION_TOLERANCE = 0x1p-48;

    private static final int OVERFLOW_BYTES = 256;
    private static final long EXPONENT_MASK = 0x7FFL << 52;
    private static final int SHORT_SHIFT = Long.SIZE - Short.SIZE;

    /** The quick compiler has no intrinsic for {@link Long#reverse}. */
    private static final int[] REVERSED_BYTES =
            IntStream.range(0, 256).map(bits -> Integer.reverse(bits) >>> 24).toArray();

    /** The high part of a group is at {@code 2 * group}, and the low part follows it. */
    private double[] parts = {};

    private @Nullable Int2ObjectOpenHashMap<WideSum> overflows;

    @Override
    public void resize(int capacity) {
        parts = Arrays.copyOf(parts, 2 * capacity);
    }

    @Override
    public void addValues(GroupedRows input, Batch batch, int argument) {
        addTerms(input, batch.getDoubles(argument));
    }

    @Override
    public void updateSum(int group, Column values, int row, int sign) {
        double value = ((Column.Doubles) values).values()[row];
        if (Double.isFinite(value)) {
            addTerm(group, sign * value);
        } else {
            addOverflow(group, WideSum.ZERO.addTerm(value, sign));
        }
    }

    @Override
    public void mergeStates(GroupedRows input, Batch states, int firstColumn) {
        int[] rows = input.rows();
        int[] groups = input.groups();
        double[] highs = states.getDoubles(firstColumn);
        long[] lowBits = states.getLongs(firstColumn + 1);
        for (int index = 0; (index = mergeWithoutOverflow(input, highs, lowBits, index)) < input.count(); index++) {
            addTerm(groups[index], highs[rows[index]]);
            if (lowBits[rows[index]] != 0) {
                addTerm(groups[index], decodeLow(highs[rows[index]], lowBits[rows[index]]));
            }
        }
        Column.Bytes encoded = (Column.Bytes) states.getColumn(firstColumn + 2);
        if (encoded.offsets()[states.rowCount()] > 0) {
            for (int index = 0, count = input.count(); index < count; index++) {
                int row = rows[index];
                if (encoded.getLength(row) > 0) {
                    addOverflow(
                            groups[index],
                            WideSum.read(
                                    new WireReader(encoded.data(), encoded.offsets()[row], encoded.getLength(row))));
                }
            }
        }
    }

    @Override
    public List<Column> exportStates(int groupCount) {
        double[] highs = new double[groupCount];
        long[] lowBits = new long[groupCount];
        int[] offsets = new int[groupCount + 1];
        WireWriter writer = new WireWriter(0);
        for (int group = 0; group < groupCount; group++) {
            WideSum overflow = findOverflow(group);
            double high = parts[2 * group] + parts[2 * group + 1];
            double low = computeSumError(parts[2 * group], parts[2 * group + 1], high);
            long bits = encodeLow(high, low);
            if (decodeLow(high, bits) == low) {
                highs[group] = high;
                lowBits[group] = bits;
            } else {
                overflow = computeWideSum(group);
            }
            if (overflow != null) {
                overflow.write(writer);
            }
            offsets[group + 1] = writer.size();
        }
        return List.of(
                new Column.Doubles(highs, null),
                new Column.Longs(lowBits, null),
                new Column.Bytes(offsets, writer.toByteArray(), null));
    }

    @Override
    public boolean appendValue(AggregateCall call, int group, long valueCount, ColumnBuilder result) {
        long divisor = call.kind() == AggregateCall.Kind.AVG ? valueCount : 1;
        double value =
                findOverflow(group) == null ? dividePair(parts[2 * group], parts[2 * group + 1], divisor) : Double.NaN;
        result.appendDouble(
                Double.isNaN(value) ? computeWideSum(group).divideAndRound(BigInteger.valueOf(divisor)) : value);
        return true;
    }

    @Override
    public void copyFrom(Accumulator source) {
        DoubleSumAccumulator other = (DoubleSumAccumulator) source;
        parts = other.parts.clone();
        overflows = other.overflows == null ? null : other.overflows.clone();
    }

    @Override
    public int getMinBytesPerGroup() {
        return 2 * Double.BYTES;
    }

    @Override
    public long estimateBytes() {
        return (long) Double.BYTES * parts.length + (overflows == null ? 0 : (long) OVERFLOW_BYTES * overflows.size());
    }

    private void addTerms(GroupedRows input, double[] values) {
        for (int index = 0; (index = addWithoutOverflow(input, values, index)) < input.count(); index++) {
            addTerm(input.groups()[index], values[input.rows()[index]]);
        }
    }

    /** The common case of {@link #addTerm}, in a loop without calls. Returns the first index that needs more. */
    private int addWithoutOverflow(GroupedRows input, double[] values, int first) {
        int[] rows = input.rows();
        int[] groups = input.groups();
        int count = input.count();
        double[] sums = parts;
        for (int index = first; index < count; index++) {
            int offset = 2 * groups[index];
            double value = values[rows[index]];
            double high = sums[offset];
            double low = sums[offset + 1];
            double newHigh = high + value;
            double roundedValue = newHigh - high;
            double error = (high - (newHigh - roundedValue)) + (value - roundedValue);
            double newLow = low + error;
            // Subtracting the larger operand is exact, so both differences match only if the sum is exact.
            if (newLow - low != error || newLow - error != low) {
                return index;
            }
            sums[offset] = newHigh;
            sums[offset + 1] = newLow;
        }
        return count;
    }

    /** As {@link #addWithoutOverflow}, for exported sums. */
    private int mergeWithoutOverflow(GroupedRows input, double[] highs, long[] lowBits, int first) {
        int[] rows = input.rows();
        int[] groups = input.groups();
        int count = input.count();
        double[] sums = parts;
        for (int index = first; index < count; index++) {
            int offset = 2 * groups[index];
            double value = highs[rows[index]];
            double lowValue = decodeLow(value, lowBits[rows[index]]);
            double high = sums[offset];
            double low = sums[offset + 1];
            double newHigh = high + value;
            double error = computeSumError(high, value, newHigh);
            double lowTerm = error + lowValue;
            double newLow = low + lowTerm;
            if (lowTerm - error != lowValue
                    || lowTerm - lowValue != error
                    || newLow - low != lowTerm
                    || newLow - lowTerm != low) {
                return index;
            }
            sums[offset] = newHigh;
            sums[offset + 1] = newLow;
        }
        return count;
    }

    void addTerm(int group, double value) {
        double high = parts[2 * group];
        double low = parts[2 * group + 1];
        double newHigh = high + value;
        double error = computeSumError(high, value, newHigh);
        double newLow = low + error;
        double residual = computeSumError(low, error, newLow);
        if (residual != 0) {
            // A NaN residual means that the value is not finite, or that an intermediate result is not.
            addOverflow(group, WideSum.ZERO.addTerm(Double.isNaN(residual) ? value : residual, 1));
            if (Double.isNaN(residual)) {
                return;
            }
        }
        parts[2 * group] = newHigh;
        parts[2 * group + 1] = newLow;
    }

    /** Knuth's TwoSum: returns {@code left + right - sum} exactly, or NaN if anything is not finite. */
    private static double computeSumError(double left, double right, double sum) {
        double roundedRight = sum - left;
        return (left - (sum - roundedRight)) + (right - roundedRight);
    }

    /** Returns {@code (high + low) / divisor} correctly rounded, or NaN if double arithmetic cannot decide it. */
    private static double dividePair(double high, double low, long divisor) {
        double sum = high + low;
        double error = computeSumError(high, low, sum);
        double count = (double) divisor;
        double quotient = sum / count;
        if (divisor == 1 || error == 0) {
            return quotient;
        }
        double remainder = Math.fma(-quotient, count, sum);
        double excess = remainder + error;
        double correction = excess / count;
        boolean isExact = computeSumError(remainder, error, excess) == 0 && Math.fma(-correction, count, excess) == 0;
        boolean isDecided = Math.abs(sum) > MIN_FAST_DIVIDEND
                && quotient + correction * (1 - CORRECTION_TOLERANCE)
                        == quotient + correction * (1 + CORRECTION_TOLERANCE);
        return isExact || isDecided ? quotient + correction : Double.NaN;
    }

    /** The low part usually has a few significant bits. Reversing them yields a small integer, which packs tightly. */
    private static long encodeLow(double high, double low) {
        long fraction = (long) (low / computeUlp(high) * LOW_BITS_SCALE);
        return fraction << Short.SIZE == 0 ? reverseShort((int) (fraction >>> SHORT_SHIFT)) : Long.reverse(fraction);
    }

    private static double decodeLow(double high, long bits) {
        long fraction = bits >>> Short.SIZE == 0 ? (long) reverseShort((int) bits) << SHORT_SHIFT : Long.reverse(bits);
        return (double) fraction * (1 / LOW_BITS_SCALE) * computeUlp(high);
    }

    private static int reverseShort(int bits) {
        return REVERSED_BYTES[bits & 0xFF] << Byte.SIZE | REVERSED_BYTES[bits >> Byte.SIZE];
    }

    /** Equals {@link Math#ulp} from 2^-1022 on, and is small enough for the quick compiler to inline. A smaller sum has no low part. */
    private static double computeUlp(double value) {
        return Double.longBitsToDouble(Double.doubleToRawLongBits(value) & EXPONENT_MASK) * 0x1p-52;
    }

    WideSum computeWideSum(int group) {
        return Objects.requireNonNullElse(findOverflow(group), WideSum.ZERO)
                .addTerm(parts[2 * group], 1)
                .addTerm(parts[2 * group + 1], 1);
    }

    private @Nullable WideSum findOverflow(int group) {
        return overflows == null ? null : overflows.get(group);
    }

    void addOverflow(int group, WideSum term) {
        if (overflows == null) {
            overflows = new Int2ObjectOpenHashMap<>();
        }
        overflows.merge(group, term, WideSum::add);
    }
}
