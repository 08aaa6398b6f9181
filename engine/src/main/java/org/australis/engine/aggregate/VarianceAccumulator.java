package org.australis.engine.aggregate;

import java.math.BigInteger;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.AggregateCall.Kind;

/**
 * The exact sum and the exact sum of squares of doubles. A variance is computed from them without cancellation and is
 * rounded once, so it depends on neither the order nor the partitioning of the rows.
 */
final class VarianceAccumulator implements SumAccumulator {
    /** Between these magnitudes, a square is exactly the sum of two doubles. */
    private static final double MIN_FAST_MAGNITUDE = 1e-140;

    private static final double MAX_FAST_MAGNITUDE = 1e150;
    private static final int COLUMNS_PER_SUM = 3;

    private final DoubleSumAccumulator sums = new DoubleSumAccumulator();

    /** A square has 106 bits, which would overflow one accumulator at every row. */
    private final DoubleSumAccumulator highSquares = new DoubleSumAccumulator();

    private final DoubleSumAccumulator lowSquares = new DoubleSumAccumulator();
    private final List<DoubleSumAccumulator> parts = List.of(sums, highSquares, lowSquares);

    @Override
    public void resize(int capacity) {
        parts.forEach(part -> part.resize(capacity));
    }

    @Override
    public void addValues(GroupedRows input, Batch batch, int argument) {
        sums.addValues(input, batch, argument);
        double[] values = batch.getDoubles(argument);
        for (int index = 0; index < input.count(); index++) {
            updateSquares(input.groups()[index], values[input.rows()[index]], 1);
        }
    }

    @Override
    public void updateSum(int group, Column values, int row, int sign) {
        sums.updateSum(group, values, row, sign);
        updateSquares(group, ((Column.Doubles) values).values()[row], sign);
    }

    @Override
    public void mergeStates(GroupedRows input, Batch states, int firstColumn) {
        for (int index = 0; index < parts.size(); index++) {
            parts.get(index).mergeStates(input, states, firstColumn + index * COLUMNS_PER_SUM);
        }
    }

    @Override
    public List<Column> exportStates(int groupCount) {
        return parts.stream()
                .flatMap(part -> part.exportStates(groupCount).stream())
                .toList();
    }

    @Override
    public boolean appendValue(AggregateCall call, int group, long valueCount, ColumnBuilder result) {
        Kind kind = call.kind();
        long degreesOfFreedom = kind == Kind.VAR_SAMP || kind == Kind.STDDEV_SAMP ? valueCount - 1 : valueCount;
        if (degreesOfFreedom == 0) {
            result.appendNull();
        } else {
            double variance = computeVariance(group, valueCount, degreesOfFreedom);
            result.appendDouble(kind == Kind.VAR_POP || kind == Kind.VAR_SAMP ? variance : Math.sqrt(variance));
        }
        return true;
    }

    @Override
    public void copyFrom(Accumulator source) {
        VarianceAccumulator other = (VarianceAccumulator) source;
        for (int index = 0; index < parts.size(); index++) {
            parts.get(index).copyFrom(other.parts.get(index));
        }
    }

    @Override
    public int getMinBytesPerGroup() {
        return sums.getMinBytesPerGroup() + highSquares.getMinBytesPerGroup() + lowSquares.getMinBytesPerGroup();
    }

    @Override
    public long estimateBytes() {
        return sums.estimateBytes() + highSquares.estimateBytes() + lowSquares.estimateBytes();
    }

    private double computeVariance(int group, long valueCount, long degreesOfFreedom) {
        WideSum sum = sums.computeWideSum(group);
        if (!sum.isFinite()) {
            return Double.NaN;
        }
        return highSquares
                .computeWideSum(group)
                .add(lowSquares.computeWideSum(group))
                .multiplyBy(valueCount)
                .add(sum.computeSquare().multiplyBy(-1))
                .divideAndRound(BigInteger.valueOf(valueCount).multiply(BigInteger.valueOf(degreesOfFreedom)));
    }

    private void updateSquares(int group, double value, int sign) {
        if (Math.abs(value) > MIN_FAST_MAGNITUDE && Math.abs(value) < MAX_FAST_MAGNITUDE) {
            double high = value * value;
            highSquares.addTerm(group, sign * high);
            lowSquares.addTerm(group, sign * Math.fma(value, value, -high));
        } else if (value != 0 && Double.isFinite(value)) {
            highSquares.addOverflow(
                    group, WideSum.ZERO.addTerm(value, 1).computeSquare().multiplyBy(sign));
        }
    }
}
