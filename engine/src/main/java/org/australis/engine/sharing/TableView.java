package org.australis.engine.sharing;

import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.engine.expression.CompiledCondition;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PlanNode;
import org.jspecify.annotations.Nullable;

/**
 * The start of a scan that only filters the table and picks columns. It cannot fail, so it may be evaluated on any rows at any time.
 *
 * @param columns the table column of each output column
 * @param filterColumns the table columns that {@code filter} reads
 */
public record TableView(CompiledCondition filter, List<Integer> columns, List<Integer> filterColumns) {
    /** Returns the view that equals {@code node}, or null. */
    public static @Nullable TableView matchPlan(PlanNode node) {
        if (node instanceof PlanNode.Input) {
            return new TableView(
                    CompiledCondition.TRUE,
                    IntStream.range(0, node.schema().size()).boxed().toList(),
                    List.of());
        }
        if (!(node instanceof PlanNode.Calc calc) || !(calc.input() instanceof PlanNode.Input)) {
            return null;
        }
        List<Integer> columns = findPickedColumns(calc);
        if (columns == null) {
            return null;
        }
        Expression predicate = calc.predicate();
        if (predicate == null) {
            return new TableView(CompiledCondition.TRUE, columns, List.of());
        }
        CompiledCondition filter = CompiledCondition.compilePredicate(predicate);
        return filter.isReorderable()
                ? new TableView(
                        filter,
                        columns,
                        predicate.streamColumns().distinct().sorted().boxed().toList())
                : null;
    }

    /** Returns the input column of each output column, or null if {@code calc} computes any. */
    public static @Nullable List<Integer> findPickedColumns(PlanNode.Calc calc) {
        return calc.projections().stream().allMatch(Expression.ColumnReference.class::isInstance)
                ? calc.projections().stream()
                        .flatMapToInt(Expression::streamColumns)
                        .boxed()
                        .toList()
                : null;
    }

    /** Returns all of {@code tableRows} with the columns of the view. It copies no value. */
    public Batch projectRows(Batch tableRows) {
        return tableRows.selectColumns(columns);
    }
}
