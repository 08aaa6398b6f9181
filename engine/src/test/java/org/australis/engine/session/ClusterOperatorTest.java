package org.australis.engine.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.engine.operator.OperatorHarness;
import org.australis.engine.operator.RandomRows;
import org.australis.engine.operator.TestRow;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.TimeColumn;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ClusterOperatorTest {
    static IntStream listSeeds() {
        return IntStream.range(0, 28);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void clustersEqualTheReference(int seed) {
        long maxOffset = seed % 2 * 13L;
        long queryStart = seed % 5 == 1 ? -60 : Timestamps.BEGINNING;
        int valueColumn = List.of(RandomRows.MEASUREMENT, RandomRows.DOUBLE, RandomRows.BIGINT)
                .get(seed % 3);
        Expression.Literal tolerance = new Expression.Literal(
                valueColumn == RandomRows.MEASUREMENT ? "35" : "1", RandomRows.SCHEMA.getType(valueColumn));
        PlanNode.ClusterAssign node = new PlanNode.ClusterAssign(
                RandomRows.INPUT,
                new TimeColumn(0, maxOffset),
                seed < 12 ? List.of() : RandomRows.selectKeys(seed),
                2L + seed,
                valueColumn,
                tolerance,
                new long[] {25, 7, 1000, 60}[seed % 4]);
        List<TestRow> rows = RandomRows.generateRows(seed, 200, 100, maxOffset);
        long minTime = Timestamps.subtract(queryStart, node.gap());
        List<TestRow> visibleRows = rows.stream()
                .filter(row -> row.getLong(0) >= minTime)
                .sorted(Comparator.comparingLong(row -> row.getLong(0)))
                .toList();
        List<List<TestRow>> clusters = RandomRows.groupRows(visibleRows, node.keys()).stream()
                .flatMap(partition -> linkAllPairs(node, partition).stream())
                .filter(cluster -> summarizeTimes(cluster).getMin() >= queryStart)
                .toList();

        Batch output = OperatorHarness.verifyContract(
                () -> new SessionOperator(node, queryStart), seed, TestRow.toBatch(RandomRows.SCHEMA, rows));

        int idColumn = RandomRows.SCHEMA.size();
        Collection<List<TestRow>> actual = RandomRows.groupRows(TestRow.fromBatch(output), List.of(idColumn));
        assertThat(actual.stream().map(ClusterOperatorTest::countInputRows).toList())
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(clusters.stream()
                        .map(ClusterOperatorTest::countInputRows)
                        .toList());
        for (List<TestRow> cluster : actual) {
            long start = summarizeTimes(cluster).getMin();
            long end = Math.min(summarizeTimes(cluster).getMax() + node.gap(), start + node.maxDuration());
            for (TestRow row : cluster) {
                assertThat(row.values()).endsWith(start, end);
                assertThat(row.resultTime()).isEqualTo(end + maxOffset);
            }
        }
    }

    private static List<List<TestRow>> linkAllPairs(PlanNode.ClusterAssign node, List<TestRow> sortedRows) {
        List<List<TestRow>> clusters = new ArrayList<>();
        for (TestRow row : sortedRows) {
            List<List<TestRow>> linked = clusters.stream()
                    .filter(cluster -> row.getLong(0) < summarizeTimes(cluster).getMin() + node.maxDuration())
                    .filter(cluster -> cluster.stream().anyMatch(other -> areLinked(node, other, row)))
                    .toList();
            clusters.removeAll(linked);
            clusters.add(Stream.concat(linked.stream().flatMap(List::stream), Stream.of(row))
                    .toList());
        }
        return clusters;
    }

    private static boolean areLinked(PlanNode.ClusterAssign node, TestRow earlier, TestRow later) {
        Object first = earlier.getValue(node.valueColumn());
        Object second = later.getValue(node.valueColumn());
        boolean isClose = Objects.equals(first, second)
                || (first instanceof Number left
                        && second instanceof Number right
                        && Math.abs(left.doubleValue() - right.doubleValue())
                                <= Double.parseDouble(node.tolerance().value()));
        return isClose && later.getLong(0) - earlier.getLong(0) <= node.gap();
    }

    private static LongSummaryStatistics summarizeTimes(List<TestRow> cluster) {
        return cluster.stream().mapToLong(row -> row.getLong(0)).summaryStatistics();
    }

    private static Map<List<Object>, Long> countInputRows(List<TestRow> cluster) {
        return cluster.stream()
                .collect(Collectors.groupingBy(
                        row -> row.values().subList(0, RandomRows.SCHEMA.size()), Collectors.counting()));
    }
}
