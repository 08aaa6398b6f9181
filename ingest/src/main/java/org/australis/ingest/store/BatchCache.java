package org.australis.ingest.store;

import java.util.LinkedHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.australis.core.batch.BatchRanges;
import org.australis.core.io.Clock;
import org.australis.core.io.Environment;
import org.australis.core.io.HeapBudget;
import org.australis.core.io.Scheduler;
import org.jspecify.annotations.Nullable;

/** The most recently used batches, up to a total size. Idle ones expire, so that few survive a young collection. */
final class BatchCache<K> {
    private static final long ENTRY_OVERHEAD_BYTES = 1024;

    /** What a cache may retain while nothing is loaded. A node can have thousands of idle partitions. */
    private static final long MAX_IDLE_BYTES = 64 << 10;

    /** The caches of a node may hold this fraction of its heap. */
    private static final int QUOTA_DIVISOR = 8;

    private record Entry(BatchRanges batch, long lastUseNanos) {}

    private final LinkedHashMap<K, Entry> batches = new LinkedHashMap<>(16, 0.75f, true);
    private final Clock clock;
    private final Scheduler scheduler;
    private final long maxBytes;
    private final long idleTimeoutNanos;
    private final HeapBudget.Account account;
    private boolean isExpiryScheduled;

    BatchCache(Environment environment, long maxBytes, long idleTimeoutNanos) {
        clock = environment.clock();
        scheduler = environment.scheduler();
        account = environment.heap().openAccount(HeapBudget.Holder.INGEST_ROWS);
        this.maxBytes = maxBytes;
        this.idleTimeoutNanos = idleTimeoutNanos;
    }

    @Nullable
    BatchRanges findBatch(K key) {
        Entry cached = batches.get(key);
        return cached == null ? null : cached.batch();
    }

    BatchRanges getOrLoad(K key, Supplier<BatchRanges> loader) {
        long now = clock.monotonicNanos();
        Entry cached = batches.get(key);
        BatchRanges batch = cached == null ? loader.get() : cached.batch();
        batches.put(key, new Entry(batch, now));
        if (cached == null) {
            account.addBytes(computeWeight(batch));
            // The newest batch stays whatever its size, since the next call probably needs it too. Only one cache may
            // exceed the quota so.
            evictBatches(
                    account.getHolderBytes() - account.getBytes() > account.computeQuotaBytes(QUOTA_DIVISOR) ? 0 : 1);
            scheduleExpiry();
        }
        return batch;
    }

    private void scheduleExpiry() {
        // Idle caches must leave half of the quota to active ones.
        long maxIdleBytes = account.isHolderOverQuota(2 * QUOTA_DIVISOR)
                ? 0
                : MAX_IDLE_BYTES + ENTRY_OVERHEAD_BYTES * batches.size();
        if (!isExpiryScheduled && account.getBytes() > maxIdleBytes) {
            isExpiryScheduled = true;
            scheduler.schedule(idleTimeoutNanos, () -> {
                isExpiryScheduled = false;
                evictBatches(0);
                scheduleExpiry();
            });
        }
    }

    private void evictBatches(int minBatchCount) {
        long now = clock.monotonicNanos();
        while (batches.size() > minBatchCount
                && (account.getBytes() > maxBytes
                        || account.isHolderOverQuota(QUOTA_DIVISOR)
                        || now - batches.firstEntry().getValue().lastUseNanos() > idleTimeoutNanos)) {
            account.addBytes(-computeWeight(batches.pollFirstEntry().getValue().batch()));
        }
    }

    void removeIf(Predicate<K> condition) {
        batches.entrySet().removeIf(entry -> {
            boolean matches = condition.test(entry.getKey());
            account.addBytes(matches ? -computeWeight(entry.getValue().batch()) : 0);
            return matches;
        });
    }

    private static long computeWeight(BatchRanges batch) {
        return batch.estimateBytes() + ENTRY_OVERHEAD_BYTES;
    }
}
