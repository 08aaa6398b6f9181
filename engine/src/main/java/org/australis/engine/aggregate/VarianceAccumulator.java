package org.australis.engine.aggregate;

import java.math.BigInteger;
import java.util.List;
import java.util.stream.Stream;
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
    private static final int COLUMNS_PER_SUM = 3;

    private final DoubleSumAccumulator sums = new DoubleSumAccumulator();

    private final ProductSums squares = new ProductSums();
    private final List<DoubleSumAccumulator> parts =
            Stream.concat(Stream.of(sums), squares.streamParts()).toList();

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
        return parts.size() * sums.getMinBytesPerGroup();
    }

    @Override
    public long estimateBytes() {
        long total = 0;
        for (DoubleSumAccumulator part : parts) {
            total += part.estimateBytes();
        }
        return total;
    }

    private double computeVariance(int group, long valueCount, long degreesOfFreedom) {
        WideSum sum = sums.computeWideSum(group);
        if (!sum.isFinite()) {
            return Double.NaN;
        }
        return squares.computeComoment(group, valueCount, sum, sum)
                .divideAndRound(BigInteger.valueOf(valueCount).multiply(BigInteger.valueOf(degreesOfFreedom)));
    }

    private void updateSquares(int group, double value, int sign) {
        squares.updateSum(group, value, value, sign);
    }
}
