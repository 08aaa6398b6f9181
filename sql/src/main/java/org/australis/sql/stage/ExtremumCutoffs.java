package org.australis.sql.stage;

import java.util.List;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;

/**
 * Pushes {@code HAVING MAX(x) > c} and {@code HAVING MIN(x) < c} into an aggregation as the {@link AggregateCall#cutoff}.
 * Values short of {@code c} cannot be the extremum of a group that passes, so no scan needs to keep or send them.
 */
final class ExtremumCutoffs {
    private ExtremumCutoffs() {}

    /** Returns an aggregation whose rows equal those of {@code aggregate} wherever either satisfies {@code predicate}. */
    static PlanNode.WindowAggregate applyPredicate(PlanNode.WindowAggregate aggregate, Expression predicate) {
        List<AggregateCall> calls = aggregate.calls();
        int firstCallColumn = aggregate.schema().size() - calls.size();
        for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
            if (conjunct instanceof Expression.Call(ScalarFunction function, List<Expression> operands, DataType _)) {
                calls = switch (function) {
                    case LESS, LESS_OR_EQUAL -> applyOrder(calls, firstCallColumn, operands);
                    case GREATER, GREATER_OR_EQUAL -> applyOrder(calls, firstCallColumn, operands.reversed());
                    default -> calls;
                };
            }
        }
        return new PlanNode.WindowAggregate(
                aggregate.input(),
                aggregate.phase(),
                aggregate.timeColumn(),
                aggregate.slide(),
                aggregate.size(),
                aggregate.delay(),
                aggregate.keys(),
                calls,
                aggregate.omitsEarlyWindows(),
                aggregate.cumulative());
    }

    /** Applies the condition that the first of two operands is at most the second. */
    private static List<AggregateCall> applyOrder(
            List<AggregateCall> calls, int firstCallColumn, List<Expression> operands) {
        boolean isLowerBound = operands.getFirst() instanceof Expression.Literal;
        if (operands.get(isLowerBound ? 0 : 1) instanceof Expression.Literal(String text, DataType type)
                && text != null
                && type.kind() == DataType.Kind.DOUBLE
                && operands.get(isLowerBound ? 1 : 0) instanceof Expression.ColumnReference column
                && column.type().kind() == DataType.Kind.DOUBLE
                && column.index() >= firstCallColumn) {
            AggregateCall bounded = calls.get(column.index() - firstCallColumn);
            double cutoff = Double.parseDouble(text);
            if (bounded.kind() == (isLowerBound ? AggregateCall.Kind.MAX : AggregateCall.Kind.MIN)
                    && Double.isFinite(cutoff)) {
                return Lists.map(
                        calls,
                        call -> call.kind() == bounded.kind() && call.argument() == bounded.argument()
                                ? call.withCutoff(cutoff)
                                : call);
            }
        }
        return calls;
    }
}
