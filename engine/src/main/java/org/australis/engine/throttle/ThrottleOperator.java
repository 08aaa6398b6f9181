package org.australis.engine.throttle;

import java.util.List;
import java.util.function.Consumer;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.operator.Operator;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.rank.RankOrder;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.PendingRows;

/** Executes {@link PlanNode.Throttle}. Its state is one timestamp for each key that is in a hold-off. */
public final class ThrottleOperator implements Operator {
    private final PlanNode.Throttle node;
    private final long queryStart;
    private final RankOrder order;
    private final PendingRows pendingRows;
    private HoldOffTable holdOffs;

    /** No later row has a time below this. */
    private long timeLimit = Timestamps.BEGINNING;

    public ThrottleOperator(PlanNode.Throttle node, long queryStart) {
        this.node = node;
        this.queryStart = queryStart;
        order = new RankOrder(node.order());
        pendingRows = new PendingRows(node.time().index());
        holdOffs = new HoldOffTable(node, Batch.EMPTY);
    }

    @Override
    public void accept(int port, Batch batch, Consumer<Batch> output) {
        pendingRows.addRows(batch);
    }

    @Override
    public void advance(long boundary, Consumer<Batch> output) {
        timeLimit = Timestamps.subtract(boundary, node.time().maxOffset());
        Batch batch = pendingRows.removeBefore(timeLimit).slice(queryStart, Timestamps.END);
        if (!batch.isEmpty()) {
            Batch selected = holdOffs.selectRows(order.sortEqualTimes(batch));
            BatchChunks.emitChunks(
                    BatchChunks.extendRows(selected, List.of(), node.time().maxOffset()), output);
        }
        if (holdOffs.hasDoubledKeyCount()) {
            freeExpiredRows();
        }
    }

    @Override
    public Operator fork() {
        ThrottleOperator copy = new ThrottleOperator(node, queryStart);
        copy.pendingRows.copyFrom(pendingRows);
        copy.holdOffs = new HoldOffTable(node, holdOffs.exportState(timeLimit));
        return copy;
    }

    @Override
    public void writeState(WireWriter writer) {
        pendingRows.writeState(writer);
        BatchChunks.writeBatch(writer, holdOffs.exportState(timeLimit));
    }

    @Override
    public void readState(WireReader reader) {
        pendingRows.readState(reader);
        holdOffs = new HoldOffTable(node, BatchChunks.readBatch(reader));
    }

    @Override
    public long estimateStateBytes() {
        return pendingRows.estimateBytes() + holdOffs.estimateBytes();
    }

    @Override
    public long estimateResizeBytes(long rowCount) {
        return holdOffs.estimateResizeBytes(rowCount);
    }

    @Override
    public long estimateExpiredBytes() {
        return holdOffs.estimateExpiredBytes(timeLimit);
    }

    @Override
    public void freeExpiredRows() {
        holdOffs = new HoldOffTable(node, holdOffs.exportState(timeLimit));
    }
}
