package org.australis.engine.plan;

import java.util.List;
import org.australis.core.time.Timestamps;

/**
 * What the analyses of a plan need to know about one operator, apart from its inputs.
 *
 * @param combinedPorts the inputs of which one output row can depend on several rows, or on the absence of one
 * @param multipliesRows whether one input row can yield more than a constant number of output rows at its own result time
 */
public record NodeProperties(History history, List<Integer> combinedPorts, boolean multipliesRows) {
    private static final List<Integer> NO_PORTS = List.of();
    private static final List<Integer> FIRST_PORT = List.of(0);
    private static final List<Integer> RIGHT_PORT = List.of(1);

    /** Which earlier input can affect an output row. */
    public enum History {
        /** None, so the operator has no state. */
        NONE,
        /** That within a finite lookback. */
        BOUNDED,
        /** That from about the query's start on, so the output can differ from that of an earlier start for any length of time. */
        SINCE_START,
        /** Input of any age, also from before the query's start. */
        ALL
    }

    public static NodeProperties describeNode(PlanNode node) {
        return switch (node) {
            case PlanNode.Input _, PlanNode.Calc _, PlanNode.Union _, PlanNode.StartFilter _ ->
                new NodeProperties(History.NONE, NO_PORTS, false);
            case PlanNode.WindowAssign window ->
                new NodeProperties(History.NONE, NO_PORTS, window.size() > window.slide());
            case PlanNode.ReferenceJoin join -> new NodeProperties(History.NONE, NO_PORTS, emitsPairs(join.type()));
            case PlanNode.WindowAggregate _, PlanNode.GroupAggregate _, PlanNode.TopN _, PlanNode.Over _ ->
                new NodeProperties(History.BOUNDED, FIRST_PORT, false);
            case PlanNode.OrderedOver over ->
                new NodeProperties(over.hasTimeKey() ? History.BOUNDED : History.SINCE_START, FIRST_PORT, false);
            case PlanNode.SessionAssign _,
                    PlanNode.ClusterAssign _,
                    PlanNode.Throttle _,
                    PlanNode.RunningOver _,
                    PlanNode.RunningAggregate _ -> new NodeProperties(History.SINCE_START, FIRST_PORT, false);
            case PlanNode.UpdateIndex _ -> new NodeProperties(History.SINCE_START, NO_PORTS, false);
            case PlanNode.RunningTopN topN -> new NodeProperties(History.SINCE_START, FIRST_PORT, topN.limit() > 1);
            case PlanNode.IntervalJoin join -> {
                boolean onlyAddsRows =
                        (join.type() == JoinType.INNER || join.type() == JoinType.SEMI) && join.limit() == null;
                yield new NodeProperties(
                        join.upper() == Timestamps.END ? History.SINCE_START : History.BOUNDED,
                        onlyAddsRows ? NO_PORTS : RIGHT_PORT,
                        emitsPairs(join.type()));
            }
            case PlanNode.TemporalJoin join -> new NodeProperties(History.ALL, RIGHT_PORT, emitsPairs(join.type()));
        };
    }

    public boolean hasState() {
        return history != History.NONE;
    }

    public boolean hasUnboundedLookback() {
        return history == History.SINCE_START || history == History.ALL;
    }

    /** Returns whether more input only adds output rows. */
    public boolean isMonotonic() {
        return combinedPorts.isEmpty();
    }

    private static boolean emitsPairs(JoinType type) {
        return type == JoinType.INNER || type == JoinType.LEFT;
    }
}
