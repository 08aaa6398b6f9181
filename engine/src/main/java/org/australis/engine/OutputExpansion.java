package org.australis.engine;

import org.australis.core.time.Timestamps;
import org.australis.engine.plan.JoinType;
import org.australis.engine.plan.PlanNode;

/** Decides from a plan which steps can produce far more rows than their input and the state hold. */
final class OutputExpansion {
    private OutputExpansion() {}

    /**
     * Returns the event time that a step can cover without such an expansion: 0 if any step can expand, the slide if only
     * a step over several overlapping windows can, and otherwise {@code Timestamps.END}.
     */
    static long findSafeStepDuration(PlanNode node) {
        long inputDuration = node.inputs().stream()
                .mapToLong(OutputExpansion::findSafeStepDuration)
                .reduce(Timestamps.END, Math::min);
        return switch (node) {
            // These reduce their input batch by batch, so its size does not matter.
            case PlanNode.WindowAggregate window ->
                window.size() > window.slide() && window.phase() != PlanNode.WindowAggregate.Phase.PARTIAL
                        ? window.slide()
                        : Timestamps.END;
            case PlanNode.GroupAggregate _, PlanNode.TopN _ -> Timestamps.END;
            case PlanNode.WindowAssign window -> window.size() > window.slide() ? 0 : inputDuration;
            case PlanNode.IntervalJoin join -> emitsPairs(join.type()) ? 0 : inputDuration;
            case PlanNode.TemporalJoin join -> emitsPairs(join.type()) ? 0 : inputDuration;
            case PlanNode.ReferenceJoin join -> emitsPairs(join.type()) ? 0 : inputDuration;
            default -> inputDuration;
        };
    }

    private static boolean emitsPairs(JoinType type) {
        return type == JoinType.INNER || type == JoinType.LEFT;
    }
}
