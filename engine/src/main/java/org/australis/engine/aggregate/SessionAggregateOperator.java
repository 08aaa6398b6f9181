package org.australis.engine.aggregate;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.operator.Operator;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.PendingRows;
import org.australis.engine.state.RowSelection;
import org.jspecify.annotations.Nullable;

/**
 * Executes a {@link SessionAggregation} with state per session instead of per row. A table cannot remove single groups,
 * so it is exported and rebuilt once per gap of event time. A session that closes before the next export has had no row
 * since the last one, so its exported state is final.
 */
public final class SessionAggregateOperator implements Operator {
    private final SessionAggregation plan;
    private final long gap;
    private final long queryStart;
    private final PendingRows pendingRows;
    private Generation generation;

    /** The rows before this time have been aggregated, and the sessions that end before it have been emitted. */
    private long timeLimit = Timestamps.BEGINNING;

    private long errorCount;

    /** An operator that replaces a node and everything between it and {@code input}. */
    public record Fusion(PlanNode input, Supplier<Operator> factory) {}

    /**
     * The state since the export at {@code exportTime}, whose states wait in the order of their latest times.
     *
     * @param openStart the earliest start of a session that was open at {@code exportTime}, or that time
     */
    private record Generation(
            long exportTime,
            long openStart,
            PendingRows exportedStates,
            AggregationTable table,
            LatestSessions sessions) {}

    private SessionAggregateOperator(SessionAggregation plan, long queryStart) {
        this.plan = plan;
        this.queryStart = queryStart;
        gap = plan.session().gap();
        pendingRows = new PendingRows(plan.session().time().index());
        generation = createGeneration(plan, Batch.EMPTY, timeLimit);
    }

    /** Returns null unless the node aggregates whole sessions. */
    public static @Nullable Fusion fuseNodes(PlanNode node, long queryStart) {
        SessionAggregation plan =
                node instanceof PlanNode.GroupAggregate aggregate ? SessionAggregation.matchPlan(aggregate) : null;
        return plan == null
                ? null
                : new Fusion(plan.session().input(), () -> new SessionAggregateOperator(plan, queryStart));
    }

    @Override
    public void accept(int port, Batch batch, Consumer<Batch> output) {
        pendingRows.addRows(batch);
    }

    @Override
    public void advance(long boundary, Consumer<Batch> output) {
        long limit = Timestamps.subtract(boundary, plan.session().time().maxOffset());
        Batch rows = pendingRows.removeBefore(limit).slice(Timestamps.subtract(queryStart, gap), Timestamps.END);
        if (!rows.isEmpty()) {
            Batch input = plan.arrangeColumns(rows, generation.sessions().assignStarts(rows));
            RowSelection.forEachBlock(
                    input.rowCount(), selection -> generation.table().addRows(input, selection));
        }
        if (Timestamps.add(generation.exportTime(), gap) < limit) {
            generation = createGeneration(plan, exportOpenStates(), limit);
        }
        timeLimit = limit;
        Batch dueStates = generation.exportedStates().removeBefore(Timestamps.subtract(limit, gap));
        if (!dueStates.isEmpty()) {
            emitSessions(generation.sessions().omitExtendedSessions(dueStates), output);
        }
    }

    @Override
    public Operator fork() {
        SessionAggregateOperator copy = new SessionAggregateOperator(plan, queryStart);
        copy.pendingRows.copyFrom(pendingRows);
        copy.generation = createGeneration(plan, exportOpenStates(), timeLimit);
        copy.timeLimit = timeLimit;
        copy.errorCount = errorCount;
        return copy;
    }

    @Override
    public void writeState(WireWriter writer) {
        writer.writeLong(timeLimit);
        writer.writeVarLong(errorCount);
        pendingRows.writeState(writer);
        BatchChunks.writeBatch(writer, exportOpenStates());
    }

    @Override
    public void readState(WireReader reader) {
        timeLimit = reader.readLong();
        errorCount = reader.readVarLong();
        pendingRows.readState(reader);
        generation = createGeneration(plan, BatchChunks.readBatch(reader), timeLimit);
    }

    @Override
    public long estimateStateBytes() {
        return pendingRows.estimateBytes()
                + generation.exportedStates().estimateBytes()
                + generation.table().estimateBytes()
                + generation.sessions().estimateBytes();
    }

    @Override
    public long getOpenSessionStart() {
        return Timestamps.add(generation.openStart(), plan.session().time().maxOffset());
    }

    @Override
    public long getErrorCount() {
        return errorCount;
    }

    private static Generation createGeneration(SessionAggregation plan, Batch states, long exportTime) {
        Generation result = new Generation(
                exportTime,
                findOpenStart(plan, states, exportTime),
                new PendingRows(plan.latestTimeColumn()),
                new AggregationTable(plan.aggregation(), states.rowCount()),
                new LatestSessions(plan, states.rowCount()));
        if (!states.isEmpty()) {
            result.exportedStates().addRows(states);
            result.table().importState(states);
            result.sessions().importSessions(states);
        }
        return result;
    }

    private static long findOpenStart(SessionAggregation plan, Batch states, long time) {
        long minLatestTime = Timestamps.subtract(time, plan.session().gap());
        long start = time;
        for (int row = 0; row < states.rowCount(); row++) {
            if (states.getLongs(plan.latestTimeColumn())[row] >= minLatestTime) {
                start = Math.min(start, states.getLongs(1 + plan.endKeyIndex())[row]);
            }
        }
        return start;
    }

    /** Returns the states of the sessions that have not been emitted. The batch's times are their latest times. */
    private Batch exportOpenStates() {
        return selectFrom(
                generation.table().exportState(), plan.latestTimeColumn(), Timestamps.subtract(timeLimit, gap));
    }

    private void emitSessions(Batch states, Consumer<Batch> output) {
        AggregationTable closed = new AggregationTable(plan.aggregation(), states.rowCount());
        closed.importState(selectFrom(states, 1 + plan.endKeyIndex(), queryStart));
        Batch results = closed.buildResults(0);
        errorCount += closed.getErrorCount();
        Column[] columns = Arrays.copyOf(results.columns(), results.columns().length - 1);
        long[] ends = new long[results.rowCount()];
        long[] resultTimes = new long[ends.length];
        for (int row = 0; row < ends.length; row++) {
            ends[row] = results.getLongs(columns.length)[row] + gap;
            resultTimes[row] = ends[row] + plan.session().time().maxOffset();
        }
        columns[plan.endKeyIndex()] = new Column.Longs(ends, null);
        BatchChunks.emitChunks(new Batch(ends.length, resultTimes, columns), output);
    }

    private static Batch selectFrom(Batch states, int timeColumn, long minTime) {
        return new Batch(states.rowCount(), states.getLongs(timeColumn), states.columns())
                .slice(minTime, Timestamps.END);
    }
}
