package org.australis.engine.aggregate;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.PhysicalType;
import org.australis.core.value.Values;
import org.australis.core.value.WideDecimals;
import org.australis.engine.plan.AggregateCall;

/** Exact sums of decimals with more than 18 digits. A group's exported state is its unscaled sum, in two's complement. */
final class WideDecimalSumAccumulator implements SumAccumulator {
    /** A reference, a BigInteger and its array. */
    private static final int BYTES_PER_GROUP = 88;

    private BigInteger[] sums = {};

    /** Appends {@code unscaled} as a value of a wide DECIMAL {@code type}, or returns false if it has too many digits. */
    static boolean appendIfInRange(BigInteger unscaled, DataType type, ColumnBuilder result) {
        BigDecimal value = new BigDecimal(unscaled, type.scale());
        if (value.precision() > type.precision()) {
            return false;
        }
        Values.appendConverted(result, value);
        return true;
    }

    @Override
    public void resize(int capacity) {
        int previousCapacity = sums.length;
        sums = Arrays.copyOf(sums, capacity);
        Arrays.fill(sums, previousCapacity, capacity, BigInteger.ZERO);
    }

    @Override
    public void addValues(GroupedRows input, Batch batch, int argument) {
        for (int index = 0; index < input.count(); index++) {
            updateSum(input.groups()[index], batch.getColumn(argument), input.rows()[index], 1);
        }
    }

    @Override
    public void updateSum(int group, Column values, int row, int sign) {
        if (!values.isNull(row)) {
            BigInteger value = WideDecimals.readUnscaled((Column.Bytes) values, row);
            sums[group] = sign > 0 ? sums[group].add(value) : sums[group].subtract(value);
        }
    }

    @Override
    public void mergeStates(GroupedRows input, Batch states, int firstColumn) {
        Column.Bytes encoded = (Column.Bytes) states.getColumn(firstColumn);
        for (int index = 0; index < input.count(); index++) {
            int row = input.rows()[index];
            int group = input.groups()[index];
            sums[group] =
                    sums[group].add(new BigInteger(encoded.data(), encoded.offsets()[row], encoded.getLength(row)));
        }
    }

    @Override
    public List<Column> exportStates(int groupCount) {
        ColumnBuilder states = new ColumnBuilder(PhysicalType.BYTES, groupCount);
        for (int group = 0; group < groupCount; group++) {
            Values.appendConverted(states, sums[group].toByteArray());
        }
        return List.of(states.build());
    }

    /** A mean is a DOUBLE, rounded to nearest. A sum has the scale of the argument. */
    @Override
    public boolean appendValue(AggregateCall call, int group, long valueCount, ColumnBuilder result) {
        if (call.kind() == AggregateCall.Kind.SUM) {
            return appendIfInRange(sums[group], call.result().type(), result);
        }
        BigInteger divisor = BigInteger.TEN.pow(call.argumentType().scale()).multiply(BigInteger.valueOf(valueCount));
        result.appendDouble(WideSum.of(sums[group]).divideAndRound(divisor));
        return true;
    }

    @Override
    public void copyFrom(Accumulator source) {
        WideDecimalSumAccumulator other = (WideDecimalSumAccumulator) source;
        sums = other.sums.clone();
    }

    @Override
    public int getMinBytesPerGroup() {
        return BYTES_PER_GROUP;
    }

    @Override
    public long estimateBytes() {
        return (long) BYTES_PER_GROUP * sums.length;
    }
}
