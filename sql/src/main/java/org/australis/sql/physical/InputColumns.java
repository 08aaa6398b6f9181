package org.australis.sql.physical;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.Expression.ColumnReference;
import org.australis.engine.plan.SortKey;
import org.australis.sql.logical.Aggregation;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;

/** The columns that an operator requests from one input: the input columns that are used, then computed operands. */
public final class InputColumns {
    private final int logicalCount;
    private final List<Integer> keptIndexes;
    private final List<Expression> columns = new ArrayList<>();

    /**
     * Selects the columns.
     *
     * @param logicalCount the column count of the logical input
     * @param laterExpressions expressions that are evaluated on the operator's output; the input columns in them are kept
     * @param operands the operator's own operands, each of which becomes one column
     */
    public InputColumns(int logicalCount, List<Expression> laterExpressions, List<Expression> operands) {
        this.logicalCount = logicalCount;
        List<Expression> plainOperands = Lists.filter(operands, ColumnReference.class::isInstance);
        NavigableMap<Integer, ColumnReference> kept = Expressions.collectColumns(
                        Lists.concatenate(laterExpressions, plainOperands))
                .subMap(0, true, logicalCount, false);
        keptIndexes = List.copyOf(kept.keySet());
        columns.addAll(kept.values());
        for (Expression operand : operands) {
            if (!(operand instanceof ColumnReference)) {
                Lists.addIfAbsent(columns, operand);
            }
        }
    }

    int size() {
        return columns.size();
    }

    public Selection createSelection(List<Expression> conjuncts) {
        return new Selection(conjuncts, columns);
    }

    int getIndex(Expression operand) {
        return operand instanceof ColumnReference column
                ? keptIndexes.indexOf(column.index())
                : columns.indexOf(operand);
    }

    List<Integer> getIndexes(List<Expression> operands) {
        return Lists.map(operands, this::getIndex);
    }

    /** Maps a column of the logical output, which is the input's columns and then appended ones, to the physical one. */
    int mapOutputIndex(int logicalIndex) {
        return logicalIndex < logicalCount ? keptIndexes.indexOf(logicalIndex) : size() + logicalIndex - logicalCount;
    }

    Expression mapExpression(Expression expression) {
        return Expressions.mapColumnIndexes(expression, this::mapOutputIndex);
    }

    /** Maps an expression over the logical input to one over these columns. A computed operand becomes its column. */
    public Expression mapOperand(Expression expression) {
        return expression instanceof ColumnReference || !columns.contains(expression)
                ? mapExpression(expression)
                : new ColumnReference(getIndex(expression), expression.type());
    }

    List<SortKey> createSortKeys(List<Relation.Ordering> order) {
        return Lists.map(order, term -> new SortKey(getIndex(term.value()), term.descending(), term.nullsFirst()));
    }

    List<AggregateCall> createCalls(List<Aggregation> aggregations, Schema input) {
        return Lists.map(aggregations, aggregation -> {
            int index = aggregation.argument() == null ? -1 : getIndex(aggregation.argument());
            String argumentName = index < 0 ? "*" : input.getField(index).name();
            String name = aggregation.kind() + (aggregation.distinct() ? "(DISTINCT " : "(") + argumentName
                    + (aggregation.fraction() == null ? "" : ", " + aggregation.fraction()) + ")";
            return new AggregateCall(
                    aggregation.kind(),
                    index,
                    index < 0 ? DataType.BIGINT : input.getType(index),
                    aggregation.distinct(),
                    new Field(OperatorPlanner.abbreviateName(name), aggregation.type()),
                    createSortKeys(aggregation.order()),
                    null,
                    aggregation.fraction());
        });
    }
}
