package org.australis.dataflow.input;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.australis.core.batch.Batch;
import org.jspecify.annotations.Nullable;

/** Turns parts of blocks into the batches of a scan, once for all of a node's queries. Any thread may call it. */
final class RowDecoder {
    /** Smaller parts are concatenated up to this size, since operators have a cost per batch. */
    private static final int MAX_JOINED_ROW_COUNT = 2048;

    /** The first thread that needs the batch computes it, and the others wait. */
    private final class CachedBatch {
        private @Nullable Batch batch;

        /** Guarded by the decoder. */
        private long byteCount;

        /** Guarded by the decoder. */
        private boolean isRecentlyUsed;

        synchronized Batch getOrCompute(Object key, Supplier<Batch> computation) {
            if (batch == null) {
                batch = computation.get();
                recordSize(key, this, batch.estimateBytes());
            }
            return batch;
        }
    }

    /** By block or by list of parts, least recently used first. */
    private final LinkedHashMap<Object, CachedBatch> cache = new LinkedHashMap<>(16, 0.75f, true);

    private final long maxBytes;
    private long cachedBytes;

    RowDecoder(long heapBytes) {
        maxBytes = heapBytes / 16;
    }

    /** Returns the rows of {@code parts} as non-empty batches in the table's schema. */
    List<Batch> decodeParts(List<BlockPart> parts) {
        List<Batch> batches = new ArrayList<>();
        for (int first = 0, end; first < parts.size(); first = end) {
            end = findJoinEnd(parts, first);
            List<BlockPart> joinedParts = List.copyOf(parts.subList(first, end));
            Batch batch = getOrCompute(joinedParts, () -> joinParts(joinedParts));
            if (!batch.isEmpty()) {
                batches.add(batch);
            }
        }
        return batches;
    }

    /** Drops the batches that have not been used since the last call, so that few survive a young collection. */
    synchronized void evictIdleBatches() {
        cache.values().removeIf(entry -> {
            boolean isIdle = !entry.isRecentlyUsed;
            entry.isRecentlyUsed = false;
            cachedBytes -= isIdle ? entry.byteCount : 0;
            return isIdle;
        });
    }

    private static int findJoinEnd(List<BlockPart> parts, int first) {
        long versionNumber = parts.get(first).block().getVersion().number();
        long rowCount = parts.get(first).estimateRowCount();
        int end = first + 1;
        for (; end < parts.size() && parts.get(end).block().getVersion().number() == versionNumber; end++) {
            rowCount += parts.get(end).estimateRowCount();
            if (rowCount > MAX_JOINED_ROW_COUNT) {
                break;
            }
        }
        return end;
    }

    private Batch joinParts(List<BlockPart> parts) {
        BlockPart first = parts.getFirst();
        // The result shares the arrays of a whole block, which must not count twice.
        Batch rows = parts.size() == 1 && first.isWholeSpan() && first.streams() == null
                ? first.rows().decodeBatch()
                : Batch.concatenate(parts.stream()
                        .map(part -> part.cutRows(getOrCompute(part.block(), part.rows()::decodeBatch)))
                        .toList());
        return first.block()
                .getVersion()
                .selection()
                .restoreColumns(rows, first.block().getMapping().getSchema());
    }

    private Batch getOrCompute(Object key, Supplier<Batch> computation) {
        return findOrAddEntry(key).getOrCompute(key, computation);
    }

    private synchronized CachedBatch findOrAddEntry(Object key) {
        CachedBatch entry = cache.computeIfAbsent(key, _ -> new CachedBatch());
        entry.isRecentlyUsed = true;
        return entry;
    }

    private synchronized void recordSize(Object key, CachedBatch entry, long byteCount) {
        if (entry.equals(cache.get(key))) {
            entry.byteCount = byteCount;
            cachedBytes += byteCount;
        }
        while (cachedBytes > maxBytes) {
            cachedBytes -= cache.pollFirstEntry().getValue().byteCount;
        }
    }
}
