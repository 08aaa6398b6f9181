package org.australis.sql.stage;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.schema.TableDefinition;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.logical.Expressions;
import org.jspecify.annotations.Nullable;

/** Derives the condition that a stream must satisfy for a scan to read it. */
final class StreamPruning {
    private StreamPruning() {}

    /** Returns a necessary condition on the stream and site columns, or null. Filters have been pushed to the table. */
    static @Nullable Expression derivePredicate(PlanNode scanRoot, TableDefinition table) {
        if (scanRoot instanceof PlanNode.Input) {
            return null;
        }
        PlanNode input = scanRoot.inputs().getFirst();
        if (input instanceof PlanNode.Input && scanRoot instanceof PlanNode.Calc calc && calc.predicate() != null) {
            return weakenPredicate(calc.predicate(), table);
        }
        return derivePredicate(input, table);
    }

    /** A constant is ignored, so that a query with a false filter still follows the frontier of its streams. */
    private static @Nullable Expression weakenPredicate(Expression predicate, TableDefinition table) {
        if (Expressions.referencesOnly(
                predicate, index -> index == table.streamColumn() || index == table.siteColumn())) {
            return Expressions.referencesOnly(predicate, _ -> false) ? null : predicate;
        }
        if (!(predicate instanceof Expression.Call call)
                || (call.function() != ScalarFunction.AND && call.function() != ScalarFunction.OR)) {
            return null;
        }
        List<Expression> operands = new ArrayList<>();
        for (Expression argument : call.arguments()) {
            Expression weakened = weakenPredicate(argument, table);
            if (weakened != null) {
                operands.add(weakened);
            } else if (call.function() == ScalarFunction.OR) {
                return null;
            }
        }
        return operands.isEmpty() ? null : Expressions.combineOperands(call.function(), List.copyOf(operands));
    }
}
