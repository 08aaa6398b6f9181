package org.australis.engine;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.schema.Schema;
import org.australis.core.selection.RangeFilter;
import org.australis.core.selection.Selection;
import org.australis.engine.expression.CompiledCondition;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.jspecify.annotations.Nullable;

/** Derives the rows and columns that a scan needs. A plan stores no selection, so those of earlier releases get one too. */
public final class ScanSelections {
    private ScanSelections() {}

    /**
     * Returns a selection of all streams. On the rows of any selection that contains it, the scan has the same output and error
     * count as on the whole table.
     */
    public static Selection deriveSelection(QueryPlan.Scan scan) {
        RangeFilter filter = RangeFilter.ALL_ROWS;
        for (PlanNode node = scan.root();
                !node.inputs().isEmpty();
                node = node.inputs().getFirst()) {

            if (node instanceof PlanNode.Calc calc && calc.predicate() != null && passesTableRows(calc.input())) {
                filter = CompiledCondition.deriveRangeFilter(
                        calc.predicate(), scan.findTableSchema().size());
            }
        }
        return new Selection(null, listColumns(scan.root()), filter);
    }

    /** Returns the columns of the table that a scan reads, in ascending order. */
    static List<Integer> listColumns(PlanNode scanRoot) {
        BitSet columns = selectAllColumns(scanRoot.schema());
        for (PlanNode node = scanRoot;
                !node.inputs().isEmpty();
                node = node.inputs().getFirst()) {
            columns = findInputColumns(node, columns);
        }
        return columns.stream().boxed().toList();
    }

    /** Returns whether the output rows start with the table's columns, and no expression was evaluated on them. */
    private static boolean passesTableRows(PlanNode node) {
        return node instanceof PlanNode.WindowAssign assign
                ? passesTableRows(assign.input())
                : node instanceof PlanNode.Input;
    }

    /** Returns the input columns that can affect {@code outputColumns}, the number of rows or the error count. */
    private static BitSet findInputColumns(PlanNode node, BitSet outputColumns) {
        Schema input = node.inputs().getFirst().schema();
        BitSet columns = new BitSet();
        switch (node) {
            case PlanNode.Calc calc -> {
                addReferences(calc.predicate(), columns);
                IntStream.range(0, calc.projections().size())
                        .filter(index ->
                                outputColumns.get(index) || calc.projections().get(index) instanceof Expression.Call)
                        .forEach(index -> addReferences(calc.projections().get(index), columns));
            }
            case PlanNode.WindowAssign assign -> {
                columns.or(outputColumns.get(0, input.size()));
                columns.set(assign.timeColumn());
            }
            case PlanNode.WindowAggregate aggregate
            when aggregate.phase() != PlanNode.WindowAggregate.Phase.FINAL -> {
                columns.set(aggregate.timeColumn());
                aggregate.keys().forEach(columns::set);
                aggregate.calls().stream()
                        .mapToInt(AggregateCall::argument)
                        .filter(argument -> argument >= 0)
                        .forEach(columns::set);
                aggregate.calls().forEach(call -> call.order().forEach(key -> columns.set(key.column())));
            }
            default -> columns.or(selectAllColumns(input));
        }
        return columns;
    }

    private static void addReferences(@Nullable Expression expression, BitSet columns) {
        if (expression != null) {
            expression.streamColumns().forEach(columns::set);
        }
    }

    private static BitSet selectAllColumns(Schema schema) {
        BitSet columns = new BitSet();
        columns.set(0, schema.size());
        return columns;
    }
}
