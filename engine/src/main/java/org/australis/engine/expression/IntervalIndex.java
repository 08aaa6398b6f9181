package org.australis.engine.expression;

import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.australis.core.batch.Column;
import org.australis.engine.state.RowSelection;
import org.australis.engine.state.ScratchArrays;
import org.jspecify.annotations.Nullable;

/**
 * Range-encoded bitmaps of one block of a DOUBLE column without nulls. All threads share them, once many queries have scanned the
 * block for a {@link DoubleInterval}. An index changes the speed and nothing else. It is immutable.
 */
final class IntervalIndex {
    /** Building takes about as long as ten scans. */
    static final int MIN_SCAN_COUNT = 32;

    static final int MIN_ROW_COUNT = 256;

    private static final int BIN_COUNT = 64;

    /** An index takes 8 bytes per row, so the cache holds at most 1/128 of the heap. */
    private static final AtomicReferenceArray<@Nullable Entry> CACHE = new AtomicReferenceArray<>(Math.clamp(
            Runtime.getRuntime().maxMemory() / 128 / (Long.BYTES * ScratchArrays.MAX_ROW_COUNT), 1, 1 << 13));

    private static final class Entry extends WeakReference<Column> {
        final int from;
        final int to;
        final AtomicInteger scanCount = new AtomicInteger();
        volatile @Nullable IntervalIndex index;

        Entry(Column column, int from, int to) {
            super(column);
            this.from = from;
            this.to = to;
        }
    }

    private final int from;
    private final int wordCount;

    /** The lowest rank of each bin, with the sign bit inverted for a signed comparison. They are quantiles of a sample. */
    private final long[] binStarts = new long[BIN_COUNT];

    /** For each bin, {@link #wordCount} words with a bit for each row in that bin or a lower one. */
    private final long[] bitmaps;

    IntervalIndex(double[] values, int from, int to) {
        this.from = from;
        wordCount = Math.ceilDiv(to - from, Long.SIZE);
        Arrays.setAll(
                binStarts,
                bin -> DoubleInterval.computeRank(values[from + bin * (to - from) / BIN_COUNT]) ^ Long.MIN_VALUE);
        Arrays.sort(binStarts);
        bitmaps = new long[BIN_COUNT * wordCount];
        for (int offset = 0; offset < to - from; offset++) {
            bitmaps[findBin(DoubleInterval.computeRank(values[from + offset])) * wordCount + offset / Long.SIZE] |=
                    1L << offset;
        }
        for (int word = wordCount; word < bitmaps.length; word++) {
            bitmaps[word] |= bitmaps[word - wordCount];
        }
    }

    /** Counts a scan of the rows {@code [from, to)} of {@code column}, and returns their index, or null if they have none yet. */
    static @Nullable IntervalIndex findIndex(Column.Doubles column, int from, int to) {
        if (to - from < MIN_ROW_COUNT || to - from > ScratchArrays.MAX_ROW_COUNT) {
            return null;
        }
        int slot = Math.floorMod(System.identityHashCode(column) + from / ScratchArrays.MAX_ROW_COUNT, CACHE.length());
        Entry entry = CACHE.get(slot);
        if (entry == null || !entry.refersTo(column) || entry.from != from || entry.to != to) {
            CACHE.set(slot, new Entry(column, from, to));
            return null;
        }
        if (entry.index == null && entry.scanCount.incrementAndGet() == MIN_SCAN_COUNT) {
            entry.index = new IntervalIndex(column.values(), from, to);
        }
        return entry.index;
    }

    /** Writes a superset of the rows in {@code interval} to {@code rows}, in ascending order, and returns their count. */
    int findCandidates(DoubleInterval interval, int[] rows) {
        int includedOffset = findBin(interval.lastRank()) * wordCount;
        int excludedOffset = (findBin(interval.firstRank()) - 1) * wordCount;
        int count = 0;
        for (int word = 0; word < wordCount; word++) {
            long bits = bitmaps[includedOffset + word] & ~(excludedOffset < 0 ? 0 : bitmaps[excludedOffset + word]);
            count = RowSelection.appendRows(bits, from + word * Long.SIZE, rows, count);
        }
        return count;
    }

    /** Returns the last bin that starts at or below {@code rank}, or 0. */
    private int findBin(long rank) {
        long key = rank ^ Long.MIN_VALUE;
        int bin = 0;
        for (int step = BIN_COUNT / 2; step > 0; step /= 2) {
            bin += binStarts[bin + step] <= key ? step : 0;
        }
        return bin;
    }
}
