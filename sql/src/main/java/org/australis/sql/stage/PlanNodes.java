package org.australis.sql.stage;

import java.util.List;
import java.util.stream.Stream;
import org.australis.engine.plan.PlanNode;
import org.australis.sql.logical.Selection;
import org.jspecify.annotations.Nullable;

/** Structural operations on physical operators. */
final class PlanNodes {
    private PlanNodes() {}

    /** Returns whether the operator has one input and treats each of its rows independently. */
    static boolean isRowWise(PlanNode node) {
        return !node.properties().hasState() && !(node instanceof PlanNode.Input || node instanceof PlanNode.Union);
    }

    /** Returns the first operator at or below {@code node} that is not row-wise. */
    static PlanNode skipRowWise(PlanNode node) {
        return isRowWise(node) ? skipRowWise(node.inputs().getFirst()) : node;
    }

    static boolean isScan(PlanNode node) {
        return skipRowWise(node) instanceof PlanNode.Input;
    }

    static Selection getSelection(PlanNode.Calc calc) {
        return new Selection(calc.predicate() == null ? List.of() : List.of(calc.predicate()), calc.projections());
    }

    /** Returns the plan that both inputs of a self-join select from, or null. */
    static @Nullable PlanNode findSharedInput(PlanNode node) {
        if (!(node instanceof PlanNode.IntervalJoin join)) {
            return null;
        }
        List<PlanNode> rightCandidates = List.of(join.right(), skipCalc(join.right()));
        return Stream.of(join.left(), skipCalc(join.left()))
                .filter(rightCandidates::contains)
                .findFirst()
                .orElse(null);
    }

    private static PlanNode skipCalc(PlanNode node) {
        return node instanceof PlanNode.Calc calc ? calc.input() : node;
    }

    static PlanNode replaceInputs(PlanNode node, List<PlanNode> inputs) {
        PlanNode input = inputs.getFirst();
        return switch (node) {
            case PlanNode.Input _ -> throw new IllegalArgumentException("an Input has no inputs");
            case PlanNode.Union _ -> new PlanNode.Union(inputs);
            case PlanNode.Calc calc -> new PlanNode.Calc(input, calc.predicate(), calc.projections(), calc.schema());
            case PlanNode.WindowAssign window ->
                new PlanNode.WindowAssign(
                        input,
                        window.timeColumn(),
                        window.slide(),
                        window.size(),
                        window.omitsEarlyWindows(),
                        window.cumulative());
            case PlanNode.SessionAssign session ->
                new PlanNode.SessionAssign(input, session.time(), session.keys(), session.gap());
            case PlanNode.ClusterAssign cluster ->
                new PlanNode.ClusterAssign(
                        input,
                        cluster.time(),
                        cluster.keys(),
                        cluster.gap(),
                        cluster.valueColumn(),
                        cluster.tolerance(),
                        cluster.maxDuration());
            case PlanNode.Throttle throttle ->
                new PlanNode.Throttle(input, throttle.time(), throttle.keys(), throttle.order(), throttle.holdOff());
            case PlanNode.OrderedOver over ->
                new PlanNode.OrderedOver(input, over.time(), over.keys(), over.order(), over.calls());
            case PlanNode.WindowAggregate aggregate ->
                copyAggregate(aggregate, input, aggregate.phase(), aggregate.timeColumn(), aggregate.keys());
            case PlanNode.GroupAggregate aggregate ->
                new PlanNode.GroupAggregate(input, aggregate.time(), aggregate.keys(), aggregate.calls());
            case PlanNode.TopN topN ->
                new PlanNode.TopN(
                        input, topN.time(), topN.keys(), topN.order(), topN.limit(), topN.emitRank(), topN.ranking());
            case PlanNode.Over over ->
                new PlanNode.Over(input, over.time(), over.keys(), over.preceding(), over.calls());
            case PlanNode.RunningOver over ->
                new PlanNode.RunningOver(
                        input, over.time(), over.keys(), over.order(), over.frame(), over.calls(), over.stateTtl());
            case PlanNode.RunningAggregate aggregate ->
                new PlanNode.RunningAggregate(input, aggregate.keys(), aggregate.calls(), aggregate.stateTtl());
            case PlanNode.RunningTopN topN ->
                new PlanNode.RunningTopN(input, topN.keys(), topN.order(), topN.limit(), topN.stateTtl());
            case PlanNode.UpdateIndex index -> new PlanNode.UpdateIndex(input, index.keys(), index.stateTtl());
            case PlanNode.StartFilter _ -> new PlanNode.StartFilter(input);
            case PlanNode.IntervalJoin join ->
                new PlanNode.IntervalJoin(
                        input,
                        inputs.getLast(),
                        join.type(),
                        join.leftKeys(),
                        join.rightKeys(),
                        join.leftTime(),
                        join.rightTime(),
                        join.lower(),
                        join.upper(),
                        join.condition(),
                        join.limit());
            case PlanNode.TemporalJoin join ->
                new PlanNode.TemporalJoin(
                        input,
                        inputs.getLast(),
                        join.type(),
                        join.leftKeys(),
                        join.rightKeys(),
                        join.leftTime(),
                        join.rightTimeColumn(),
                        join.primaryKey(),
                        join.condition(),
                        join.limit());
            case PlanNode.ReferenceJoin join ->
                new PlanNode.ReferenceJoin(
                        input,
                        join.table(),
                        join.tableSchema(),
                        join.type(),
                        join.keys(),
                        join.tableKeys(),
                        join.condition(),
                        join.limit());
        };
    }

    static PlanNode copyAggregate(
            PlanNode.WindowAggregate aggregate,
            PlanNode input,
            PlanNode.WindowAggregate.Phase phase,
            int timeColumn,
            List<Integer> keys) {
        return new PlanNode.WindowAggregate(
                input,
                phase,
                timeColumn,
                aggregate.slide(),
                aggregate.size(),
                aggregate.delay(),
                keys,
                aggregate.calls(),
                aggregate.omitsEarlyWindows(),
                aggregate.cumulative());
    }
}
