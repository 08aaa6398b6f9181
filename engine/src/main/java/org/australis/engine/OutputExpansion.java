package org.australis.engine;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.schema.PhysicalType;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.ScalarFunction;

/** Decides from a plan which steps can produce far more bytes than their input and the state hold. */
final class OutputExpansion {
    private static final int MAX_SAFE_FACTOR = 4;
    private static final int MAX_SAFE_LITERAL_LENGTH = 256;
    private static final Set<ScalarFunction> LENGTHENING_FUNCTIONS = Set.of(
            ScalarFunction.REPEAT,
            ScalarFunction.LPAD,
            ScalarFunction.RPAD,
            ScalarFunction.REPLACE,
            ScalarFunction.REGEXP_REPLACE,
            ScalarFunction.REGEXP_REPLACE_V1);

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
            // An array repeats each value that the state holds once.
            case PlanNode.WindowAggregate window when buildsArrays(window.calls()) -> window.slide();
            case PlanNode.GroupAggregate group when buildsArrays(group.calls()) -> findOutputPeriod(group);
            case PlanNode.WindowAggregate window ->
                window.size() > window.slide() && window.phase() != PlanNode.WindowAggregate.Phase.PARTIAL
                        ? Math.min(window.slide(), findSafeReductionDuration(node, inputDuration))
                        : findSafeReductionDuration(node, inputDuration);
            case PlanNode.GroupAggregate _, PlanNode.TopN _ -> findSafeReductionDuration(node, inputDuration);
            case PlanNode.Calc calc when widensRows(calc) -> Math.min(inputDuration, findOutputPeriod(calc));
            // Each update repeats the text that its key holds once.
            case PlanNode.RunningAggregate _, PlanNode.RunningTopN _
            when hasText(node, 0) || multipliesColumns(node) -> 0;
            case PlanNode.Over _, PlanNode.OrderedOver _, PlanNode.RunningOver _ ->
                hasText(node, node.inputs().getFirst().schema().size()) || multipliesColumns(node)
                        ? Math.min(inputDuration, findOutputPeriod(node))
                        : inputDuration;
            default -> node.properties().multipliesRows() ? 0 : inputDuration;
        };
    }

    /** An operator that reduces expanded input batch by batch still holds a table of it for each pane or time of the step. */
    private static long findSafeReductionDuration(PlanNode node, long inputDuration) {
        return Math.max(inputDuration, StateGrowth.findTablePeriod(node));
    }

    /** Returns the distance between the result times of a node, or 0 if they are arbitrary. A step of that length cannot be divided. */
    private static long findOutputPeriod(PlanNode node) {
        return switch (node) {
            case PlanNode.WindowAggregate window -> window.slide();
            case PlanNode.Calc _,
                    PlanNode.TopN _,
                    PlanNode.GroupAggregate _,
                    PlanNode.Over _,
                    PlanNode.OrderedOver _,
                    PlanNode.Throttle _ -> findOutputPeriod(node.inputs().getFirst());
            default -> 0;
        };
    }

    private static boolean buildsArrays(List<AggregateCall> calls) {
        return calls.stream().anyMatch(call -> call.kind() == AggregateCall.Kind.ARRAY_AGG);
    }

    private static boolean hasText(PlanNode node, int firstColumn) {
        Schema schema = node.schema();
        return IntStream.range(firstColumn, schema.size())
                .anyMatch(column -> schema.getType(column).physicalType() == PhysicalType.BYTES);
    }

    private static boolean multipliesColumns(PlanNode node) {
        return node.schema().size()
                > MAX_SAFE_FACTOR * node.inputs().getFirst().schema().size();
    }

    private static boolean widensRows(PlanNode.Calc calc) {
        List<Expression> terms = calc.projections().stream()
                .flatMap(OutputExpansion::streamTextTerms)
                .toList();
        List<Expression> columns = terms.stream()
                .filter(Expression.ColumnReference.class::isInstance)
                .toList();
        return multipliesColumns(calc)
                || columns.size() - Set.copyOf(columns).size() >= MAX_SAFE_FACTOR
                || terms.stream().anyMatch(OutputExpansion::generatesLongText);
    }

    /** Returns the parts of an expression whose text can become part of its value. */
    private static Stream<Expression> streamTextTerms(Expression expression) {
        if (expression.type().physicalType() != PhysicalType.BYTES) {
            return Stream.empty();
        }
        return expression instanceof Expression.Call call
                ? Stream.concat(Stream.of(call), call.arguments().stream().flatMap(OutputExpansion::streamTextTerms))
                : Stream.of(expression);
    }

    private static boolean generatesLongText(Expression term) {
        return switch (term) {
            case Expression.Call call -> LENGTHENING_FUNCTIONS.contains(call.function());
            case Expression.Literal literal -> String.valueOf(literal.value()).length() > MAX_SAFE_LITERAL_LENGTH;
            default -> false;
        };
    }
}
