package org.australis.engine.plan;

import java.util.stream.Stream;

/** Finds queries to whose result more input only adds rows. */
public final class Monotonicity {
    private Monotonicity() {}

    public static boolean isMonotonic(QueryPlan plan) {
        return Stream.concat(plan.scans().stream(), plan.stages().stream()).allMatch(step -> isMonotonic(step.root()));
    }

    static boolean isMonotonic(PlanNode node) {
        return node.properties().isMonotonic() && node.inputs().stream().allMatch(Monotonicity::isMonotonic);
    }
}
