package org.australis.engine.join;

import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.DataType;
import org.australis.core.schema.PhysicalType;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.jspecify.annotations.Nullable;

/**
 * A numeric or timestamp column of one join input, read as doubles.
 *
 * @param maxMagnitude the largest regular value. Nothing is assumed about the difference from any other, which can overflow.
 */
record ValueColumn(int index, double maxMagnitude) {
    static final double IRREGULAR = Double.POSITIVE_INFINITY;

    /** One column of each input, in the same unit. */
    record Pair(ValueColumn left, ValueColumn right) {
        /** Returns the columns that two expressions name, in either order, or null. */
        static @Nullable Pair matchColumns(Expression first, Expression second, int leftCount) {
            ValueColumn one = matchColumn(first, 0);
            ValueColumn other = matchColumn(second, 0);
            if (one == null
                    || other == null
                    || (one.index < leftCount) == (other.index < leftCount)
                    || !haveSameUnit(first.type(), second.type())) {
                return null;
            }
            ValueColumn right = one.index < leftCount ? other : one;
            double maxMagnitude = Math.min(one.maxMagnitude, other.maxMagnitude);
            return new Pair(
                    new ValueColumn(Math.min(one.index, other.index), maxMagnitude),
                    new ValueColumn(right.index - leftCount, maxMagnitude));
        }

        /** Returns the columns of {@code ABS(a - b)}, or null. */
        static @Nullable Pair matchDistance(Expression expression, int leftCount) {
            return expression instanceof Expression.Call absolute
                            && absolute.function() == ScalarFunction.ABS
                            && absolute.arguments().getFirst() instanceof Expression.Call difference
                            && difference.function() == ScalarFunction.SUBTRACT
                            && haveSameUnit(
                                    expression.type(),
                                    difference.arguments().getFirst().type())
                    ? matchColumns(
                            difference.arguments().getFirst(),
                            difference.arguments().getLast(),
                            leftCount)
                    : null;
        }
    }

    /** Returns the column that an expression names, counted from {@code firstIndex}, or null. */
    static @Nullable ValueColumn matchColumn(Expression expression, int firstIndex) {
        double maxMagnitude = switch (expression.type().kind()) {
            case INT -> 1e9;
            case DECIMAL -> expression.type().isWideDecimal() ? 0 : 4e17;
            case BIGINT, TIMESTAMP -> 4.6e18;
            case DOUBLE -> 1e300;
            default -> 0;
        };
        Expression source = expression instanceof Expression.Call cast
                        && cast.function() == ScalarFunction.CAST
                        && cast.type().kind() == DataType.Kind.DOUBLE
                        && cast.arguments().getFirst().type().physicalType() == PhysicalType.DOUBLE
                ? cast.arguments().getFirst()
                : expression;
        return maxMagnitude > 0 && source instanceof Expression.ColumnReference column && column.index() >= firstIndex
                ? new ValueColumn(column.index() - firstIndex, maxMagnitude)
                : null;
    }

    static boolean haveSameUnit(DataType first, DataType second) {
        return (first.physicalType() == PhysicalType.DOUBLE) == (second.physicalType() == PhysicalType.DOUBLE)
                && first.scale() == second.scale();
    }

    /** Returns a bound of the rounding errors in a difference of about {@code distance} from {@code value}. */
    static double computeRoundingError(double value, double distance) {
        return 4 * Math.ulp(Math.abs(value) + Math.abs(distance));
    }

    /** Returns a finite value, {@link #IRREGULAR}, or NaN for NULL. */
    double readValue(Batch rows, int row) {
        Column column = rows.getColumn(index);
        if (column.isNull(row)) {
            return Double.NaN;
        }
        double value = column instanceof Column.Doubles doubles
                ? doubles.values()[row]
                : column instanceof Column.Longs longs ? (double) longs.values()[row] : rows.getInts(index)[row];
        return Math.abs(value) <= maxMagnitude ? value : IRREGULAR;
    }
}
