package org.australis.engine.aggregate;

import java.util.List;
import org.australis.engine.operator.RandomRows;
import org.australis.engine.operator.TestRow;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.TimeColumn;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupAggregateOperatorTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
    void groupsEqualTheReference(int seed) {
        long maxOffset = seed - 1L;
        List<Integer> keys = RandomRows.concatenateLists(RandomRows.selectKeys(seed), List.of(RandomRows.TIME));
        List<AggregateCall> calls = seed == 5 ? List.of() : ReferenceAggregates.listAllCalls();
        PlanNode.GroupAggregate node =
                new PlanNode.GroupAggregate(RandomRows.INPUT, new TimeColumn(RandomRows.TIME, maxOffset), keys, calls);
        List<TestRow> rows = RandomRows.generateRows(seed, 200, 6, maxOffset);
        List<TestRow> expected = RandomRows.groupRows(rows, keys).stream()
                .map(group -> new TestRow(
                        group.getFirst().getLong(RandomRows.TIME) + maxOffset,
                        RandomRows.concatenateLists(
                                RandomRows.extractKey(group.getFirst(), keys),
                                ReferenceAggregates.evaluateCalls(calls, group))))
                .toList();
        RandomRows.verifyOperator(() -> new GroupAggregateOperator(node, Long.MAX_VALUE), node, seed, rows, expected);
    }
}
