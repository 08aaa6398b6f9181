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
import org.jspecify.annotations.Nullable;

/** Executes {@link PlanNode.OrderedOver}. After sorting, the amortized time per row does not depend on the frames. */
public final class OrderedOverOperator implements Operator {
    private final PlanNode.OrderedOver node;
    private final long minTime;
    private final PendingRows pendingRows;

    /** Null until it is needed, so that a fork only shares {@link #history}. */
    private @Nullable SortedPartitions partitions;

    /** The rows from which the partitions are built while they are null. That omits the expired ones. */
    private Batch history = Batch.EMPTY;

    private long expiredHistoryBytes;
    private long errorCount;

    public OrderedOverOperator(PlanNode.OrderedOver node, long queryStart) {
        this.node = node;
        minTime = node.hasTimeKey() ? Timestamps.BEGINNING : queryStart;
        pendingRows = new PendingRows(node.time().index());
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
        SortedPartitions current = loadPartitions();
        current.evaluateRows(batch, output);
        errorCount += current.getErrorCount();
        if (current.isMostlyExpired()) {
            partitions = new SortedPartitions(node, current.getRows());
        }
    }

    @Override
    public Operator fork() {
        OrderedOverOperator copy = new OrderedOverOperator(node, minTime);
        copy.pendingRows.copyFrom(pendingRows);
        copy.history = getStoredRows();
        copy.expiredHistoryBytes = estimateExpiredBytes();
        copy.errorCount = errorCount;
        return copy;
    }

    @Override
    public void writeState(WireWriter writer) {
        writer.writeVarLong(errorCount);
        pendingRows.writeState(writer);
        Batch rows = getStoredRows();
        BatchChunks.writeRows(writer, rows, SortedPartitions.listHistoryRows(node, rows));
    }

    @Override
    public void readState(WireReader reader) {
        errorCount = reader.readVarLong();
        pendingRows.readState(reader);
        history = BatchChunks.readBatch(reader);
    }

    @Override
    public long estimateStateBytes() {
        return pendingRows.estimateBytes()
                + (partitions != null ? partitions.estimateBytes() : history.estimateBytes());
    }

    @Override
    public long estimateResizeBytes(long rowCount) {
        return partitions == null ? 0 : partitions.estimateResizeBytes(rowCount);
    }

    @Override
    public long estimateExpiredBytes() {
        return partitions != null ? partitions.estimateExpiredBytes() : expiredHistoryBytes;
    }

    @Override
    public void freeExpiredRows() {
        if (estimateExpiredBytes() > 0) {
            partitions = new SortedPartitions(node, getStoredRows());
            history = Batch.EMPTY;
        }
    }

    @Override
    public long getErrorCount() {
        return errorCount;
    }

    private Batch getStoredRows() {
        return partitions != null ? partitions.getRows() : history;
    }

    private SortedPartitions loadPartitions() {
        if (partitions == null) {
            partitions = new SortedPartitions(node, history);
            history = Batch.EMPTY;
        }
        return partitions;
    }
}
