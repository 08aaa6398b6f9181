package org.australis.engine.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.engine.expression.TestExpressions.createCall;
import static org.australis.engine.expression.TestExpressions.createCondition;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.DataType;
import org.australis.core.schema.PhysicalType;
import org.australis.core.schema.Schema;
import org.australis.core.value.Values;
import org.australis.engine.Projection;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.junit.jupiter.api.Test;

class GeneratedCodeTest {
    private static final Schema SCHEMA = RandomExpressions.SCHEMA;
    private static final Expression INT_COLUMN = TestExpressions.createColumn(SCHEMA, 0);
    private static final Expression DOUBLE_COLUMN = TestExpressions.createColumn(SCHEMA, 2);

    @Test
    void projectionsEqualTheReferenceInterpreter() {
        for (int seed = 0; seed < 3000; seed++) {
            RandomExpressions random = new RandomExpressions(seed);
            Expression expression = random.drawExpression(random.drawType(), 1 + seed % 3);
            Batch batch = random.drawBatch(40, seed % 2 == 0);
            Column result =
                    new CompiledProjection(expression).evaluate(batch.columns(), batch.rowCount(), new ErrorCounter());
            for (int row = 0; row < batch.rowCount(); row++) {
                List<Object> values = readRow(batch, row);
                assertThat(ReferenceInterpreter.normalizeValue(Values.readObject(result, row, expression.type())))
                        .as("seed %d: %s on %s", seed, expression, values)
                        .isEqualTo(ReferenceInterpreter.evaluateExpression(expression, values));
            }
        }
    }

    /** The repetitions make the filter reorder its conjuncts and switch to branch-free loops. */
    @Test
    void filtersEqualTheReferenceInterpreterWhileTheyAdapt() {
        for (int seed = 0; seed < 1000; seed++) {
            RandomExpressions random = new RandomExpressions(seed);
            Expression predicate = drawPredicate(random, seed);
            Batch batch = random.drawBatch(100, seed % 2 == 0);
            int[] expected = IntStream.range(3, batch.rowCount())
                    .filter(row -> Objects.equals(
                            ReferenceInterpreter.evaluateExpression(predicate, readRow(batch, row)), true))
                    .toArray();
            AdaptiveFilter filter =
                    CompiledCondition.compilePredicate(predicate).createFilter(new ErrorCounter());
            for (int repetition = 0; repetition < 15; repetition++) {
                int[] rows = new int[batch.rowCount() - 3];
                int count = filter.selectRows(batch, 3, batch.rowCount(), rows);
                assertThat(Arrays.copyOf(rows, count))
                        .as("seed %d: %s", seed, predicate)
                        .isEqualTo(expected);
            }
        }
    }

    @Test
    void joinConditionsEqualTheReferenceInterpreter() {
        int leftColumnCount = SCHEMA.size() / 2;
        for (int seed = 0; seed < 500; seed++) {
            RandomExpressions random = new RandomExpressions(seed);
            Expression condition = drawPredicate(random, seed);
            Batch left = random.drawBatch(20, seed % 2 == 0);
            Batch right = random.drawBatch(20, seed % 3 == 0);
            int[] expected = IntStream.range(0, 400)
                    .filter(pair -> {
                        List<Object> values =
                                new ArrayList<>(readRow(left, pair / 20).subList(0, leftColumnCount));
                        values.addAll(readRow(right, pair % 20));
                        return Objects.equals(ReferenceInterpreter.evaluateExpression(condition, values), true);
                    })
                    .toArray();
            AdaptiveFilter filter = CompiledCondition.compileJoinCondition(List.of(condition), leftColumnCount)
                    .createFilter(new ErrorCounter());
            for (int repetition = 0; repetition < 4; repetition++) {
                RowPairs pairs = RowPairs.allocate(400);
                Arrays.setAll(pairs.leftRows(), pair -> pair / 20);
                Arrays.setAll(pairs.rightRows(), pair -> pair % 20);
                int[] actual = new int[filter.selectPairs(left, right, pairs, 400)];
                Arrays.setAll(actual, index -> 20 * pairs.leftRows()[index] + pairs.rightRows()[index]);
                assertThat(actual).as("seed %d: %s", seed, condition).isEqualTo(expected);
            }
        }
    }

    @Test
    void expressionsThatDifferInConstantsAndColumnsShareOneClass() {
        Expression otherColumn = TestExpressions.createColumn(SCHEMA, 9);
        assertThat(getKernel(createCondition(ScalarFunction.GREATER, DOUBLE_COLUMN, 8.5)))
                .isSameAs(getKernel(createCondition(ScalarFunction.GREATER, otherColumn, 20)))
                .isNotSameAs(getKernel(createCondition(ScalarFunction.LESS, otherColumn, 20)));
        assertThat(getKernel(createCondition(ScalarFunction.IN, INT_COLUMN, 1, 2)))
                .isSameAs(getKernel(createCondition(ScalarFunction.IN, INT_COLUMN, 5, 7, 9, 11)));
    }

    /** A projection has no declination band, so it is the reference. The operands include NULL, NaN and infinities. */
    @Test
    void declinationBandDoesNotChangeTheSelectedRows() {
        int selectedCount = 0;
        for (int seed = 0; seed < 200; seed++) {
            RandomExpressions random = new RandomExpressions(seed);
            Supplier<Expression> operand = () -> random.drawExpression(DataType.DOUBLE, 0);
            Expression separation = createCall(
                    ScalarFunction.ANGULAR_SEPARATION,
                    DataType.DOUBLE,
                    operand.get(),
                    operand.get(),
                    operand.get(),
                    operand.get());
            Expression predicate = seed % 2 == 0
                    ? createCondition(ScalarFunction.LESS_OR_EQUAL, separation, operand.get())
                    : createCondition(ScalarFunction.GREATER, operand.get(), separation);
            Batch batch = random.drawBatch(200, true);
            int[] results = Projection.compile(List.of(predicate))
                    .evaluate(batch)
                    .batch()
                    .getInts(0);
            int[] rows = new int[200];
            int count = CompiledCondition.compilePredicate(predicate)
                    .createFilter(new ErrorCounter())
                    .selectRows(batch, 0, 200, rows);
            assertThat(Arrays.copyOf(rows, count))
                    .as("seed %d: %s", seed, predicate)
                    .isEqualTo(IntStream.range(0, 200)
                            .filter(row -> results[row] != 0)
                            .toArray());
            selectedCount += count;
        }
        assertThat(selectedCount).isGreaterThan(1000);
    }

    @Test
    void guardedDivisionCountsNoError() {
        Expression predicate = createCondition(
                ScalarFunction.AND,
                createCondition(ScalarFunction.NOT_EQUAL, INT_COLUMN, 0),
                createCondition(
                        ScalarFunction.EQUAL, createCall(ScalarFunction.DIVIDE, DataType.INT, 10, INT_COLUMN), 5));
        ErrorCounter errors = new ErrorCounter();
        AdaptiveFilter filter = CompiledCondition.compilePredicate(predicate).createFilter(errors);
        Batch batch = new RandomExpressions(1).drawBatch(5000, false);
        for (int repetition = 0; repetition < 10; repetition++) {
            assertThat(filter.selectRows(batch, 0, 5000, new int[5000])).isPositive();
        }
        assertThat(errors.getCount()).isZero();
    }

    @Test
    void largestAllowedExpressionCompilesAndALargerOneIsRefused() {
        Batch batch = new RandomExpressions(1).drawBatch(50, true);
        Column result =
                new CompiledProjection(createLongCoalesce(399)).evaluate(batch.columns(), 50, new ErrorCounter());
        for (int row = 0; row < 50; row++) {
            assertThat(Values.readObject(result, row, DataType.DOUBLE))
                    .isEqualTo(ReferenceInterpreter.evaluateExpression(createLongCoalesce(399), readRow(batch, row)));
        }
        assertThatThrownBy(() -> new CompiledProjection(createLongCoalesce(400)))
                .isInstanceOf(AustralisException.class)
                .hasMessageContaining("the limit is 1200");
    }

    private static Expression createLongCoalesce(int argumentCount) {
        Expression quotient = createCall(ScalarFunction.DIVIDE, DataType.DOUBLE, 1.0, DOUBLE_COLUMN);
        return createCall(
                ScalarFunction.COALESCE,
                DataType.DOUBLE,
                Collections.nCopies(argumentCount, quotient).toArray());
    }

    private static Expression drawPredicate(RandomExpressions random, int seed) {
        Expression first = random.drawExpression(DataType.BOOLEAN, 1 + seed % 3);
        return seed % 5 < 2
                ? first
                : createCondition(ScalarFunction.AND, first, random.drawExpression(DataType.BOOLEAN, 1));
    }

    private static Kernel getKernel(Expression predicate) {
        Term term = new ExpressionLowering(Integer.MAX_VALUE)
                .lowerExpression(predicate)
                .term();
        return new BoundTerm(term, PhysicalType.INT, Kernel.Loop.RANGE).getKernel(Kernel.Loop.RANGE, false, false);
    }

    private static List<Object> readRow(Batch batch, int row) {
        List<Object> values = new ArrayList<>();
        for (int index = 0; index < SCHEMA.size(); index++) {
            values.add(Values.readObject(batch.getColumn(index), row, SCHEMA.getType(index)));
        }
        return values;
    }
}
