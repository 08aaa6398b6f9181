package org.australis.sql.physical;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.Expression.ColumnReference;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;

/**
 * The columns that a query uses of each operator that breaks ties by column values. A view or WITH query is planned once per read, and
 * each plan must compare the same columns to choose the same rows.
 */
final class TieColumns {
    private final Map<Relation, Map<Integer, ColumnReference>> columnsByOperator = new HashMap<>();
    private int extensionCount;

    /** Records the columns that {@code request} uses of {@code operator}, and returns those that only other reads use. */
    List<Expression> addRead(Relation operator, Selection request) {
        Map<Integer, ColumnReference> usedColumns = Expressions.collectColumns(request.listExpressions());
        Map<Integer, ColumnReference> allColumns =
                columnsByOperator.computeIfAbsent(operator, _ -> new TreeMap<>(usedColumns));
        if (!allColumns.keySet().containsAll(usedColumns.keySet())) {
            allColumns.putAll(usedColumns);
            extensionCount++;
        }
        return allColumns.values().stream()
                .filter(column -> !usedColumns.containsKey(column.index()))
                .map(Expression.class::cast)
                .toList();
    }

    /** Returns how often a read has added columns that an earlier read was planned without. */
    int getExtensionCount() {
        return extensionCount;
    }
}
