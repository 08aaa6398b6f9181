package org.australis.sql.physical;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.australis.core.schema.DataType;
import org.australis.core.schema.TableDefinition;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.Expression.ColumnReference;
import org.australis.engine.plan.JoinType;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.syntax.Position;

/** Plans the join of a stream to a reference table. Filters and projections of the table become part of the join. */
final class ReferenceJoinPlanner {
    private final OperatorPlanner planner;

    ReferenceJoinPlanner(OperatorPlanner planner) {
        this.planner = planner;
    }

    PlanNode planJoin(Relation.Join join, JoinConjuncts conjuncts, Selection output) {
        int leftCount = join.left().getColumnCount();
        List<ColumnReference> rightColumns = List.copyOf(
                Expressions.collectColumns(Lists.concatenate(conjuncts.condition(), output.listExpressions()))
                        .tailMap(leftCount)
                        .values());
        List<Expression> request = Lists.map(rightColumns, column -> Expressions.shiftColumns(column, -leftCount));
        Relation.Calc right = planner.fuseCalcs(join.right(), new Selection(conjuncts.right(), request));
        TableDefinition table = ((Relation.Table) right.input()).definition();
        Selection tableSelection =
                right.selection().mapExpressions(value -> Expressions.shiftColumns(value, leftCount));
        List<Integer> rightIndexes = Lists.map(rightColumns, ColumnReference::index);
        Function<ColumnReference, Expression> inline = column -> column.index() < leftCount
                ? column
                : tableSelection.projections().get(rightIndexes.indexOf(column.index()));

        List<Expression> keys = new ArrayList<>();
        List<Integer> tableKeys = new ArrayList<>();
        List<Expression> residual = new ArrayList<>(tableSelection.conjuncts());
        for (Expression conjunct : conjuncts.condition()) {
            Expression inlined = Expressions.replaceColumns(conjunct, inline);
            JoinKey key = JoinKey.matchKey(inlined, leftCount);
            if (key != null && key.right() instanceof ColumnReference tableKey) {
                keys.add(key.left());
                tableKeys.add(tableKey.index());
            } else {
                residual.add(inlined);
            }
        }
        Selection result = output.mapExpressions(expression -> Expressions.replaceColumns(expression, column -> {
            Expression value = inline.apply(column);
            return join.type() == JoinType.LEFT && column.index() >= leftCount
                    ? extendWithNull(value, table, leftCount, join.position())
                    : value;
        }));
        InputColumns columns = new InputColumns(leftCount, Lists.concatenate(residual, result.listExpressions()), keys);
        planner.addReferenceTable(table.name());
        PlanNode node = new PlanNode.ReferenceJoin(
                planner.planRelation(join.left(), columns.createSelection(conjuncts.left())),
                table.name(),
                table.schema(),
                join.type(),
                columns.getIndexes(keys),
                List.copyOf(tableKeys),
                Expressions.combineConjuncts(Lists.map(residual, columns::mapExpression)));
        return OperatorPlanner.applySelection(node, result.mapExpressions(columns::mapExpression));
    }

    /** A value that is computed after a LEFT join must still be NULL for an unmatched row. A NOT NULL column tells which. */
    private static Expression extendWithNull(
            Expression value, TableDefinition table, int leftCount, Position position) {
        DataType type = value.type().withNullable(true);
        if (value instanceof ColumnReference column) {
            return new ColumnReference(column.index(), type);
        }
        for (int index = 0; index < table.schema().size(); index++) {
            if (!table.schema().getType(index).nullable()) {
                Expression marker = new ColumnReference(
                        leftCount + index, table.schema().getType(index).withNullable(true));
                Expression isMatched = Expressions.createPredicate(ScalarFunction.IS_NOT_NULL, marker);
                return new Expression.Call(
                        ScalarFunction.CASE, List.of(isMatched, value, new Expression.Literal(null, type)), type);
            }
        }
        throw position.createError("a LEFT JOIN to computed columns of reference table '" + table.name()
                + "' needs a NOT" + " NULL column in the table; declare one, or compute the columns after the join");
    }
}
