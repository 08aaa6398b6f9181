package org.australis.engine.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.PhysicalType;
import org.australis.engine.operator.RandomRows;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.AggregateCall.Kind;
import org.junit.jupiter.api.Test;

class DoubleSumAccumulatorTest {
    private static final double MAX = Double.MAX_VALUE;

    @Test
    void cancellationLosesNothing() {
        assertResult(Kind.SUM, 1.0, 1e16, 1, -1e16);
        assertResult(Kind.SUM, 1e-300, 1e300, 1e100, 1, 1e-300, -1, -1e100, -1e300);
        assertResult(Kind.SUM, Double.MIN_VALUE, MAX, MAX, Double.MIN_VALUE, -MAX, -MAX);
    }

    @Test
    void tiesRoundToEvenUnlessALowerBitIsSet() {
        assertResult(Kind.SUM, 1.0, 1, 0x1p-53);
        assertResult(Kind.SUM, Math.nextUp(1.0), 1, 0x1p-53, Double.MIN_VALUE);
        assertResult(Kind.SUM, 1.0, 1, 0x1p-53, -Double.MIN_VALUE);
        assertResult(Kind.AVG, 2 * Double.MIN_VALUE, 3 * Double.MIN_VALUE, 0);
    }

    @Test
    void onlyTheFinalResultOverflows() {
        assertResult(Kind.SUM, Double.POSITIVE_INFINITY, MAX, MAX);
        assertResult(Kind.SUM, Double.POSITIVE_INFINITY, MAX, Math.ulp(MAX) / 4, Math.ulp(MAX) / 4);
        assertResult(Kind.SUM, MAX, MAX, MAX, -MAX);
        assertResult(Kind.AVG, MAX, MAX, MAX, MAX);
    }

    @Test
    void nonFiniteValuesFollowIeeeRules() {
        assertResult(Kind.SUM, Double.NEGATIVE_INFINITY, MAX, MAX, Double.NEGATIVE_INFINITY);
        assertResult(Kind.SUM, Double.NaN, Double.POSITIVE_INFINITY, 1, Double.NEGATIVE_INFINITY);
        assertResult(Kind.AVG, Double.NaN, 1, Double.NaN);
    }

    @Test
    void zeroIsPositive() {
        assertResult(Kind.SUM, 0.0, -0.0, -0.0);
        assertResult(Kind.AVG, 0.0, -MAX, -MAX, MAX, MAX);
    }

    @Test
    void randomSumsAndAveragesEqualBigDecimal() {
        List<ToDoubleFunction<SplittableRandom>> distributions = List.of(
                SplittableRandom::nextGaussian,
                random -> 6 + random.nextExponential(),
                random -> Math.scalb(random.nextGaussian(), random.nextInt(-70, 70)),
                random -> Math.scalb((double) random.nextInt(-3, 4), random.nextInt(-60, 60)),
                random -> Math.scalb(random.nextGaussian(), random.nextInt(-1074, -960)),
                random -> Math.scalb(random.nextGaussian(), random.nextInt(-720, -600)),
                random -> Math.scalb(random.nextDouble(-2, 2), random.nextInt(965, 1024)),
                random -> random.nextDouble(-1, 1) * MAX,
                random -> Double.longBitsToDouble(random.nextLong()));
        SplittableRandom random = new SplittableRandom(1);
        for (int trial = 0; trial < 9000; trial++) {
            ToDoubleFunction<SplittableRandom> distribution = distributions.get(trial % distributions.size());
            double[] values = new double[1 + random.nextInt(random.nextBoolean() ? 6 : 60)];
            Arrays.setAll(values, _ -> distribution.applyAsDouble(random));
            List<Double> boxed = Arrays.stream(values).boxed().toList();
            assertResult(Kind.SUM, ReferenceAggregates.divideDoubles(boxed, 1), values);
            assertResult(Kind.AVG, ReferenceAggregates.divideDoubles(boxed, values.length), values);
        }
    }

    /** Checks a direct sum, a merge of two exported partial sums, and a sum from which extra terms were removed. */
    private static void assertResult(Kind kind, double expected, double... values) {
        int half = values.length / 2;
        DoubleSumAccumulator merged = sumValues();
        for (double[] part : List.of(Arrays.copyOfRange(values, half, values.length), Arrays.copyOf(values, half))) {
            Column[] columns = sumValues(part).exportStates(1).toArray(Column[]::new);
            merged.mergeStates(
                    new GroupedRows(new int[1], new int[1], 1),
                    BatchCodec.decode(BatchCodec.encode(new Batch(1, new long[1], columns))),
                    0);
        }
        DoubleSumAccumulator subtracted = sumValues(values);
        Column extraTerms = new Column.Doubles(new double[] {1e200, Double.NaN, Double.NEGATIVE_INFINITY, 0.1}, null);
        for (int step = 0; step < 8; step++) {
            subtracted.updateSum(0, extraTerms, step % 4, step < 4 ? 1 : -1);
        }
        AggregateCall call = ReferenceAggregates.createCall(kind, RandomRows.DOUBLE, false, DataType.DOUBLE);
        for (DoubleSumAccumulator accumulator : List.of(sumValues(values), merged, subtracted)) {
            ColumnBuilder result = new ColumnBuilder(PhysicalType.DOUBLE, 1);
            assertThat(accumulator.appendResult(call, 0, values.length, result)).isZero();
            assertThat(Double.toHexString(((Column.Doubles) result.build()).values()[0]))
                    .as(() -> kind + " of " + Arrays.toString(values))
                    .isEqualTo(Double.toHexString(expected));
        }
    }

    private static DoubleSumAccumulator sumValues(double... values) {
        DoubleSumAccumulator accumulator = new DoubleSumAccumulator();
        accumulator.resize(1);
        Column[] columns = {new Column.Doubles(values, null)};
        accumulator.addValues(
                new GroupedRows(IntStream.range(0, values.length).toArray(), new int[values.length], values.length),
                new Batch(values.length, new long[values.length], columns),
                0);
        return accumulator;
    }
}
