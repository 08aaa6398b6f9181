package org.australis.sql.logical;

import java.util.List;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.Expression;

/** Finds the columns of a relation that derive from window_start or window_end of a table function. */
public final class WindowColumns {
    private WindowColumns() {}

    /** Returns those of the TIMESTAMP columns that {@code values} reference. */
    public static List<Expression> listWindowColumns(Relation relation, List<Expression> values) {
        return Expressions.collectColumns(values).values().stream()
                .filter(column ->
                        column.type().kind() == DataType.Kind.TIMESTAMP && isWindowColumn(relation, column.index()))
                .map(Expression.class::cast)
                .toList();
    }

    /** Returns whether one of {@code values} references such a column, of any type. */
    public static boolean usesWindowColumn(Relation relation, List<Expression> values) {
        return Expressions.collectColumns(values).keySet().stream().anyMatch(index -> isWindowColumn(relation, index));
    }

    private static boolean isWindowColumn(Relation relation, int index) {
        return switch (relation) {
            case Relation.Calc calc ->
                usesWindowColumn(
                        calc.input(), List.of(calc.selection().projections().get(index)));
            case Relation.Unpruned unpruned ->
                usesWindowColumn(unpruned.input(), List.of(unpruned.columns().get(index)));
            case Relation.Aggregate aggregate ->
                index < aggregate.keys().size()
                        && usesWindowColumn(
                                aggregate.input(), List.of(aggregate.keys().get(index)));
            case Relation.Union union -> union.inputs().stream().anyMatch(input -> isWindowColumn(input, index));
            case Relation.Join join ->
                index < join.left().getColumnCount()
                        ? isWindowColumn(join.left(), index)
                        : isWindowColumn(join.right(), index - join.left().getColumnCount());
            case Relation.Extension operator
            when index < operator.input().getColumnCount() -> isWindowColumn(operator.input(), index);
            case Relation.Window _ -> true;
            // These emit only whole windows, and the start of one does not bound its rows.
            case Relation.Session _, Relation.Cluster _ -> index == relation.getColumnCount() - 1;
            default -> false;
        };
    }
}
