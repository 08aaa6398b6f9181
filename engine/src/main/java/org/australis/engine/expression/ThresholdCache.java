package org.australis.engine.expression;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.ref.WeakReference;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.engine.state.ScratchArrays;
import org.jspecify.annotations.Nullable;

/**
 * Shares selective thresholds among the queries that one thread runs on one batch. After {@code snr > 8} has scanned a
 * column, {@code snr > 9} tests only the rows that passed. A hit or a miss changes the speed and nothing else.
 */
final class ThresholdCache {
    private static final int ENTRY_COUNT = 128;

    /** A threshold is kept if at most one in this many rows passes it. */
    static final int MIN_SELECTIVITY = 16;

    private static final ThreadLocal<ThresholdCache> THREAD_CACHES = ThreadLocal.withInitial(ThresholdCache::new);

    private final Entry[] entries =
            Stream.generate(Entry::new).limit(ENTRY_COUNT).toArray(Entry[]::new);

    /** The rows in {@code [from, to)} of a column that pass a threshold. */
    private static final class Entry {
        private WeakReference<Column> column = new WeakReference<>(null);
        private int from;
        private int to;
        private @Nullable Threshold threshold;
        private int[] rows = {};
        private int count;
    }

    private ThresholdCache() {}

    /** Copies a superset of the rows in {@code [from, to)} that pass to {@code rows}, and returns their count or -1. */
    static int findCandidates(Threshold threshold, Batch batch, int from, int to, int[] rows) {
        Column column = batch.getColumn(threshold.column());
        Entry entry = getEntry(column, from);
        if (!entry.column.refersTo(column)
                || entry.from != from
                || entry.to != to
                || entry.threshold == null
                || !threshold.implies(entry.threshold)) {
            return -1;
        }
        System.arraycopy(entry.rows, 0, rows, 0, entry.count);
        return entry.count;
    }

    static void storeRows(Threshold threshold, Batch batch, int from, int to, int[] rows, int count) {
        Column column = batch.getColumn(threshold.column());
        Entry entry = getEntry(column, from);
        entry.column = new WeakReference<>(column);
        entry.from = from;
        entry.to = to;
        entry.threshold = threshold;
        entry.rows = IntArrays.grow(entry.rows, count);
        entry.count = count;
        System.arraycopy(rows, 0, entry.rows, 0, count);
    }

    private static Entry getEntry(Column column, int from) {
        return THREAD_CACHES.get()
                .entries[(System.identityHashCode(column) + from / ScratchArrays.MAX_ROW_COUNT) & (ENTRY_COUNT - 1)];
    }
}
