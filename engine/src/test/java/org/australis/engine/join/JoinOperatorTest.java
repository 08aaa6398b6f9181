package org.australis.engine.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.engine.expression.TestExpressions.createCall;
import static org.australis.engine.expression.TestExpressions.createColumn;
import static org.australis.engine.expression.TestExpressions.createCondition;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowOrder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.engine.operator.OperatorHarness;
import org.australis.engine.operator.RandomRows;
import org.australis.engine.operator.TestRow;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.JoinType;
import org.australis.engine.plan.PairLimit;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.ScalarFunction;
import org.australis.engine.plan.TimeColumn;
import org.australis.engine.state.BatchChunks;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the join operators with nested loops over random rows. */
class JoinOperatorTest {
    private static final Schema SCHEMA = Schema.of(
            new Field("ts", DataType.TIMESTAMP),
            new Field("cell", DataType.INT.withNullable(true)),
            new Field("dm", DataType.DOUBLE.withNullable(true)),
            new Field("name", DataType.VARCHAR));
    private static final Schema PAIR_SCHEMA = SCHEMA.append(SCHEMA.fields());
    private static final List<List<Integer>> KEY_LISTS = List.of(List.of(), List.of(1), List.of(2), List.of(1, 3));
    private static final List<Double> DM_VALUES = Arrays.asList(0.0, -0.0, 1.0, 2.0, 3.0, 4.0, Double.NaN, null);

    /** {@code left.dm + 1 > right.dm AND left.cell <= right.cell}. */
    private static final Expression CONDITION = createCondition(
            ScalarFunction.AND,
            createCondition(
                    ScalarFunction.GREATER,
                    createCall(ScalarFunction.ADD, DataType.DOUBLE, createColumn(PAIR_SCHEMA, 2), 1.0),
                    createColumn(PAIR_SCHEMA, 6)),
            createCondition(ScalarFunction.LESS_OR_EQUAL, createColumn(PAIR_SCHEMA, 1), createColumn(PAIR_SCHEMA, 5)));

    @ParameterizedTest
    @EnumSource(JoinType.class)
    void intervalJoinEqualsNestedLoops(JoinType type) {
        int outputRowCount = 0;
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            List<Integer> keys = KEY_LISTS.get(seed % KEY_LISTS.size());
            Expression condition = random.nextBoolean() ? CONDITION : null;
            TimeColumn leftTime = drawTimeColumn(random);
            TimeColumn rightTime = drawTimeColumn(random);
            int lower = random.nextInt(-40, 15);
            int upper = lower + random.nextInt(-1, random.nextBoolean() ? 5 : 100);
            List<TestRow> left = drawRows(random, leftTime.maxOffset());
            List<TestRow> right = drawRows(random, rightTime.maxOffset());
            PlanNode.IntervalJoin node = new PlanNode.IntervalJoin(
                    new PlanNode.Input(0, SCHEMA),
                    new PlanNode.Input(1, SCHEMA),
                    type,
                    keys,
                    keys,
                    leftTime,
                    rightTime,
                    lower,
                    upper,
                    condition);
            List<TestRow> expected = joinByNestedLoops(
                    type,
                    left,
                    right,
                    (a, b) -> b.getLong(0) - a.getLong(0) >= lower
                            && b.getLong(0) - a.getLong(0) <= upper
                            && isPair(a, b, keys, condition),
                    row -> Math.max(row.resultTime(), row.getLong(0) + upper + rightTime.maxOffset()));
            Batch actual = OperatorHarness.verifyContract(
                    IntervalJoinOperator.compile(node, null),
                    seed,
                    TestRow.toBatch(SCHEMA, left),
                    TestRow.toBatch(SCHEMA, right));
            OperatorHarness.assertSameRows(actual, TestRow.toBatch(node.schema(), expected));
            outputRowCount += expected.size();
        }
        assertThat(outputRowCount).isGreaterThan(1000);
    }

    @ParameterizedTest
    @EnumSource(JoinType.class)
    void referenceJoinEqualsNestedLoops(JoinType type) {
        for (int seed = 0; seed < 24; seed++) {
            Random random = new Random(seed);
            List<Integer> keys = KEY_LISTS.get(seed % KEY_LISTS.size());
            Expression condition = random.nextBoolean() ? CONDITION : null;
            List<TestRow> input = drawRows(random, 0);
            List<TestRow> table = seed == 5 ? List.of() : drawRows(random, 0);
            PlanNode.ReferenceJoin node =
                    new PlanNode.ReferenceJoin(new PlanNode.Input(0, SCHEMA), "t", SCHEMA, type, keys, keys, condition);
            List<TestRow> expected = joinByNestedLoops(
                    type,
                    input,
                    table.stream()
                            .map(row -> new TestRow(Long.MIN_VALUE, row.values()))
                            .toList(),
                    (a, b) -> isPair(a, b, keys, condition),
                    TestRow::resultTime);
            Batch actual = OperatorHarness.verifyContract(
                    ReferenceJoinOperator.compile(node, table.isEmpty() ? Batch.EMPTY : TestRow.toBatch(SCHEMA, table)),
                    seed,
                    TestRow.toBatch(SCHEMA, input));
            OperatorHarness.assertSameRows(actual, TestRow.toBatch(node.schema(), expected));
        }
    }

    @ParameterizedTest
    @EnumSource(JoinType.class)
    void temporalJoinEqualsNestedLoops(JoinType type) {
        int outputRowCount = 0;
        for (int seed = 0; seed < 40; seed++) {
            Random random = new Random(seed);
            List<Integer> keys = KEY_LISTS.get(seed % KEY_LISTS.size());
            Expression condition = seed % 3 == 0 ? CONDITION : null;
            TimeColumn time = drawTimeColumn(random);
            List<TestRow> left = drawRows(random, time.maxOffset());
            List<TestRow> versions = TestRow.fromBatch(RowOrder.sort(TestRow.toBatch(
                    SCHEMA,
                    drawRows(random, 0).stream()
                            .filter(row -> row.getValue(1) != null)
                            .distinct()
                            .toList())));
            PlanNode.TemporalJoin node = new PlanNode.TemporalJoin(
                    new PlanNode.Input(0, SCHEMA),
                    new PlanNode.Input(1, SCHEMA),
                    type,
                    keys,
                    keys,
                    time,
                    0,
                    List.of(1, 3),
                    condition,
                    null);

            List<TestRow> expected = new ArrayList<>();
            for (TestRow row : left) {
                Map<List<Object>, TestRow> current = new HashMap<>();
                versions.stream()
                        .filter(version -> version.getLong(0) <= row.getLong(0))
                        .forEach(version -> current.put(RandomRows.extractKey(version, node.primaryKey()), version));
                expected.addAll(joinDelayedRow(
                        type,
                        row,
                        Math.max(0, time.maxOffset()),
                        current.values().stream().filter(version -> isPair(row, version, keys, condition))));
            }
            Batch actual = OperatorHarness.verifyContract(
                    LookupJoinOperator.compile(node, null),
                    seed,
                    TestRow.toBatch(SCHEMA, left),
                    TestRow.toBatch(SCHEMA, versions));
            OperatorHarness.assertSameRows(actual, TestRow.toBatch(node.schema(), expected));
            outputRowCount += expected.size();
        }
        assertThat(outputRowCount).isGreaterThan(500);
    }

    @ParameterizedTest
    @EnumSource(names = {"INNER", "LEFT"})
    void limitedJoinEqualsNestedLoops(JoinType type) {
        for (int seed = 0; seed < 40; seed++) {
            Random random = new Random(seed);
            List<Integer> keys = KEY_LISTS.get(seed % KEY_LISTS.size());
            Expression condition = seed % 3 == 0 ? CONDITION : null;
            PairLimit limit = new PairLimit(
                    List.of(new PairLimit.Term(createColumn(PAIR_SCHEMA, 4), true, false)), random.nextInt(1, 4));
            PlanNode.IntervalJoin node = new PlanNode.IntervalJoin(
                    new PlanNode.Input(0, SCHEMA),
                    new PlanNode.Input(1, SCHEMA),
                    type,
                    keys,
                    keys,
                    drawTimeColumn(random),
                    drawTimeColumn(random),
                    random.nextInt(-90, -10),
                    random.nextInt(-10, 40),
                    condition,
                    limit);
            List<TestRow> left = drawRows(random, node.leftTime().maxOffset());
            Batch right =
                    TestRow.toBatch(SCHEMA, drawRows(random, node.rightTime().maxOffset()));
            List<TestRow> rightByValues = TestRow.fromBatch(RowOrder.sort(new Batch(
                    right.rowCount(), BatchChunks.repeatTime(Long.MIN_VALUE, right.rowCount()), right.columns())));

            List<TestRow> expected = new ArrayList<>();
            long delay = Math.max(
                    node.leftTime().maxOffset(), node.upper() + node.rightTime().maxOffset());
            for (TestRow row : left) {
                expected.addAll(joinDelayedRow(
                        type,
                        row,
                        delay,
                        rightByValues.stream()
                                .filter(other -> other.getLong(0) - row.getLong(0) >= node.lower()
                                        && other.getLong(0) - row.getLong(0) <= node.upper()
                                        && isPair(row, other, keys, condition))
                                .sorted(Comparator.comparingLong(other -> -other.getLong(0)))
                                .limit(limit.count())));
            }
            Batch actual = OperatorHarness.verifyContract(
                    LookupJoinOperator.compile(node, null), seed, TestRow.toBatch(SCHEMA, left), right);
            OperatorHarness.assertSameRows(actual, TestRow.toBatch(node.schema(), expected));
        }
    }

    private static List<TestRow> joinDelayedRow(JoinType type, TestRow row, long delay, Stream<TestRow> partners) {
        return joinByNestedLoops(
                type,
                List.of(new TestRow(row.getLong(0) + delay, row.values())),
                partners.toList(),
                (_, _) -> true,
                TestRow::resultTime);
    }

    private static TimeColumn drawTimeColumn(Random random) {
        return new TimeColumn(0, random.nextBoolean() ? 0 : random.nextInt(-1, 30));
    }

    private static List<TestRow> drawRows(Random random, long maxOffset) {
        int cellCount = random.nextBoolean() ? 3 : 30;
        return Stream.generate(() -> {
                    long time = random.nextLong(-100, 200);
                    return TestRow.of(
                            time + (maxOffset <= 0 ? maxOffset : random.nextLong(maxOffset + 1)),
                            time,
                            random.nextInt(10) == 0 ? null : random.nextInt(cellCount),
                            DM_VALUES.get(random.nextInt(DM_VALUES.size())),
                            "x".repeat(random.nextInt(2)));
                })
                .limit(random.nextInt(120))
                .toList();
    }

    private static boolean isPair(TestRow left, TestRow right, List<Integer> keys, Expression condition) {
        for (int key : keys) {
            if (left.getValue(key) == null
                    || !normalizeKey(left.getValue(key)).equals(normalizeKey(right.getValue(key)))) {
                return false;
            }
        }
        return condition == null
                || (left.getValue(2) instanceof Double leftDm
                        && right.getValue(2) instanceof Double rightDm
                        && left.getValue(1) instanceof Integer leftCell
                        && right.getValue(1) instanceof Integer rightCell
                        && Double.compare(leftDm + 1, rightDm) > 0
                        && leftCell <= rightCell);
    }

    private static Object normalizeKey(Object key) {
        return key instanceof Double number ? Double.valueOf(number + 0.0) : key;
    }

    private static List<TestRow> joinByNestedLoops(
            JoinType type,
            List<TestRow> left,
            List<TestRow> right,
            BiPredicate<TestRow, TestRow> isPair,
            ToLongFunction<TestRow> unmatchedTime) {
        List<TestRow> output = new ArrayList<>();
        for (TestRow row : left) {
            List<TestRow> pairs = right.stream()
                    .filter(other -> isPair.test(row, other))
                    .map(other -> appendValues(Math.max(row.resultTime(), other.resultTime()), row, other.values()))
                    .toList();
            switch (type) {
                case INNER, LEFT -> output.addAll(pairs);
                case SEMI ->
                    pairs.stream()
                            .mapToLong(TestRow::resultTime)
                            .min()
                            .ifPresent(time -> output.add(new TestRow(time, row.values())));
                case ANTI -> {}
            }
            if (pairs.isEmpty() && (type == JoinType.LEFT || type == JoinType.ANTI)) {
                output.add(appendValues(
                        unmatchedTime.applyAsLong(row),
                        row,
                        Collections.nCopies(type == JoinType.LEFT ? SCHEMA.size() : 0, null)));
            }
        }
        return output;
    }

    private static TestRow appendValues(long resultTime, TestRow row, List<Object> values) {
        return new TestRow(
                resultTime,
                Stream.concat(row.values().stream(), values.stream()).toList());
    }
}
