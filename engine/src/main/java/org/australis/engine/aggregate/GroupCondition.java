package org.australis.engine.aggregate;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.australis.core.schema.DataType;
import org.australis.core.schema.PhysicalType;
import org.australis.engine.expression.CompiledCondition;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.australis.engine.plan.ScalarFunction;
import org.jspecify.annotations.Nullable;

/**
 * A necessary condition of {@code HAVING}: a group has {@code minRowCount} rows, or a row that satisfies one of {@code rowPredicates}.
 *
 * @param minRowCount {@link #NO_ROW_COUNT} if no number of rows suffices
 * @param rowPredicates conditions on the input of the PARTIAL aggregation
 */
public record GroupCondition(long minRowCount, List<Expression> rowPredicates) {
    static final long NO_ROW_COUNT = Long.MAX_VALUE;

    private static final GroupCondition ALL_GROUPS = new GroupCondition(1, List.of());
    private static final GroupCondition NO_GROUPS = new GroupCondition(NO_ROW_COUNT, List.of());

    /**
     * Returns a condition that each group of a scan's tumbling windows must satisfy in order to affect a row or an error count of its
     * stage, or null.
     */
    public static @Nullable GroupCondition deriveCondition(QueryPlan plan, int scanIndex) {
        if (!(plan.scans().get(scanIndex).root() instanceof PlanNode.WindowAggregate partial)
                || (partial.calls().stream().anyMatch(GroupCondition::canOverflow)
                        && partial.calls().stream().allMatch(call -> call.cutoff() == null))) {
            return null;
        }
        GroupCondition condition = NO_GROUPS;
        for (QueryPlan.Stage stage : plan.stages()) {
            int port = stage.inputs().indexOf(new QueryPlan.StageInput(true, scanIndex));
            condition = port < 0 ? condition : analyzeConsumers(stage.root(), port, partial);
        }
        return condition.minRowCount() > 1 && !condition.equals(NO_GROUPS) ? condition : null;
    }

    /** Unites the conditions of all paths from {@code node} to {@code port}. */
    private static GroupCondition analyzeConsumers(PlanNode node, int port, PlanNode.WindowAggregate partial) {
        if (node instanceof PlanNode.Input input) {
            return input.port() == port ? ALL_GROUPS : NO_GROUPS;
        }
        if (node instanceof PlanNode.Calc calc
                && calc.predicate() != null
                && calc.input() instanceof PlanNode.WindowAggregate window
                && window.phase() == PlanNode.WindowAggregate.Phase.FINAL
                && window.slide() == window.size()
                // A longer window needs the panes that fail its condition by themselves.
                && window.size() == partial.size()
                && window.calls().equals(partial.calls())
                && window.input() instanceof PlanNode.Input input
                && input.port() == port) {
            return analyzeConjuncts(calc.predicate(), partial);
        }
        return node.inputs().stream()
                .map(input -> analyzeConsumers(input, port, partial))
                .reduce(NO_GROUPS, GroupCondition::unite);
    }

    /** A filter runs its reorderable conjuncts first, so a group that they reject counts no error. */
    private static GroupCondition analyzeConjuncts(Expression predicate, PlanNode.WindowAggregate partial) {
        if (predicate instanceof Expression.Call call && call.function() == ScalarFunction.AND) {
            return call.arguments().stream()
                    .map(conjunct -> analyzeConjuncts(conjunct, partial))
                    .reduce(ALL_GROUPS, GroupCondition::chooseStricter);
        }
        GroupCondition condition = analyzePredicate(predicate, partial);
        return condition.minRowCount() > 1
                        && CompiledCondition.compilePredicate(predicate).isReorderable()
                ? condition
                : ALL_GROUPS;
    }

    private static GroupCondition analyzePredicate(Expression predicate, PlanNode.WindowAggregate partial) {
        if (!(predicate instanceof Expression.Call call)) {
            return ALL_GROUPS;
        }
        Stream<GroupCondition> operands = call.arguments().stream().map(operand -> analyzePredicate(operand, partial));
        return switch (call.function()) {
            case AND -> operands.reduce(ALL_GROUPS, GroupCondition::chooseStricter);
            case OR -> operands.reduce(NO_GROUPS, GroupCondition::unite);
            case GREATER, GREATER_OR_EQUAL -> analyzeComparison(call, 0, partial);
            case LESS, LESS_OR_EQUAL -> analyzeComparison(call, 1, partial);
            default -> ALL_GROUPS;
        };
    }

    private static GroupCondition analyzeComparison(
            Expression.Call comparison, int largerIndex, PlanNode.WindowAggregate partial) {
        List<Expression> operands = new ArrayList<>(comparison.arguments());
        int columnIndex = operands.getFirst() instanceof Expression.Literal ? 1 : 0;
        int firstCallColumn = PlanNode.WINDOW_FIELDS.size() + partial.keys().size();
        if (!(operands.get(1 - columnIndex) instanceof Expression.Literal(String bound, DataType boundType))
                || bound == null
                || !(operands.get(columnIndex) instanceof Expression.ColumnReference column)
                || column.index() < firstCallColumn) {
            return ALL_GROUPS;
        }
        AggregateCall call = partial.calls().get(column.index() - firstCallColumn);
        boolean isLowerBound = columnIndex == largerIndex;
        if (call.kind() == (isLowerBound ? AggregateCall.Kind.MAX : AggregateCall.Kind.MIN)) {
            operands.set(columnIndex, new Expression.ColumnReference(call.argument(), column.type()));
            return new GroupCondition(
                    NO_ROW_COUNT, List.of(new Expression.Call(comparison.function(), operands, comparison.type())));
        }
        if (call.kind() == AggregateCall.Kind.COUNT && isLowerBound && boundType.kind() == DataType.Kind.INT) {
            boolean isStrict =
                    comparison.function() == ScalarFunction.GREATER || comparison.function() == ScalarFunction.LESS;
            return new GroupCondition(Long.parseLong(bound) + (isStrict ? 1 : 0), List.of());
        }
        return ALL_GROUPS;
    }

    /** An overflow counts as an error even in a group that {@code HAVING} rejects, unless a cutoff allows omitting the group. */
    private static boolean canOverflow(AggregateCall call) {
        PhysicalType resultType = call.result().type().physicalType();
        return (call.kind() == AggregateCall.Kind.SUM || call.kind() == AggregateCall.Kind.AVG)
                && resultType != PhysicalType.DOUBLE
                && !(call.argumentType().physicalType() == PhysicalType.INT && resultType == PhysicalType.LONG);
    }

    private GroupCondition unite(GroupCondition other) {
        return new GroupCondition(
                Math.min(minRowCount, other.minRowCount),
                Stream.concat(rowPredicates.stream(), other.rowPredicates.stream())
                        .distinct()
                        .toList());
    }

    private GroupCondition chooseStricter(GroupCondition other) {
        return other.minRowCount > minRowCount ? other : this;
    }
}
