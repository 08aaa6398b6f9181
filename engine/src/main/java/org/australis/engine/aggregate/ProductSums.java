package org.australis.engine.aggregate;

import java.util.stream.Stream;

/** An exact sum of products of doubles per group. A product has 106 bits, which would overflow one accumulator at every row. */
final class ProductSums {
    /** Between these magnitudes of the factors, a product is exactly the sum of two doubles. */
    private static final double MIN_FAST_MAGNITUDE = 1e-140;

    private static final double MAX_FAST_MAGNITUDE = 1e150;

    private final DoubleSumAccumulator highParts = new DoubleSumAccumulator();
    private final DoubleSumAccumulator lowParts = new DoubleSumAccumulator();

    /** Returns the accumulators that hold the state, in the order of its columns. */
    Stream<DoubleSumAccumulator> streamParts() {
        return Stream.of(highParts, lowParts);
    }

    /** Adds the product if {@code sign} is 1, and removes it if it is -1. It is ignored unless both factors are finite. */
    void updateSum(int group, double first, double second, int sign) {
        if (isFastFactor(first) && isFastFactor(second)) {
            double high = first * second;
            highParts.addTerm(group, sign * high);
            lowParts.addTerm(group, sign * Math.fma(first, second, -high));
        } else if (first != 0 && second != 0 && Double.isFinite(first) && Double.isFinite(second)) {
            highParts.addOverflow(group, WideSum.ZERO.addTerm(first, sign).multiplyBy(WideSum.ZERO.addTerm(second, 1)));
        }
    }

    /** Returns {@code count} times this sum, minus the product of the finite sums of its factors. */
    WideSum computeComoment(int group, long count, WideSum firstSum, WideSum secondSum) {
        return highParts
                .computeWideSum(group)
                .add(lowParts.computeWideSum(group))
                .multiplyBy(count)
                .add(firstSum.multiplyBy(secondSum).multiplyBy(-1));
    }

    private static boolean isFastFactor(double value) {
        return Math.abs(value) > MIN_FAST_MAGNITUDE && Math.abs(value) < MAX_FAST_MAGNITUDE;
    }
}
