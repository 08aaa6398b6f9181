package org.australis.sql.physical;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Schema;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.Ranking;
import org.australis.engine.plan.RowFrame;
import org.australis.engine.plan.SortKey;
import org.australis.engine.plan.TimeColumn;
import org.australis.sql.logical.Aggregation;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.logical.WindowFunction;
import org.australis.sql.syntax.Position;
import org.jspecify.annotations.Nullable;

/** Plans the window functions that read all preceding rows of a partition which never ends, with one state per partition. */
final class RunningOverPlanner {
    private static final RowFrame ALL_ROWS_SO_FAR = new RowFrame(-RowFrame.UNBOUNDED, 0, false);
    private static final WindowFunction.Aggregate ROW_NUMBER = new WindowFunction.Aggregate(
            new Aggregation(AggregateCall.Kind.COUNT, null, false, DataType.BIGINT, List.of()), ALL_ROWS_SO_FAR);

    private RunningOverPlanner() {}

    /** Returns the aggregate with a frame from UNBOUNDED PRECEDING that computes {@code function}, or null if there is none. */
    static WindowFunction.@Nullable Aggregate convertFunction(WindowFunction function) {
        if (function instanceof WindowFunction.Aggregate aggregate) {
            RowFrame frame = aggregate.frame();
            return frame.lower() == -RowFrame.UNBOUNDED && (frame.upper() == 0 || frame.upper() == -1)
                    ? aggregate
                    : null;
        }
        return function.equals(new WindowFunction.Rank(Ranking.ROW_NUMBER)) ? ROW_NUMBER : null;
    }

    /** Refuses an aggregate whose state has all values, since each step would copy them. */
    static void requireBoundedResults(List<Aggregation> aggregations, Position position) {
        for (Aggregation aggregation : aggregations) {
            if (aggregation.kind().retainsAllValues()) {
                throw position.createError(aggregation.kind()
                        + " over all rows of a key would grow without bound; use it in a window or a bounded frame");
            }
        }
    }

    /** Returns the columns of {@code input}, and then one for each function of {@code over}. */
    static PlanNode planFunctions(
            OperatorPlanner planner, Relation.OrderedOver over, PartitionedInput input, TimeColumn time) {
        List<WindowFunction> functions = Lists.map(
                over.functions(), function -> Objects.requireNonNullElse(convertFunction(function), function));
        List<WindowFunction> boundedFunctions = Lists.filter(functions, WindowFunction::readsBoundedHistory);
        List<WindowFunction.Aggregate> aggregates = functions.stream()
                .map(RunningOverPlanner::convertFunction)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        requireBoundedResults(Lists.map(aggregates, WindowFunction.Aggregate::aggregation), over.position());
        if (!boundedFunctions.isEmpty()
                || aggregates.stream()
                                .map(WindowFunction.Aggregate::frame)
                                .distinct()
                                .count()
                        > 1) {
            // Ties break by the columns from left to right, so a row number gives all operators one order of equal
            // rows.
            aggregates = Stream.concat(Stream.of(ROW_NUMBER), aggregates.stream())
                    .distinct()
                    .toList();
        }
        Map<RowFrame, List<WindowFunction.Aggregate>> aggregatesByFrame = aggregates.stream()
                .collect(Collectors.groupingBy(
                        WindowFunction.Aggregate::frame, LinkedHashMap::new, Collectors.toList()));
        Schema schema = input.node().schema();
        List<SortKey> order = input.columns().createSortKeys(over.order());
        List<WindowFunction> appended = new ArrayList<>();
        PlanNode node = input.node();
        for (Map.Entry<RowFrame, List<WindowFunction.Aggregate>> entry : aggregatesByFrame.entrySet()) {
            List<AggregateCall> calls = input.columns()
                    .createCalls(Lists.map(entry.getValue(), WindowFunction.Aggregate::aggregation), schema);
            node = new PlanNode.RunningOver(
                    node, time, input.keys(), order, entry.getKey(), calls, planner.applyStateTtl());
            appended.addAll(entry.getValue());
        }
        if (!boundedFunctions.isEmpty()) {
            node = new PlanNode.OrderedOver(
                    node,
                    time,
                    input.keys(),
                    order,
                    Lists.map(boundedFunctions, function -> OrderedOverPlanner.createCall(function, input)));
            appended.addAll(boundedFunctions);
        }
        List<Expression> columns = Expressions.referenceColumns(node.schema());
        return OperatorPlanner.applySelection(
                node,
                new Selection(
                        List.of(),
                        Lists.concatenate(
                                columns.subList(0, schema.size()),
                                Lists.map(
                                        functions,
                                        function -> columns.get(schema.size() + appended.indexOf(function))))));
    }
}
