package org.australis.engine.aggregate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PlanNode;
import org.jspecify.annotations.Nullable;

/**
 * A {@link PlanNode.GroupAggregate} that has exactly one group for each session of the {@link PlanNode.SessionAssign}
 * below it. While a session is open, its start stands in for its end, and a last call computes its latest time.
 *
 * @param sourceColumns the session's output column for each input column of {@code aggregation}
 * @param stateKeys the session's keys in a state batch
 * @param endKeyIndex the index of {@code window_end} among the grouping keys
 * @param latestTimeColumn the latest time in a state batch
 */
record SessionAggregation(
        PlanNode.SessionAssign session,
        Aggregation aggregation,
        List<Integer> sourceColumns,
        List<Integer> stateKeys,
        int endKeyIndex,
        int latestTimeColumn) {
    /** Returns null if the node is not of this form, computes or filters its input, or aggregates {@code window_end}. */
    static @Nullable SessionAggregation matchPlan(PlanNode.GroupAggregate node) {
        PlanNode input = node.input();
        List<Integer> sources = new ArrayList<>(
                IntStream.range(0, input.schema().size()).boxed().toList());
        if (input instanceof PlanNode.Calc calc && calc.predicate() == null) {
            sources.replaceAll(index ->
                    calc.projections().get(index) instanceof Expression.ColumnReference column ? column.index() : -1);
            input = calc.input();
        }
        if (!(input instanceof PlanNode.SessionAssign session) || sources.contains(-1)) {
            return null;
        }
        int startColumn = session.input().schema().size();
        int endColumn = node.time().index();
        Schema schema = node.input().schema();
        List<Integer> keySources = node.keys().stream().map(sources::get).toList();
        if (sources.get(endColumn) != startColumn + 1
                || Collections.frequency(sources, startColumn + 1) > 1
                || Collections.frequency(node.keys(), endColumn) > 1
                || node.time().maxOffset() != session.time().maxOffset()
                || !keySources.containsAll(session.keys())
                || keySources.stream()
                        .anyMatch(source ->
                                source < startColumn && !session.keys().contains(source))
                || IntStream.of(Aggregation.create(schema, List.of(), node.calls(), false)
                                .inputColumns())
                        .anyMatch(column -> column == endColumn)) {
            return null;
        }
        sources.add(session.time().index());
        Field time = new Field("latest_time", DataType.TIMESTAMP);
        AggregateCall latest = new AggregateCall(AggregateCall.Kind.MAX, schema.size(), time.type(), false, time);
        Aggregation aggregation = Aggregation.create(
                schema.append(List.of(time)),
                node.keys(),
                Stream.concat(node.calls().stream(), Stream.of(latest)).toList(),
                false);
        return new SessionAggregation(
                session,
                aggregation,
                sources,
                session.keys().stream().map(key -> 1 + keySources.indexOf(key)).toList(),
                node.keys().indexOf(endColumn),
                aggregation.firstStateColumns()[aggregation.states().size() - 1]);
    }

    /** Returns the input of {@link #aggregation} for rows whose sessions begin at {@code starts}. */
    Batch arrangeColumns(Batch rows, long[] starts) {
        Column[] columns = new Column[sourceColumns.size()];
        Arrays.setAll(
                columns,
                index -> sourceColumns.get(index) < rows.columns().length
                        ? rows.getColumn(sourceColumns.get(index))
                        : new Column.Longs(starts, null));
        return new Batch(rows.rowCount(), rows.times(), columns);
    }
}
