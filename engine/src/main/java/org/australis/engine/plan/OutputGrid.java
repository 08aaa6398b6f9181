package org.australis.engine.plan;

import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;

/**
 * Finds queries that emit rows only at the ends of fixed windows. The boundaries in between may trigger earlier stages,
 * but no row of the result, so the whole query can skip them.
 */
public final class OutputGrid {
    private OutputGrid() {}

    /** Returns a grid such that every result time of the query is 1 ns before one of its times. */
    public static TimeGrid find(QueryPlan plan) {
        QueryPlan.Stage last = plan.stages().getLast();
        return findResultGrid(plan, last, last.root());
    }

    /** As {@link #find}, for the output of one scan. */
    public static TimeGrid findScanGrid(QueryPlan plan, QueryPlan.Scan scan) {
        return findResultGrid(plan, scan, scan.root());
    }

    private static TimeGrid findResultGrid(QueryPlan plan, QueryPlan.Step step, PlanNode node) {
        return switch (node) {
            case PlanNode.Input input
            when step instanceof QueryPlan.Stage stage -> {
                QueryPlan.Step producer = getProducer(plan, stage, input);
                yield findResultGrid(plan, producer, producer.root());
            }
            case PlanNode.Calc _, PlanNode.UpdateIndex _ ->
                findResultGrid(plan, step, node.inputs().getFirst());
            case PlanNode.WindowAggregate aggregate ->
                new TimeGrid(Timestamps.computeGcd(aggregate.slide(), aggregate.size()), aggregate.delay() + 1);
            case PlanNode.TopN topN ->
                new TimeGrid(
                        findDivisor(plan, step, topN.input(), topN.time().index()),
                        topN.time().maxOffset() + 1);
            default -> TimeGrid.FINEST;
        };
    }

    /** Returns a divisor of all values of a time column, which exceeds 1 if the column is a window's bound. */
    private static long findDivisor(QueryPlan plan, QueryPlan.Step step, PlanNode node, int column) {
        return switch (node) {
            case PlanNode.Input input
            when step instanceof QueryPlan.Stage stage -> {
                QueryPlan.Step producer = getProducer(plan, stage, input);
                yield findDivisor(plan, producer, producer.root(), column);
            }
            case PlanNode.Calc calc
            when calc.projections().get(column) instanceof Expression.ColumnReference reference ->
                findDivisor(plan, step, calc.input(), reference.index());
            case PlanNode.TopN topN -> findDivisor(plan, step, topN.input(), column);
            case PlanNode.WindowAssign window
            when isWindowBound(column - window.input().schema().size()) ->
                Timestamps.computeGcd(window.slide(), window.size());
            case PlanNode.WindowAggregate aggregate
            when isWindowBound(column) -> Timestamps.computeGcd(aggregate.slide(), aggregate.size());
            default -> 1;
        };
    }

    private static boolean isWindowBound(int windowColumn) {
        return windowColumn == 0 || windowColumn == 1;
    }

    private static QueryPlan.Step getProducer(QueryPlan plan, QueryPlan.Stage stage, PlanNode.Input input) {
        QueryPlan.StageInput producer = stage.inputs().get(input.port());
        return producer.scan()
                ? plan.scans().get(producer.index())
                : plan.stages().get(producer.index());
    }
}
