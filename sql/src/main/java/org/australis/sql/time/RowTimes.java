package org.australis.sql.time;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.australis.core.schema.DataType;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.australis.engine.plan.TimeColumn;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Literals;

/**
 * What is known about the timestamps of every row of one operator's output. A tracked column is never NULL and has a
 * variable in a {@link TimeBounds}. The result time is the greatest of one or more variables, which is exact for joins.
 * An instance is modified only while an operator's output is derived from a copy of its input.
 */
public final class RowTimes {
    static final int UNTRACKED = -1;

    private final TimeBounds bounds;
    private final List<Integer> columnVariables;
    private final List<Integer> resultVariables;

    private RowTimes(TimeBounds bounds, List<Integer> columnVariables, List<Integer> resultVariables) {
        this.bounds = bounds;
        this.columnVariables = columnVariables;
        this.resultVariables = resultVariables;
    }

    public static RowTimes forTable(TableDefinition table) {
        return forTimeColumn(table.schema().size(), table.timeColumn());
    }

    /** Describes rows of which only the column that holds the result time is tracked. */
    static RowTimes forTimeColumn(int columnCount, int timeColumn) {
        TimeBounds bounds = new TimeBounds();
        int time = bounds.addVariable(1);
        return new RowTimes(
                bounds,
                Lists.map(Lists.createRange(0, columnCount), index -> index == timeColumn ? time : UNTRACKED),
                List.of(time));
    }

    /** Returns the times of all pairs of rows: the left columns, then the right columns, at the later result time. */
    public static RowTimes createProduct(RowTimes left, RowTimes right) {
        RowTimes product = left.copy();
        int offset = product.bounds.copyVariables(right.bounds, Lists.createRange(0, right.bounds.size()));
        UnaryOperator<Integer> shift = variable -> variable == UNTRACKED ? UNTRACKED : variable + offset;
        return new RowTimes(
                product.bounds,
                Lists.concatenate(product.columnVariables, Lists.map(right.columnVariables, shift)),
                Lists.concatenate(product.resultVariables, Lists.map(right.resultVariables, shift)));
    }

    /** Returns what holds for a row of any of the alternatives, which have the same columns. */
    static RowTimes mergeAlternatives(List<RowTimes> alternatives) {
        int columnCount = alternatives.getFirst().columnVariables.size();
        List<Integer> tracked = Lists.filter(
                Lists.createRange(0, columnCount),
                column -> alternatives.stream().allMatch(times -> times.isTracked(column)));
        List<TimeBounds> aligned = Lists.map(alternatives, alternative -> {
            RowTimes times = alternative.copy();
            int result = times.bounds.addExtreme(times.resultVariables, true);
            TimeBounds selected = new TimeBounds();
            selected.copyVariables(
                    times.bounds, Lists.concatenate(Lists.map(tracked, times::getVariable), List.of(result)));
            return selected;
        });
        aligned.forEach(aligned.getFirst()::mergeAlternative);
        return new RowTimes(
                aligned.getFirst(),
                Lists.map(Lists.createRange(0, columnCount), tracked::indexOf),
                List.of(tracked.size()));
    }

    /** Returns whether a column can be the time column of a window, a join or a frame. */
    public boolean isBounded(int column) {
        long limit = 2 * TimeBounds.MAX_DURATION;
        return isTracked(column) && getMaxOffset(column) <= limit && getMinOffset(column) >= -limit;
    }

    /** Returns the largest possible result time minus column value. */
    public long getMaxOffset(int column) {
        return resultVariables.stream()
                .mapToLong(result -> bounds.getBound(result, getVariable(column)))
                .max()
                .orElseThrow();
    }

    /** Returns the smallest possible result time minus column value. */
    public long getMinOffset(int column) {
        return resultVariables.stream()
                .mapToLong(result -> -bounds.getBound(getVariable(column), result))
                .max()
                .orElseThrow();
    }

    /** Returns the longest time from a row's result time until all rows with its value of a bounded column are known. */
    public long getOffsetRange(int column) {
        return getMaxOffset(column) - getMinOffset(column);
    }

    /**
     * Returns how much later than the earliest of {@code candidates} the instant {@code time} can be. Each instant is the value
     * of a bounded column plus its offset.
     */
    public long computeMaxLag(TimeColumn time, List<TimeColumn> candidates) {
        return candidates.stream()
                .mapToLong(other -> Timestamps.add(
                        getMaxDifference(time.index(), other.index()), time.maxOffset() - other.maxOffset()))
                .max()
                .orElse(0);
    }

    /** Returns a duration that divides every value of a tracked column. */
    public long getGrid(int column) {
        return bounds.getGrid(getVariable(column));
    }

    /** Returns the largest possible difference of two tracked columns, or {@link TimeBounds#UNBOUNDED}. */
    public long getMaxDifference(int minuend, int subtrahend) {
        return bounds.getBound(getVariable(minuend), getVariable(subtrahend));
    }

    /**
     * Restricts a product to the rows with {@code minuend - subtrahend <= limit}.
     *
     * @return false if no row can satisfy that
     */
    public boolean restrictDifference(int minuend, int subtrahend, long limit) {
        return !isTracked(minuend)
                || !isTracked(subtrahend)
                || bounds.addConstraint(getVariable(minuend), getVariable(subtrahend), limit);
    }

    boolean isTracked(int column) {
        return getVariable(column) != UNTRACKED;
    }

    int getVariable(int column) {
        return columnVariables.get(column);
    }

    List<Integer> listColumnVariables() {
        return columnVariables;
    }

    List<Integer> listResultVariables() {
        return resultVariables;
    }

    TimeBounds getBounds() {
        return bounds;
    }

    /** Returns the times of the same rows with their result time as a further column. */
    RowTimes appendResultTime() {
        RowTimes times = copy();
        List<Integer> result = List.of(times.bounds.addExtreme(times.resultVariables, true));
        return times.selectVariables(Lists.concatenate(times.columnVariables, result), result);
    }

    RowTimes copy() {
        return selectVariables(columnVariables, resultVariables);
    }

    /** Returns an independent instance whose columns and result time are the given variables of this one. */
    RowTimes selectVariables(List<Integer> columns, List<Integer> results) {
        List<Integer> kept = Stream.concat(columns.stream(), results.stream())
                .filter(variable -> variable != UNTRACKED)
                .distinct()
                .toList();
        TimeBounds selected = new TimeBounds();
        selected.copyVariables(bounds, kept);
        return new RowTimes(selected, Lists.map(columns, kept::indexOf), Lists.map(results, kept::indexOf));
    }

    /** Adds a variable for the value of an expression, or returns {@link #UNTRACKED}. */
    int addExpression(Expression expression) {
        if (expression instanceof Expression.ColumnReference column) {
            return getVariable(column.index());
        }
        if (!(expression instanceof Expression.Call call) || call.type().kind() != DataType.Kind.TIMESTAMP) {
            return UNTRACKED;
        }
        if (call.function() == ScalarFunction.COALESCE) {
            // After a FULL join, each branch of the union has either the first operand or a constant NULL in its place.
            return call.arguments().stream()
                    .filter(operand -> !isConstantNull(operand))
                    .findFirst()
                    .map(this::addExpression)
                    .orElse(UNTRACKED);
        }
        if (call.function() == ScalarFunction.GREATEST || call.function() == ScalarFunction.LEAST) {
            List<Integer> operands = Lists.map(call.arguments(), this::addExpression);
            return operands.contains(UNTRACKED)
                    ? UNTRACKED
                    : bounds.addExtreme(operands, call.function() == ScalarFunction.GREATEST);
        }
        int base = addExpression(call.arguments().getFirst());
        OptionalLong interval = call.function() == ScalarFunction.CAST
                ? OptionalLong.of(Math.powExact(10L, 9 - call.type().precision()))
                : Literals.findInterval(call.arguments().getLast());
        if (base == UNTRACKED || interval.isEmpty() || !isUsableDuration(interval.getAsLong())) {
            return UNTRACKED;
        }
        long duration = interval.getAsLong();
        long roundingError = duration - Timestamps.computeGcd(duration, bounds.getGrid(base));
        boolean widensPrecision =
                call.type().precision() >= call.arguments().getFirst().type().precision();
        return switch (call.function()) {
            case ADD -> bounds.addShifted(base, duration);
            case SUBTRACT -> bounds.addShifted(base, -duration);
            case CAST -> widensPrecision ? base : bounds.addRelative(base, -roundingError, 0, duration);
            case FLOOR -> bounds.addRelative(base, -roundingError, 0, duration);
            case CEIL -> bounds.addRelative(base, 0, roundingError, duration);
            default -> UNTRACKED;
        };
    }

    private static boolean isConstantNull(Expression expression) {
        return (expression instanceof Expression.Call cast && cast.function() == ScalarFunction.CAST)
                ? isConstantNull(cast.arguments().getFirst())
                : Literals.isNull(expression);
    }

    public static boolean isUsableDuration(long duration) {
        return duration >= -TimeBounds.MAX_DURATION && duration <= TimeBounds.MAX_DURATION;
    }
}
