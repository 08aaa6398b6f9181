package org.australis.engine.aggregate;

import java.util.List;
import java.util.function.Consumer;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.operator.Operator;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.PendingRows;
import org.australis.engine.store.KeyedStore;
import org.australis.engine.store.StoreFiles;
import org.jspecify.annotations.Nullable;

/** Executes {@link PlanNode.Over} in amortized constant time per row, whatever the length of the range. Many rows of a long range move to {@link StoredFrames}, until all have expired. */
public final class OverOperator implements Operator {
    private final PlanNode.Over node;
    private final PendingRows pendingRows;
    private final StoredFrames storedFrames;
    /** Null until the first advance, so that a fork only shares {@link #history}. */
    private @Nullable SlidingFrame frame;
    /** The emitted rows from which the frame is built while it is null. */
    private Batch history = Batch.EMPTY;

    private long errorCount;

    public OverOperator(PlanNode.Over node, @Nullable StoreFiles files) {
        this(node, new StoredFrames(node, files));
    }

    private OverOperator(PlanNode.Over node, StoredFrames storedFrames) {
        this.node = node;
        this.storedFrames = storedFrames;
        pendingRows = new PendingRows(node.time().index());
    }

    @Override
    public void accept(int port, Batch batch, Consumer<Batch> output) {
        pendingRows.addRows(batch);
    }

    @Override
    public void advance(long boundary, Consumer<Batch> output) {
        long timeLimit = Timestamps.subtract(boundary, node.time().maxOffset());
        Batch batch = pendingRows.removeBefore(timeLimit);
        KeyedStore store = storedFrames.getStore();
        if (store.shouldTakeState(estimateFrameBytes())) {
            Batch rows = getStoredRows();
            int firstRow = getExpiredRowCount();
            frame = null;
            history = Batch.EMPTY;
            store.append(rows.copyRange(firstRow, rows.rowCount()));
        }
        if (!store.isEmpty()) {
            errorCount += batch.isEmpty() ? 0 : storedFrames.aggregateRows(batch, output);
            storedFrames.expireRowsBefore(Timestamps.subtract(timeLimit, node.preceding()));
            return;
        }
        SlidingFrame current = frame != null ? frame : rebuildFrame();
        if (!batch.isEmpty()) {
            current.aggregateRows(batch, output);
            errorCount += current.getErrorCount();
        }
        current.expireRowsBefore(Timestamps.subtract(timeLimit, node.preceding()));
        if (current.getExpiredRowCount() > current.getRows().rowCount() / 2) {
            rebuildFrame();
        }
    }

    @Override
    public Operator fork() {
        OverOperator copy = new OverOperator(node, new StoredFrames(storedFrames));
        copy.pendingRows.copyFrom(pendingRows);
        copy.history = getStoredRows();
        copy.errorCount = errorCount;
        return copy;
    }

    @Override
    public void writeState(WireWriter writer) {
        writer.writeVarLong(errorCount);
        pendingRows.writeState(writer);
        BatchChunks.writeRowsFrom(writer, getStoredRows(), getExpiredRowCount());
    }

    @Override
    public void readState(WireReader reader) {
        errorCount = reader.readVarLong();
        pendingRows.readState(reader);
        history = BatchChunks.readBatch(reader);
    }

    @Override
    public long estimateStateBytes() {
        return pendingRows.estimateBytes() + estimateFrameBytes() + storedFrames.estimateBytes();
    }

    @Override
    public List<KeyedStore> listStores() {
        return List.of(storedFrames.getStore());
    }

    @Override
    public long estimateResizeBytes(long rowCount) {
        return frame == null ? 0 : frame.estimateResizeBytes(rowCount);
    }

    @Override
    public long estimateExpiredBytes() {
        Batch rows = getStoredRows();
        double share = (double) rows.estimateRangeBytes(0, getExpiredRowCount()) / Math.max(1, rows.estimateBytes());
        return (long) (share * estimateFrameBytes());
    }

    @Override
    public void freeExpiredRows() {
        if (getExpiredRowCount() > 0) {
            rebuildFrame();
        }
    }

    @Override
    public long getErrorCount() {
        return errorCount;
    }

    private long estimateFrameBytes() {
        return frame != null ? frame.estimateBytes() : history.estimateBytes();
    }

    private Batch getStoredRows() {
        return frame != null ? frame.getRows() : history;
    }

    /** A fork finds its expired rows at its first advance. */
    private int getExpiredRowCount() {
        return frame != null ? frame.getExpiredRowCount() : 0;
    }

    private SlidingFrame rebuildFrame() {
        frame = new SlidingFrame(node, getStoredRows(), getExpiredRowCount());
        history = Batch.EMPTY;
        return frame;
    }
}
