package org.australis.ingest.store;

import java.util.LinkedHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.australis.core.batch.BatchRanges;
import org.australis.core.io.Clock;
import org.australis.core.io.Environment;
import org.australis.core.io.Scheduler;

/** The most recently used batches, up to a total size. Idle ones expire, so that few survive a young collection. */
final class BatchCache<K> {
    private static final long ENTRY_OVERHEAD_BYTES = 1024;

    /** What a cache may retain while nothing is loaded. A node can have thousands of idle partitions. */
    private static final long MAX_IDLE_BYTES = 64 << 10;

    private record Entry(BatchRanges batch, long lastUseNanos) {}

    private final LinkedHashMap<K, Entry> batches = new LinkedHashMap<>(16, 0.75f, true);
    private final Clock clock;
    private final Scheduler scheduler;
    private final long maxBytes;
    private final long idleTimeoutNanos;
    private long byteCount;
    private boolean isExpiryScheduled;

    BatchCache(Environment environment, long maxBytes, long idleTimeoutNanos) {
        clock = environment.clock();
        scheduler = environment.scheduler();
        this.maxBytes = maxBytes;
        this.idleTimeoutNanos = idleTimeoutNanos;
    }

    BatchRanges getOrLoad(K key, Supplier<BatchRanges> loader) {
        long now = clock.monotonicNanos();
        Entry cached = batches.get(key);
        BatchRanges batch = cached == null ? loader.get() : cached.batch();
        batches.put(key, new Entry(batch, now));
        if (cached == null) {
            byteCount += computeWeight(batch);
            // The newest batch stays whatever its size, since the next call probably needs it too.
            evictBatches(1);
            scheduleExpiry();
        }
        return batch;
    }

    private void scheduleExpiry() {
        if (!isExpiryScheduled && byteCount - ENTRY_OVERHEAD_BYTES * batches.size() > MAX_IDLE_BYTES) {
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
                && (byteCount > maxBytes
                        || now - batches.firstEntry().getValue().lastUseNanos() > idleTimeoutNanos)) {
            byteCount -= computeWeight(batches.pollFirstEntry().getValue().batch());
        }
    }

    void removeIf(Predicate<K> condition) {
        batches.entrySet().removeIf(entry -> {
            boolean matches = condition.test(entry.getKey());
            byteCount -= matches ? computeWeight(entry.getValue().batch()) : 0;
            return matches;
        });
    }

    private static long computeWeight(BatchRanges batch) {
        return batch.estimateBytes() + ENTRY_OVERHEAD_BYTES;
    }
}
