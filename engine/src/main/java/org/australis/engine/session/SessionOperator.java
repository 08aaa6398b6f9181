package org.australis.engine.session;

import java.util.function.Consumer;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.operator.Operator;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.PendingRows;

/** Executes {@link PlanNode.SessionAssign}. A session whose first row precedes the query's start is omitted. */
public final class SessionOperator implements Operator {
    private final PlanNode.SessionAssign node;
    private final long queryStart;
    /** A fork or a restore also puts the rows of open sessions here. The next advance links them again. */
    private final PendingRows pendingRows;

    private SessionTable sessions;

    public SessionOperator(PlanNode.SessionAssign node, long queryStart) {
        this.node = node;
        this.queryStart = queryStart;
        pendingRows = new PendingRows(node.time().index());
        sessions = new SessionTable(node);
    }

    @Override
    public void accept(int port, Batch batch, Consumer<Batch> output) {
        pendingRows.addRows(batch);
    }

    @Override
    public void advance(long boundary, Consumer<Batch> output) {
        long timeLimit = Timestamps.subtract(boundary, node.time().maxOffset());
        sessions.appendRows(pendingRows.removeBefore(timeLimit));
        BatchChunks.emitChunks(sessions.closeSessions(timeLimit, queryStart), output);
        if (sessions.isMostlyClosed()) {
            Batch openRows = sessions.listOpenRows();
            sessions = new SessionTable(node);
            sessions.appendRows(openRows);
        }
    }

    @Override
    public Operator fork() {
        SessionOperator copy = new SessionOperator(node, queryStart);
        copy.pendingRows.copyFrom(pendingRows);
        copy.pendingRows.addRows(sessions.listOpenRows());
        return copy;
    }

    @Override
    public void writeState(WireWriter writer) {
        pendingRows.writeState(writer);
        BatchChunks.writeBatch(writer, sessions.listOpenRows());
    }

    @Override
    public void readState(WireReader reader) {
        pendingRows.readState(reader);
        pendingRows.addRows(BatchChunks.readBatch(reader));
    }

    @Override
    public long estimateStateBytes() {
        return pendingRows.estimateBytes() + sessions.estimateBytes();
    }
}
