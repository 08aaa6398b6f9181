package org.australis.engine.aggregate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.store.HistoryReader;
import org.australis.engine.store.KeyedStore;
import org.australis.engine.store.StoreFiles;
import org.australis.engine.store.StoreLayout;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a {@link PlanNode.Over} whose rows are in a {@link KeyedStore}. A step builds a {@link SlidingFrame} from the history of its own
 * partitions. A partition with many rows has a {@link HotPartition} instead. Those are only a cache: no checkpoint has them, and they change no result.
 */
final class StoredFrames {
    private static final int MIN_HOT_ROW_COUNT = 128;

    /** The most rows that a step reads at once of one partition, unless they have one time. */
    private static final int MAX_READ_ROW_COUNT = 1 << 15;

    @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
    private record CacheEntry(byte[] key, HotPartition partition) {}

    private final PlanNode.Over node;
    private final KeyedStore store;
    private final long quotaBytes;
    private final long maxCacheBytes;
    private final int minHotRowCount;
    private final Long2ObjectOpenHashMap<CacheEntry> cacheByHash;
    private long cacheBytes;

    /** The frame size from which a partition is hot. It rises while the cache is full. */
    private int hotRowCount;

    private long errorCount;

    StoredFrames(PlanNode.Over node, @Nullable StoreFiles files) {
        this.node = node;
        store = new KeyedStore(
                new StoreLayout(
                        StoreLayout.listTypes(node.input().schema()),
                        node.keys(),
                        node.time().index(),
                        StoreLayout.ALL_ENTRIES,
                        node.preceding()),
                StoreFiles.selectForLookback(files, node.preceding()));
        quotaBytes = files == null ? Long.MAX_VALUE : files.getQuotaBytes();
        maxCacheBytes = quotaBytes / 8;
        // The rows of a step's frames are not counted, so they must be few beside the quota.
        minHotRowCount = Math.clamp(maxCacheBytes >> 10, 2, MIN_HOT_ROW_COUNT);
        hotRowCount = minHotRowCount;
        cacheByHash = new Long2ObjectOpenHashMap<>(0);
    }

    /** Creates a fork of {@code source}. */
    StoredFrames(StoredFrames source) {
        node = source.node;
        store = source.store.fork();
        quotaBytes = source.quotaBytes;
        maxCacheBytes = source.maxCacheBytes;
        minHotRowCount = source.minHotRowCount;
        hotRowCount = source.hotRowCount;
        cacheByHash = source.cacheByHash.clone();
        cacheBytes = source.cacheBytes;
    }

    KeyedStore getStore() {
        return store;
    }

    long estimateBytes() {
        return store.estimateHeapBytes() + cacheBytes;
    }

    /** Like {@link SlidingFrame#aggregateRows}. Returns the number of results that overflowed their type. */
    long aggregateRows(Batch batch, Consumer<Batch> output) {
        errorCount = 0;
        store.append(batch);
        HistoryReader reader = store.openReader(batch, node.keys());
        IntArrayList hotKeys = new IntArrayList();
        reader.forEachGroup(
                key -> {
                    boolean isHot = findHotPartition(reader, key) != null || !tryReadFrame(reader, key);
                    if (isHot) {
                        hotKeys.add(key);
                    }
                    return !isHot;
                },
                (rows, history) -> runFrame(new SlidingFrame(node, history, 0), rows, output));
        hotKeys.forEach((int key) -> aggregateHotRows(reader, key, output));
        if (cacheBytes < maxCacheBytes / 4) {
            hotRowCount = Math.max(minHotRowCount, hotRowCount / 2);
        }
        return errorCount;
    }

    void expireRowsBefore(long time) {
        store.expireBefore(time);
        if (store.isEmpty()) {
            evictPartitions(_ -> true);
        } else if (cacheBytes > maxCacheBytes) {
            evictPartitions(partition -> partition.end() <= time);
        }
    }

    private boolean tryReadFrame(HistoryReader reader, int key) {
        long time = reader.getFirstTime(key);
        if (reader.readEntries(key, findFrameStart(time), time, hotRowCount) < hotRowCount) {
            return true;
        }
        reader.discardLastRead();
        return false;
    }

    private void runFrame(SlidingFrame frame, Batch rows, Consumer<Batch> output) {
        frame.aggregateRows(rows, output);
        errorCount += frame.getErrorCount();
    }

    /** The frames of a range of rows have the oldest rows, which expire within it, then the summarized ones, and then the recent ones. */
    private void aggregateHotRows(HistoryReader reader, int key, Consumer<Batch> output) {
        Batch rows = reader.gatherRows(key);
        long[] times = rows.times();
        HotPartition partition = Objects.requireNonNullElseGet(
                findHotPartition(reader, key), () -> HotPartition.createEmpty(node, Timestamps.BEGINNING));
        for (int first = 0, end = 1; first < rows.rowCount(); first = end++) {
            long frameStart = findFrameStart(times[first]);
            partition = partition.removeSectionsBefore(node, frameStart);
            int sectionRowCount = countSectionRows(partition.rowCount());
            reader.readEntries(key, partition.end(), times[first], 2 * sectionRowCount);
            Batch recentRows = reader.takeEntries();
            if (recentRows.rowCount() >= sectionRowCount) {
                partition = partition.appendSections(
                        node, summarizeSections(reader, key, partition, recentRows), times[first]);
                recentRows = Batch.EMPTY;
            }
            long maxFrameStart = partition.findMaxFrameStart(MAX_READ_ROW_COUNT);
            while (end < rows.rowCount() && findFrameStart(times[end]) <= maxFrameStart) {
                end++;
            }
            long recentStart = partition.end();
            partition = partition.removeSectionsBefore(node, findFrameStart(times[end - 1]));
            reader.readEntries(key, frameStart, Math.min(recentStart, partition.getStart()), Integer.MAX_VALUE);
            SlidingFrame frame = new SlidingFrame(
                    node,
                    Batch.concatenate(
                            List.of(reader.takeEntries(), partition.total().keptRows(), recentRows)),
                    0);
            frame.addTotals(partition.total().totals());
            runFrame(frame, rows.copyRange(first, end), output);
        }
        cachePartition(reader, key, partition);
    }

    /** Summarizes {@code lastRows} and all rows between the end of {@code partition} and them. */
    private List<HotPartition.Section> summarizeSections(
            HistoryReader reader, int key, HotPartition partition, Batch lastRows) {
        List<HotPartition.Section> sections = new ArrayList<>();
        long rowCount = partition.rowCount();
        long byteCount = partition.byteCount();
        for (Batch rows = lastRows; !rows.isEmpty(); rows = reader.takeEntries()) {
            sections.add(
                    new HotPartition.Section(rows.times()[0], rows.rowCount(), FrameSummary.summarizeRows(node, rows)));
            rowCount += rows.rowCount();
            byteCount += sections.getLast().summary().estimateBytes();
            if (byteCount > Math.max(quotaBytes, 32 << 20)) {
                throw new AustralisException(
                        AustralisException.Code.LIMIT_EXCEEDED,
                        "the distinct values and array elements of one frame exceed the memory quota of " + quotaBytes
                                + " bytes");
            }
            reader.readEntries(key, partition.end(), rows.times()[0], countSectionRows(rowCount));
        }
        return sections.reversed();
    }

    private int countSectionRows(long partitionRowCount) {
        return Math.max(minHotRowCount / 2, 2 * (int) Math.sqrt((double) partitionRowCount));
    }

    private long findFrameStart(long time) {
        return Timestamps.subtract(time, node.preceding());
    }

    private @Nullable HotPartition findHotPartition(HistoryReader reader, int key) {
        CacheEntry entry = cacheByHash.get(reader.getHash(key));
        return entry != null && Arrays.equals(entry.key(), reader.encodeKey(key)) ? entry.partition() : null;
    }

    private void cachePartition(HistoryReader reader, int key, HotPartition partition) {
        CacheEntry replaced = cacheByHash.put(reader.getHash(key), new CacheEntry(reader.encodeKey(key), partition));
        cacheBytes += partition.byteCount()
                - (replaced == null ? 0 : replaced.partition().byteCount());
        while (cacheBytes > maxCacheBytes && hotRowCount < MAX_READ_ROW_COUNT) {
            hotRowCount += Math.ceilDiv(hotRowCount, 2);
            evictPartitions(cached -> cached.rowCount() < hotRowCount);
        }
    }

    private void evictPartitions(Predicate<HotPartition> condition) {
        cacheByHash.values().removeIf(entry -> condition.test(entry.partition()));
        cacheBytes = cacheByHash.values().stream()
                .mapToLong(entry -> entry.partition().byteCount())
                .sum();
    }
}
