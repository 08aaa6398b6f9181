package org.australis.engine.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.engine.expression.TestExpressions.createCondition;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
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
