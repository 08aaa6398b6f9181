package org.australis.engine.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.australis.engine.operator.Operator;
import org.australis.engine.operator.RandomRows;
import org.australis.engine.operator.TestRow;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.TimeColumn;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverOperatorTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
    void rangesEqualTheReference(int seed) {
        long maxOffset = seed % 2 * 9L;
        long preceding = new long[] {6, 40, 0, 25, 1000}[seed % 5];
        List<Integer> keys = RandomRows.selectKeys(seed);
        List<AggregateCall> calls = ReferenceAggregates.listAllCalls();
        PlanNode.Over node = new PlanNode.Over(RandomRows.INPUT, new TimeColumn(0, maxOffset), keys, preceding, calls);
        List<TestRow> rows = RandomRows.generateRows(seed, 150, 70, maxOffset);
        List<TestRow> expected = new ArrayList<>();
        for (List<TestRow> partition : RandomRows.groupRows(rows, keys)) {
            for (TestRow row : partition) {
                long time = row.getLong(0);
                List<TestRow> frame = partition.stream()
                        .filter(other -> other.getLong(0) >= time - preceding && other.getLong(0) <= time)
                        .toList();
                expected.add(new TestRow(
                        time + maxOffset,
                        RandomRows.concatenateLists(row.values(), ReferenceAggregates.evaluateCalls(calls, frame))));
            }
        }
        RandomRows.verifyOperator(() -> new OverOperator(node, null), node, seed, rows, expected);
    }

    @Test
    void expiredRowsAndKeysAreReleased() {
        PlanNode.Over node = new PlanNode.Over(
                RandomRows.INPUT, new TimeColumn(0, 0), List.of(RandomRows.INT), 10, ReferenceAggregates.drawCalls(1));
        Operator operator = new OverOperator(node, null);
        for (long time = 0; time < 5000; time++) {
            TestRow row = TestRow.of(time, time, (int) time, time, 1.0, "key " + time, time, 1.0);
            operator.accept(0, TestRow.toBatch(RandomRows.SCHEMA, List.of(row)), _ -> {});
            operator.advance(time + 1, _ -> {});
            assertThat(operator.estimateStateBytes()).isBetween(1L, 20_000L);
        }
    }
}
