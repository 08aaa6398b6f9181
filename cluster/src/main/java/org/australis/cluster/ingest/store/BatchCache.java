package org.australis.cluster.ingest.store;

import java.util.LinkedHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.australis.core.batch.Batch;

/** The most recently used batches, up to a total size. */
final class BatchCache<K> {
    private static final long ENTRY_OVERHEAD_BYTES = 1024;

    private final LinkedHashMap<K, Batch> batches = new LinkedHashMap<>(16, 0.75f, true);
    private final long maxBytes;
    private final int maxCount;
    private long byteCount;

    BatchCache(long maxBytes, int maxCount) {
        this.maxBytes = maxBytes;
        this.maxCount = maxCount;
    }

    Batch getOrLoad(K key, Supplier<Batch> loader) {
        Batch batch = batches.get(key);
        if (batch == null) {
            batch = loader.get();
            batches.put(key, batch);
            byteCount += computeWeight(batch);
            // The newest batch stays whatever its size, since the next call probably needs it too.
            while (batches.size() > maxCount || (byteCount > maxBytes && batches.size() > 1)) {
                byteCount -= computeWeight(batches.pollFirstEntry().getValue());
            }
        }
        return batch;
    }

    void removeIf(Predicate<K> condition) {
        batches.entrySet().removeIf(entry -> {
            boolean matches = condition.test(entry.getKey());
            byteCount -= matches ? computeWeight(entry.getValue()) : 0;
            return matches;
        });
    }

    private static long computeWeight(Batch batch) {
        return batch.estimateBytes() + ENTRY_OVERHEAD_BYTES;
    }
}
