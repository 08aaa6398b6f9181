package org.australis.sql.bind;

import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOrderBy;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.Expression;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Types;
import org.australis.sql.parse.SyntaxTree;
import org.jspecify.annotations.Nullable;

/** Binds ORDER BY, OFFSET and LIMIT. */
record SortBinder(SyntaxTree tree, SqlOrderBy clause) {
    /**
     * Binds the terms over the columns of {@code scope}. A term that is a plain name or a number refers to a select item first. Within an
     * expression, columns come first.
     */
    List<Relation.Ordering> bindTerms(
            List<SelectItem> items, Scope scope, Function<Scope, ExpressionBinder> binderFactory) {
        Scope aliases = new Scope(
                items.stream()
                        .map(item -> new Scope.Entry("", item.name(), item.value(), false))
                        .distinct()
                        .toList(),
                null);
        return Lists.map(clause.orderList, term -> {
            SqlNode operand = term;
            while (operand.isA(Set.of(SqlKind.DESCENDING, SqlKind.NULLS_FIRST, SqlKind.NULLS_LAST))) {
                operand = ((SqlCall) operand).operand(0);
            }
            Relation.Ordering ordering = binderFactory
                    .apply(
                            operand instanceof SqlIdentifier
                                    ? aliases.withOuter(scope)
                                    : appendOutermost(scope, aliases))
                    .bindOrdering(term);
            BigDecimal number =
                    operand.getKind() == SqlKind.LITERAL ? Literals.findExactNumber(ordering.value()) : null;
            if (number != null && !isIndex(number, items.size())) {
                throw tree.createError(
                        operand, "ORDER BY " + number + " is not the index of a select item; use 1 to " + items.size());
            }
            return number == null
                    ? ordering
                    : ordering.mapValue(_ -> items.get(number.intValue() - 1).value());
        });
    }

    /** Applies the clause to a query. The terms can name only its result columns. */
    BoundQuery sortResult(BoundQuery query) {
        Scope scope = Scope.fromSchema("", query.schema());
        List<SelectItem> items = Lists.map(
                scope.entries(), entry -> new SelectItem(entry.name(), entry.value(), tree.getPosition(clause)));
        return new BoundQuery(
                createSort(
                        query.relation(), bindTerms(items, scope, termScope -> new ExpressionBinder(tree, termScope))),
                query.schema());
    }

    Relation createSort(Relation input, List<Relation.Ordering> order) {
        return new Relation.Sort(
                input, order, bindRowCount(clause.offset, 0), bindRowCount(clause.fetch, Long.MAX_VALUE));
    }

    static boolean isIndex(BigDecimal number, long maximum) {
        return number.scale() <= 0 && number.signum() > 0 && number.compareTo(BigDecimal.valueOf(maximum)) <= 0;
    }

    private long bindRowCount(@Nullable SqlNode node, long defaultCount) {
        Expression value = node == null
                ? Literals.NULL
                : new ExpressionBinder(tree, new Scope(List.of(), null)).bindExpression(node);
        if (node == null || Literals.isNull(value)) {
            return defaultCount;
        }
        BigDecimal count = Literals.findExactNumber(
                Types.isUntyped(value)
                        ? tree.getPosition(node).locateErrors(() -> Types.castValue(value, DataType.BIGINT))
                        : value);
        if (count == null || (count.signum() != 0 && !isIndex(count, Long.MAX_VALUE))) {
            throw tree.createError(node, "LIMIT and OFFSET must be integers from 0 to " + Long.MAX_VALUE);
        }
        return count.longValue();
    }

    private static Scope appendOutermost(@Nullable Scope scope, Scope outermost) {
        return scope == null ? outermost : scope.withOuter(appendOutermost(scope.outer(), outermost));
    }
}
