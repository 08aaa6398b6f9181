package org.australis.engine.plan;

import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** Turns a stored plan into one that a single node can run, without the planner. */
public final class PlanFusion {
    private PlanFusion() {}

    /** Returns a plan with the result and the scans of {@code plan}, and with one stage that has one partition. */
    public static QueryPlan fuseStages(QueryPlan plan) {
        if (plan.stages().size() == 1) {
            return plan;
        }
        QueryPlan.Stage lastStage = plan.stages().getLast();
        QueryPlan.Stage fusedStage = new QueryPlan.Stage(
                IntStream.range(0, plan.scans().size())
                        .mapToObj(scan -> new QueryPlan.StageInput(true, scan))
                        .toList(),
                substituteInputs(plan, lastStage, lastStage.root()),
                1,
                computeLookback(plan, lastStage),
                lastStage.outputKeys());
        return new QueryPlan(
                plan.schema(),
                plan.scans(),
                List.of(fusedStage),
                plan.referenceTables(),
                plan.startLookback(),
                plan.startDuration());
    }

    /** Returns the largest sum of the lookbacks along a path of stages that ends with {@code stage}. */
    private static long computeLookback(QueryPlan plan, QueryPlan.Stage stage) {
        return Timestamps.add(
                stage.lookback(),
                stage.inputs().stream()
                        .filter(input -> !input.scan())
                        .mapToLong(input -> computeLookback(plan, plan.stages().get(input.index())))
                        .reduce(0, Math::max));
    }

    /** Replaces each port of {@code stage} below {@code node} by the operators of its producing stage, or by the index of its scan. */
    private static PlanNode substituteInputs(QueryPlan plan, QueryPlan.Stage stage, PlanNode node) {
        if (!(node instanceof PlanNode.Input port)) {
            return mapInputs(node, input -> substituteInputs(plan, stage, input));
        }
        QueryPlan.StageInput producer = stage.inputs().get(port.port());
        if (producer.scan()) {
            return new PlanNode.Input(producer.index(), port.schema());
        }
        QueryPlan.Stage producingStage = plan.stages().get(producer.index());
        return substituteInputs(plan, producingStage, producingStage.root());
    }

    /** Copies {@code node} with other inputs. Every node is a record, so a new type needs no case here. */
    private static PlanNode mapInputs(PlanNode node, UnaryOperator<PlanNode> mapper) {
        RecordComponent[] components = node.getClass().getRecordComponents();
        Class<?>[] types = new Class<?>[components.length];
        @Nullable Object[] values = new Object[components.length];
        try {
            for (int index = 0; index < components.length; index++) {
                types[index] = components[index].getType();
                Object value = components[index].getAccessor().invoke(node);
                if (value instanceof PlanNode input) {
                    value = mapper.apply(input);
                } else if (node.inputs().equals(value)) {
                    value = node.inputs().stream().map(mapper).toList();
                }
                values[index] = value;
            }
            return node.getClass().getDeclaredConstructor(types).newInstance(values);
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException(
                    "cannot copy a plan node of type " + node.getClass().getSimpleName(), exception);
        }
    }
}
