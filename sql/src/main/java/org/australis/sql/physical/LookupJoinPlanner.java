package org.australis.sql.physical;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.Expression.ColumnReference;
import org.australis.engine.plan.JoinType;
import org.australis.engine.plan.PairLimit;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.ScalarFunction;
import org.australis.engine.plan.TimeColumn;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;

/**
 * Plans the join of a stream to a reference table or to a snapshot. Filters and projections of the table become part of
 * the join. A filter must not run earlier, because a version that fails it still ends its predecessor.
 */
final class LookupJoinPlanner {
    private final OperatorPlanner planner;

    LookupJoinPlanner(OperatorPlanner planner) {
        this.planner = planner;
    }

    PlanNode planJoin(Relation.Join join, JoinConjuncts conjuncts, Selection output) {
        int leftCount = join.left().getColumnCount();
        List<ColumnReference> rightColumns = List.copyOf(Expressions.collectColumns(Lists.concatenate(
                        conjuncts.condition(), Lists.concatenate(join.listOrderValues(), output.listExpressions())))
                .tailMap(leftCount)
                .values());
        List<Expression> request = Lists.map(rightColumns, column -> Expressions.shiftColumns(column, -leftCount));
        Relation.Calc right = planner.fuseCalcs(join.right(), new Selection(conjuncts.right(), request));
        TableDefinition table = right.input() instanceof Relation.Snapshot snapshot
                ? snapshot.definition()
                : ((Relation.Table) right.input()).definition();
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
            if (key != null && removeIntegerWidening(key.right()) instanceof ColumnReference tableKey) {
                keys.add(key.left());
                tableKeys.add(tableKey.index());
            } else {
                residual.add(inlined);
            }
        }
        Schema tableSchema = join.type() == JoinType.LEFT ? addMarkerColumn(table.schema()) : table.schema();
        Selection result = output.mapExpressions(expression -> Expressions.replaceColumns(expression, column -> {
            Expression value = inline.apply(column);
            return join.type() == JoinType.LEFT && column.index() >= leftCount
                    ? extendWithNull(value, tableSchema, leftCount)
                    : value;
        }));
        List<Expression> order = Lists.map(join.listOrderValues(), value -> Expressions.replaceColumns(value, inline));
        InputColumns columns = new InputColumns(
                leftCount,
                Lists.concatenate(Lists.concatenate(residual, order), result.listExpressions()),
                right.input() instanceof Relation.Snapshot snapshot
                        ? Lists.concatenate(keys, List.of(snapshot.time()))
                        : keys);
        PlanNode input = planner.planRelation(join.left(), columns.createSelection(conjuncts.left()));
        Expression condition = Expressions.combineConjuncts(Lists.map(residual, columns::mapExpression));
        PairLimit limit = join.mapLimit(value -> columns.mapExpression(Expressions.replaceColumns(value, inline)));
        if (limit != null) {
            // The operator sees every column of the table, but only those that the query uses may break a tie.
            List<PairLimit.Term> tieBreakers = Lists.map(
                    tableSelection.projections(),
                    value -> new PairLimit.Term(columns.mapExpression(value), false, false));
            limit = new PairLimit(Lists.concatenate(limit.order(), tieBreakers), limit.count());
        }
        PlanNode node;
        if (right.input() instanceof Relation.Snapshot snapshot) {
            TimeColumn time = planner.requireTimeColumn(
                    input, columns.getIndex(snapshot.time()), "FOR SYSTEM_TIME AS OF", snapshot.position());
            node = new PlanNode.TemporalJoin(
                    input,
                    planner.addInput(table),
                    join.type(),
                    columns.getIndexes(keys),
                    List.copyOf(tableKeys),
                    time,
                    table.timeColumn(),
                    table.primaryKey(),
                    condition,
                    limit);
        } else {
            planner.addReferenceTable(table.name());
            node = new PlanNode.ReferenceJoin(
                    input,
                    table.name(),
                    tableSchema,
                    join.type(),
                    columns.getIndexes(keys),
                    List.copyOf(tableKeys),
                    condition,
                    limit);
        }
        return OperatorPlanner.applySelection(node, result.mapExpressions(columns::mapExpression));
    }

    /** An INT has the hash of the equal BIGINT, so the column itself can be the key. */
    private static Expression removeIntegerWidening(Expression key) {
        return key instanceof Expression.Call call
                        && call.function() == ScalarFunction.CAST
                        && call.type().kind() == DataType.Kind.BIGINT
                        && call.arguments().getFirst().type().kind() == DataType.Kind.INT
                ? call.arguments().getFirst()
                : key;
    }

    /** Returns a schema that has a NOT NULL column. A versioned table always has one. */
    private static Schema addMarkerColumn(Schema schema) {
        return schema.fields().stream().allMatch(field -> field.type().nullable())
                ? schema.append(List.of(PlanNode.ReferenceJoin.MATCH_FIELD))
                : schema;
    }

    /** A value that is computed after a LEFT join must still be NULL for an unmatched row. A NOT NULL column tells which. */
    private static Expression extendWithNull(Expression value, Schema tableSchema, int leftCount) {
        if (value instanceof ColumnReference column) {
            return new ColumnReference(column.index(), column.type().withNullable(true));
        }
        int marker = Lists.map(tableSchema.fields(), field -> field.type().nullable())
                .indexOf(false);
        return Expressions.createNullUnlessPresent(
                value,
                new ColumnReference(
                        leftCount + marker, tableSchema.getType(marker).withNullable(true)));
    }
}
