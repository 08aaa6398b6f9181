package org.australis.sql.bind;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.Expression.ColumnReference;
import org.australis.sql.function.AggregateFunctions;
import org.australis.sql.logical.Aggregation;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.parse.SyntaxTree;
import org.australis.sql.syntax.Position;

/**
 * Binds the GROUP BY clause, the aggregates and the HAVING clause of one SELECT. Until an expression is rewritten,
 * aggregate k appears in it as the k-th column after those of FROM.
 */
final class GroupingBinder {
    private final SyntaxTree tree;
    private final SqlSelect select;
    private final Scope scope;
    private final int inputColumnCount;
    private final List<Expression> keys = new ArrayList<>();
    private final List<Aggregation> aggregations = new ArrayList<>();

    GroupingBinder(SyntaxTree tree, SqlSelect select, FromItem from) {
        this.tree = tree;
        this.select = select;
        scope = from.scope();
        inputColumnCount = from.relation().getColumnCount();
    }

    /** Binds an aggregate call, which may have a FILTER clause, with {@code binder} for its argument. */
    static Aggregation bindAggregation(SyntaxTree tree, SqlCall node, ExpressionBinder binder) {
        boolean hasFilter = node.getKind() == SqlKind.FILTER;
        SqlCall call = hasFilter ? node.operand(0) : node;
        String name = ExpressionBinder.getFunctionName(call);
        if (!AggregateFunctions.isAggregate(name)) {
            throw tree.createError(
                    call,
                    name + " is not supported as an aggregate or a window function; use COUNT, SUM, AVG, MIN, MAX or"
                            + " ROW_NUMBER");
        }
        if (call.operandCount() != 1) {
            throw tree.createError(call, "the argument count of " + name + " must be 1, but is " + call.operandCount());
        }
        boolean isStar = call.operand(0) instanceof SqlIdentifier star && star.isStar() && star.names.size() == 1;
        Expression argument = isStar ? null : binder.bindExpression(call.operand(0));
        Expression filter = hasFilter ? binder.bindCondition(node.operand(1)) : null;
        SqlLiteral quantifier = call.getFunctionQuantifier();
        boolean distinct = quantifier != null && quantifier.getValue() == SqlSelectKeyword.DISTINCT;
        return tree.getPosition(call)
                .locateErrors(() -> AggregateFunctions.bindAggregation(name, argument, distinct, filter));
    }

    /** Returns the placeholder of an aggregate call. */
    Expression bindAggregate(SqlCall call) {
        if (call.getKind() == SqlKind.OVER) {
            throw tree.createError(call, "a window function cannot be nested in another one");
        }
        Aggregation aggregation = bindAggregation(tree, call, new ExpressionBinder(tree, scope));
        if (select.getGroup() == null) {
            throw tree.createError(
                    call,
                    "an aggregate without GROUP BY covers the whole stream and has no final result; use TUMBLE, HOP or"
                            + " SESSION with GROUP BY window_start, window_end");
        }
        return new ColumnReference(inputColumnCount + Lists.addIfAbsent(aggregations, aggregation), aggregation.type());
    }

    /** Binds the keys. A key can be the alias or the one-based index of a select item. */
    void bindKeys(List<SelectItem> items, ExpressionBinder binder) {
        List<SqlNode> nodes = select.getGroup() == null ? List.of() : select.getGroup();
        for (SqlNode group : nodes) {
            for (SqlNode node : ExpressionBinder.flattenChain(group, SqlKind.ROW)) {
                Expression key = node instanceof SqlNumericLiteral ordinal
                        ? resolveOrdinal(ordinal, items)
                        : binder.bindExpression(node);
                if (!Expressions.referencesOnly(key, index -> index >= 0 && index < inputColumnCount)) {
                    throw tree.createError(node, "GROUP BY cannot contain an aggregate or a window function");
                }
                Lists.addIfAbsent(keys, key);
            }
        }
    }

    /** Applies GROUP BY and HAVING. Every other clause must have been bound. */
    Relation applyGrouping(Relation input, ExpressionBinder havingBinder) {
        SqlNode having = select.getHaving();
        if (select.getGroup() == null) {
            if (having != null) {
                throw tree.createError(having, "HAVING needs GROUP BY; use WHERE to filter rows");
            }
            return input;
        }
        List<Expression> conjuncts = List.of();
        if (having != null) {
            Expression condition = havingBinder.bindCondition(having);
            if (!Expressions.referencesOnly(condition, index -> index >= 0)) {
                throw tree.createError(having, "HAVING cannot contain a window function; use QUALIFY");
            }
            conjuncts = List.of(rewriteExpression(condition, tree.getPosition(having)));
        }
        Position position = tree.getPosition(select.getGroup());
        Relation aggregate = new Relation.Aggregate(input, List.copyOf(keys), List.copyOf(aggregations), position);
        List<DataType> types =
                Lists.concatenate(Lists.map(keys, Expression::type), Lists.map(aggregations, Aggregation::type));
        List<Expression> columns =
                Lists.map(Lists.createRange(0, types.size()), index -> new ColumnReference(index, types.get(index)));
        return new Relation.Calc(aggregate, new Selection(conjuncts, columns));
    }

    /** Rewrites an expression over the keys and aggregates. Placeholders of window functions are kept. */
    Expression rewriteExpression(Expression expression, Position position) {
        if (select.getGroup() == null || expression instanceof Expression.Literal) {
            return expression;
        }
        int keyIndex = keys.indexOf(expression);
        if (keyIndex >= 0) {
            return new ColumnReference(keyIndex, expression.type());
        }
        if (expression instanceof Expression.Call call) {
            return Expressions.mapArguments(call, argument -> rewriteExpression(argument, position));
        }
        int index = ((ColumnReference) expression).index();
        if (index >= 0 && index < inputColumnCount) {
            throw position.createError(
                    "column '" + scope.getColumnName(index) + "' must be in GROUP BY or in an aggregate");
        }
        return index < 0 ? expression : new ColumnReference(index - inputColumnCount + keys.size(), expression.type());
    }

    private Expression resolveOrdinal(SqlNumericLiteral ordinal, List<SelectItem> items) {
        int index = Lists.map(Lists.createRange(1, items.size() + 1), String::valueOf)
                .indexOf(ordinal.toValue());
        if (index < 0) {
            throw tree.createError(
                    ordinal, "GROUP BY " + ordinal.toValue() + " is not a select item from 1 to " + items.size());
        }
        return items.get(index).value();
    }
}
