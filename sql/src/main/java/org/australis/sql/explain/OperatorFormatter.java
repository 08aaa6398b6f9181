package org.australis.sql.explain;

import static org.australis.core.value.Durations.formatDuration;
import static org.australis.sql.explain.ExpressionFormatter.formatExpression;

import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.OrderedCall;
import org.australis.engine.plan.PairLimit;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.Ranking;
import org.australis.engine.plan.RowFrame;
import org.australis.engine.plan.SortKey;
import org.australis.engine.plan.TimeColumn;
import org.jspecify.annotations.Nullable;

/** Formats one operator, without its inputs, as one line. */
final class OperatorFormatter {
    private final StringJoiner attributes = new StringJoiner("; ");

    private OperatorFormatter() {}

    static String formatOperator(PlanNode node) {
        OperatorFormatter formatter = new OperatorFormatter();
        formatter.addAttributes(node);
        return (node.getClass().getSimpleName() + " " + formatter.attributes).strip();
    }

    static String formatColumns(Schema schema, List<Integer> columns) {
        return columns.stream().map(index -> schema.getField(index).name()).collect(Collectors.joining(", "));
    }

    private void addAttributes(PlanNode node) {
        Schema input = node.inputs().isEmpty()
                ? node.schema()
                : node.inputs().getFirst().schema();
        switch (node) {
            case PlanNode.Input port -> addAttribute("port", String.valueOf(port.port()));
            case PlanNode.Union _ -> attributes.add("ALL");
            case PlanNode.Calc calc -> {
                addList("select", calc.projections(), projection -> formatExpression(projection, input));
                addCondition("where", calc.predicate(), input);
            }
            case PlanNode.WindowAssign window ->
                addWindow(input, window.timeColumn(), window.slide(), window.size(), window.cumulative());
            case PlanNode.SessionAssign session -> {
                addTimeAndKeys(input, session.time(), session.keys());
                addAttribute("gap", formatDuration(session.gap()));
            }
            case PlanNode.ClusterAssign cluster -> {
                addTimeAndKeys(input, cluster.time(), cluster.keys());
                addAttribute("gap", formatDuration(cluster.gap()));
                addAttribute("value", input.getField(cluster.valueColumn()).name());
                addAttribute("tolerance", formatExpression(cluster.tolerance(), input));
                addAttribute("max duration", formatDuration(cluster.maxDuration()));
            }
            case PlanNode.Throttle throttle -> {
                addTimeAndKeys(input, throttle.time(), throttle.keys());
                addList("order", throttle.order(), key -> formatSortKey(input, key));
                addAttribute("hold-off", formatDuration(throttle.holdOff()));
            }
            case PlanNode.OrderedOver over -> {
                addTimeAndKeys(input, over.time(), over.keys());
                addList("order", over.order(), key -> formatSortKey(input, key));
                addList("functions", over.calls(), OperatorFormatter::formatOrderedCall);
            }
            case PlanNode.WindowAggregate aggregate -> {
                attributes.add(aggregate.phase().name());
                addWindow(input, aggregate.timeColumn(), aggregate.slide(), aggregate.size(), aggregate.cumulative());
                addAttribute("delay", formatDuration(aggregate.delay()));
                addAttribute("keys", formatColumns(input, aggregate.keys()));
                addCalls(aggregate.calls());
            }
            case PlanNode.GroupAggregate aggregate -> {
                addTimeAndKeys(input, aggregate.time(), aggregate.keys());
                addCalls(aggregate.calls());
            }
            case PlanNode.TopN topN -> {
                addTimeAndKeys(input, topN.time(), topN.keys());
                addList("order", topN.order(), key -> formatSortKey(input, key));
                addAttribute("limit", String.valueOf(topN.limit()));
                addAttribute(
                        "ranking",
                        topN.ranking() == Ranking.ROW_NUMBER
                                ? ""
                                : topN.ranking().name());
            }
            case PlanNode.Over over -> {
                addTimeAndKeys(input, over.time(), over.keys());
                addAttribute("preceding", formatDuration(over.preceding()));
                addCalls(over.calls());
            }
            case PlanNode.RunningOver over -> {
                addTimeAndKeys(input, over.time(), over.keys());
                addList("order", over.order(), key -> formatSortKey(input, key));
                addList(
                        "functions",
                        over.calls(),
                        call -> formatOrderedCall(new OrderedCall.Aggregate(call, over.frame())));
                addStateTtl(over.stateTtl());
            }
            case PlanNode.RunningAggregate aggregate -> {
                addAttribute("keys", formatColumns(input, aggregate.keys()));
                addCalls(aggregate.calls());
                addStateTtl(aggregate.stateTtl());
            }
            case PlanNode.RunningTopN topN -> {
                addAttribute("keys", formatColumns(input, topN.keys()));
                addList("order", topN.order(), key -> formatSortKey(input, key));
                addAttribute("limit", String.valueOf(topN.limit()));
                addStateTtl(topN.stateTtl());
            }
            case PlanNode.UpdateIndex index -> addAttribute("keys", formatColumns(input, index.keys()));
            case PlanNode.StartFilter _ -> {}
            case PlanNode.IntervalJoin join -> addIntervalJoin(join);
            case PlanNode.TemporalJoin join -> {
                attributes.add(join.type().name());
                addAttribute("as of", input.getField(join.leftTime().index()).name());
                addAttribute("primary key", formatColumns(join.right().schema(), join.primaryKey()));
                addJoinCondition(
                        input,
                        join.leftKeys(),
                        join.right().schema(),
                        join.rightKeys(),
                        join.condition(),
                        join.limit());
            }
            case PlanNode.ReferenceJoin join -> {
                attributes.add(join.type() + " " + join.table());
                addJoinCondition(
                        input, join.keys(), join.tableSchema(), join.tableKeys(), join.condition(), join.limit());
            }
        }
    }

    private void addIntervalJoin(PlanNode.IntervalJoin join) {
        Schema left = join.left().schema();
        Schema right = join.right().schema();
        attributes.add(join.type().name());
        addAttribute(
                "right." + right.getField(join.rightTime().index()).name() + " - left."
                        + left.getField(join.leftTime().index()).name(),
                join.upper() == Timestamps.END
                        ? "unbounded"
                        : "[" + formatDuration(join.lower()) + ", " + formatDuration(join.upper()) + "]");
        addJoinCondition(left, join.leftKeys(), right, join.rightKeys(), join.condition(), join.limit());
    }

    private void addJoinCondition(
            Schema left,
            List<Integer> leftKeys,
            Schema right,
            List<Integer> rightKeys,
            @Nullable Expression condition,
            @Nullable PairLimit limit) {
        addAttribute("left keys", formatColumns(left, leftKeys));
        addAttribute("right keys", formatColumns(right, rightKeys));
        Schema pair = new Schema(qualifyFields("left.", left)).append(qualifyFields("right.", right));
        addCondition("on", condition, pair);
        if (limit != null) {
            addList(
                    "order",
                    limit.order(),
                    term -> formatExpression(term.value(), pair)
                            + formatDirection(term.descending(), term.nullsFirst()));
            addAttribute("limit", String.valueOf(limit.count()));
        }
    }

    private static List<Field> qualifyFields(String prefix, Schema schema) {
        return schema.fields().stream()
                .map(field -> new Field(prefix + field.name(), field.type()))
                .toList();
    }

    private static String formatOrderedCall(OrderedCall call) {
        if (!(call instanceof OrderedCall.Aggregate(AggregateCall _, RowFrame frame))) {
            return call.result().name();
        }
        return call.result().name() + (frame.includesPeers() ? " RANGE BETWEEN " : " ROWS BETWEEN ")
                + formatRowBound(frame.lower()) + " AND " + formatRowBound(frame.upper());
    }

    private static String formatRowBound(int offset) {
        String distance = Math.abs(offset) == RowFrame.UNBOUNDED ? "UNBOUNDED" : String.valueOf(Math.abs(offset));
        return offset == 0 ? "CURRENT ROW" : distance + (offset < 0 ? " PRECEDING" : " FOLLOWING");
    }

    private static String formatSortKey(Schema input, SortKey key) {
        return input.getField(key.column()).name() + formatDirection(key.descending(), key.nullsFirst());
    }

    private static String formatDirection(boolean descending, boolean nullsFirst) {
        return (descending ? " DESC" : "") + (nullsFirst ? " NULLS FIRST" : "");
    }

    private void addWindow(Schema input, int timeColumn, long slide, long size, boolean cumulative) {
        addAttribute("time", input.getField(timeColumn).name());
        addAttribute("size", formatDuration(size));
        addAttribute(cumulative ? "step" : "slide", slide == size ? "" : formatDuration(slide));
    }

    private void addTimeAndKeys(Schema input, TimeColumn time, List<Integer> keys) {
        addAttribute("time", input.getField(time.index()).name());
        addAttribute("max offset", formatDuration(time.maxOffset()));
        addAttribute("keys", formatColumns(input, keys));
    }

    private void addStateTtl(long stateTtl) {
        addAttribute("state_ttl", stateTtl == Timestamps.END ? "" : formatDuration(stateTtl));
    }

    private void addCalls(List<AggregateCall> calls) {
        addList(
                "aggregates",
                calls,
                call -> call.result().name() + (call.cutoff() == null ? "" : " cutoff " + call.cutoff()));
    }

    private void addCondition(String name, @Nullable Expression condition, Schema input) {
        addAttribute(name, condition == null ? "" : formatExpression(condition, input));
    }

    private <T> void addList(String name, List<T> items, Function<T, String> formatter) {
        addAttribute(name, items.stream().map(formatter).collect(Collectors.joining(", ")));
    }

    private void addAttribute(String name, String value) {
        if (!value.isEmpty()) {
            attributes.add(name + ": " + value);
        }
    }
}
