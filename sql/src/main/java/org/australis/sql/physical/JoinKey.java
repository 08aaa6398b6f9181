package org.australis.sql.physical;

import java.util.List;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Types;
import org.jspecify.annotations.Nullable;

/** An equality of a join. Each side is over the columns of its own input, and both have the same representation. */
public record JoinKey(Expression left, Expression right) {
    /** Returns the key that a conjunct states, or null. */
    public static @Nullable JoinKey matchKey(Expression conjunct, int leftCount) {
        if (!(conjunct instanceof Expression.Call call) || call.function() != ScalarFunction.EQUAL) {
            return null;
        }
        for (List<Expression> operands :
                List.of(call.arguments(), call.arguments().reversed())) {
            Expression left = operands.getFirst();
            Expression right = operands.getLast();
            if (isOnSide(left, leftCount, true) && isOnSide(right, leftCount, false)) {
                DataType type = Types.findCappedCommonType(left.type(), right.type());
                return new JoinKey(
                        convertKey(left, type), convertKey(Expressions.shiftColumns(right, -leftCount), type));
            }
        }
        return null;
    }

    /** Returns whether an expression references at least one column, and only columns of the given side. */
    static boolean isOnSide(Expression expression, int leftCount, boolean isLeft) {
        return Expressions.referencesOnly(expression, index -> (index < leftCount) == isLeft)
                && !Expressions.referencesOnly(expression, _ -> false);
    }

    private static Expression convertKey(Expression key, DataType type) {
        return key.type().kind() == type.kind()
                        && key.type().scale() == type.scale()
                        && key.type().physicalType() == type.physicalType()
                ? key
                : Types.castValue(key, type);
    }
}
