package org.australis.ingest.store;

import java.util.LinkedHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.australis.core.batch.Batch;
import org.australis.core.io.Clock;

/** The most recently used batches, up to a total size. Idle ones expire, so that few survive a young collection. */
final class BatchCache<K> {
    private static final long ENTRY_OVERHEAD_BYTES = 1024;

    private record Entry(Batch batch, long lastUseNanos) {}

    private final LinkedHashMap<K, Entry> batches = new LinkedHashMap<>(16, 0.75f, true);
    private final Clock clock;
    private final long maxBytes;
    private final long idleTimeoutNanos;
    private long byteCount;

    BatchCache(Clock clock, long maxBytes, long idleTimeoutNanos) {
        this.clock = clock;
        this.maxBytes = maxBytes;
        this.idleTimeoutNanos = idleTimeoutNanos;
    }

    Batch getOrLoad(K key, Supplier<Batch> loader) {
        long now = clock.monotonicNanos();
        Entry cached = batches.get(key);
        Batch batch = cached == null ? loader.get() : cached.batch();
        batches.put(key, new Entry(batch, now));
        if (cached == null) {
            byteCount += computeWeight(batch);
            // The newest batch stays whatever its size, since the next call probably needs it too.
            while (batches.size() > 1
                    && (byteCount > maxBytes
                            || now - batches.firstEntry().getValue().lastUseNanos() > idleTimeoutNanos)) {
                byteCount -= computeWeight(batches.pollFirstEntry().getValue().batch());
            }
        }
        return batch;
    }

    void removeIf(Predicate<K> condition) {
        batches.entrySet().removeIf(entry -> {
            boolean matches = condition.test(entry.getKey());
            byteCount -= matches ? computeWeight(entry.getValue().batch()) : 0;
            return matches;
        });
    }

    private static long computeWeight(Batch batch) {
        return batch.estimateBytes() + ENTRY_OVERHEAD_BYTES;
    }
}
