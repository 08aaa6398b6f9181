package org.australis.engine.join;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.core.schema.PhysicalType;
import org.australis.core.schema.Schema;
import org.australis.engine.expression.CompiledCondition;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.jspecify.annotations.Nullable;

/**
 * What makes two rows a pair.
 *
 * @param predicate the equality of the keys, which resolves hash collisions, and the join's other conditions
 * @param band a necessary condition of {@code predicate} that an index can answer
 * @param inequality a necessary condition of {@code predicate} that can exclude whole chunks
 */
record JoinCondition(
        CompiledCondition predicate,
        @Nullable ValueBand band,
        @Nullable Inequality inequality) {
    static JoinCondition compile(
            Schema left,
            List<Integer> leftKeys,
            Schema right,
            List<Integer> rightKeys,
            @Nullable Expression condition) {
        List<Expression> conjuncts = new ArrayList<>();
        if (condition != null) {
            conjuncts.add(condition);
        }
        for (int index = 0; index < leftKeys.size(); index++) {
            DataType leftType = left.getType(leftKeys.get(index));
            DataType rightType = right.getType(rightKeys.get(index));
            if ((leftType.physicalType() == PhysicalType.DOUBLE) != (rightType.physicalType() == PhysicalType.DOUBLE)
                    || (leftType.physicalType() == PhysicalType.BYTES)
                            != (rightType.physicalType() == PhysicalType.BYTES)
                    || leftType.scale() != rightType.scale()) {
                throw AustralisException.invalid("join key " + index + " has the types " + leftType + " and "
                        + rightType + ", whose equal values have different hashes");
            }
            conjuncts.add(new Expression.Call(
                    ScalarFunction.EQUAL,
                    List.of(
                            new Expression.ColumnReference(leftKeys.get(index), leftType),
                            new Expression.ColumnReference(left.size() + rightKeys.get(index), rightType)),
                    DataType.BOOLEAN));
        }
        return new JoinCondition(
                CompiledCondition.compileJoinCondition(conjuncts, left.size()),
                condition == null ? null : ValueBand.findBand(condition, left.size()),
                condition == null ? null : Inequality.findInequality(condition, left.size()));
    }
}
