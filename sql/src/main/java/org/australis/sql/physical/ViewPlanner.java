package org.australis.sql.physical;

import java.util.List;
import org.australis.core.schema.DataType;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.Expression.ColumnReference;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.Ranking;
import org.australis.engine.plan.SortKey;
import org.australis.engine.plan.UpsertLog;
import org.australis.sql.logical.Aggregation;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.logical.WindowFunction;
import org.australis.sql.syntax.Position;

/**
 * Plans a materialized view as an upsert log. Its outermost operation updates the rows of its keys, and nothing above that may remove a
 * key or hide it, since the log has no deletions.
 */
final class ViewPlanner {
    private static final int MAX_RANK = 1000;

    private final OperatorPlanner planner;
    private final Position position;

    record View(PlanNode root, UpsertLog log) {}

    /** {@code selection} gives the view's columns from the output of {@code node}, whose last column is the result time. */
    private record Updates(PlanNode node, Selection selection, List<Integer> keyColumns) {}

    ViewPlanner(OperatorPlanner planner, Position position) {
        this.planner = planner;
        this.position = position;
    }

    View planView(Relation relation, Selection request, long emitInterval) {
        Relation.Calc top = planner.fuseCalcs(relation, request);
        Updates updates = switch (top.input()) {
            case Relation.Aggregate aggregate -> planAggregate(aggregate, top.selection());
            case Relation.OrderedOver over
            when over.functions().equals(List.of(new WindowFunction.Rank(Ranking.ROW_NUMBER))) ->
                planTopN(over, top.selection());
            default ->
                throw position.createError(
                        "the outermost operation of a materialized view must be one GROUP BY, or a filter on ROW_NUMBER such as"
                                + " QUALIFY ROW_NUMBER() OVER (PARTITION BY id ORDER BY ts DESC) = 1; use CREATE QUERY for rows that are never updated");
        };
        return new View(
                emitInterval == 0
                        ? OperatorPlanner.applySelection(updates.node(), updates.selection())
                        : selectLastUpdates(updates, emitInterval),
                new UpsertLog(updates.keyColumns(), emitInterval));
    }

    private Updates planAggregate(Relation.Aggregate aggregate, Selection request) {
        List<Expression> keys = aggregate.keys();
        List<Expression> keyColumns = Lists.map(
                Lists.createRange(0, keys.size()),
                index -> new ColumnReference(index, keys.get(index).type()));
        List<Expression> keyConjuncts =
                keys.isEmpty() ? List.of() : OperatorPlanner.listKeyConjuncts(request.conjuncts(), keyColumns);
        Selection remainder = request.removeConjuncts(keyConjuncts);
        long stateTtl = planner.applyStateTtl();
        if (!remainder.conjuncts().stream().allMatch(conjunct -> staysTrue(conjunct, aggregate, stateTtl))) {
            throw aggregate
                    .position()
                    .createError(
                            "a key that stops satisfying HAVING would have to be deleted from the materialized view; filter when you read it,"
                                    + " or use only a lower bound of COUNT or MAX, or an upper bound of MIN, without state_ttl");
        }
        RunningOverPlanner.requireBoundedResults(aggregate.aggregations(), aggregate.position());
        InputColumns columns = new InputColumns(
                aggregate.input().getColumnCount(),
                List.of(),
                Lists.concatenate(keys, Aggregation.listArguments(aggregate.aggregations())));
        PlanNode input = planner.planRelation(
                aggregate.input(),
                columns.createSelection(
                        Lists.map(keyConjuncts, conjunct -> Expressions.substituteColumns(conjunct, keys))));
        return new Updates(
                new PlanNode.RunningAggregate(
                        input,
                        columns.getIndexes(keys),
                        columns.createCalls(aggregate.aggregations(), input.schema()),
                        stateTtl),
                remainder,
                findKeyColumns(keyColumns, request, "each key of GROUP BY"));
    }

    /** Returns whether more rows of a group never make a true {@code condition} over its output false or NULL. */
    private static boolean staysTrue(Expression condition, Relation.Aggregate aggregate, long stateTtl) {
        if (Expressions.referencesOnly(
                condition, index -> index < aggregate.keys().size())) {
            return true;
        }
        if (!(condition instanceof Expression.Call call) || stateTtl != Timestamps.END) {
            return false;
        }
        Expression first = call.arguments().getFirst();
        Expression last = call.arguments().getLast();
        return switch (call.function()) {
            case AND, OR -> call.arguments().stream().allMatch(operand -> staysTrue(operand, aggregate, stateTtl));
            case GREATER, GREATER_OR_EQUAL ->
                isMonotonic(first, true, aggregate) && isMonotonic(last, false, aggregate);
            case LESS, LESS_OR_EQUAL -> isMonotonic(first, false, aggregate) && isMonotonic(last, true, aggregate);
            default -> false;
        };
    }

    /** Returns whether more rows of a group never decrease {@code value}, or else never increase it. */
    private static boolean isMonotonic(Expression value, boolean isIncreasing, Relation.Aggregate aggregate) {
        int keyCount = aggregate.keys().size();
        if (Expressions.referencesOnly(value, index -> index < keyCount)) {
            return true;
        }
        if (!(value instanceof ColumnReference column)) {
            return false;
        }
        AggregateCall.Kind kind =
                aggregate.aggregations().get(column.index() - keyCount).kind();
        return isIncreasing
                ? kind == AggregateCall.Kind.COUNT || kind == AggregateCall.Kind.MAX
                : kind == AggregateCall.Kind.MIN;
    }

    private Updates planTopN(Relation.OrderedOver over, Selection request) {
        int rankColumn = over.input().getColumnCount();
        long limit = Math.max(1, RankLimit.deriveLimit(request.conjuncts(), rankColumn));
        if (limit > MAX_RANK) {
            throw over.position()
                    .createError("ROW_NUMBER in a materialized view needs a constant limit of at most " + MAX_RANK
                            + ", such as = 1 or <= 10");
        }
        long stateTtl = planner.applyStateTtl();
        if (limit > 1 && stateTtl != Timestamps.END) {
            throw over.position()
                    .createError(
                            "with state_ttl, the ranks after the first would have to be deleted when a partition restarts; use state_ttl = 'unlimited', or ROW_NUMBER = 1");
        }
        PartitionedInput input = PartitionedInput.planInput(
                planner, over.input(), over.keys(), Lists.map(over.order(), Relation.Ordering::value), request);
        if (!input.remainder().conjuncts().stream()
                .allMatch(conjunct -> Expressions.referencesOnly(conjunct, index -> index == rankColumn))) {
            throw over.position()
                    .createError(
                            "a rank whose new row fails the filter would have to be deleted from the materialized view; filter before ROW_NUMBER, or when you read the view");
        }
        List<Expression> keys = limit == 1
                ? over.keys()
                : Lists.concatenate(over.keys(), List.of(new ColumnReference(rankColumn, DataType.BIGINT)));
        return new Updates(
                new PlanNode.RunningTopN(
                        input.node(),
                        input.keys(),
                        input.columns().createSortKeys(over.order()),
                        (int) limit,
                        stateTtl),
                input.remainder().mapExpressions(input.columns()::mapExpression),
                findKeyColumns(
                        keys,
                        request,
                        limit == 1 ? "each key of PARTITION BY" : "each key of PARTITION BY and the ROW_NUMBER"));
    }

    private List<Integer> findKeyColumns(List<Expression> keys, Selection request, String description) {
        List<Integer> columns = Lists.map(keys, request.projections()::indexOf);
        if (columns.contains(-1)) {
            throw position.createError(
                    "a materialized view must select " + description + ", since they identify its rows");
        }
        return columns.stream().distinct().toList();
    }

    /** Keeps the last update of each key in each aligned interval, as the first row of a tumbling window. */
    private PlanNode selectLastUpdates(Updates updates, long interval) {
        int timeColumn = updates.selection().projections().size();
        PlanNode rows = OperatorPlanner.applySelection(
                updates.node(),
                new Selection(
                        updates.selection().conjuncts(),
                        Lists.concatenate(
                                updates.selection().projections(),
                                List.of(Expressions.referenceColumns(
                                                updates.node().schema())
                                        .getLast()))));
        PlanNode windows = new PlanNode.WindowAssign(rows, timeColumn, interval, interval, false, false);
        int endColumn = windows.schema().size() - 1;
        PlanNode lastRows = new PlanNode.TopN(
                windows,
                planner.requireTimeColumn(windows, endColumn, "emit_interval", position),
                Lists.concatenate(List.of(endColumn), updates.keyColumns()),
                List.of(new SortKey(timeColumn, true, false)),
                1,
                true);
        return OperatorPlanner.applySelection(
                lastRows,
                new Selection(
                        List.of(),
                        Expressions.referenceColumns(lastRows.schema()).subList(0, timeColumn)));
    }
}
