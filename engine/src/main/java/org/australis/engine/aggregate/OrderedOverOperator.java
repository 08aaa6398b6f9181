package org.australis.engine.aggregate;

import java.util.function.Consumer;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.operator.Operator;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.PendingRows;

/** Executes {@link PlanNode.OrderedOver}. After sorting, the amortized time per row does not depend on the frames. */
public final class OrderedOverOperator implements Operator {
    private final PlanNode.OrderedOver node;
    private final long minTime;
    private final PendingRows pendingRows;
    private SortedPartitions partitions;
    private long errorCount;

    public OrderedOverOperator(PlanNode.OrderedOver node, long queryStart) {
        this.node = node;
        minTime = node.hasTimeKey() ? Timestamps.BEGINNING : queryStart;
        pendingRows = new PendingRows(node.time().index());
        partitions = new SortedPartitions(node, Batch.EMPTY);
    }

    @Override
    public void accept(int port, Batch batch, Consumer<Batch> output) {
        pendingRows.addRows(batch);
    }

    @Override
    public void advance(long boundary, Consumer<Batch> output) {
        long timeLimit = Timestamps.subtract(boundary, node.time().maxOffset());
        Batch batch = pendingRows.removeBefore(timeLimit).slice(minTime, Timestamps.END);
        if (batch.isEmpty()) {
            return;
        }
        BatchChunks.emitChunks(partitions.evaluateRows(batch), output);
        errorCount += partitions.getErrorCount();
        if (partitions.isMostlyExpired()) {
            partitions = new SortedPartitions(node, partitions.listHistory());
        }
    }

    @Override
    public Operator fork() {
        OrderedOverOperator copy = new OrderedOverOperator(node, minTime);
        copy.pendingRows.copyFrom(pendingRows);
        copy.partitions = new SortedPartitions(node, partitions.listHistory());
        copy.errorCount = errorCount;
        return copy;
    }

    @Override
    public void writeState(WireWriter writer) {
        writer.writeVarLong(errorCount);
        pendingRows.writeState(writer);
        BatchChunks.writeBatch(writer, partitions.listHistory());
    }

    @Override
    public void readState(WireReader reader) {
        errorCount = reader.readVarLong();
        pendingRows.readState(reader);
        partitions = new SortedPartitions(node, BatchChunks.readBatch(reader));
    }

    @Override
    public long estimateStateBytes() {
        return pendingRows.estimateBytes() + partitions.estimateBytes();
    }

    @Override
    public long getErrorCount() {
        return errorCount;
    }
}
