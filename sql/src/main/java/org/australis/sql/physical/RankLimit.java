package org.australis.sql.physical;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.logical.Literals;

/** Derives the N of a top-N from the filter on its rank column. */
public final class RankLimit {
    private static final long NO_LIMIT = Long.MAX_VALUE;

    private RankLimit() {}

    /** Returns a value above which {@code column} cannot satisfy all {@code conjuncts}, or {@code Long.MAX_VALUE}. */
    public static long deriveLimit(List<Expression> conjuncts, int column) {
        return conjuncts.stream()
                .mapToLong(conjunct -> findLimit(conjunct, column))
                .min()
                .orElse(NO_LIMIT);
    }

    /** Returns a value above which the column cannot satisfy the predicate. The predicate itself is still evaluated. */
    private static long findLimit(Expression predicate, int column) {
        if (!(predicate instanceof Expression.Call(ScalarFunction function, List<Expression> arguments, DataType _))) {
            return NO_LIMIT;
        }
        Expression first = arguments.getFirst();
        Expression last = arguments.getLast();
        return switch (function) {
            case AND ->
                arguments.stream()
                        .mapToLong(operand -> findLimit(operand, column))
                        .min()
                        .orElseThrow();
            case OR ->
                arguments.stream()
                        .mapToLong(operand -> findLimit(operand, column))
                        .max()
                        .orElseThrow();
            case IN ->
                arguments.stream()
                        .skip(1)
                        .mapToLong(item -> readLimit(first, item, column, false))
                        .max()
                        .orElseThrow();
            case EQUAL -> Math.min(readLimit(first, last, column, false), readLimit(last, first, column, false));
            case LESS, LESS_OR_EQUAL -> readLimit(first, last, column, function == ScalarFunction.LESS);
            case GREATER, GREATER_OR_EQUAL -> readLimit(last, first, column, function == ScalarFunction.GREATER);
            default -> NO_LIMIT;
        };
    }

    private static long readLimit(Expression value, Expression bound, int column, boolean isStrict) {
        BigDecimal number = Literals.findExactNumber(bound);
        if (number == null || !(value instanceof Expression.ColumnReference reference) || reference.index() != column) {
            return NO_LIMIT;
        }
        BigDecimal clamped = number.max(BigDecimal.ZERO).min(BigDecimal.valueOf(NO_LIMIT));
        return clamped.setScale(0, RoundingMode.CEILING).longValueExact() - (isStrict ? 1 : 0);
    }
}
