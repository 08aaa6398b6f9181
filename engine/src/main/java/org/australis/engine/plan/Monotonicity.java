package org.australis.engine.plan;

import java.util.stream.Stream;

/** Finds queries to whose result more input only adds rows. */
public final class Monotonicity {
    private Monotonicity() {}

    public static boolean isMonotonic(QueryPlan plan) {
        return isMonotonic(plan, true);
    }

    /** Returns whether each result row depends on one input row. */
    public static boolean isRowWise(QueryPlan plan) {
        return isMonotonic(plan, false);
    }

    private static boolean isMonotonic(QueryPlan plan, boolean allowsJoins) {
        return Stream.concat(plan.scans().stream(), plan.stages().stream())
                .allMatch(step -> isMonotonic(step.root(), allowsJoins));
    }

    private static boolean isMonotonic(PlanNode node, boolean allowsJoins) {
        return switch (node) {
            case PlanNode.Input _ -> true;
            case PlanNode.Calc calc -> isMonotonic(calc.input(), allowsJoins);
            case PlanNode.WindowAssign window -> isMonotonic(window.input(), allowsJoins);
            case PlanNode.ReferenceJoin join -> isMonotonic(join.input(), allowsJoins);
            case PlanNode.Union union -> union.inputs().stream().allMatch(input -> isMonotonic(input, allowsJoins));
            case PlanNode.IntervalJoin join ->
                allowsJoins
                        && (join.type() == JoinType.INNER || join.type() == JoinType.SEMI)
                        && join.limit() == null
                        && isMonotonic(join.left(), true)
                        && isMonotonic(join.right(), true);
            default -> false;
        };
    }
}
