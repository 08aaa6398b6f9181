package org.australis.engine.join;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.australis.core.schema.DataType;
import org.australis.core.schema.PhysicalType;
import org.australis.engine.expression.CompiledProjection;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.jspecify.annotations.Nullable;

/** Bounds of a right column minus a left column that every pair with regular values satisfies. No pair has a NULL in them. */
record ValueBand(ValueColumn.Pair columns, double lower, double upper) {
    private static final double MAX_DECLINATION = 90;
    private static final double MARGIN = 1e-9;

    /** The expression {@code base + constant}. */
    private record Sum(Expression base, double constant) {}

    /** Returns the first two-sided band that the conjuncts of a join condition imply, or null. */
    static @Nullable ValueBand findBand(Expression condition, int leftCount) {
        Map<ValueColumn.Pair, ValueBand> bands = new LinkedHashMap<>();
        collectBands(condition, leftCount, bands);
        return bands.values().stream()
                .filter(band -> Double.isFinite(band.getRadius()))
                .findFirst()
                .orElse(null);
    }

    /** Returns the band with the inputs exchanged. */
    ValueBand reverseSides() {
        return new ValueBand(new ValueColumn.Pair(columns.right(), columns.left()), -upper, -lower);
    }

    double getRadius() {
        return Math.max(Math.abs(lower), Math.abs(upper));
    }

    private static void collectBands(Expression condition, int leftCount, Map<ValueColumn.Pair, ValueBand> bands) {
        if (!(condition instanceof Expression.Call call)) {
            return;
        }
        List<Expression> arguments = call.arguments();
        if (call.function() == ScalarFunction.AND) {
            arguments.forEach(conjunct -> collectBands(conjunct, leftCount, bands));
        }
        ValueBand band = switch (call.function()) {
            case LESS, LESS_OR_EQUAL -> matchComparison(arguments.getFirst(), arguments.getLast(), leftCount);
            case GREATER, GREATER_OR_EQUAL -> matchComparison(arguments.getLast(), arguments.getFirst(), leftCount);
            default -> null;
        };
        if (band != null) {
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
            return Double.isFinite(radius) ? new ValueBand(distance, -radius, radius) : null;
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
