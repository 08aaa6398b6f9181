package org.australis.engine.session;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.operator.Operator;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.TimeColumn;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.PendingRows;

/**
 * Executes {@link PlanNode.SessionAssign} or {@link PlanNode.ClusterAssign}. A window whose first row precedes the
 * query's start is omitted.
 */
public final class SessionOperator implements Operator {
    private final Supplier<LinkedRowTable> tableFactory;
    private final TimeColumn time;
    private final long gap;
    private final long queryStart;

    /** A fork or a restore also puts the rows of open windows here. The next advance links them again. */
    private final PendingRows pendingRows;

    private LinkedRowTable table;

    /** The value after the last advance. It is not stored, so it is unknown between a restore and the next one. */
    private long openSessionStart = Timestamps.BEGINNING;

    public SessionOperator(PlanNode.SessionAssign node, long queryStart) {
        this(() -> new SessionTable(node), node.time(), node.gap(), queryStart);
    }

    public SessionOperator(PlanNode.ClusterAssign node, long queryStart) {
        this(() -> new ClusterTable(node), node.time(), node.gap(), queryStart);
    }

    private SessionOperator(Supplier<LinkedRowTable> tableFactory, TimeColumn time, long gap, long queryStart) {
        this.tableFactory = tableFactory;
        this.time = time;
        this.gap = gap;
        this.queryStart = queryStart;
        pendingRows = new PendingRows(time.index());
        table = tableFactory.get();
    }

    @Override
    public void accept(int port, Batch batch, Consumer<Batch> output) {
        pendingRows.addRows(batch);
    }

    @Override
    public void advance(long boundary, Consumer<Batch> output) {
        long timeLimit = Timestamps.subtract(boundary, time.maxOffset());
        table.appendRows(
                pendingRows.removeBefore(timeLimit).slice(Timestamps.subtract(queryStart, gap), Timestamps.END));
        BatchChunks.emitChunks(table.closeWindows(timeLimit, queryStart), output);
        if (table.isMostlyClosed()) {
            Batch openRows = table.listOpenRows();
            table = tableFactory.get();
            table.appendRows(openRows);
        }
        openSessionStart = Math.min(boundary, Timestamps.add(table.findOpenStart(), time.maxOffset()));
    }

    @Override
    public Operator fork() {
        SessionOperator copy = new SessionOperator(tableFactory, time, gap, queryStart);
        copy.pendingRows.copyFrom(pendingRows);
        copy.pendingRows.addRows(table.listOpenRows());
        copy.openSessionStart = openSessionStart;
        return copy;
    }

    @Override
    public long getOpenSessionStart() {
        return openSessionStart;
    }

    @Override
    public void writeState(WireWriter writer) {
        pendingRows.writeState(writer);
        BatchChunks.writeBatch(writer, table.listOpenRows());
    }

    @Override
    public void readState(WireReader reader) {
        pendingRows.readState(reader);
        pendingRows.addRows(BatchChunks.readBatch(reader));
    }

    @Override
    public long estimateStateBytes() {
        return pendingRows.estimateBytes() + table.estimateBytes();
    }

    @Override
    public long estimateResizeBytes(long rowCount) {
        return table.estimateResizeBytes(rowCount);
    }
}
