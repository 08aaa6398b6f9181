package org.australis.sql.bind;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.function.AggregateFunctions;
import org.australis.sql.logical.Aggregation;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Relation.Ordering;
import org.australis.sql.parse.SyntaxTree;
import org.australis.sql.syntax.Position;

/** Binds one aggregate call, with its DISTINCT, ORDER BY, WITHIN GROUP, IGNORE NULLS and FILTER clauses. */
final class AggregateCallBinder {
    /** The clauses that the parser wraps around a call, which is their first operand. */
    static final Set<SqlKind> CLAUSE_KINDS =
            Set.of(SqlKind.FILTER, SqlKind.IGNORE_NULLS, SqlKind.RESPECT_NULLS, SqlKind.WITHIN_GROUP);

    private AggregateCallBinder() {}

    /** Binds {@code node}, with {@code binder} for its operands. */
    static Aggregation bindAggregation(
            SyntaxTree tree, SqlCall node, ExpressionBinder binder, List<Ordering> defaultOrder) {
        Map<SqlKind, SqlCall> clauses = new HashMap<>();
        SqlCall call = node;
        for (; call.isA(CLAUSE_KINDS); call = call.operand(0)) {
            clauses.put(call.getKind(), call);
        }
        String name = ExpressionBinder.getFunctionName(call);
        Position position = tree.getPosition(call);
        if (!AggregateFunctions.isAggregate(name)) {
            throw position.createError(
                    name + " is not supported in this form; use COUNT, SUM, AVG, MIN, MAX, STDDEV, VARIANCE, ARRAY_AGG,"
                            + " or ARG_MIN(x, time) and ARG_MAX(x, time) for the first and last non-null value");
        }
        List<SqlNode> operands = new ArrayList<>(call.getOperandList());
        List<Ordering> order = defaultOrder;

        if (!operands.isEmpty() && operands.getLast() instanceof SqlNodeList terms) {
            order = Lists.map(terms, binder::bindOrdering);
            operands.removeLast();
        }
        SqlCall withinGroup = clauses.get(SqlKind.WITHIN_GROUP);
        if (withinGroup != null) {
            SqlNodeList terms = withinGroup.operand(1);
            if (!name.startsWith("PERCENTILE_")
                    || terms.size() != 1
                    || terms.getFirst().isA(Set.of(SqlKind.DESCENDING, SqlKind.NULLS_FIRST, SqlKind.NULLS_LAST))) {
                throw position.createError(
                        "WITHIN GROUP is supported only as PERCENTILE_CONT or PERCENTILE_DISC(fraction) WITHIN GROUP (ORDER BY value), ascending");
            }
            operands.addFirst(terms.getFirst());
        }
        int expectedCount = AggregateFunctions.getArgumentCount(name);
        if (operands.size() != expectedCount) {
            throw position.createError(
                    "the argument count of " + name + " must be " + expectedCount + ", but is " + operands.size());
        }
        boolean isStar = expectedCount == 1
                && operands.getFirst() instanceof SqlIdentifier star
                && star.isStar()
                && star.names.size() == 1;
        List<Expression> arguments = isStar ? List.of() : Lists.map(operands, binder::bindExpression);
        SqlCall filterClause = clauses.get(SqlKind.FILTER);
        Expression filter = filterClause == null ? Literals.TRUE : binder.bindCondition(filterClause.operand(1));
        if (clauses.containsKey(SqlKind.IGNORE_NULLS) && !isStar) {
            filter = Expressions.createPredicate(
                    ScalarFunction.AND,
                    filter,
                    Expressions.createPredicate(ScalarFunction.IS_NOT_NULL, arguments.getFirst()));
        }
        SqlLiteral quantifier = call.getFunctionQuantifier();
        boolean distinct = quantifier != null && quantifier.getValue() == SqlSelectKeyword.DISTINCT;
        AggregateFunctions.Call parts = new AggregateFunctions.Call(name, arguments, distinct, order, filter);
        return position.locateErrors(() -> AggregateFunctions.bindAggregation(parts));
    }
}
