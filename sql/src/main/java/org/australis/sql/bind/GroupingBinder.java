package org.australis.sql.bind;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlSelect;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.Expression.ColumnReference;
import org.australis.sql.logical.Aggregation;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.logical.WindowColumns;
import org.australis.sql.parse.SyntaxTree;
import org.australis.sql.syntax.Position;

/**
 * Binds the GROUP BY clause, the aggregates and the HAVING clause of one SELECT. Until an expression is rewritten,
 * aggregate k appears in it as the k-th column after those of FROM.
 */
final class GroupingBinder {
    /** The placeholder of the first GROUPING call. It exceeds the index of any column or aggregate. */
    private static final int FIRST_GROUPING_PLACEHOLDER = 1 << 30;

    private final SyntaxTree tree;
    private final SqlSelect select;
    private final Scope scope;
    private final int inputColumnCount;
    private final boolean allowsGlobalAggregate;
    private final List<Expression> keys = new ArrayList<>();
    private final List<Aggregation> aggregations = new ArrayList<>();

    /** The arguments of each GROUPING call. */
    private final List<List<Expression>> groupingCalls = new ArrayList<>();

    private List<List<Integer>> groupingSets = List.of(List.of());

    GroupingBinder(SyntaxTree tree, SqlSelect select, FromItem from, boolean allowsGlobalAggregate) {
        this.allowsGlobalAggregate = allowsGlobalAggregate;
        this.tree = tree;
        this.select = select;
        scope = from.scope();
        inputColumnCount = from.relation().getColumnCount();
    }

    /** Returns the placeholder of an aggregate call. */
    Expression bindAggregate(SqlCall call) {
        if (call.getKind() == SqlKind.OVER) {
            throw tree.createError(call, "a window function cannot be nested in another one");
        }
        if (ExpressionBinder.isGroupingCall(call)) {
            return bindGroupingCall(call);
        }
        Aggregation aggregation =
                AggregateCallBinder.bindAggregation(tree, call, new ExpressionBinder(tree, scope), List.of());
        if (select.getGroup() == null && !allowsGlobalAggregate) {
            throw tree.createError(
                    call,
                    "an aggregate without GROUP BY covers the whole stream and has no final result; use TUMBLE, HOP or"
                            + " SESSION with GROUP BY window_start, window_end, or CREATE MATERIALIZED VIEW");
        }
        return new ColumnReference(inputColumnCount + Lists.addIfAbsent(aggregations, aggregation), aggregation.type());
    }

    /** Binds the keys. A key can be the alias or the one-based index of a select item. */
    void bindKeys(List<SelectItem> items, ExpressionBinder binder) {
        List<SqlNode> nodes = select.getGroup() == null ? List.of() : select.getGroup();
        groupingSets = new GroupingSets(tree, node -> bindKey(node, items, binder)).expandElements(nodes);
    }

    int getGroupingSetCount() {
        return groupingSets.size();
    }

    /** Applies GROUP BY and HAVING. Every other clause must have been bound. */
    Relation applyGrouping(Relation input, ExpressionBinder havingBinder) {
        SqlNode having = select.getHaving();
        if (!isGrouped()) {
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
        Position position = tree.getPosition(select.getGroup() == null ? select : select.getGroup());
        List<Relation> branches = new ArrayList<>();
        // No continuous query has a set without a time, and the other sets must cover the same rows as that one.
        boolean coversAllRows = allowsGlobalAggregate
                && groupingSets.size() > 1
                && groupingSets.stream()
                        .anyMatch(set -> set.stream()
                                .noneMatch(key -> keys.get(key).type().kind() == DataType.Kind.TIMESTAMP));
        for (List<Integer> set : groupingSets) {
            List<Expression> setKeys = Lists.map(set, keys::get);
            boolean emitsOpenGroups = coversAllRows && !WindowColumns.usesWindowColumn(input, setKeys);
            Relation aggregate =
                    new Relation.Aggregate(input, setKeys, List.copyOf(aggregations), emitsOpenGroups, position);
            List<Expression> columns = listOutputColumns(set);
            List<Expression> filter =
                    Lists.map(conjuncts, conjunct -> Expressions.substituteColumns(conjunct, columns));
            branches.add(new Relation.Calc(aggregate, new Selection(filter, columns)));
        }
        return branches.size() == 1 ? branches.getFirst() : new Relation.Union(List.copyOf(branches));
    }

    /** Rewrites an expression over the keys and aggregates. Placeholders of window functions are kept. */
    Expression rewriteExpression(Expression expression, Position position) {
        if (!isGrouped() || expression instanceof Expression.Literal) {
            return expression;
        }
        int keyIndex = keys.indexOf(expression);
        if (keyIndex >= 0) {
            return new ColumnReference(keyIndex, getKeyType(keyIndex));
        }
        if (expression instanceof Expression.Call call) {
            List<Expression> arguments = Lists.map(call.arguments(), argument -> rewriteExpression(argument, position));
            boolean keepsTypes =
                    Lists.map(arguments, Expression::type).equals(Lists.map(call.arguments(), Expression::type));
            return new Expression.Call(
                    call.function(),
                    arguments,
                    keepsTypes ? call.type() : call.type().withNullable(true));
        }
        int index = ((ColumnReference) expression).index();
        if (index >= FIRST_GROUPING_PLACEHOLDER) {
            int callIndex = index - FIRST_GROUPING_PLACEHOLDER;
            if (!keys.containsAll(groupingCalls.get(callIndex))) {
                throw position.createError("each argument of GROUPING must be a key of GROUP BY");
            }
            return new ColumnReference(keys.size() + aggregations.size() + callIndex, expression.type());
        }
        if (index >= 0 && index < inputColumnCount) {
            throw position.createError(
                    "column '" + scope.getColumnName(index) + "' must be in GROUP BY or in an aggregate");
        }
        return index < 0 ? expression : new ColumnReference(index - inputColumnCount + keys.size(), expression.type());
    }

    private boolean isGrouped() {
        return select.getGroup() != null
                || (allowsGlobalAggregate && (!aggregations.isEmpty() || select.getHaving() != null));
    }

    private Expression bindGroupingCall(SqlCall call) {
        if (select.getGroup() == null || call.operandCount() == 0 || call.operandCount() >= Long.SIZE) {
            throw tree.createError(call, "GROUPING takes from 1 to 63 keys of GROUP BY");
        }
        List<Expression> arguments =
                Lists.map(call.getOperandList(), new ExpressionBinder(tree, scope)::bindExpression);
        return new ColumnReference(
                FIRST_GROUPING_PLACEHOLDER + Lists.addIfAbsent(groupingCalls, arguments), DataType.BIGINT);
    }

    /** Returns the index of the key. */
    private int bindKey(SqlNode node, List<SelectItem> items, ExpressionBinder binder) {
        Expression key = node instanceof SqlNumericLiteral ordinal
                ? resolveOrdinal(ordinal, items)
                : binder.bindExpression(node);
        if (!Expressions.referencesOnly(key, index -> index >= 0 && index < inputColumnCount)) {
            throw tree.createError(node, "GROUP BY cannot contain an aggregate or a window function");
        }
        return Lists.addIfAbsent(keys, key);
    }

    /** A key is NULL in the rows of a grouping set that lacks it. */
    private DataType getKeyType(int keyIndex) {
        DataType type = keys.get(keyIndex).type();
        return groupingSets.stream().allMatch(set -> set.contains(keyIndex)) ? type : type.withNullable(true);
    }

    /** Returns all keys, aggregates and GROUPING calls, as expressions over the aggregation of one grouping set. */
    private List<Expression> listOutputColumns(List<Integer> set) {
        List<Expression> columns = new ArrayList<>();
        for (int key = 0; key < keys.size(); key++) {
            columns.add(
                    set.contains(key)
                            ? new ColumnReference(set.indexOf(key), getKeyType(key))
                            : new Expression.Literal(null, getKeyType(key)));
        }
        for (int index = 0; index < aggregations.size(); index++) {
            columns.add(new ColumnReference(
                    set.size() + index, aggregations.get(index).type()));
        }
        for (List<Expression> arguments : groupingCalls) {
            long mask = 0;
            for (Expression argument : arguments) {
                mask = 2 * mask + (set.contains(keys.indexOf(argument)) ? 0 : 1);
            }
            columns.add(new Expression.Literal(Long.toString(mask), DataType.BIGINT));
        }
        return columns;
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
