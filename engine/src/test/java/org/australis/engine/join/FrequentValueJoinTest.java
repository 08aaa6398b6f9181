package org.australis.engine.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.engine.expression.TestExpressions.createCall;
import static org.australis.engine.expression.TestExpressions.createColumn;
import static org.australis.engine.expression.TestExpressions.createCondition;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.engine.operator.Operator;
import org.australis.engine.operator.OperatorHarness;
import org.australis.engine.operator.TestRow;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.JoinType;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.ScalarFunction;
import org.australis.engine.plan.TimeColumn;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Joins whose condition rejects equal values of a column, on rows that mostly have one value in it. */
class FrequentValueJoinTest {
    private static final Schema SCHEMA = Schema.of(
            new Field("ts", DataType.TIMESTAMP),
            new Field("cell", DataType.INT),
            new Field("site", DataType.INT.withNullable(true)),
            new Field("dm", DataType.DOUBLE),
            new Field("name", DataType.VARCHAR),
            new Field("other_site", DataType.INT));
    private static final Schema PAIR_SCHEMA = SCHEMA.append(SCHEMA.fields());
    private static final List<ScalarFunction> COMPARISONS = List.of(
            ScalarFunction.LESS, ScalarFunction.NOT_EQUAL, ScalarFunction.GREATER, ScalarFunction.LESS_OR_EQUAL);
    private static final List<Integer> SITES = Arrays.asList(null, 1, 2, 3);
    private static final List<Double> DM_VALUES = List.of(0.0, -0.0, Double.NaN, 1.0);

    /** The left and the right operand. The last pair compares different columns. */
    private static final int[][] OPERANDS = {{2, 8}, {8, 2}, {3, 9}, {4, 10}, {2, 11}};

    /** COALESCE hides the comparison from the operator. */
    @ParameterizedTest
    @EnumSource(JoinType.class)
    void resultEqualsThatOfUndividedChunks(JoinType type) {
        long outputRowCount = 0;
        for (int seed = 0; seed < 20; seed++) {
            Random random = new Random(seed);
            int[] operands = OPERANDS[seed % OPERANDS.length];
            Expression comparison = createCondition(
                    COMPARISONS.get(seed % COMPARISONS.size()),
                    createColumn(PAIR_SCHEMA, operands[0]),
                    createColumn(PAIR_SCHEMA, operands[1]));
            Expression hidden = createCall(ScalarFunction.COALESCE, DataType.BOOLEAN, comparison, false);
            List<Integer> keys = random.nextBoolean() ? List.of(1) : List.of();
            int rightPort = random.nextInt(2);
            Batch left = drawRows(random);
            Batch right = rightPort == 0 ? left : drawRows(random);
            Operator reference = IntervalJoinOperator.compile(createJoin(type, rightPort, keys, 1, hidden), null)
                    .get();
            List<Batch> expected = new ArrayList<>();
            reference.accept(0, left, expected::add);
            reference.accept(1, right, expected::add);
            reference.advance(Timestamps.END, expected::add);

            Batch actual = OperatorHarness.verifyContract(
                    IntervalJoinOperator.compile(createJoin(type, rightPort, keys, 1, comparison), null),
                    seed,
                    left,
                    right);

            OperatorHarness.assertSameRows(actual, Batch.concatenate(expected));
            outputRowCount += actual.rowCount();
        }
        assertThat(outputRowCount).isGreaterThan(1000);
    }

    /** All 400,000 rows of site 1 are in one interval, so testing each candidate would take minutes. */
    @ParameterizedTest
    @CsvSource({"INNER, 400000", "SEMI, 400000", "ANTI, 1", "LEFT, 400001"})
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void rowsOfOneValueAreNotCandidatesOfEachOther(JoinType type, long expectedRowCount) {
        int stepRowCount = 4000;
        int stepCount = 100;
        Operator join = IntervalJoinOperator.compile(
                        createJoin(
                                type,
                                1,
                                List.of(1),
                                Timestamps.SECOND,
                                createCondition(
                                        ScalarFunction.LESS,
                                        createColumn(PAIR_SCHEMA, 2),
                                        createColumn(PAIR_SCHEMA, 8))),
                        null)
                .get();
        AtomicLong rowCount = new AtomicLong();
        for (int step = 0; step <= stepCount; step++) {
            long time = step;
            int site = step < stepCount ? 1 : 2;
            Batch rows = TestRow.toBatch(
                    SCHEMA,
                    Collections.nCopies(
                            step < stepCount ? stepRowCount : 1, TestRow.of(time, time, 7, site, 0.0, "", 0)));
            join.accept(0, rows, _ -> {});
            join.accept(1, rows, _ -> {});
            join.advance(step < stepCount ? time + 1 : Timestamps.END, batch -> rowCount.addAndGet(batch.rowCount()));
        }
        assertThat(rowCount).hasValue(expectedRowCount);
    }

    private static PlanNode.IntervalJoin createJoin(
            JoinType type, int rightPort, List<Integer> keys, long tolerance, Expression condition) {
        TimeColumn time = new TimeColumn(0, 0);
        return new PlanNode.IntervalJoin(
                new PlanNode.Input(0, SCHEMA),
                new PlanNode.Input(rightPort, SCHEMA),
                type,
                keys,
                keys,
                time,
                time,
                -tolerance,
                tolerance,
                condition);
    }

    /** The frequent value changes with the time. */
    private static Batch drawRows(Random random) {
        int firstIndex = random.nextInt(4);
        return TestRow.toBatch(
                SCHEMA,
                Stream.generate(() -> {
                            long time = random.nextLong(120);
                            int index =
                                    random.nextInt(12) == 0 ? random.nextInt(4) : (firstIndex + (int) time / 70) % 4;
                            return TestRow.of(
                                    time,
                                    time,
                                    random.nextInt(8) == 0 ? random.nextInt(3) : 0,
                                    SITES.get(index),
                                    DM_VALUES.get(index),
                                    "x".repeat(index),
                                    random.nextInt(4));
                        })
                        .limit(400)
                        .toList());
    }
}
