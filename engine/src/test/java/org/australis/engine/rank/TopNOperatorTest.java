package org.australis.engine.rank;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.engine.operator.Operator;
import org.australis.engine.operator.OperatorHarness;
import org.australis.engine.operator.RandomRows;
import org.australis.engine.operator.TestRow;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.SortKey;
import org.australis.engine.plan.TimeColumn;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TopNOperatorTest {
    static IntStream listSeeds() {
        return IntStream.range(0, 42);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void singleAndTwoPhaseRankingEqualTheReference(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<SortKey> order = new ArrayList<>();
        for (int index = 0; index < seed % 3; index++) {
            order.add(new SortKey(
                    random.nextInt(1, RandomRows.SCHEMA.size()), random.nextBoolean(), random.nextBoolean()));
        }
        List<Integer> keys = RandomRows.concatenateLists(List.of(RandomRows.TIME), RandomRows.selectKeys(seed));
        TimeColumn time = new TimeColumn(RandomRows.TIME, seed % 4 - 1);
        int limit = random.nextInt(1, 8);
        PlanNode.TopN node = new PlanNode.TopN(RandomRows.INPUT, time, keys, order, limit, true);
        List<TestRow> rows = new ArrayList<>(RandomRows.generateRows(seed, 500, 2, time.maxOffset()));
        rows.addAll(List.copyOf(rows.subList(0, 100)));
        List<TestRow> expected = rankNaively(node, rows);
        RandomRows.verifyOperator(() -> new TopNOperator(node), node, seed, rows, expected);

        PlanNode.TopN partial = new PlanNode.TopN(RandomRows.INPUT, time, keys, order, limit, false);
        List<TestRow> candidates = new ArrayList<>();
        for (List<TestRow> part : List.of(rows.subList(0, 300), rows.subList(300, 600))) {
            candidates.addAll(TestRow.fromBatch(OperatorHarness.verifyContract(
                    () -> new TopNOperator(partial), seed, TestRow.toBatch(RandomRows.SCHEMA, part))));
        }
        RandomRows.verifyOperator(() -> new TopNOperator(node), node, seed, candidates, expected);
    }

    @Test
    void stateFollowsTheLimitEvenIfEveryRowIsTheBestSoFar() {
        List<SortKey> order = List.of(new SortKey(RandomRows.MEASUREMENT, true, false));
        Operator operator =
                new TopNOperator(new PlanNode.TopN(RandomRows.INPUT, new TimeColumn(0, 0), List.of(0), order, 3, true));
        List<TestRow> rows = IntStream.range(0, 10_000)
                .mapToObj(row -> TestRow.of(0, 0L, null, null, null, null, null, (double) row))
                .toList();
        operator.accept(0, TestRow.toBatch(RandomRows.SCHEMA, rows), _ -> {});
        assertThat(operator.estimateStateBytes()).isBetween(1L, 4000L);
        List<Batch> output = new ArrayList<>();
        operator.advance(1, output::add);
        assertThat(output.getFirst().getDoubles(RandomRows.MEASUREMENT)).containsExactly(9999, 9998, 9997);
        assertThat(operator.estimateStateBytes()).isZero();
    }

    private static List<TestRow> rankNaively(PlanNode.TopN node, List<TestRow> rows) {
        Comparator<TestRow> comparator = (_, _) -> 0;
        Comparator<Object> ascending = RandomRows::compareValues;
        for (SortKey key : node.order()) {
            Comparator<Object> direction = key.descending() ? ascending.reversed() : ascending;
            comparator = comparator.thenComparing(
                    row -> RandomRows.extractKey(row, List.of(key.column())).getFirst(),
                    key.nullsFirst() ? Comparator.nullsFirst(direction) : Comparator.nullsLast(direction));
        }
        for (int column : IntStream.range(0, RandomRows.SCHEMA.size()).toArray()) {
            comparator = comparator.thenComparing(row -> row.getValue(column), Comparator.nullsLast(ascending));
        }
        List<TestRow> expected = new ArrayList<>();
        for (List<TestRow> partition : RandomRows.groupRows(rows, node.keys())) {
            long rank = 0;
            for (TestRow row :
                    partition.stream().sorted(comparator).limit(node.limit()).toList()) {
                expected.add(new TestRow(
                        row.getLong(RandomRows.TIME) + node.time().maxOffset(),
                        RandomRows.concatenateLists(row.values(), List.of(++rank))));
            }
        }
        return expected;
    }
}
