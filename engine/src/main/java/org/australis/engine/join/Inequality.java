package org.australis.engine.join;

import java.util.List;
import java.util.Objects;
import org.australis.core.batch.RowOrder;
import org.australis.engine.plan.Expression;
import org.jspecify.annotations.Nullable;

/** A column of each join input such that no pair has equal values in them, as with {@code a.site < b.site}. */
record Inequality(int leftColumn, int rightColumn) {
    /** Returns the first inequality among the conjuncts of a join condition, or null. */
    static @Nullable Inequality findInequality(Expression condition, int leftCount) {
        if (!(condition instanceof Expression.Call call)) {
            return null;
        }
        return switch (call.function()) {
            case AND ->
                call.arguments().stream()
                        .map(conjunct -> findInequality(conjunct, leftCount))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
            case LESS, GREATER, NOT_EQUAL -> matchColumns(call.arguments(), leftCount);
            default -> null;
        };
    }

    /** Returns true only if all rows of both chunks have one value in their column, so that the chunks have no pair. */
    boolean excludesAllPairs(Chunk left, Chunk right) {
        return left.constantColumn == leftColumn
                && right.constantColumn == rightColumn
                && RowOrder.compareValues(left.rows.getColumn(leftColumn), 0, right.rows.getColumn(rightColumn), 0)
                        == 0;
    }

    private static @Nullable Inequality matchColumns(List<Expression> operands, int leftCount) {
        return operands.getFirst() instanceof Expression.ColumnReference first
                        && operands.getLast() instanceof Expression.ColumnReference second
                        && (first.index() < leftCount) != (second.index() < leftCount)
                        && first.type().withNullable(true).equals(second.type().withNullable(true))
                ? new Inequality(
                        Math.min(first.index(), second.index()), Math.max(first.index(), second.index()) - leftCount)
                : null;
    }
}
