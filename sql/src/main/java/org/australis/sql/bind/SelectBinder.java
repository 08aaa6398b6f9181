package org.australis.sql.bind;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.engine.plan.Expression;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.parse.SyntaxTree;
import org.australis.sql.syntax.Position;
import org.jspecify.annotations.Nullable;

/**
 * Binds one SELECT. Its clauses are first bound over the FROM columns, with placeholders for aggregates and window
 * functions. They are then rewritten over the output of the grouping and of the window functions.
 */
final class SelectBinder {
    private final SyntaxTree tree;
    private final NameResolver resolver;
    private final int initialOperatorCount;
    private final SqlSelect select;
    private final FromItem from;
    private final Relation filteredRows;
    private final GroupingBinder grouping;
    private final WindowFunctionBinder windowFunctions;

    SelectBinder(QueryBinder queries, SqlSelect select) {
        this.select = select;
        tree = queries.tree();
        resolver = queries.resolver();
        initialOperatorCount = resolver.getOperatorCount();
        from = new FromBinder(queries).bindFromClause(select);
        filteredRows = new WhereBinder(queries).bindWhereClause(select, from);
        grouping = new GroupingBinder(tree, select, from, resolver.allowsGlobalAggregate());
        windowFunctions = new WindowFunctionBinder(
                queries, select, new ExpressionBinder(tree, from.scope(), grouping::bindAggregate));
    }

    BoundQuery bindSelect(@Nullable SortBinder sort) {
        List<SelectItem> items = SelectItem.bindItems(
                tree, select, from.scope(), new ExpressionBinder(tree, from.scope(), this::bindAggregateOrWindow));
        Scope aliases =
                new Scope(Lists.map(items, item -> new Scope.Entry("", item.name(), item.value(), false)), null);
        Scope scope = from.scope().withOuter(aliases);
        ExpressionBinder binder = new ExpressionBinder(tree, scope, this::bindAggregateOrWindow);
        grouping.bindKeys(items, new ExpressionBinder(tree, scope));
        // Each grouping set has its own copy of the input in the plan.
        resolver.countOperators(
                (grouping.getGroupingSetCount() - 1) * (resolver.getOperatorCount() - initialOperatorCount),
                tree.getPosition(select));
        SqlNode qualify = select.getQualify();
        Expression qualifyCondition = qualify == null ? Literals.TRUE : binder.bindCondition(qualify);
        List<Relation.Ordering> order = sort == null
                ? List.of()
                : sort.bindTerms(
                        items,
                        from.scope(),
                        termScope -> new ExpressionBinder(tree, termScope, this::bindAggregateOrWindow));
        Relation grouped = grouping.applyGrouping(
                grouping.getGroupingSetCount() > 1
                        ? Relation.Unpruned.wrapInput(filteredRows, from.scope().listColumns())
                        : filteredRows,
                binder);
        Relation windowed = windowFunctions.applyFunctions(grouped, grouping::rewriteExpression);

        Expression condition =
                rewriteExpression(qualifyCondition, tree.getPosition(qualify == null ? select : qualify));
        List<Expression> projections = Lists.map(items, item -> rewriteExpression(item.value(), item.position()));
        Position position = tree.getPosition(select);
        // A sort key that is no select item is a further column, up to the sort.
        List<Expression> columns = new ArrayList<>(projections);
        List<Relation.Ordering> sortKeys = Lists.map(
                order,
                term -> term.mapValue(value -> {
                    Expression key = rewriteExpression(value, position);
                    return new Expression.ColumnReference(Lists.addIfAbsent(columns, key), key.type());
                }));
        Relation result = new Relation.Calc(windowed, new Selection(List.of(condition), columns));
        Schema schema = new Schema(Lists.map(
                Lists.createRange(0, items.size()),
                index -> new Field(
                        items.get(index).name(), projections.get(index).type())));
        if (select.isDistinct()) {
            if (columns.size() > projections.size()) {
                throw position.createError("with DISTINCT, each term of ORDER BY must be a select item");
            }
            result = new BoundQuery(result, schema)
                    .removeDuplicates(false, position)
                    .relation();
        }
        if (sort != null) {
            result = new Relation.Calc(
                    sort.createSort(result, sortKeys), new Selection(List.of(), Expressions.referenceColumns(schema)));
        }
        return new BoundQuery(result, schema);
    }

    private Expression bindAggregateOrWindow(SqlCall call) {
        return call.getKind() == SqlKind.OVER ? windowFunctions.bindCall(call) : grouping.bindAggregate(call);
    }

    private Expression rewriteExpression(Expression expression, Position position) {
        return windowFunctions.resolvePlaceholders(grouping.rewriteExpression(expression, position));
    }
}
