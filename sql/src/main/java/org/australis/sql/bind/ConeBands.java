package org.australis.sql.bind;

import java.util.List;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Types;

/** Derives the band of declinations of a cone search, which is a column range and so limits the rows that leave a region. */
final class ConeBands {
    /** Covers the rounding errors of ANGULAR_SEPARATION, in degrees. */
    private static final double MARGIN = 1e-6;

    private ConeBands() {}

    /** Returns conjuncts that {@code conjunct} implies, or none if it is no cone around a constant position. */
    static List<Expression> deriveConjuncts(Expression conjunct) {
        if (!(conjunct instanceof Expression.Call comparison)
                || (comparison.function() != ScalarFunction.LESS
                        && comparison.function() != ScalarFunction.LESS_OR_EQUAL)
                || !(comparison.arguments().getFirst() instanceof Expression.Call separation)
                || separation.function() != ScalarFunction.ANGULAR_SEPARATION) {
            return List.of();
        }
        List<Expression> arguments = separation.arguments();
        boolean isColumnFirst = arguments.get(1) instanceof Expression.ColumnReference;
        Expression declination = arguments.get(isColumnFirst ? 1 : 3);
        double center = evaluateDegrees(arguments.get(isColumnFirst ? 3 : 1));
        double radius = evaluateDegrees(comparison.arguments().getLast()) + MARGIN;
        return declination instanceof Expression.ColumnReference && Double.isFinite(center + radius)
                ? List.of(
                        Expressions.createPredicate(
                                ScalarFunction.GREATER_OR_EQUAL, declination, Literals.createDouble(center - radius)),
                        Expressions.createPredicate(
                                ScalarFunction.LESS_OR_EQUAL, declination, Literals.createDouble(center + radius)))
                : List.of();
    }

    /** Returns NaN unless {@code value} is a constant number. */
    private static double evaluateDegrees(Expression value) {
        String text = Expressions.referencesOnly(value, _ -> false)
                ? Literals.evaluateConstant(Types.castValue(value, DataType.DOUBLE))
                        .value()
                : null;
        return text == null ? Double.NaN : Double.parseDouble(text);
    }
}
