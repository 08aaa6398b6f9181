package org.australis.engine.aggregate;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.australis.core.time.Timestamps;
import org.australis.engine.sharing.WeakValue;
import org.jspecify.annotations.Nullable;

/**
 * The rows that several scans retain of one batch. Each scan copies the rows that pass its filter, until the copies have as many rows
 * as the batch. The batch itself then replaces all copies. So sharing never takes more memory than not sharing. After such a batch, the next
 * ones are retained whole without any copy, as long as as many scans hold them. Any thread may use it.
 */
final class RetainedBatch {
    /** The steps after which the scans copy their rows again, because their filters may have become more selective. */
    private static final int MAX_PREDICTED_STEP_COUNT = 32;

    private final List<WeakReference<Share>> copies = new ArrayList<>();

    private final WeakValue<HashedRows> allRows = new WeakValue<>();
    private final int rowCount;
    private long copiedRowCount;

    /** The number of scans whose copies had as many rows as this batch or the one that predicted it, or 0 while there are copies. */
    private volatile int minHolderCount;

    /** The number of steps since a batch was replaced by measurement. It is written before {@link #minHolderCount}. */
    private int predictedStepCount;

    /** Is replaced whole, so that measuring a state waits for no other scan. */
    private volatile LongArrayList releaseTimes = new LongArrayList();

    /** At least the rows that one scan needs. */
    static final class Share {
        private final @Nullable RetainedBatch source;
        private final long releaseTime;
        private volatile List<HashedRows> parts;

        private Share(@Nullable RetainedBatch source, long releaseTime, List<HashedRows> parts) {
            this.source = source;
            this.releaseTime = releaseTime;
            this.parts = parts;
        }

        static Share wrapCopy(HashedRows rows) {
            return new Share(null, Timestamps.END, List.of(rows));
        }

        List<HashedRows> getParts() {
            return parts;
        }

        /** A whole batch is divided among the scans that retain it at least as long as this one. */
        long estimateBytes() {
            long total = 0;
            for (HashedRows part : parts) {
                total += part.getByteCount()
                        / (source == null || part.getTableRows() == null ? 1 : source.countHolders(releaseTime));
            }
            return total;
        }
    }

    RetainedBatch(int rowCount) {
        this.rowCount = rowCount;
    }

    /**
     * Retains rows for one scan until the event time {@code releaseTime}.
     *
     * @param predecessor a batch that the scan retained in an earlier step, or null
     * @param copier copies the rows that pass the scan's filter
     * @param retainer returns all rows, and an equal result for each scan
     */
    synchronized Share retainRows(
            long releaseTime,
            @Nullable RetainedBatch predecessor,
            Supplier<List<HashedRows>> copier,
            Supplier<HashedRows> retainer) {
        long[] times = Arrays.copyOf(releaseTimes.elements(), releaseTimes.size() + 1);
        times[times.length - 1] = releaseTime;
        releaseTimes = LongArrayList.wrap(times);
        if (minHolderCount == 0 && predecessor != null && predecessor.predictsWholeBatch()) {
            predictedStepCount = predecessor.predictedStepCount + 1;
            minHolderCount = predecessor.minHolderCount;
        }
        if (minHolderCount == 0) {
            Share copy = new Share(this, releaseTime, copier.get());
            copy.parts.forEach(part -> copiedRowCount += part.getRows().rowCount());
            if (copiedRowCount < rowCount) {
                copies.add(new WeakReference<>(copy));
                return copy;
            }
            minHolderCount = times.length;
        }
        List<HashedRows> parts = List.of(allRows.getOrCompute(retainer));
        for (WeakReference<Share> reference : copies) {
            Share copy = reference.get();
            if (copy != null) {
                copy.parts = parts;
            }
        }
        copies.clear();
        return new Share(this, releaseTime, parts);
    }

    private boolean predictsWholeBatch() {
        return minHolderCount > 0
                && releaseTimes.size() >= minHolderCount
                && predictedStepCount < MAX_PREDICTED_STEP_COUNT;
    }

    private int countHolders(long minReleaseTime) {
        int count = 0;
        for (long time : releaseTimes.elements()) {
            count += time >= minReleaseTime ? 1 : 0;
        }
        return count;
    }
}
