package org.australis.testkit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Which bytes of a {@link SimulatedDisk} a node can read without waiting. Initially, all of them. */
final class ReadCache {
    /** A node keeps the first bytes of each file in memory. */
    private static final int HEAD_BYTES = 64;

    private record Range(FileContent content, long from, long to) {}

    private final Map<FileContent, Integer> evictedEnds = new HashMap<>();
    private final List<Throwable> blockingReads = new ArrayList<>();
    private @Nullable Range prefetchedRange;

    void evictContent(FileContent content) {
        evictedEnds.put(content, content.size());
    }

    boolean isEvicted(FileContent content, long position) {
        return position < evictedEnds.getOrDefault(content, 0);
    }

    void runWithPrefetchedRange(FileContent content, long position, int length, Runnable callback) {
        prefetchedRange = new Range(content, position, position + length);
        callback.run();
        prefetchedRange = null;
    }

    void recordRead(String path, FileContent content, long position, int length) {
        boolean isPrefetched = prefetchedRange != null
                && prefetchedRange.content().equals(content)
                && prefetchedRange.from() <= position
                && position + length <= prefetchedRange.to();
        if (position + length > HEAD_BYTES && isEvicted(content, position) && !isPrefetched) {
            blockingReads.add(new Throwable("read of " + length + " bytes at position " + position + " of " + path));
        }
    }

    List<Throwable> takeBlockingReads() {
        List<Throwable> reads = List.copyOf(blockingReads);
        blockingReads.clear();
        return reads;
    }
}
