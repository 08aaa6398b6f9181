package org.australis.engine.throttle;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.time.Timestamps;
import org.australis.engine.operator.RandomRows;
import org.australis.engine.operator.TestRow;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.SortKey;
import org.australis.engine.plan.TimeColumn;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ThrottleOperatorTest {
    static IntStream listSeeds() {
        return IntStream.range(0, 14);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keptRowsEqualTheReference(int seed) {
        long maxOffset = seed % 2 * 13L;
        long queryStart = seed % 3 == 1 ? -60 : Timestamps.BEGINNING;
        PlanNode.Throttle node = new PlanNode.Throttle(
                RandomRows.INPUT,
                new TimeColumn(0, maxOffset),
                RandomRows.selectKeys(seed),
                List.of(new SortKey(RandomRows.MEASUREMENT, true, false)),
                1 + 5L * seed);
        List<TestRow> rows = RandomRows.generateRows(seed, 400, 100, maxOffset);
        rows.sort(Comparator.<TestRow>comparingLong(row -> row.getLong(0))
                .thenComparingDouble(row -> -(Double) row.getValue(RandomRows.MEASUREMENT)));
        List<TestRow> expected = new ArrayList<>();
        for (List<TestRow> partition : RandomRows.groupRows(rows, node.keys())) {
            long holdOffEnd = queryStart;
            for (TestRow row : partition) {
                if (row.getLong(0) >= holdOffEnd) {
                    holdOffEnd = row.getLong(0) + node.holdOff();
                    expected.add(new TestRow(row.getLong(0) + maxOffset, row.values()));
                }
            }
        }
        RandomRows.verifyOperator(() -> new ThrottleOperator(node, queryStart, null), node, seed, rows, expected);
    }
}
