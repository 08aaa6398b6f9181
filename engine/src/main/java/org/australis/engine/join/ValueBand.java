package org.australis.engine.join;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.australis.core.schema.DataType;
import org.australis.core.schema.PhysicalType;
import org.australis.engine.expression.CompiledProjection;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.jspecify.annotations.Nullable;

/**
 * Bounds of a right column minus a left column that every pair with regular values satisfies. No pair has a NULL in them.
 *
 * @param radius if not null, the bounds are infinite, and this column of each pair bounds the magnitude instead
 */
record ValueBand(
        ValueColumn.Pair columns,
        double lower,
        double upper,
        @Nullable Radius radius) {
    private static final double MAX_DECLINATION = 90;
    static final double MARGIN = 1e-9;

    /** A column of the left or the right input. */
    record Radius(ValueColumn column, boolean isLeft) {}

    ValueBand(ValueColumn.Pair columns, double lower, double upper) {
        this(columns, lower, upper, null);
    }

    /** The expression {@code base + constant}. */
    private record Sum(Expression base, double constant) {}

    /** Returns the first two-sided band that the conjuncts of a join condition imply, or null. A constant one has priority. */
    static @Nullable ValueBand findBand(Expression condition, int leftCount) {
        Map<ValueColumn.Pair, ValueBand> bands = new LinkedHashMap<>();
        List<ValueBand> variableBands = new ArrayList<>();
        collectBands(condition, leftCount, bands, variableBands);
        return Stream.concat(
                        bands.values().stream().filter(band -> Double.isFinite(band.getRadius())),
                        variableBands.stream())
                .findFirst()
                .orElse(null);
    }

    /** Returns the band with the inputs exchanged. */
    ValueBand reverseSides() {
        return new ValueBand(
                new ValueColumn.Pair(columns.right(), columns.left()),
                -upper,
                -lower,
                radius == null ? null : new Radius(radius.column(), !radius.isLeft()));
    }

    double getRadius() {
        return Math.max(Math.abs(lower), Math.abs(upper));
    }

    private static void collectBands(
            Expression condition,
            int leftCount,
            Map<ValueColumn.Pair, ValueBand> bands,
            List<ValueBand> variableBands) {
        if (!(condition instanceof Expression.Call call)) {
            return;
        }
        List<Expression> arguments = call.arguments();
        if (call.function() == ScalarFunction.AND) {
            arguments.forEach(conjunct -> collectBands(conjunct, leftCount, bands, variableBands));
        }
        ValueBand band = switch (call.function()) {
            case LESS, LESS_OR_EQUAL -> matchComparison(arguments.getFirst(), arguments.getLast(), leftCount);
            case GREATER, GREATER_OR_EQUAL -> matchComparison(arguments.getLast(), arguments.getFirst(), leftCount);
            default -> null;
        };
        if (band != null && band.radius != null) {
            variableBands.add(band);
        } else if (band != null) {
            bands.merge(
                    band.columns,
                    band,
                    (old, added) -> new ValueBand(
                            old.columns, Math.max(old.lower, added.lower), Math.min(old.upper, added.upper)));
        }
    }

    private static @Nullable ValueBand matchComparison(Expression smaller, Expression larger, int leftCount) {
        ValueColumn.Pair distance = matchDistance(smaller, leftCount);
        if (distance != null) {
            double radius = readConstant(larger, smaller.type()) + MARGIN;
            return Double.isFinite(radius)
                    ? new ValueBand(distance, -radius, radius)
                    : matchRadiusColumn(distance, smaller.type(), larger, leftCount);
        }
        Sum low = splitSum(smaller);
        Sum high = splitSum(larger);
        ValueColumn.Pair columns = ValueColumn.Pair.matchColumns(low.base, high.base, leftCount);
        if (columns == null) {
            return null;
        }
        double bound = high.constant - low.constant + MARGIN * (Math.abs(high.constant) + Math.abs(low.constant));
        return ValueColumn.matchColumn(low.base, leftCount) != null
                ? new ValueBand(columns, Double.NEGATIVE_INFINITY, bound)
                : new ValueBand(columns, -bound, Double.POSITIVE_INFINITY);
    }

    private static @Nullable ValueBand matchRadiusColumn(
            ValueColumn.Pair distance, DataType distanceType, Expression radius, int leftCount) {
        ValueColumn rightColumn = ValueColumn.matchColumn(radius, leftCount);
        ValueColumn column = rightColumn != null ? rightColumn : ValueColumn.matchColumn(radius, 0);
        return column == null || !ValueColumn.haveSameUnit(distanceType, radius.type())
                ? null
                : new ValueBand(
                        distance,
                        Double.NEGATIVE_INFINITY,
                        Double.POSITIVE_INFINITY,
                        new Radius(column, rightColumn == null));
    }

    /** Returns two columns whose difference is at most the value of {@code expression}, or null. */
    private static ValueColumn.@Nullable Pair matchDistance(Expression expression, int leftCount) {
        if (!(expression instanceof Expression.Call call)
                || (call.function() != ScalarFunction.ANGULAR_SEPARATION
                        && call.function() != ScalarFunction.ANGULAR_SEPARATION_V1)) {
            return ValueColumn.Pair.matchDistance(expression, leftCount);
        }
        ValueColumn.Pair pair = ValueColumn.Pair.matchColumns(
                call.arguments().get(1), call.arguments().get(3), leftCount);
        return pair == null
                        || !ValueColumn.haveSameUnit(
                                call.type(), call.arguments().get(1).type())
                ? null
                : new ValueColumn.Pair(
                        new ValueColumn(pair.left().index(), MAX_DECLINATION),
                        new ValueColumn(pair.right().index(), MAX_DECLINATION));
    }

    private static Sum splitSum(Expression expression) {
        if (expression instanceof Expression.Call call
                && (call.function() == ScalarFunction.ADD || call.function() == ScalarFunction.SUBTRACT)) {
            Expression base = call.arguments().getFirst();
            double constant = readConstant(call.arguments().getLast(), base.type());
            if (Double.isFinite(constant) && ValueColumn.haveSameUnit(call.type(), base.type())) {
                return new Sum(base, call.function() == ScalarFunction.ADD ? constant : -constant);
            }
        }
        return new Sum(expression, 0);
    }

    /** Returns the value of a literal or a constant DOUBLE expression that has the unit of {@code type}, or NaN. */
    private static double readConstant(Expression expression, DataType type) {
        if (expression instanceof Expression.Call
                && type.physicalType() == PhysicalType.DOUBLE
                && ValueColumn.haveSameUnit(expression.type(), type)) {
            return CompiledProjection.foldDoubleConstant(expression);
        }
        return expression instanceof Expression.Literal literal
                        && literal.value() != null
                        && literal.type().physicalType() != PhysicalType.BYTES
                        && ValueColumn.haveSameUnit(literal.type(), type)
                ? Double.parseDouble(literal.value())
                : Double.NaN;
    }
}
