package org.australis.sql.physical;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.OrderedCall;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.SortKey;
import org.australis.engine.plan.TimeColumn;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.logical.WindowFunction;

/**
 * Plans rankings, LAG, LEAD and frames of rows. A single ranking with a constant limit becomes a top-N, which retains
 * only the first rows.
 */
final class OrderedOverPlanner {
    private static final int MAX_TOP_N_LIMIT = 100_000;

    private final OperatorPlanner planner;

    OrderedOverPlanner(OperatorPlanner planner) {
        this.planner = planner;
    }

    PlanNode planOver(Relation.OrderedOver over, Selection request) {
        List<Expression> operands = new ArrayList<>(Lists.map(over.order(), Relation.Ordering::value));
        over.functions().forEach(function -> operands.addAll(function.listOperands()));
        PartitionedInput input = PartitionedInput.planInput(planner, over.input(), over.keys(), operands, request);
        // A TIMESTAMP key has new values for as long as the stream lasts, so its partitions must end.
        boolean hasTimestampKey =
                over.keys().stream().anyMatch(key -> key.type().kind() == DataType.Kind.TIMESTAMP);
        TimeColumn time = hasTimestampKey
                ? planner.requireTimeKey(input.node(), input.keys(), "PARTITION BY", over.position())
                : requireTimeOrder(over, input);
        if (!hasTimestampKey && !over.functions().stream().allMatch(WindowFunction::readsBoundedHistory)) {
            return input.applyRemainder(RunningOverPlanner.planFunctions(planner, over, input, time));
        }
        List<SortKey> order = input.columns().createSortKeys(over.order());
        long limit = RankLimit.deriveLimit(
                input.remainder().conjuncts(), over.input().getColumnCount());
        if (over.functions().size() == 1
                && over.functions().getFirst() instanceof WindowFunction.Rank rank
                && limit <= MAX_TOP_N_LIMIT) {
            return input.applyRemainder(new PlanNode.TopN(
                    input.node(), time, input.keys(), order, (int) Math.max(limit, 1), true, rank.ranking()));
        }
        List<OrderedCall> calls = Lists.map(over.functions(), function -> createCall(function, input));
        return input.applyRemainder(new PlanNode.OrderedOver(input.node(), time, input.keys(), order, calls));
    }

    /** Returns the time column that orders partitions which never end. */
    private TimeColumn requireTimeOrder(Relation.OrderedOver over, PartitionedInput input) {
        boolean isOrderedByTime = !over.order().isEmpty()
                && !over.order().getFirst().descending()
                && over.order().getFirst().value().type().kind() == DataType.Kind.TIMESTAMP;
        if (!over.functions().stream()
                .allMatch(function -> function.readsBoundedHistory()
                        || (isOrderedByTime && RunningOverPlanner.convertFunction(function) != null))) {
            throw over.position()
                    .createError(
                            "PARTITION BY includes no time column, so this ranking, LEAD, or UNBOUNDED or FOLLOWING frame"
                                    + " would wait forever or change earlier rows; add window_start and window_end, order ROW_NUMBER or a frame"
                                    + " that ends at CURRENT ROW by a time column, ascending, or put ROW_NUMBER in a MATERIALIZED VIEW");
        }
        if (!isOrderedByTime) {
            throw over.position()
                    .createError(
                            "ORDER BY of LAG or a ROWS frame must begin with a time column, ascending; for another order,"
                                    + " add window_start and window_end to PARTITION BY");
        }
        return input.requireTimeColumn(planner, over.order().getFirst().value(), "OVER", over.position());
    }

    static OrderedCall createCall(WindowFunction function, PartitionedInput input) {
        InputColumns columns = input.columns();
        Schema schema = input.node().schema();
        return switch (function) {
            case WindowFunction.Rank rank -> new OrderedCall.Rank(rank.ranking());
            case WindowFunction.Offset(Expression value, Expression defaultValue, int offset) -> {
                int argument = columns.getIndex(value);
                String name = (offset > 0 ? "LEAD(" : "LAG(")
                        + schema.getField(argument).name() + ", " + Math.abs(offset) + ")";
                yield new OrderedCall.Offset(
                        argument,
                        columns.getIndex(defaultValue),
                        offset,
                        new Field(OperatorPlanner.abbreviateName(name), function.getType()));
            }
            case WindowFunction.Aggregate aggregate ->
                new OrderedCall.Aggregate(
                        columns.createCalls(List.of(aggregate.aggregation()), schema)
                                .getFirst(),
                        aggregate.frame());
        };
    }
}
