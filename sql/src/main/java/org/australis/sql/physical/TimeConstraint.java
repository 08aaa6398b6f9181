package org.australis.sql.physical;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Literals;
import org.australis.sql.time.RowTimes;
import org.australis.sql.time.TimeBounds;
import org.jspecify.annotations.Nullable;

/**
 * A conjunct of a join in the form {@code lower <= right - left <= upper}. Each side is over the columns of its own input.
 * An absent bound is {@link TimeBounds#UNBOUNDED} or its negation.
 */
public record TimeConstraint(Expression conjunct, Expression left, Expression right, long lower, long upper) {
    /** Recognizes comparisons of sums of one timestamp of each input and constant intervals, and ABS of such a sum. */
    public static @Nullable TimeConstraint matchConstraint(Expression conjunct, int leftCount) {
        if (!(conjunct instanceof Expression.Call call)) {
            return null;
        }
        Expression first = call.arguments().getFirst();
        Expression last = call.arguments().getLast();
        return switch (call.function()) {
            case LESS -> matchComparison(conjunct, first, last, -1, false, leftCount);
            case LESS_OR_EQUAL -> matchComparison(conjunct, first, last, 0, false, leftCount);
            case GREATER -> matchComparison(conjunct, last, first, -1, false, leftCount);
            case GREATER_OR_EQUAL -> matchComparison(conjunct, last, first, 0, false, leftCount);
            case EQUAL -> matchComparison(conjunct, first, last, 0, true, leftCount);
            default -> null;
        };
    }

    /** Returns the same constraint for the join of the exchanged inputs. */
    public TimeConstraint swapSides() {
        return new TimeConstraint(conjunct, /* left= */ right, /* right= */ left, -upper, -lower);
    }

    /** Matches {@code smaller - larger <= slack}, or {@code smaller - larger = 0}. */
    private static @Nullable TimeConstraint matchComparison(
            Expression conjunct, Expression smaller, Expression larger, long slack, boolean isEquality, int leftCount) {
        LinearSum sum = new LinearSum();
        long lower = isEquality ? 0 : -TimeBounds.UNBOUNDED;
        long upper = slack;
        OptionalLong radius = Literals.findInterval(larger);
        if (!isEquality
                && smaller instanceof Expression.Call absolute
                && absolute.function() == ScalarFunction.ABS
                && radius.stream().anyMatch(RowTimes::isUsableDuration)) {
            sum.addTerm(absolute.arguments().getFirst(), true);
            upper += radius.getAsLong();
            lower = -upper;
        } else {
            sum.addTerm(smaller, true);
            sum.addTerm(larger, false);
        }
        if (!sum.isLinear || sum.added.size() != 1 || sum.subtracted.size() != 1) {
            return null;
        }
        upper -= sum.constant;
        lower -= lower == -TimeBounds.UNBOUNDED ? 0 : sum.constant;
        Expression added = sum.added.getFirst();
        Expression subtracted = sum.subtracted.getFirst();
        if (JoinKey.isOnSide(subtracted, leftCount, true) && JoinKey.isOnSide(added, leftCount, false)) {
            return new TimeConstraint(conjunct, subtracted, Expressions.shiftColumns(added, -leftCount), lower, upper);
        }
        if (JoinKey.isOnSide(added, leftCount, true) && JoinKey.isOnSide(subtracted, leftCount, false)) {
            return new TimeConstraint(
                    conjunct, added, Expressions.shiftColumns(subtracted, -leftCount), -upper, -lower);
        }
        return null;
    }

    /** A sum of signed timestamps and a constant. */
    private static final class LinearSum {
        private final List<Expression> added = new ArrayList<>();
        private final List<Expression> subtracted = new ArrayList<>();
        private long constant;
        private boolean isLinear = true;

        void addTerm(Expression term, boolean isAdded) {
            OptionalLong interval = Literals.findInterval(term);
            if (interval.isPresent()) {
                constant += isAdded ? interval.getAsLong() : -interval.getAsLong();
                isLinear &= RowTimes.isUsableDuration(interval.getAsLong()) && RowTimes.isUsableDuration(constant);
            } else if (term instanceof Expression.Call call
                    && (call.function() == ScalarFunction.ADD || call.function() == ScalarFunction.SUBTRACT)) {
                addTerm(call.arguments().getFirst(), isAdded);
                addTerm(call.arguments().getLast(), isAdded == (call.function() == ScalarFunction.ADD));
            } else {
                (isAdded ? added : subtracted).add(term);
                isLinear &= term.type().kind() == DataType.Kind.TIMESTAMP;
            }
        }
    }
}
