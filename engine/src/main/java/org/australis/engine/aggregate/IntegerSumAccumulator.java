package org.australis.engine.aggregate;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.PhysicalType;
import org.australis.engine.plan.AggregateCall;

/**
 * Exact sums of integers and unscaled decimals, as {@code sum + carry * 2^64} with a signed {@code sum}. Only the final
 * result is checked against its type, so an intermediate overflow has no effect.
 */
final class IntegerSumAccumulator implements SumAccumulator {
    private static final long MAX_EXACT_DOUBLE = 1L << Double.PRECISION;

    private long[] sums = {};
    private long[] carries = {};

    @Override
    public void resize(int capacity) {
        sums = Arrays.copyOf(sums, capacity);
        carries = Arrays.copyOf(carries, capacity);
    }

    @Override
    public void addValues(GroupedRows input, Batch batch, int argument) {
        int[] rows = input.rows();
        int[] groups = input.groups();
        if (batch.getColumn(argument) instanceof Column.Ints ints) {
            for (int index = 0, count = input.count(); index < count; index++) {
                addTerm(groups[index], ints.values()[rows[index]]);
            }
        } else {
            long[] values = batch.getLongs(argument);
            for (int index = 0, count = input.count(); index < count; index++) {
                addTerm(groups[index], values[rows[index]]);
            }
        }
    }

    @Override
    public void updateSum(int group, Column values, int row, int sign) {
        long value = values instanceof Column.Ints ints ? ints.values()[row] : ((Column.Longs) values).values()[row];
        if (sign > 0) {
            addTerm(group, value);
        } else {
            // Two steps, because Long.MIN_VALUE has no negation.
            addTerm(group, ~value);
            addTerm(group, 1);
        }
    }

    @Override
    public void mergeStates(GroupedRows input, Batch states, int firstColumn) {
        addValues(input, states, firstColumn);
        long[] otherCarries = states.getLongs(firstColumn + 1);
        for (int index = 0, count = input.count(); index < count; index++) {
            carries[input.groups()[index]] += otherCarries[input.rows()[index]];
        }
    }

    @Override
    public List<Column> exportStates(int groupCount) {
        return List.of(
                new Column.Longs(Arrays.copyOf(sums, groupCount), null),
                new Column.Longs(Arrays.copyOf(carries, groupCount), null));
    }

    /** A DOUBLE result is rounded to nearest, a DECIMAL one half away from zero, and any other toward zero. */
    @Override
    public boolean appendValue(AggregateCall call, int group, long valueCount, ColumnBuilder result) {
        long divisor = call.kind() == AggregateCall.Kind.AVG ? valueCount : 1;
        DataType type = call.result().type();
        int scale = call.argumentType().scale();
        long sum = sums[group];
        boolean fitsLong = carries[group] == 0;
        if (type.kind() == DataType.Kind.DOUBLE) {
            result.appendDouble(
                    fitsLong && scale == 0 && sum > -MAX_EXACT_DOUBLE && sum < MAX_EXACT_DOUBLE
                            ? (double) sum / (double) divisor
                            : WideSum.of(computeTotal(group))
                                    .divideAndRound(BigInteger.TEN.pow(scale).multiply(BigInteger.valueOf(divisor))));
            return true;
        }
        if (type.isWideDecimal()) {
            return WideDecimalSumAccumulator.appendIfInRange(computeTotal(group), type, result);
        }
        boolean isDecimal = type.kind() == DataType.Kind.DECIMAL;
        if (fitsLong && scale == type.scale() && (divisor == 1 || !isDecimal)) {
            return appendIfInRange(sum / divisor, type, result);
        }
        BigInteger value = new BigDecimal(computeTotal(group), scale)
                .divide(BigDecimal.valueOf(divisor), type.scale(), isDecimal ? RoundingMode.HALF_UP : RoundingMode.DOWN)
                .unscaledValue();
        return value.bitLength() < Long.SIZE && appendIfInRange(value.longValue(), type, result);
    }

    @Override
    public void copyFrom(Accumulator source) {
        IntegerSumAccumulator other = (IntegerSumAccumulator) source;
        sums = other.sums.clone();
        carries = other.carries.clone();
    }

    @Override
    public int getMinBytesPerGroup() {
        return 2 * Long.BYTES;
    }

    @Override
    public long estimateBytes() {
        return 2L * Long.BYTES * sums.length;
    }

    private void addTerm(int group, long value) {
        long previous = sums[group];
        long sum = previous + value;
        sums[group] = sum;
        if (((previous ^ sum) & (value ^ sum)) < 0) {
            carries[group] += Long.signum(value);
        }
    }

    private BigInteger computeTotal(int group) {
        return BigInteger.valueOf(carries[group]).shiftLeft(Long.SIZE).add(BigInteger.valueOf(sums[group]));
    }

    private static boolean appendIfInRange(long value, DataType type, ColumnBuilder result) {
        if (type.physicalType() == PhysicalType.INT) {
            if (value != (int) value) {
                return false;
            }
            result.appendInt((int) value);
            return true;
        }
        if (type.kind() == DataType.Kind.DECIMAL) {
            long limit = Math.powExact(10L, type.precision());
            if (value <= -limit || value >= limit) {
                return false;
            }
        }
        result.appendLong(value);
        return true;
    }
}
