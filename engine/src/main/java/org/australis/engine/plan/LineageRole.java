package org.australis.engine.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.australis.core.time.Timestamps;

/**
 * What one step of a query does so that no stage combines two versions of one table row. Overlapping windows, frames and joins
 * copy a row into several result times. A later stage with a lookback must therefore read all of those times from output over
 * the same input, which is called one <i>lineage</i>.
 *
 * @param tagsOutput whether the step's tentative segments carry their lineage
 * @param needsContinuousOutput whether the consumer checks that the step's segments have one lineage
 * @param needsContinuousInput whether the step checks that of some producer
 * @param resultLookback how far back the step's input can affect the query's result, or {@code Timestamps.END}
 */
public record LineageRole(
        boolean tagsOutput, boolean needsContinuousOutput, boolean needsContinuousInput, long resultLookback) {
    public static final LineageRole NONE = new LineageRole(false, false, false, 0);

    public static LineageRole findRole(QueryPlan plan, QueryPlan.StageInput step) {
        return Monotonicity.isMonotonic(plan)
                ? NONE
                : new LineageRole(
                        streamPathToResult(plan, step).anyMatch(later -> needsContinuousOutput(plan, later)),
                        needsContinuousOutput(plan, step),
                        listProducers(plan, step).stream().anyMatch(producer -> needsContinuousOutput(plan, producer)),
                        streamPathToResult(plan, step)
                                .mapToLong(later -> getStep(plan, later).lookback())
                                .reduce(0, Timestamps::add));
    }

    public boolean tracksLineage() {
        return tagsOutput || needsContinuousInput;
    }

    private static boolean needsContinuousOutput(QueryPlan plan, QueryPlan.StageInput step) {
        return streamPathToResult(plan, step)
                        .skip(1)
                        .anyMatch(later -> getStep(plan, later).lookback() > 0)
                && findCopies(plan, step, getStep(plan, step).root()) == Copies.SEVERAL_TIMES;
    }

    /** Where the output rows lie that one table row affects. Each constant includes the earlier ones. */
    private enum Copies {
        ONE_TIME,
        /** At one result time, but in windows that end at several. */
        SEVERAL_WINDOWS,
        SEVERAL_TIMES
    }

    private static Copies findCopies(QueryPlan plan, QueryPlan.StageInput step, PlanNode node) {
        Copies input = node.inputs().stream()
                .map(child -> findCopies(plan, step, child))
                .max(Comparator.naturalOrder())
                .orElse(Copies.ONE_TIME);
        Copies grouped = input == Copies.ONE_TIME ? input : Copies.SEVERAL_TIMES;
        return switch (node) {
            case PlanNode.Input port
            when !step.scan() -> {
                QueryPlan.StageInput producer = listProducers(plan, step).get(port.port());
                yield findCopies(plan, producer, getStep(plan, producer).root());
            }
            case PlanNode.Input _, PlanNode.Calc _, PlanNode.ReferenceJoin _, PlanNode.Union _ -> input;
            case PlanNode.WindowAssign window ->
                input == Copies.ONE_TIME && window.slide() < window.size() ? Copies.SEVERAL_WINDOWS : input;
            case PlanNode.WindowAggregate aggregate
            when aggregate.slide() == aggregate.size() || aggregate.phase() == PlanNode.WindowAggregate.Phase.PARTIAL ->
                grouped;
            case PlanNode.OrderedOver over when over.hasTimeKey() -> grouped;
            case PlanNode.GroupAggregate _, PlanNode.TopN _ -> grouped;
            default -> Copies.SEVERAL_TIMES;
        };
    }

    /** Returns {@code step} and the stages that read it, directly or not. */
    private static Stream<QueryPlan.StageInput> streamPathToResult(QueryPlan plan, QueryPlan.StageInput step) {
        List<QueryPlan.StageInput> path = new ArrayList<>(List.of(step));
        for (int stage = 0; stage < plan.stages().size(); stage++) {
            if (plan.stages().get(stage).inputs().contains(path.getLast())) {
                path.add(new QueryPlan.StageInput(false, stage));
            }
        }
        return path.stream();
    }

    private static List<QueryPlan.StageInput> listProducers(QueryPlan plan, QueryPlan.StageInput step) {
        return step.scan() ? List.of() : plan.stages().get(step.index()).inputs();
    }

    private static QueryPlan.Step getStep(QueryPlan plan, QueryPlan.StageInput step) {
        return step.scan() ? plan.scans().get(step.index()) : plan.stages().get(step.index());
    }
}
