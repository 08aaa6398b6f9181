package org.australis.engine.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.australis.core.time.Timestamps;
import org.australis.engine.operator.Operator;
import org.australis.engine.operator.RandomRows;
import org.australis.engine.operator.TestRow;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.TimeColumn;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SessionOperatorTest {
    static IntStream listSeeds() {
        return IntStream.range(0, 28);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void sessionsEqualTheReference(int seed) {
        long maxOffset = seed % 2 * 13L;
        long gap = 2L + seed / 2;
        long queryStart = seed % 3 == 1 ? -250 : Timestamps.BEGINNING;
        PlanNode.SessionAssign node = new PlanNode.SessionAssign(
                RandomRows.INPUT, new TimeColumn(0, maxOffset), RandomRows.selectKeys(seed), gap);
        List<TestRow> rows = RandomRows.generateRows(seed, 300, 400, maxOffset);
        List<TestRow> expected = new ArrayList<>();
        for (List<TestRow> partition : RandomRows.groupRows(rows, node.keys())) {
            TreeSet<Long> times =
                    new TreeSet<>(partition.stream().map(row -> row.getLong(0)).toList());
            for (TestRow row : partition) {
                long first = row.getLong(0);
                while (times.ceiling(first - gap) < first) {
                    first = times.ceiling(first - gap);
                }
                long last = row.getLong(0);
                while (times.floor(last + gap) > last) {
                    last = times.floor(last + gap);
                }
                if (first >= queryStart) {
                    expected.add(new TestRow(
                            last + gap + maxOffset,
                            RandomRows.concatenateLists(row.values(), List.of(first, last + gap))));
                }
            }
        }
        RandomRows.verifyOperator(() -> new SessionOperator(node, queryStart), node, seed, rows, expected);
    }

    @Test
    void closedSessionsAreReleasedWhileAnotherStaysOpen() {
        PlanNode.SessionAssign node =
                new PlanNode.SessionAssign(RandomRows.INPUT, new TimeColumn(0, 0), List.of(RandomRows.INT), 100);
        Operator operator = new SessionOperator(node, Timestamps.BEGINNING);
        for (long time = 0; time < 10_000; time++) {
            int key = time % 100 == 0 ? -1 : (int) time;
            TestRow row = TestRow.of(time, time, key, null, null, null, null, 0.0);
            operator.accept(0, TestRow.toBatch(RandomRows.SCHEMA, List.of(row)), _ -> {});
            operator.advance(time + 1, _ -> {});
            assertThat(operator.estimateStateBytes()).isBetween(1L, 60_000L);
        }
    }
}
