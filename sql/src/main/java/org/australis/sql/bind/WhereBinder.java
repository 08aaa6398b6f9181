package org.australis.sql.bind;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.JoinType;
import org.australis.sql.function.AggregateFunctions;
import org.australis.sql.function.FunctionTable;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.parse.SyntaxTree;
import org.jspecify.annotations.Nullable;

/** Binds a WHERE clause. Its EXISTS, NOT EXISTS and IN conjuncts become semi-joins and anti-joins. */
final class WhereBinder {
    private final QueryBinder queries;
    private final SyntaxTree tree;

    /** A conjunct that tests a subquery. */
    private record SubqueryTest(SqlCall call, boolean isNegated) {}

    /**
     * A correlated subquery as the right side of a join. Its expressions are over the outer columns and then its own.
     *
     * @param from the rows that satisfy its own subquery tests
     */
    record Subquery(FromItem from, Scope scope, List<Expression> conjuncts, List<SelectItem> items) {}

    WhereBinder(QueryBinder queries) {
        this.queries = queries;
        tree = queries.tree();
    }

    /** Returns the rows of {@code from} that satisfy the WHERE clause, with the columns of {@code from}. */
    Relation bindWhereClause(SqlSelect select, FromItem from) {
        List<Expression> stated = bindScalarConjuncts(select, from.scope());
        List<Expression> conjuncts = new ArrayList<>(stated);
        // Continuous queries share sessions by the columns that they constrain, and count the failures on rows outside
        // the band.
        if (queries.resolver().isOneShot()) {
            stated.forEach(conjunct -> conjuncts.addAll(ConeBands.deriveConjuncts(conjunct)));
        }
        Relation relation = applySubqueryTests(select, from);
        if (conjuncts.isEmpty()) {
            return relation;
        }

        return new Relation.Calc(relation, new Selection(conjuncts, from.scope().listColumns()));
    }

    /** Binds a subquery that can name the columns of {@code outer}. {@code clause} is for error messages. */
    Subquery bindSubquery(FromItem outer, SqlNode query, String clause) {
        if (!(query instanceof SqlSelect select) || !isPlainSelect(select)) {
            throw tree.createError(
                    query,
                    "a subquery in " + clause
                            + " must be a plain SELECT ... FROM ... WHERE; move grouping, ordering and set"
                            + " operations into its FROM clause");
        }
        FromItem inner = new FromBinder(queries, outer.scope()).bindFromClause(select);
        int outerCount = outer.relation().getColumnCount();
        Scope scope = inner.scope()
                .mapValues(value -> Expressions.shiftColumns(value, outerCount))
                .withOuter(outer.scope());
        List<Expression> conjuncts = bindScalarConjuncts(select, scope);
        // Binding the items refuses aggregates, with which the subquery would always have a row.
        List<SelectItem> items = SelectItem.bindItems(tree, select, scope, new ExpressionBinder(tree, scope));
        return new Subquery(new FromItem(applySubqueryTests(select, inner), inner.scope()), scope, conjuncts, items);
    }

    private List<Expression> bindScalarConjuncts(SqlSelect select, Scope scope) {
        ExpressionBinder binder = new ExpressionBinder(tree, scope);
        return listConjuncts(select).stream()
                .filter(conjunct -> matchSubqueryTest(conjunct) == null)
                .flatMap(conjunct -> Expressions.splitConjuncts(binder.bindCondition(conjunct)).stream())
                .toList();
    }

    private Relation applySubqueryTests(SqlSelect select, FromItem from) {
        Relation relation = from.relation();
        for (SqlNode conjunct : listConjuncts(select)) {
            SubqueryTest test = matchSubqueryTest(conjunct);
            if (test != null) {
                relation = joinSubquery(new FromItem(relation, from.scope()), test);
            }
        }
        return relation;
    }

    private Relation joinSubquery(FromItem outer, SubqueryTest test) {
        SqlCall call = test.call();
        boolean isExists = call.getKind() == SqlKind.EXISTS;
        if (!isExists && (test.isNegated() || call.getKind() == SqlKind.NOT_IN)) {
            throw tree.createError(call, "NOT IN with a subquery is not supported; use NOT EXISTS");
        }
        SqlNode query = call.getOperandList().getLast();
        Subquery subquery = bindSubquery(outer, query, "WHERE");
        List<Expression> conjuncts = new ArrayList<>(subquery.conjuncts());
        List<SelectItem> items = subquery.items();
        if (!isExists) {
            if (items.size() != 1) {
                throw tree.createError(query, "the subquery of IN must have one column, but has " + items.size());
            }
            Expression value = new ExpressionBinder(tree, outer.scope()).bindExpression(call.operand(0));
            conjuncts.add(tree.getPosition(call)
                    .locateErrors(() -> FunctionTable.bindCall(
                            "=", List.of(value, items.getFirst().value()))));
        }
        JoinType type = test.isNegated() ? JoinType.ANTI : JoinType.SEMI;
        return new Relation.Join(outer.relation(), subquery.from().relation(), type, conjuncts, tree.getPosition(call));
    }

    private static List<SqlNode> listConjuncts(SqlSelect select) {
        SqlNode where = select.getWhere();
        return where == null ? List.of() : ExpressionBinder.flattenChain(where, SqlKind.AND);
    }

    private @Nullable SubqueryTest matchSubqueryTest(SqlNode conjunct) {
        boolean isNegated = false;
        SqlNode node = conjunct;
        while (node instanceof SqlCall negation && node.getKind() == SqlKind.NOT) {
            isNegated = !isNegated;
            node = negation.operand(0);
        }
        boolean isTest =
                node.getKind() == SqlKind.EXISTS || node.getKind() == SqlKind.IN || node.getKind() == SqlKind.NOT_IN;
        return isTest
                        && node instanceof SqlCall call
                        && call.getOperandList().getLast().isA(SqlKind.QUERY)
                        && (!queries.resolver().isOneShot() || canJoin(call, isNegated))
                ? new SubqueryTest(call, isNegated)
                : null;
    }

    /** Returns whether a test has a form that a join computes. {@link ConstantBinder} evaluates the others of a one-shot SELECT. */
    private static boolean canJoin(SqlCall test, boolean isNegated) {
        return (test.getKind() == SqlKind.EXISTS || (test.getKind() == SqlKind.IN && !isNegated))
                && test.getOperandList().getLast() instanceof SqlSelect select
                && isPlainSelect(select)
                && select.getSelectList().stream().noneMatch(WhereBinder::containsAggregate);
    }

    private static boolean isPlainSelect(SqlSelect select) {
        return select.getGroup() == null && select.getHaving() == null && select.getQualify() == null;
    }

    private static boolean containsAggregate(@Nullable SqlNode node) {
        return node instanceof SqlCall call
                && (call.getKind() == SqlKind.OVER
                        || AggregateFunctions.isAggregate(ExpressionBinder.getFunctionName(call))
                        || call.getOperandList().stream().anyMatch(WhereBinder::containsAggregate));
    }
}
