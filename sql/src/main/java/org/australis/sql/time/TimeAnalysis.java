package org.australis.sql.time;

import static org.australis.sql.time.RowTimes.UNTRACKED;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.IntFunction;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.JoinType;
import org.australis.engine.plan.PartialAggregateLayout;
import org.australis.engine.plan.PartialAggregateLayout.State;
import org.australis.engine.plan.PartialAggregateLayout.StateKind;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.PlanNode.WindowAggregate.Phase;
import org.australis.engine.plan.TimeColumn;
import org.australis.sql.logical.Lists;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link RowTimes} of each operator of an operator tree or of one step, from the result times that
 * {@link PlanNode} specifies. Placement and parallelism are applied later, so they cannot change a result time.
 */
public final class TimeAnalysis {
    private final PortTimes timesByPort;
    private final IdentityHashMap<PlanNode, RowTimes> cache = new IdentityHashMap<>();

    /** Describes the input of the analyzed operators. */
    interface PortTimes {
        /** Returns the times of those rows of {@code port} that satisfy {@code predicate}, or of all if it is null. */
        RowTimes getTimes(int port, @Nullable Expression predicate);
    }

    public TimeAnalysis(IntFunction<RowTimes> timesByPort) {
        this((port, _) -> timesByPort.apply(port));
    }

    TimeAnalysis(PortTimes timesByPort) {
        this.timesByPort = timesByPort;
    }

    public RowTimes getTimes(PlanNode node) {
        RowTimes times = cache.get(node);
        if (times == null) {
            times = deriveTimes(node);
            cache.put(node, times);
        }
        return times;
    }

    private RowTimes deriveTimes(PlanNode node) {
        return switch (node) {
            case PlanNode.Input input -> timesByPort.getTimes(input.port(), null);
            case PlanNode.Calc calc -> {
                RowTimes times = (calc.input() instanceof PlanNode.Input input
                                ? timesByPort.getTimes(input.port(), calc.predicate())
                                : getTimes(calc.input()))
                        .copy();
                yield times.selectVariables(
                        Lists.map(calc.projections(), times::addExpression), times.listResultVariables());
            }
            case PlanNode.Union union -> RowTimes.mergeAlternatives(Lists.map(union.inputs(), this::getTimes));
            case PlanNode.WindowAssign window ->
                assignWindows(
                        getTimes(window.input()),
                        window.timeColumn(),
                        window.slide(),
                        window.size(),
                        window.cumulative());
            case PlanNode.SessionAssign session -> assignSessions(session);
            case PlanNode.WindowAggregate aggregate -> aggregateWindows(aggregate);
            case PlanNode.GroupAggregate aggregate ->
                groupRows(
                        getTimes(aggregate.input()),
                        aggregate.time(),
                        aggregate.keys(),
                        listExtremeArguments(aggregate.calls()),
                        0);
            case PlanNode.Over over ->
                groupRows(
                        getTimes(over.input()),
                        over.time(),
                        listColumns(over.input()),
                        listExtremeArguments(over.calls()),
                        over.preceding());
            case PlanNode.ClusterAssign cluster -> assignClusters(cluster);
            case PlanNode.TopN topN -> delayRows(topN, topN.time());
            case PlanNode.Throttle throttle -> delayRows(throttle, throttle.time());
            case PlanNode.OrderedOver over -> delayRows(over, over.time());
            case PlanNode.RunningOver over -> delayRows(over, over.time());
            case PlanNode.RunningAggregate _, PlanNode.RunningTopN _ ->
                RowTimes.forTimeColumn(node.schema().size(), node.schema().size() - 1);
            case PlanNode.UpdateIndex index -> getTimes(index.input());
            case PlanNode.StartFilter filter -> getTimes(filter.input()).appendResultTime();
            case PlanNode.IntervalJoin join -> joinRows(join);
            case PlanNode.TemporalJoin join ->
                delayRows(join, new TimeColumn(join.leftTime().index(), join.computeProbeDelay()));
            case PlanNode.ReferenceJoin join -> padColumns(getTimes(join.input()), join);
        };
    }

    private RowTimes aggregateWindows(PlanNode.WindowAggregate aggregate) {
        RowTimes input = getTimes(aggregate.input());
        int start = aggregate.input().schema().size();
        TimeColumn end = new TimeColumn(start + 1, aggregate.delay());
        List<State> statesByColumn = PartialAggregateLayout.listStates(aggregate.calls()).stream()
                .flatMap(state -> state.listFields().stream().map(_ -> state))
                .toList();
        if (aggregate.phase() == Phase.PARTIAL) {
            long pane = Timestamps.computeGcd(aggregate.slide(), aggregate.size());
            return groupRows(
                    assignWindows(input, aggregate.timeColumn(), pane, pane, false),
                    end,
                    Lists.concatenate(List.of(start), aggregate.keys()),
                    Lists.map(
                            statesByColumn,
                            state -> state.kind() == StateKind.MIN || state.kind() == StateKind.MAX
                                    ? state.argument()
                                    : UNTRACKED),
                    0);
        }
        int firstStateColumn = 1 + aggregate.keys().size();
        List<Integer> extremeArguments = aggregate.phase() == Phase.SINGLE
                ? listExtremeArguments(aggregate.calls())
                : Lists.map(
                        aggregate.calls(),
                        call -> isExtreme(call)
                                ? firstStateColumn
                                        + statesByColumn.indexOf(PartialAggregateLayout.listCallStates(call)
                                                .getFirst())
                                : UNTRACKED);
        return groupRows(
                assignWindows(
                        input, aggregate.timeColumn(), aggregate.slide(), aggregate.size(), aggregate.cumulative()),
                end,
                Lists.concatenate(List.of(start, start + 1), aggregate.keys()),
                extremeArguments,
                0);
    }

    private static RowTimes assignWindows(RowTimes input, int timeColumn, long slide, long size, boolean cumulative) {
        RowTimes times = input.copy();
        TimeBounds bounds = times.getBounds();
        int start = bounds.addRelative(times.getVariable(timeColumn), 1 - size, 0, cumulative ? size : slide);
        int end = cumulative ? bounds.addRelative(start, slide, size, slide) : bounds.addShifted(start, size);
        if (cumulative) {
            bounds.addConstraint(times.getVariable(timeColumn), end, -1);
        }
        List<Integer> windowVariables = List.of(start, end);
        return times.selectVariables(
                Lists.concatenate(times.listColumnVariables(), windowVariables), times.listResultVariables());
    }

    /** A session can be arbitrarily long, so only window_end stays bounded. */
    private RowTimes assignSessions(PlanNode.SessionAssign session) {
        RowTimes times = getTimes(session.input()).copy();
        TimeBounds bounds = times.getBounds();
        int time = times.getVariable(session.time().index());
        long grid = bounds.getGrid(time);
        int start = bounds.addRelative(time, -TimeBounds.UNBOUNDED, 0, grid);
        int end = bounds.addRelative(
                time, session.gap(), TimeBounds.UNBOUNDED, Timestamps.computeGcd(grid, session.gap()));
        int result = bounds.addShifted(end, session.time().maxOffset());
        return times.selectVariables(
                Lists.concatenate(times.listColumnVariables(), List.of(start, end)), List.of(result));
    }

    /** The maximum duration keeps the time columns of the input bounded. */
    private RowTimes assignClusters(PlanNode.ClusterAssign cluster) {
        RowTimes times = getTimes(cluster.input()).copy();
        TimeBounds bounds = times.getBounds();
        int time = times.getVariable(cluster.time().index());
        long grid = bounds.getGrid(time);
        long endGrid = Timestamps.computeGcd(grid, Timestamps.computeGcd(cluster.gap(), cluster.maxDuration()));
        int start = bounds.addRelative(time, 1 - cluster.maxDuration(), 0, grid);
        int end = bounds.addRelative(
                start, Math.min(cluster.gap(), cluster.maxDuration()), cluster.maxDuration(), endGrid);
        bounds.addConstraint(time, end, -1);
        return times.selectVariables(
                Lists.concatenate(times.listColumnVariables(), List.of(UNTRACKED, start, end)),
                List.of(bounds.addShifted(end, cluster.time().maxOffset())));
    }

    /** Derives the output of an operator that passes on input rows when the column {@code time} is complete. */
    private RowTimes delayRows(PlanNode node, TimeColumn time) {
        PlanNode input = node.inputs().getFirst();
        return padColumns(groupRows(getTimes(input), time, listColumns(input), List.of(), 0), node);
    }

    /** Returns the argument column of each MIN and MAX, and UNTRACKED for any other call. */
    private static List<Integer> listExtremeArguments(List<AggregateCall> calls) {
        return Lists.map(calls, call -> isExtreme(call) ? call.argument() : UNTRACKED);
    }

    private static boolean isExtreme(AggregateCall call) {
        return call.kind() == AggregateCall.Kind.MIN || call.kind() == AggregateCall.Kind.MAX;
    }

    /** Derives the output of an operator that emits {@code columns} and aggregates when the column {@code time} is complete. */
    private static RowTimes groupRows(
            RowTimes input, TimeColumn time, List<Integer> columns, List<Integer> extremeArguments, long preceding) {
        RowTimes times = input.copy();
        TimeBounds bounds = times.getBounds();
        int timeVariable = times.getVariable(time.index());
        List<Integer> variables = new ArrayList<>(Lists.map(columns, times::getVariable));
        for (int argument : extremeArguments) {
            if (argument != UNTRACKED && times.isTracked(argument)) {
                // The value is that of some row of the group or frame.
                long below = Timestamps.add(times.getMaxDifference(time.index(), argument), preceding);
                long above = times.getMaxDifference(argument, time.index());
                variables.add(bounds.addRelative(timeVariable, -below, above, times.getGrid(argument)));
            } else {
                variables.add(UNTRACKED);
            }
        }
        return times.selectVariables(variables, List.of(bounds.addShifted(timeVariable, time.maxOffset())));
    }

    private RowTimes joinRows(PlanNode.IntervalJoin join) {
        RowTimes left = getTimes(join.left());
        int leftCount = join.left().schema().size();
        int leftTime = join.leftTime().index();
        int rightTime = leftCount + join.rightTime().index();
        RowTimes pairs = RowTimes.createProduct(left, getTimes(join.right()));
        pairs.restrictDifference(rightTime, leftTime, join.upper());
        pairs.restrictDifference(leftTime, rightTime, -join.lower());
        if (join.limit() != null) {
            TimeColumn probeTime = new TimeColumn(leftTime, join.computeProbeDelay());
            return join.type() == JoinType.INNER
                    ? groupRows(pairs, probeTime, listColumns(join), List.of(), 0)
                    : delayRows(join, probeTime);
        }
        if (join.type() == JoinType.INNER) {
            return pairs;
        }
        RowTimes matched =
                pairs.selectVariables(pairs.listColumnVariables().subList(0, leftCount), pairs.listResultVariables());
        RowTimes copy = left.copy();
        int expiry = copy.getBounds()
                .addShifted(
                        copy.getVariable(leftTime),
                        join.upper() + join.rightTime().maxOffset());
        RowTimes unmatched = copy.selectVariables(
                copy.listColumnVariables(), Lists.concatenate(copy.listResultVariables(), List.of(expiry)));
        return switch (join.type()) {
            case INNER -> pairs;
            case SEMI -> matched;
            case ANTI -> unmatched;
            case LEFT -> padColumns(RowTimes.mergeAlternatives(List.of(matched, unmatched)), join);
        };
    }

    /** Appends untracked columns up to the column count of {@code node}. */
    private static RowTimes padColumns(RowTimes times, PlanNode node) {
        List<Integer> variables = times.listColumnVariables();
        return times.selectVariables(
                Lists.concatenate(variables, Collections.nCopies(node.schema().size() - variables.size(), UNTRACKED)),
                times.listResultVariables());
    }

    private static List<Integer> listColumns(PlanNode node) {
        return Lists.createRange(0, node.schema().size());
    }

    /**
     * Returns how much earlier than an output row's result time the result time of an input row that affects it can be,
     * or {@code Timestamps.END}.
     */
    public long computeLookback(PlanNode node) {
        return switch (node) {
            case PlanNode.Input _,
                    PlanNode.Calc _,
                    PlanNode.Union _,
                    PlanNode.WindowAssign _,
                    PlanNode.StartFilter _,
                    PlanNode.UpdateIndex _,
                    PlanNode.ReferenceJoin _ -> 0;
            case PlanNode.SessionAssign _,
                    PlanNode.ClusterAssign _,
                    PlanNode.Throttle _,
                    PlanNode.RunningOver _,
                    PlanNode.RunningAggregate _,
                    PlanNode.RunningTopN _,
                    PlanNode.TemporalJoin _ -> Timestamps.END;
            case PlanNode.OrderedOver over ->
                over.hasTimeKey() ? computeOffsetRange(over.input(), over.time()) : Timestamps.END;
            case PlanNode.WindowAggregate aggregate ->
                aggregate.size()
                        + aggregate.delay()
                        - getTimes(aggregate.input()).getMinOffset(aggregate.timeColumn());
            case PlanNode.GroupAggregate aggregate -> computeOffsetRange(aggregate.input(), aggregate.time());
            case PlanNode.TopN topN -> computeOffsetRange(topN.input(), topN.time());
            case PlanNode.Over over -> over.preceding() + computeOffsetRange(over.input(), over.time());
            case PlanNode.IntervalJoin join -> computeJoinLookback(join);
        };
    }

    /** Returns how much later than an input row an output row that contains or aggregates it can be, or {@code Timestamps.END}. */
    long computeMaxDelay(PlanNode node) {
        return switch (node) {
            case PlanNode.ClusterAssign cluster ->
                cluster.maxDuration() + computeOffsetRange(cluster.input(), cluster.time());
            case PlanNode.Throttle throttle -> computeOffsetRange(throttle.input(), throttle.time());
            case PlanNode.Over over -> computeOffsetRange(over.input(), over.time());
            case PlanNode.OrderedOver over -> computeOffsetRange(over.input(), over.time());
            case PlanNode.TemporalJoin join ->
                computeOffsetRange(join.left(), new TimeColumn(join.leftTime().index(), join.computeProbeDelay()));
            case PlanNode.RunningOver over -> computeOffsetRange(over.input(), over.time());
            case PlanNode.RunningAggregate _, PlanNode.RunningTopN _ -> 0;
            default -> computeLookback(node);
        };
    }

    long computeOffsetRange(PlanNode input, TimeColumn time) {
        return time.maxOffset() - getTimes(input).getMinOffset(time.index());
    }

    /** Compares the ranges of the two inputs' result times, both relative to the left time column. */
    private long computeJoinLookback(PlanNode.IntervalJoin join) {
        long leftFirst = getTimes(join.left()).getMinOffset(join.leftTime().index());
        long leftLast = join.leftTime().maxOffset();
        long rightFirst = join.lower()
                + getTimes(join.right()).getMinOffset(join.rightTime().index());
        long rightLast = join.upper() + join.rightTime().maxOffset();
        return join.type() == JoinType.INNER && join.limit() == null
                ? Math.max(rightLast - leftFirst, leftLast - rightFirst)
                : Math.max(leftLast, rightLast) - Math.min(leftFirst, rightFirst);
    }
}
