package org.australis.engine.plan;

import java.util.stream.Stream;

/** Finds queries to whose result more input only adds rows. */
public final class Monotonicity {
    private Monotonicity() {}

    public static boolean isMonotonic(QueryPlan plan) {
        return Stream.concat(plan.scans().stream(), plan.stages().stream()).allMatch(step -> isMonotonic(step.root()));
    }

    /** Returns whether more rows on the right side of {@code join} only add rows to its output. */
    static boolean isMonotonicJoin(PlanNode.IntervalJoin join) {
        return (join.type() == JoinType.INNER || join.type() == JoinType.SEMI) && join.limit() == null;
    }

    static boolean isMonotonic(PlanNode node) {
        return switch (node) {
            case PlanNode.Input _ -> true;
            case PlanNode.Calc calc -> isMonotonic(calc.input());
            case PlanNode.WindowAssign window -> isMonotonic(window.input());
            case PlanNode.ReferenceJoin join -> isMonotonic(join.input());
            case PlanNode.Union union -> union.inputs().stream().allMatch(Monotonicity::isMonotonic);
            case PlanNode.IntervalJoin join ->
                isMonotonicJoin(join) && isMonotonic(join.left()) && isMonotonic(join.right());
            default -> false;
        };
    }
}
