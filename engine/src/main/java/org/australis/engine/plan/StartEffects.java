package org.australis.engine.plan;

import java.util.stream.LongStream;
import org.australis.core.time.Timestamps;

/** Bounds the span after a query's start in which its result lacks windows that began before the start. */
public final class StartEffects {
    private StartEffects() {}

    /**
     * Returns how long after its start {@code plan} emits the same windows as with an earlier start. A session, or a chain of
     * throttled rows, that spans the start can last longer.
     */
    public static long computeDuration(QueryPlan plan) {
        return computeDuration(
                plan, plan.stages().getLast(), plan.stages().getLast().root());
    }

    private static long computeDuration(QueryPlan plan, QueryPlan.Step step, PlanNode node) {
        if (node instanceof PlanNode.Input input && step instanceof QueryPlan.Stage stage) {
            QueryPlan.StageInput reference = stage.inputs().get(input.port());
            QueryPlan.Step producer = reference.scan()
                    ? plan.scans().get(reference.index())
                    : plan.stages().get(reference.index());
            return computeDuration(plan, producer, producer.root());
        }
        long inputDuration = node.inputs().stream()
                .mapToLong(input -> computeDuration(plan, step, input))
                .max()
                .orElse(0);
        return streamTimeRanges(node).filter(range -> range > 0).reduce(inputDuration, Timestamps::add);
    }

    /** Returns the durations by which an operator's output can follow the input that it depends on. */
    private static LongStream streamTimeRanges(PlanNode node) {
        return switch (node) {
            case PlanNode.Input _, PlanNode.Calc _, PlanNode.Union _, PlanNode.ReferenceJoin _ -> LongStream.empty();
            case PlanNode.WindowAssign window -> LongStream.of(window.size());
            case PlanNode.WindowAggregate window ->
                window.phase() == PlanNode.WindowAggregate.Phase.PARTIAL
                        ? LongStream.empty()
                        : LongStream.of(window.size(), window.delay());
            case PlanNode.SessionAssign session ->
                LongStream.of(session.gap(), session.time().maxOffset());
            case PlanNode.ClusterAssign cluster ->
                LongStream.of(cluster.maxDuration(), cluster.time().maxOffset());
            case PlanNode.Throttle throttle ->
                LongStream.of(throttle.holdOff(), throttle.time().maxOffset());
            case PlanNode.GroupAggregate aggregate ->
                LongStream.of(aggregate.time().maxOffset());
            case PlanNode.TopN topN -> LongStream.of(topN.time().maxOffset());
            case PlanNode.Over over ->
                LongStream.of(over.preceding(), over.time().maxOffset());
            case PlanNode.OrderedOver over -> LongStream.of(over.time().maxOffset());
            case PlanNode.IntervalJoin join -> LongStream.of(-join.lower(), join.computeProbeDelay());
            case PlanNode.TemporalJoin join -> LongStream.of(join.computeProbeDelay());
        };
    }
}
