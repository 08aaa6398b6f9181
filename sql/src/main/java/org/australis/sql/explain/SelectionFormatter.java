package org.australis.sql.explain;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.PhysicalType;
import org.australis.core.schema.Schema;
import org.australis.core.selection.ColumnRange;
import org.australis.core.selection.RangeFilter;
import org.australis.core.selection.Selection;
import org.australis.engine.plan.Expression;

/** Formats the columns and ranges of a selection in SQL notation. */
final class SelectionFormatter {
    private SelectionFormatter() {}

    static String formatSelection(Selection selection, Schema table) {
        String columns = selection.columns().isEmpty()
                ? "no columns"
                : OperatorFormatter.formatColumns(table, selection.columns());
        return columns + " of " + formatFilter(selection.filter(), table);
    }

    private static String formatFilter(RangeFilter filter, Schema table) {
        if (filter.listConstrainedColumns().isEmpty()) {
            return filter.getConjunctions().isEmpty() ? "no rows" : "all rows";
        }
        return filter.getConjunctions().stream()
                .map(conjunction -> conjunction.ranges().stream()
                        .flatMap(range -> formatComparisons(range, table.getField(range.column())).stream())
                        .toList())
                .map(comparisons ->
                        comparisons.size() > 1 && filter.getConjunctions().size() > 1
                                ? "(" + String.join(" AND ", comparisons) + ")"
                                : String.join(" AND ", comparisons))
                .collect(Collectors.joining(" OR ", "rows where ", ""));
    }

    private static List<String> formatComparisons(ColumnRange range, Field field) {
        if (range.minKey() == range.maxKey()) {
            String value = range.text() == null
                    ? formatKey(range.minKey(), field.type())
                    : formatLiteral(range.text(), field.type());
            return List.of(field.name() + " = " + value);
        }
        List<String> comparisons = new ArrayList<>();
        if (range.minKey() != Long.MIN_VALUE) {
            comparisons.add(formatBound(field, ">", range.minKey(), range.minKey() - 1));
        }
        if (range.maxKey() != Long.MAX_VALUE) {
            comparisons.add(formatBound(field, "<", range.maxKey(), range.maxKey() + 1));
        }
        return comparisons;
    }

    /** Returns {@code x > 6.5} rather than {@code x >= 6.500000000000001}. */
    private static String formatBound(Field field, String strictOperator, long inclusiveKey, long exclusiveKey) {
        String inclusive = formatKey(inclusiveKey, field.type());
        String exclusive = formatKey(exclusiveKey, field.type());
        return field.name() + " " + strictOperator
                + (exclusive.length() < inclusive.length() ? " " + exclusive : "= " + inclusive);
    }

    private static String formatKey(long key, DataType type) {
        return formatLiteral(
                type.physicalType() == PhysicalType.DOUBLE
                        ? Double.toString(ColumnRange.decodeDouble(key) + 0.0)
                        : Long.toString(key),
                type);
    }

    private static String formatLiteral(String value, DataType type) {
        return ExpressionFormatter.formatExpression(new Expression.Literal(value, type), Schema.of());
    }
}
