package org.australis.engine.aggregate;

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
import org.australis.engine.store.KeyedStore;
import org.australis.engine.store.StoreFiles;
import org.australis.engine.store.StoreLayout;
import org.jspecify.annotations.Nullable;

/** Executes {@link PlanNode.OrderedOver}. After sorting, the amortized time per row does not depend on the frames. A large history moves to a store, from which each step reads that of its own partitions. */
public final class OrderedOverOperator implements Operator {
    private final PlanNode.OrderedOver node;
    private final long minTime;
    private final PendingRows pendingRows;
    private final KeyedStore store;

    /** Null until it is needed, so that a fork only shares {@link #history}. */
    private @Nullable SortedPartitions partitions;

    /** The rows from which the partitions are built while they are null. That omits the expired ones. */
    private Batch history = Batch.EMPTY;

    private long expiredHistoryBytes;
    private long errorCount;

    public OrderedOverOperator(PlanNode.OrderedOver node, long queryStart, @Nullable StoreFiles files) {
        this(node, queryStart, createStore(node, files));
    }

    private static KeyedStore createStore(PlanNode.OrderedOver node, @Nullable StoreFiles files) {
        int historyLength = SortedPartitions.computeHistoryLength(node);
        return new KeyedStore(
                new StoreLayout(
                        StoreLayout.listTypes(node.input().schema()),
                        node.keys(),
                        node.time().index(),
                        Math.max(1, historyLength),
                        Timestamps.END),
                historyLength > 0 ? files : null);
    }

    private OrderedOverOperator(PlanNode.OrderedOver node, long queryStart, KeyedStore store) {
        this.node = node;
        this.store = store;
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
        if (store.shouldTakeState(estimatePartitionBytes() - estimateExpiredBytes())) {
            Batch rows = getStoredRows();
            partitions = null;
            history = Batch.EMPTY;
            expiredHistoryBytes = 0;
            store.append(rows);
        }
        store.expireBefore(Timestamps.BEGINNING);
        if (batch.isEmpty()) {
            return;
        }
        if (!store.isEmpty()) {
            evaluateWithStore(new RankOrder(node.order()).sortEqualTimes(batch), output);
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
        OrderedOverOperator copy = new OrderedOverOperator(node, minTime, store.fork());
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
        return pendingRows.estimateBytes() + estimatePartitionBytes() + store.estimateHeapBytes();
    }

    @Override
    public List<KeyedStore> listStores() {
        return List.of(store);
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

    private void evaluateWithStore(Batch sortedBatch, Consumer<Batch> output) {
        store.openReader(sortedBatch, node.keys()).forEachGroup((rows, entries) -> {
            SortedPartitions group = new SortedPartitions(node, entries);
            group.evaluateRows(rows, output);
            errorCount += group.getErrorCount();
        });
        store.append(sortedBatch);
    }

    private long estimatePartitionBytes() {
        return partitions != null ? partitions.estimateBytes() : history.estimateBytes();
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
