package org.australis.engine.aggregate;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.engine.plan.AggregateCall;
import org.jspecify.annotations.Nullable;

/**
 * The count and the exact sums of y, x, y * y, x * x and x * y, over the rows in which neither is NULL. A result is computed from them
 * without cancellation, so it depends on neither the order nor the partitioning of the rows.
 */
final class CovarianceAccumulator implements InvertibleAccumulator {
    private static final int COLUMNS_PER_SUM = 3;

    private final int xColumn;
    private long[] counts = {};
    private final DoubleSumAccumulator ySums = new DoubleSumAccumulator();
    private final DoubleSumAccumulator xSums = new DoubleSumAccumulator();
    private final ProductSums ySquares = new ProductSums();
    private final ProductSums xSquares = new ProductSums();
    private final ProductSums products = new ProductSums();
    private final List<DoubleSumAccumulator> parts = Stream.concat(
                    Stream.of(ySums, xSums),
                    Stream.of(ySquares, xSquares, products).flatMap(ProductSums::streamParts))
            .toList();

    CovarianceAccumulator(int xColumn) {
        this.xColumn = xColumn;
    }

    @Override
    public void resize(int capacity) {
        counts = Arrays.copyOf(counts, capacity);
        parts.forEach(part -> part.resize(capacity));
    }

    @Override
    public void addValues(GroupedRows input, Batch batch, int argument) {
        for (int index = 0; index < input.count(); index++) {
            updateRow(input.groups()[index], batch, input.rows()[index], argument, 1);
        }
    }

    @Override
    public void updateRow(int group, Batch batch, int row, int argument, int sign) {
        if (!batch.getColumn(argument).isNull(row) && !batch.getColumn(xColumn).isNull(row)) {
            double y = batch.getDoubles(argument)[row];
            double x = batch.getDoubles(xColumn)[row];
            counts[group] += sign;
            ySums.updateSum(group, batch.getColumn(argument), row, sign);
            xSums.updateSum(group, batch.getColumn(xColumn), row, sign);
            ySquares.updateSum(group, y, y, sign);
            xSquares.updateSum(group, x, x, sign);
            products.updateSum(group, x, y, sign);
        }
    }

    @Override
    public void mergeStates(GroupedRows input, Batch states, int firstColumn) {
        for (int index = 0; index < input.count(); index++) {
            counts[input.groups()[index]] += states.getLongs(firstColumn)[input.rows()[index]];
        }
        for (int index = 0; index < parts.size(); index++) {
            parts.get(index).mergeStates(input, states, firstColumn + 1 + index * COLUMNS_PER_SUM);
        }
    }

    @Override
    public List<Column> exportStates(int groupCount) {
        List<Column> columns = new ArrayList<>(List.of(new Column.Longs(Arrays.copyOf(counts, groupCount), null)));
        parts.forEach(part -> columns.addAll(part.exportStates(groupCount)));
        return columns;
    }

    @Override
    public void appendResult(AggregateCall call, int group, ColumnBuilder result) {
        Double value = computeResult(call.kind(), group);
        if (value == null) {
            result.appendNull();
        } else {
            result.appendDouble(value);
        }
    }

    private @Nullable Double computeResult(AggregateCall.Kind kind, int group) {
        long count = counts[group];
        long degreesOfFreedom = kind == AggregateCall.Kind.COVAR_SAMP ? count - 1 : count;
        if (degreesOfFreedom <= 0) {
            return null;
        }
        WideSum ySum = ySums.computeWideSum(group);
        WideSum xSum = xSums.computeWideSum(group);
        if (!ySum.isFinite() || !xSum.isFinite()) {
            return Double.NaN;
        }
        WideSum comoment = products.computeComoment(group, count, xSum, ySum);
        if (kind == AggregateCall.Kind.COVAR_POP || kind == AggregateCall.Kind.COVAR_SAMP) {
            return comoment.divideAndRound(BigInteger.valueOf(count).multiply(BigInteger.valueOf(degreesOfFreedom)));
        }
        WideSum xMoment = xSquares.computeComoment(group, count, xSum, xSum);
        if (xMoment.mantissa().signum() == 0) {
            return null;
        }
        if (kind == AggregateCall.Kind.REGR_SLOPE) {
            return comoment.divideAndRound(xMoment);
        }
        if (kind == AggregateCall.Kind.REGR_INTERCEPT) {
            return ySum.multiplyBy(xMoment)
                    .add(xSum.multiplyBy(comoment).multiplyBy(-1))
                    .divideAndRound(xMoment.multiplyBy(count));
        }
        WideSum yMoment = ySquares.computeComoment(group, count, ySum, ySum);
        if (yMoment.mantissa().signum() == 0) {
            return kind == AggregateCall.Kind.REGR_R2 ? 1.0 : null;
        }
        double square = comoment.multiplyBy(comoment).divideAndRound(xMoment.multiplyBy(yMoment));
        return kind == AggregateCall.Kind.REGR_R2 ? square : comoment.mantissa().signum() * Math.sqrt(square);
    }

    @Override
    public void copyFrom(Accumulator source) {
        CovarianceAccumulator other = (CovarianceAccumulator) source;
        counts = other.counts.clone();
        for (int index = 0; index < parts.size(); index++) {
            parts.get(index).copyFrom(other.parts.get(index));
        }
    }

    @Override
    public int getMinBytesPerGroup() {
        return Long.BYTES + parts.size() * ySums.getMinBytesPerGroup();
    }

    @Override
    public long estimateBytes() {
        long total = (long) Long.BYTES * counts.length;
        for (DoubleSumAccumulator part : parts) {
            total += part.estimateBytes();
        }
        return total;
    }
}
