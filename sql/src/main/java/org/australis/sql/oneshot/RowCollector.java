package org.australis.sql.oneshot;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.australis.core.batch.Batch;

/** Collects batches within the memory quota. */
final class RowCollector implements Consumer<Batch>, AutoCloseable {
    /** The batches and their concatenation, or the latter and its sorted or indexed copy. */
    private static final int COPY_COUNT = 2;

    private static final int COLUMN_OVERHEAD_BYTES = 64;

    private final Execution.Account account;
    private final List<Batch> batches = new ArrayList<>();
    private long heldBytes;

    RowCollector(Execution execution) {
        account = execution.openAccount(() -> {});
    }

    @Override
    public void accept(Batch batch) {
        heldBytes += COPY_COUNT * batch.estimateBytes() + COLUMN_OVERHEAD_BYTES * (batch.columns().length + 1L);
        account.setBytes(heldBytes);
        batches.add(batch);
    }

    /** Removes and returns the rows. They count against the quota until the collector is closed. */
    Batch takeRows() {
        Batch rows = Batch.concatenate(batches);
        batches.clear();
        return rows;
    }

    @Override
    public void close() {
        account.close();
    }
}
