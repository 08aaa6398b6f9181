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
 * as the batch. The batch itself then replaces all copies. So sharing never takes more memory than not sharing. Any thread may use it.
 */
final class RetainedBatch {
    private final List<WeakReference<Share>> copies = new ArrayList<>();

    private final WeakValue<HashedRows> allRows = new WeakValue<>();
    private final int rowCount;
    private long copiedRowCount;

    /** Is replaced whole, so that measuring a state waits for no other scan. */
    private volatile LongArrayList releaseTimes = new LongArrayList();

    /** At least the rows that one scan needs. */
    static final class Share {
        /** The objects of a share and of its source, which a share without rows has too. */
        private static final int OVERHEAD_BYTES = 192;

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
            long total = OVERHEAD_BYTES;
            for (HashedRows part : parts) {
                total += part.byteCount()
                        / (source == null || part.tableRows() == null ? 1 : source.countHolders(releaseTime));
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
     * @param copier copies the rows that pass the scan's filter
     * @param retainer returns all rows, and an equal result for each scan
     */
    synchronized Share retainRows(long releaseTime, Supplier<List<HashedRows>> copier, Supplier<HashedRows> retainer) {
        long[] times = Arrays.copyOf(releaseTimes.elements(), releaseTimes.size() + 1);
        times[times.length - 1] = releaseTime;
        releaseTimes = LongArrayList.wrap(times);
        if (copiedRowCount < rowCount) {
            Share copy = new Share(this, releaseTime, copier.get());
            copy.parts.forEach(part -> copiedRowCount += part.rows().rowCount());
            if (copiedRowCount < rowCount) {
                copies.add(new WeakReference<>(copy));
                return copy;
            }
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

    private int countHolders(long minReleaseTime) {
        int count = 0;
        for (long time : releaseTimes.elements()) {
            count += time >= minReleaseTime ? 1 : 0;
        }
        return count;
    }
}
