package org.australis.engine.sharing;

import java.util.function.Supplier;
import org.australis.core.batch.Batch;
import org.jspecify.annotations.Nullable;

/**
 * A batch that is decoded again if a collection finds it unused. All its instances have one {@link BatchMemo}, so what scans share
 * does not depend on the collector. Any thread may use it.
 */
public final class WeakBatch {
    private final WeakValue<Batch> batch = new WeakValue<>();

    /** Guarded by {@link #batch}. */
    private @Nullable BatchMemo memo;

    /** Each {@code decoder} must return the same rows in the same order. */
    public Batch getOrDecode(Supplier<Batch> decoder) {
        return batch.getOrCompute(() -> {
            Batch rows = decoder.get();
            if (memo != null) {
                memo.attachTo(rows);
            } else if (rows.rowCount() >= BatchMemo.MIN_ROW_COUNT) {
                memo = BatchMemo.getMemo(rows);
            }
            return rows;
        });
    }
}
