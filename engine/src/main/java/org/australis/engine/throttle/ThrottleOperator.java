package org.australis.engine.throttle;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.operator.Operator;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.rank.RankOrder;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.KeyTable;
import org.australis.engine.state.PendingRows;
import org.australis.engine.store.KeyedStore;
import org.australis.engine.store.StoreFiles;
import org.australis.engine.store.StoreLayout;
import org.jspecify.annotations.Nullable;

/** Executes {@link PlanNode.Throttle}. Its state is one timestamp for each key that is in a hold-off. Many keys move to a store, until all have expired. */
public final class ThrottleOperator implements Operator {
    private final PlanNode.Throttle node;
    private final long queryStart;
    private final RankOrder order;
    private final PendingRows pendingRows;

    /** The time of a key's entry is the end of its hold-off. */
    private final KeyedStore store;

    private HoldOffTable holdOffs;

    /** No later row has a time below this. */
    private long timeLimit = Timestamps.BEGINNING;

    public ThrottleOperator(PlanNode.Throttle node, long queryStart, @Nullable StoreFiles files) {
        this(
                node,
                queryStart,
                new KeyedStore(
                        new StoreLayout(
                                KeyTable.listTypes(node.schema(), node.keys()),
                                IntStream.range(0, node.keys().size()).boxed().toList(),
                                -1,
                                1,
                                node.holdOff()),
                        StoreFiles.selectForLookback(files, node.holdOff())));
    }

    private ThrottleOperator(PlanNode.Throttle node, long queryStart, KeyedStore store) {
        this.node = node;
        this.store = store;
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
        if (store.shouldTakeState(holdOffs.estimateBytes())) {
            store.append(holdOffs.exportState(timeLimit));
            holdOffs = new HoldOffTable(node, Batch.EMPTY);
        }
        timeLimit = Timestamps.subtract(boundary, node.time().maxOffset());
        Batch batch = pendingRows.removeBefore(timeLimit).slice(queryStart, Timestamps.END);
        if (!batch.isEmpty()) {
            Batch sorted = order.sortEqualTimes(batch);
            Batch selected = store.isEmpty() ? holdOffs.selectRows(sorted) : selectWithStore(sorted);
            BatchChunks.emitChunks(
                    BatchChunks.extendRows(selected, List.of(), node.time().maxOffset()), output);
        }
        store.expireBefore(timeLimit);
        if (holdOffs.hasDoubledKeyCount()) {
            freeExpiredRows();
        }
    }

    private Batch selectWithStore(Batch sortedBatch) {
        HoldOffTable table = new HoldOffTable(
                node, store.readHistory(sortedBatch, node.keys(), sortedBatch.times()[0]));
        Batch selected = table.selectRows(sortedBatch);
        store.append(BatchChunks.extendRows(selected.selectColumns(node.keys()), List.of(), node.holdOff()));
        return selected;
    }

    @Override
    public List<KeyedStore> listStores() {
        return List.of(store);
    }

    @Override
    public Operator fork() {
        ThrottleOperator copy = new ThrottleOperator(node, queryStart, store.fork());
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
        return pendingRows.estimateBytes() + holdOffs.estimateBytes() + store.estimateHeapBytes();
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
