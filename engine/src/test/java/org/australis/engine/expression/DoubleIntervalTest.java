package org.australis.engine.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.engine.expression.TestExpressions.createCondition;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.junit.jupiter.api.Test;

class DoubleIntervalTest {
    private static final double[] VALUES = {
        Double.NEGATIVE_INFINITY,
        -Double.MAX_VALUE,
        -1.5,
        -Double.MIN_VALUE,
        -0.0,
        0.0,
        Double.MIN_VALUE,
        Math.nextDown(1.5),
        1.5,
        Double.MAX_VALUE,
        Double.POSITIVE_INFINITY,
        Double.NaN,
        Double.longBitsToDouble(0x7FF0_0000_0000_0001L),
        Double.longBitsToDouble(0xFFF0_0000_0000_0001L),
        Double.longBitsToDouble(-1)
    };
    private static final Expression COLUMN = new Expression.ColumnReference(0, DataType.DOUBLE);

    @Test
    void indexedBlockSelectsWhatTheInterpreterDoes() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 12; round++) {
            double specialRate = round % 3 / 2.0;
            DoubleSupplier generator = () -> random.nextDouble() < specialRate
                    ? VALUES[random.nextInt(VALUES.length)]
                    : random.nextInt(-200, 200) / 4.0;
            double[] values = DoubleStream.generate(generator)
                    .limit(random.nextInt(400, 2_000))
                    .toArray();
            Column.Doubles column = new Column.Doubles(values, null);
            Batch batch = new Batch(values.length, new long[values.length], new Column[] {column});
            int from = random.nextInt(100);
            int[] rows = new int[values.length];
            IntervalIndex index = new IntervalIndex(values, from, values.length);
            for (int query = 0; query < 2 * IntervalIndex.MIN_SCAN_COUNT; query++) {
                double low = generator.getAsDouble();
                Expression predicate = createCondition(
                        ScalarFunction.AND,
                        createCondition(ScalarFunction.GREATER_OR_EQUAL, COLUMN, low),
                        createCondition(ScalarFunction.LESS_OR_EQUAL, COLUMN, low + random.nextInt(8)));
                int[] expectedRows = IntStream.range(from, values.length)
                        .filter(row -> Objects.equals(
                                ReferenceInterpreter.evaluateExpression(predicate, List.of(values[row])), true))
                        .toArray();
                AdaptiveFilter filter =
                        CompiledCondition.compilePredicate(predicate).createFilter(new ErrorCounter());
                // The first scan measures the pass rate.
                for (int scan = 0; scan < 4; scan++) {
                    assertThat(Arrays.copyOf(rows, filter.selectRows(batch, from, values.length, rows)))
                            .as("%s", predicate)
                            .isEqualTo(expectedRows);
                }
            }
            for (double value : values) {
                long rank = DoubleInterval.computeRank(value);
                int[] candidates = Arrays.copyOf(rows, index.findCandidates(new DoubleInterval(0, rank, rank), rows));
                assertThat(IntStream.range(from, values.length)
                                .allMatch(row -> DoubleInterval.computeRank(values[row]) != rank
                                        || Arrays.binarySearch(candidates, row) >= 0))
                        .isTrue();
            }
        }
    }

    @Test
    void everyPairOfBoundsSelectsWhatTheInterpreterDoes() {
        List<Expression> thresholds = Stream.of(
                        ScalarFunction.LESS,
                        ScalarFunction.LESS_OR_EQUAL,
                        ScalarFunction.GREATER,
                        ScalarFunction.GREATER_OR_EQUAL)
                .flatMap(function -> Arrays.stream(VALUES).mapToObj(bound -> createCondition(function, COLUMN, bound)))
                .toList();
        for (Expression first : thresholds) {
            for (Expression second : thresholds) {
                Expression predicate = createCondition(ScalarFunction.AND, first, second);
                Batch batch = new Batch(
                        VALUES.length, new long[VALUES.length], new Column[] {new Column.Doubles(VALUES, null)});
                int[] rows = new int[VALUES.length];

                int count = CompiledCondition.compilePredicate(predicate)
                        .createFilter(new ErrorCounter())
                        .selectRows(batch, 0, VALUES.length, rows);

                assertThat(Arrays.copyOf(rows, count))
                        .as("%s", predicate)
                        .isEqualTo(IntStream.range(0, VALUES.length)
                                .filter(row -> Objects.equals(
                                        ReferenceInterpreter.evaluateExpression(predicate, List.of(VALUES[row])), true))
                                .toArray());
            }
        }
    }
}
