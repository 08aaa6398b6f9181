package org.australis.sql.stage;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.JoinType;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.australis.engine.plan.TimeColumn;
import org.australis.sql.logical.Lists;
import org.australis.sql.physical.OperatorTree;
import org.australis.sql.time.TimeAnalysis;

/**
 * Decides what a query's start means for each operator. It works on the tree before that is divided into stages, so
 * placement and parallelism cannot change the result.
 *
 * <p>A window that began before the start is omitted only where that removes whole result rows. Any other window is
 * computed in full, because a later frame, window or veto would be wrong without it.
 */
final class StartPlanner {
    /** In a list of keys, says that any row can be removed. */
    private static final int ANY_ROW = -1;

    private static final int NO_COLUMN = -2;

    private final TimeAnalysis times;
    private final Set<PlanNode> requiredWindows = new HashSet<>();
    private final Map<PlanNode, PlanNode> rewrittenNodes = new HashMap<>();
    private final PlanNode root;

    StartPlanner(OperatorTree tree) {
        times = tree.times();
        collectRequiredWindows(tree.root(), List.of(ANY_ROW));
        root = rewriteNode(tree.root());
    }

    /** Returns the tree, with {@code omitsEarlyWindows} cleared on the windows that other result rows depend on. */
    PlanNode getRoot() {
        return root;
    }

    /** Returns {@link QueryPlan#startLookback}. */
    long computeStartLookback() {
        return computeInputLookback(root, 0);
    }

    /** Returns {@link QueryPlan#startDuration}. */
    long computeStartDuration() {
        return computeStartDuration(root);
    }

    private long computeStartDuration(PlanNode node) {
        long inputDuration = node.inputs().stream()
                .mapToLong(this::computeStartDuration)
                .max()
                .orElse(0);
        return switch (node) {
            case PlanNode.WindowAssign window ->
                Math.max(
                        inputDuration,
                        window.size() + times.getTimes(window.input()).getMaxOffset(window.timeColumn()));
            case PlanNode.WindowAggregate window ->
                extendDuration(
                        inputDuration, node, new TimeColumn(window.timeColumn(), window.delay()), window.size() + 1);
            case PlanNode.SessionAssign session -> extendDuration(inputDuration, node, session.time(), session.gap());
            case PlanNode.ClusterAssign cluster ->
                extendDuration(inputDuration, node, cluster.time(), cluster.maxDuration());
            case PlanNode.Throttle throttle -> extendDuration(inputDuration, node, throttle.time(), throttle.holdOff());
            case PlanNode.OrderedOver over -> extendDuration(inputDuration, node, over.time(), 0);
            case PlanNode.RunningOver over -> extendDuration(inputDuration, node, over.time(), 0);
            case PlanNode.RunningAggregate _, PlanNode.RunningTopN _, PlanNode.StartFilter _, PlanNode.UpdateIndex _ ->
                inputDuration;
            case PlanNode.IntervalJoin join when join.upper() == Timestamps.END -> inputDuration;
            case PlanNode.TemporalJoin join ->
                extendDuration(
                        inputDuration, node, new TimeColumn(join.leftTime().index(), join.computeProbeDelay()), 0);
            case PlanNode.Input _,
                    PlanNode.Calc _,
                    PlanNode.Union _,
                    PlanNode.ReferenceJoin _,
                    PlanNode.GroupAggregate _,
                    PlanNode.TopN _,
                    PlanNode.Over _,
                    PlanNode.IntervalJoin _ -> Timestamps.add(inputDuration, times.computeLookback(node));
        };
    }

    /** An input row can differ if it is within {@code inputDuration} or its {@code time} is before the start. It affects the next {@code range} of that column. */
    private long extendDuration(long inputDuration, PlanNode node, TimeColumn time, long range) {
        long columnDuration = computeColumnLookback(node.inputs().getFirst(), time.index(), inputDuration);
        return Timestamps.add(columnDuration, range + time.maxOffset());
    }

    /** Returns how far before the start the tables are needed, if the output of {@code node} is needed that far before. */
    private long computeInputLookback(PlanNode node, long outputLookback) {
        long lookback = switch (node) {
            case PlanNode.SessionAssign session ->
                computeColumnLookback(session.input(), session.time().index(), session.gap());
            case PlanNode.ClusterAssign cluster ->
                computeColumnLookback(cluster.input(), cluster.time().index(), cluster.gap());
            case PlanNode.Throttle throttle ->
                computeColumnLookback(throttle.input(), throttle.time().index(), 0);
            case PlanNode.OrderedOver over
            when !over.hasTimeKey() ->
                computeColumnLookback(over.input(), over.time().index(), 0);
            case PlanNode.RunningOver over ->
                computeColumnLookback(over.input(), over.time().index(), 0);
            case PlanNode.RunningAggregate _, PlanNode.RunningTopN _, PlanNode.StartFilter _, PlanNode.UpdateIndex _ ->
                0;
            case PlanNode.WindowAssign window
            when window.omitsEarlyWindows() -> computeColumnLookback(window.input(), window.timeColumn(), 0);
            case PlanNode.WindowAggregate window
            when window.omitsEarlyWindows() -> computeColumnLookback(window.input(), window.timeColumn(), 0);
            case PlanNode.TemporalJoin join ->
                Timestamps.add(
                        outputLookback,
                        computeColumnLookback(join.left(), join.leftTime().index(), join.computeProbeDelay()));
            case PlanNode.Input _,
                    PlanNode.Calc _,
                    PlanNode.Union _,
                    PlanNode.ReferenceJoin _,
                    PlanNode.WindowAssign _,
                    PlanNode.WindowAggregate _,
                    PlanNode.GroupAggregate _,
                    PlanNode.TopN _,
                    PlanNode.Over _,
                    PlanNode.OrderedOver _,
                    PlanNode.IntervalJoin _ -> Timestamps.add(outputLookback, times.computeLookback(node));
        };
        return node.inputs().stream()
                .mapToLong(input -> computeInputLookback(input, lookback))
                .max()
                .orElse(lookback);
    }

    /** Returns the lookback that covers the rows whose {@code timeColumn} is at most {@code distance} before the start. */
    private long computeColumnLookback(PlanNode input, int timeColumn, long distance) {
        return Math.max(0, Timestamps.subtract(distance, times.getTimes(input).getMinOffset(timeColumn)));
    }

    /**
     * Finds the windows below {@code node} that must not be omitted.
     *
     * @param keys output columns of {@code node} such that removing all rows with some value of one removes only whole
     *     rows from the result
     */
    private void collectRequiredWindows(PlanNode node, List<Integer> keys) {
        if (node instanceof PlanNode.WindowAssign || node instanceof PlanNode.WindowAggregate) {
            int startColumn = node instanceof PlanNode.WindowAssign window
                    ? window.input().schema().size()
                    : 0;
            if (!keys.contains(ANY_ROW) && !keys.contains(startColumn) && !keys.contains(startColumn + 1)) {
                requiredWindows.add(node);
            }
        }
        for (int port = 0; port < node.inputs().size(); port++) {
            collectRequiredWindows(node.inputs().get(port), traceKeys(node, port, keys));
        }
    }

    private static List<Integer> traceKeys(PlanNode node, int port, List<Integer> keys) {
        int leftCount = node.inputs().getFirst().schema().size();
        return switch (node) {
            // The other branches keep their rows with the removed key value, which would leave an incomplete group.
            case PlanNode.Union _ -> mapKeys(keys, _ -> NO_COLUMN);
            case PlanNode.Calc calc ->
                mapKeys(
                        keys,
                        key -> calc.projections().get(key) instanceof Expression.ColumnReference column
                                ? column.index()
                                : NO_COLUMN);
            case PlanNode.IntervalJoin _, PlanNode.ReferenceJoin _, PlanNode.TemporalJoin _
            when port == 0 -> mapKeys(keys, key -> key < leftCount ? key : NO_COLUMN);
            case PlanNode.IntervalJoin join
            when join.type() == JoinType.INNER && join.limit() == null ->
                mapKeys(keys, key -> key >= leftCount ? key - leftCount : NO_COLUMN);
            case PlanNode.OrderedOver over -> restrictKeys(over.keys(), keys);
            case PlanNode.TopN topN -> restrictKeys(topN.keys(), keys);
            case PlanNode.Over over ->
                restrictKeys(
                        over.preceding() == 0
                                ? Lists.concatenate(
                                        over.keys(), List.of(over.time().index()))
                                : over.keys(),
                        keys);
            case PlanNode.GroupAggregate aggregate ->
                Lists.map(restrictKeys(Lists.createRange(0, aggregate.keys().size()), keys), aggregate.keys()::get);
            default -> List.of();
        };
    }

    private static List<Integer> mapKeys(List<Integer> keys, IntUnaryOperator mapping) {
        return keys.contains(ANY_ROW)
                ? keys
                : keys.stream()
                        .map(mapping::applyAsInt)
                        .filter(key -> key != NO_COLUMN)
                        .toList();
    }

    private static List<Integer> restrictKeys(List<Integer> groupKeys, List<Integer> keys) {
        return keys.contains(ANY_ROW)
                ? groupKeys
                : groupKeys.stream().filter(keys::contains).toList();
    }

    /** Equal subtrees stay equal, so they are still executed once. */
    private PlanNode rewriteNode(PlanNode node) {
        PlanNode result = node instanceof PlanNode.Input ? node : rewrittenNodes.get(node);
        if (result == null) {
            result = PlanNodes.replaceInputs(node, Lists.map(node.inputs(), this::rewriteNode));
            result = requiredWindows.contains(node) ? keepEarlyWindows(result) : result;
            rewrittenNodes.put(node, result);
        }
        return result;
    }

    private static PlanNode keepEarlyWindows(PlanNode node) {
        if (node instanceof PlanNode.WindowAssign window) {
            return new PlanNode.WindowAssign(
                    window.input(), window.timeColumn(), window.slide(), window.size(), false, window.cumulative());
        }
        PlanNode.WindowAggregate window = (PlanNode.WindowAggregate) node;
        return new PlanNode.WindowAggregate(
                window.input(),
                window.phase(),
                window.timeColumn(),
                window.slide(),
                window.size(),
                window.delay(),
                window.keys(),
                window.calls(),
                false,
                window.cumulative());
    }
}
