package org.australis.engine.plan;

import org.australis.core.time.Timestamps;

/** Finds queries that emit rows only at the ends of fixed windows, so that the boundaries in between trigger nothing. */
public final class OutputGrid {
    private OutputGrid() {}

    /** Returns the largest duration such that every result time is 1 ns before one of its multiples, or 1. */
    public static long find(QueryPlan plan) {
        if (plan.scans().size() > 1) {
            return 1;
        }
        long grid = findGrid(plan.scans().getFirst().root(), 1);
        for (QueryPlan.Stage stage : plan.stages()) {
            grid = Timestamps.computeGcd(grid, findGrid(stage.root(), grid));
        }
        return grid;
    }

    private static long findGrid(PlanNode node, long inputGrid) {
        return switch (node) {
            case PlanNode.Input _ -> inputGrid;
            case PlanNode.Calc calc -> findGrid(calc.input(), inputGrid);
            case PlanNode.WindowAggregate aggregate ->
                Timestamps.computeGcd(
                        Timestamps.computeGcd(aggregate.slide(), aggregate.size()), aggregate.delay() + 1);
            case PlanNode.TopN topN ->
                Timestamps.computeGcd(
                        findWindowGrid(topN.input(), inputGrid), topN.time().maxOffset() + 1);
            default -> 1;
        };
    }

    /** Returns the grid of the window bounds among a node's columns. */
    private static long findWindowGrid(PlanNode node, long inputGrid) {
        return switch (node) {
            case PlanNode.Calc calc -> findWindowGrid(calc.input(), inputGrid);
            case PlanNode.WindowAssign window -> Timestamps.computeGcd(window.slide(), window.size());
            default -> findGrid(node, inputGrid);
        };
    }
}
