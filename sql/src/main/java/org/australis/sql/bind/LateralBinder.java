package org.australis.sql.bind;

import java.math.BigDecimal;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.JoinType;
import org.australis.engine.plan.PairLimit;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.parse.SyntaxTree;
import org.jspecify.annotations.Nullable;

/** Binds {@code left JOIN LATERAL (SELECT ... FROM right WHERE ... ORDER BY ... LIMIT n)} as a join with a {@link PairLimit}. */
final class LateralBinder {
    private final QueryBinder queries;
    private final SyntaxTree tree;
    private final SqlJoin join;
    private final FromItem left;
    private final int leftCount;

    LateralBinder(QueryBinder queries, SqlJoin join, FromItem left) {
        this.queries = queries;
        this.join = join;
        this.left = left;
        tree = queries.tree();
        leftCount = left.relation().getColumnCount();
    }

    static boolean isLateral(SqlNode item) {
        return removeAlias(item).getKind() == SqlKind.LATERAL;
    }

    FromItem bindJoin(JoinType type) {
        SqlNode query = ((SqlCall) removeAlias(join.getRight())).operand(0);
        SqlNode body = query instanceof SqlOrderBy orderBy ? orderBy.query : query;
        if (body instanceof SqlSelect select && select.isDistinct()) {
            throw tree.createError(
                    select, "DISTINCT is not supported in LATERAL; move it into a subquery in its FROM clause");
        }
        WhereBinder.Subquery subquery = new WhereBinder(queries).bindSubquery(left, body, "LATERAL");
        PairLimit limit = query instanceof SqlOrderBy orderBy ? bindLimit(orderBy, subquery) : null;
        List<Expression> rightColumns = subquery.from().scope().listColumns();
        Relation right = new Relation.Calc(
                subquery.from().relation(),
                new Selection(List.of(), Lists.concatenate(rightColumns, List.of(Literals.TRUE))));
        List<Expression> values = Lists.map(subquery.items(), SelectItem::value);
        List<Expression> results = type == JoinType.LEFT
                ? Lists.map(values, value -> extendWithNull(value, leftCount + rightColumns.size()))
                : values;
        Scope scope = createScope(subquery, results);

        List<Expression> leftColumns = left.scope().listColumns();
        List<Expression> condition = Lists.map(
                bindCondition(scope, type == JoinType.LEFT && limit != null),
                conjunct -> Expressions.substituteColumns(conjunct, Lists.concatenate(leftColumns, values)));
        Relation pairs = new Relation.Join(
                left.relation(),
                right,
                type,
                Lists.concatenate(subquery.conjuncts(), limit == null ? condition : List.of()),
                limit,
                tree.getPosition(join));
        Selection selection =
                new Selection(limit == null ? List.of() : condition, Lists.concatenate(leftColumns, results));
        return new FromItem(new Relation.Calc(pairs, selection), scope);
    }

    private Scope createScope(WhereBinder.Subquery subquery, List<Expression> results) {
        Schema schema = new Schema(Lists.map(
                Lists.createRange(0, results.size()),
                index -> new Field(
                        subquery.items().get(index).name(), results.get(index).type())));
        Scope right = join.getRight().getKind() == SqlKind.AS
                ? queries.createAliasScope(schema, (SqlCall) join.getRight())
                : Scope.fromSchema("", schema);
        return new Scope(
                Lists.concatenate(
                        left.scope().entries(),
                        right.mapValues(value -> Expressions.shiftColumns(value, leftCount))
                                .entries()),
                null);
    }

    private List<Expression> bindCondition(Scope scope, boolean mustBeTrue) {
        SqlNode condition = join.getCondition();
        if (condition == null) {
            return List.of();
        }
        if (condition instanceof SqlNodeList) {
            throw tree.createError(
                    join, "USING is not supported with LATERAL; move the equalities into the WHERE of the subquery");
        }
        List<Expression> conjuncts =
                Expressions.splitConjuncts(new ExpressionBinder(tree, scope).bindCondition(condition));
        if (mustBeTrue && !conjuncts.isEmpty()) {
            throw tree.createError(
                    condition,
                    "LEFT JOIN LATERAL with LIMIT supports only ON TRUE; move the condition into the WHERE of the"
                            + " subquery, or test the match with CASE");
        }
        return conjuncts;
    }

    private @Nullable PairLimit bindLimit(SqlOrderBy orderBy, WhereBinder.Subquery subquery) {
        if (orderBy.offset != null) {
            throw tree.createError(orderBy.offset, "OFFSET is not supported; exclude the unneeded rows in WHERE");
        }
        List<PairLimit.Term> order = Lists.map(
                new SortBinder(tree, orderBy)
                        .bindTerms(subquery.items(), subquery.scope(), scope -> new ExpressionBinder(tree, scope)),
                term -> new PairLimit.Term(term.value(), term.descending(), term.nullsFirst()));
        if (orderBy.fetch == null) {
            return null;
        }
        BigDecimal count =
                Literals.findExactNumber(new ExpressionBinder(tree, subquery.scope()).bindExpression(orderBy.fetch));
        if (count == null || !SortBinder.isIndex(count, PairLimit.MAX_COUNT)) {
            throw tree.createError(
                    orderBy.fetch,
                    "LIMIT must be an integer from 1 to " + PairLimit.MAX_COUNT + "; remove it to get every match");
        }
        return new PairLimit(order, count.intValue());
    }

    /** Makes a select item NULL for an unmatched row, in which the constant column {@code markerIndex} is NULL. */
    private Expression extendWithNull(Expression value, int markerIndex) {
        return value instanceof Expression.ColumnReference column && column.index() >= leftCount
                ? new Expression.ColumnReference(column.index(), column.type().withNullable(true))
                : Expressions.createNullUnlessPresent(
                        value, new Expression.ColumnReference(markerIndex, DataType.BOOLEAN.withNullable(true)));
    }

    private static SqlNode removeAlias(SqlNode item) {
        return item.getKind() == SqlKind.AS ? ((SqlCall) item).operand(0) : item;
    }
}
