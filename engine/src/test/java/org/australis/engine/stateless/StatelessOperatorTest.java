package org.australis.engine.stateless;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.engine.expression.TestExpressions.createCall;
import static org.australis.engine.expression.TestExpressions.createColumn;
import static org.australis.engine.expression.TestExpressions.createCondition;
import static org.australis.engine.expression.TestExpressions.createFilter;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.australis.core.batch.Batch;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.engine.operator.OperatorHarness;
import org.australis.engine.operator.TestRow;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.ScalarFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatelessOperatorTest {
    private static final Schema SCHEMA = Schema.of(new Field("ts", DataType.TIMESTAMP), new Field("n", DataType.INT));
    private static final PlanNode INPUT = new PlanNode.Input(0, SCHEMA);

    @Test
    void calcFiltersAndProjectsBatchesLargerThanItsBlock() {
        Expression n = createColumn(SCHEMA, "n");
        PlanNode.Calc node = new PlanNode.Calc(
                INPUT,
                createCondition(ScalarFunction.LESS, n, 3),
                List.of(createColumn(SCHEMA, "ts"), createCall(ScalarFunction.DIVIDE, DataType.INT, 6, n)),
                SCHEMA);
        List<TestRow> rows = drawRows(10_000);
        List<TestRow> expected = rows.stream()
                .filter(row -> row.getLong(1) < 3)
                .map(row -> TestRow.of(
                        row.resultTime(), row.getValue(0), row.getLong(1) == 0 ? null : 6 / (int) row.getValue(1)))
                .toList();
        Batch actual =
                OperatorHarness.verifyContract(CalcOperator.compile(node, true), 1, TestRow.toBatch(SCHEMA, rows));
        OperatorHarness.assertSameRows(actual, TestRow.toBatch(SCHEMA, expected));
    }

    @Test
    void columnsAreNotCopiedWhenEveryRowPasses() {
        Batch batch = TestRow.toBatch(SCHEMA, drawRows(100));
        PlanNode.Calc calc =
                createFilter(INPUT, createCondition(ScalarFunction.LESS, createColumn(SCHEMA, "n"), 99), "ts", "n");
        List<Batch> output = new ArrayList<>();
        CalcOperator.compile(calc, true).get().accept(0, batch, output::add);
        new WindowAssignOperator(new PlanNode.WindowAssign(INPUT, 0, 5, 10), Timestamps.BEGINNING, true)
                .accept(0, batch, output::add);
        assertThat(output)
                .hasSize(3)
                .allSatisfy(result -> assertThat(result.getColumn(1)).isSameAs(batch.getColumn(1)));
    }

    @ParameterizedTest
    @CsvSource({"10, 10, -1000", "10, 10, 3", "5, 20, -1000", "4, 10, -20", "10, 3, -1000"})
    void windowAssignEmitsEveryWindowThatContainsARow(long slide, long size, long queryStart) {
        PlanNode.WindowAssign node = new PlanNode.WindowAssign(INPUT, 0, slide, size);
        List<TestRow> rows = drawRows(200);
        List<TestRow> expected = new ArrayList<>();
        for (TestRow row : rows) {
            for (long start = -200; start <= row.getLong(0); start += slide) {
                if (start >= queryStart && row.getLong(0) < start + size) {
                    expected.add(TestRow.of(row.resultTime(), row.getValue(0), row.getValue(1), start, start + size));
                }
            }
        }
        Batch actual = OperatorHarness.verifyContract(
                () -> new WindowAssignOperator(node, queryStart, true), 1, TestRow.toBatch(SCHEMA, rows));
        OperatorHarness.assertSameRows(actual, TestRow.toBatch(node.schema(), expected));
    }

    private static List<TestRow> drawRows(int rowCount) {
        Random random = new Random(rowCount);
        return random.longs(rowCount, -100, 100)
                .mapToObj(time -> TestRow.of(time, time, random.nextInt(10)))
                .toList();
    }
}
