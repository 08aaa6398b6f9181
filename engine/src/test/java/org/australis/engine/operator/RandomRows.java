package org.australis.engine.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.engine.plan.PlanNode;

/** Random rows over few values, so that keys repeat and ties occur, with the edge cases of every type. */
public final class RandomRows {
    public static final int TIME = 0;
    public static final int INT = 1;
    public static final int BIGINT = 2;
    public static final int DOUBLE = 3;
    public static final int VARCHAR = 4;
    public static final int DECIMAL = 5;
    /** Finite doubles of similar magnitude with full significands. */
    public static final int MEASUREMENT = 6;

    public static final Schema SCHEMA = Schema.of(
            new Field("ts", DataType.TIMESTAMP),
            new Field("i", DataType.INT.withNullable(true)),
            new Field("l", DataType.BIGINT.withNullable(true)),
            new Field("d", DataType.DOUBLE.withNullable(true)),
            new Field("s", DataType.VARCHAR.withNullable(true)),
            new Field("n", new DataType(DataType.Kind.DECIMAL, 18, 2, true)),
            new Field("m", DataType.DOUBLE));
    public static final PlanNode INPUT = new PlanNode.Input(0, SCHEMA);

    private static final List<List<Integer>> KEY_LISTS = List.of(
            List.of(),
            List.of(INT),
            List.of(DOUBLE),
            List.of(VARCHAR),
            List.of(BIGINT),
            List.of(VARCHAR, INT),
            List.of(DOUBLE, BIGINT));
    private static final Object[][] VALUES = {
        {null, 0, 63, 64, -7, Integer.MAX_VALUE, Integer.MIN_VALUE},
        {null, 0L, 1L, -3L, Long.MAX_VALUE, Long.MIN_VALUE},
        {null, 0.0, -0.0, 1.0, 1e16, -1e16, 0.1, Double.MIN_VALUE, Double.MAX_VALUE, -Double.MAX_VALUE},
        {null, "", "a", "ab", "\u00ff", "\0"},
        {null, 0L, 1L, -250L, 999_999_999_999_999_999L, -999_999_999_999_999_999L}
    };
    private static final double[] NON_FINITE_VALUES = {
        Double.NaN, Double.longBitsToDouble(0xFFF8_0000_0000_0001L), Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY
    };

    private RandomRows() {}

    /** Selects one of several key column lists, which together cover all physical types. */
    public static List<Integer> selectKeys(int seed) {
        return KEY_LISTS.get(seed % KEY_LISTS.size());
    }

    /** Generates rows with times within {@code timeRange} of the epoch, on both sides of it. */
    public static List<TestRow> generateRows(long seed, int rowCount, int timeRange, long maxOffset) {
        SplittableRandom random = new SplittableRandom(seed);
        List<TestRow> rows = new ArrayList<>();
        for (int row = 0; row < rowCount; row++) {
            long time = random.nextLong(-timeRange, timeRange);
            List<Object> values = new ArrayList<>(List.of(time));
            for (Object[] choices : VALUES) {
                values.add(choices[random.nextInt(choices.length)]);
            }
            if (random.nextInt(25) == 0) {
                values.set(DOUBLE, NON_FINITE_VALUES[random.nextInt(NON_FINITE_VALUES.length)]);
            }
            values.add(100 * random.nextGaussian());
            rows.add(new TestRow(time + maxOffset - random.nextLong(Math.abs(maxOffset) + 1), values));
        }
        return rows;
    }

    /** Returns the values of {@code columns} in the canonical form of a grouping key. */
    public static List<Object> extractKey(TestRow row, List<Integer> columns) {
        return columns.stream()
                .map(row::getValue)
                .map(value -> value instanceof Double number ? (Object) (number + 0.0) : value)
                .toList();
    }

    public static Collection<List<TestRow>> groupRows(List<TestRow> rows, List<Integer> keys) {
        return rows.stream()
                .collect(Collectors.groupingBy(row -> extractKey(row, keys)))
                .values();
    }

    /** Compares two non-null values of one type. */
    @SuppressWarnings("unchecked")
    public static int compareValues(Object left, Object right) {
        return ((Comparable<Object>) left).compareTo(right);
    }

    public static <T> List<T> concatenateLists(List<? extends T> first, List<? extends T> second) {
        return Stream.<T>concat(first.stream(), second.stream()).toList();
    }

    /** Runs the operator under the harness on {@code rows}, and compares its output with {@code expected}. */
    public static void verifyOperator(
            Supplier<Operator> factory, PlanNode node, long seed, List<TestRow> rows, List<TestRow> expected) {
        Batch actual = OperatorHarness.verifyContract(factory, seed, TestRow.toBatch(SCHEMA, rows));
        assertThat(expected).isNotEmpty();
        OperatorHarness.assertSameRows(actual, TestRow.toBatch(node.schema(), expected));
    }
}
