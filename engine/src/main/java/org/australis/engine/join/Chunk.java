package org.australis.engine.join;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * Immutable rows, sorted by the hash bucket of their keys and then by their time column. The candidates for one probe are
 * therefore a contiguous range. Without keys there is one bucket. Rows with a NULL key or time match nothing, and follow
 * the last bucket.
 */
final class Chunk {
    static final int NO_COLUMN = -1;

    /** The exchange partitions rows by the same hash, so the buckets use bits from its middle. */
    private static final int BUCKET_SHIFT = 20;

    private static final int OBJECT_OVERHEAD_BYTES = 64;
    private static final int MIN_PRESORTED_ROW_COUNT = 16;
    private static final int MAX_INSERTION_DISTANCE = 16;

    final Batch rows;
    final long[] times;
    final int[] hashes;
    final long minTime;
    final long maxTime;

    /** The smallest result time minus time column value of any row. */
    final long minResultOffset;

    /** The count of the leading rows that have no NULL key or time. */
    final int matchableCount;

    /** A column in which all rows are known to have one value, or {@link #NO_COLUMN}. */
    final int constantColumn;

    private final int[] bucketOffsets;
    private final int bucketMask;

    /** Built for the first probe that has many candidates. Forks share the chunk, possibly across threads. */
    private final Map<ValueColumn, ValueIndex> valueIndexes;

    /** Built when the first row is due. Forks that race to build it get equal indexes. */
    private volatile @Nullable DeadlineIndex deadlineIndex;

    /** 0 until it is first needed. */
    private volatile long maxRowBytes;

    /**
     * Indexes a non-empty batch.
     *
     * @param timeColumn {@link #NO_COLUMN} to give every row the time 0
     */
    Chunk(Batch batch, List<Integer> keys, int timeColumn) {
        this(batch, keys, timeColumn, NO_COLUMN);
    }

    Chunk(Batch batch, List<Integer> keys, int timeColumn, int constantColumn) {
        this.constantColumn = constantColumn;
        int rowCount = batch.rowCount();
        int bucketCount = keys.isEmpty() ? 1 : 2 * Integer.highestOneBit(rowCount);
        bucketMask = bucketCount - 1;
        valueIndexes = new ConcurrentHashMap<>();
        long[] keyHashes = RowHash.hashKeys(batch, keys);
        int[] buckets = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
            buckets[row] = (int) (keyHashes[row] >>> BUCKET_SHIFT) & bucketMask;
        }
        for (int key : keys) {
            moveNullsToBucket(batch.getColumn(key), buckets, bucketCount);
        }
        if (timeColumn >= 0) {
            moveNullsToBucket(batch.getColumn(timeColumn), buckets, bucketCount);
        }
        bucketOffsets = new int[bucketCount + 1];
        int[] order = sortByBucket(presortByTime(batch, timeColumn), buckets, bucketOffsets);
        matchableCount = bucketOffsets[bucketCount];
        if (timeColumn >= 0) {
            sortBucketsByTime(order, buckets, batch.getLongs(timeColumn));
        }
        rows = batch.gather(order, rowCount);
        times = timeColumn >= 0 ? rows.getLongs(timeColumn) : new long[rowCount];
        hashes = new int[rowCount];
        long minimum = Timestamps.END;
        long maximum = Timestamps.BEGINNING;
        long minOffset = Timestamps.END;
        for (int row = 0; row < rowCount; row++) {
            hashes[row] = (int) (keyHashes[order[row]] >>> BUCKET_SHIFT);
            minimum = Math.min(minimum, times[row]);
            maximum = Math.max(maximum, times[row]);
            minOffset = Math.min(minOffset, rows.times()[row] - times[row]);
        }
        minTime = minimum;
        maxTime = maximum;
        minResultOffset = minOffset;
    }

    /** Shares the indexes of {@code source}. {@code rows} differs from its rows only in columns that are not indexed. */
    Chunk(Chunk source, Batch rows) {
        this.rows = rows;
        constantColumn = NO_COLUMN;
        times = source.times;
        hashes = source.hashes;
        minTime = source.minTime;
        maxTime = source.maxTime;
        minResultOffset = source.minResultOffset;
        matchableCount = source.matchableCount;
        bucketOffsets = source.bucketOffsets;
        bucketMask = source.bucketMask;
        valueIndexes = source.valueIndexes;
    }

    ValueIndex getValueIndex(ValueColumn column) {
        return valueIndexes.computeIfAbsent(column, _ -> new ValueIndex(this, column));
    }

    /** {@code computeDeadline} must be the same function of the row index in every call. */
    DeadlineIndex getDeadlineIndex(IntToLongFunction computeDeadline) {
        DeadlineIndex index = deadlineIndex;
        if (index == null) {
            index = new DeadlineIndex(getRowCount(), computeDeadline);
            deadlineIndex = index;
        }
        return index;
    }

    int getRowCount() {
        return rows.rowCount();
    }

    /** Returns an upper bound for the size of one row. */
    long getMaxRowBytes() {
        if (maxRowBytes == 0) {
            long byteCount = Long.BYTES * (rows.columns().length + 1L);
            for (Column column : rows.columns()) {
                if (column instanceof Column.Bytes text) {
                    int maxLength = 0;
                    for (int row = 0; row < getRowCount(); row++) {
                        maxLength = Math.max(maxLength, text.offsets()[row + 1] - text.offsets()[row]);
                    }
                    byteCount += maxLength;
                }
            }
            maxRowBytes = byteCount;
        }
        return maxRowBytes;
    }

    int getBucketStart(int hash) {
        return bucketOffsets[hash & bucketMask];
    }

    int getBucketEnd(int hash) {
        return bucketOffsets[(hash & bucketMask) + 1];
    }

    /** Returns the first row in {@code [from, to)}, a part of one bucket, whose time is after {@code time}, or {@code to}. */
    int findFirstRowAfter(long time, int from, int to) {
        if (time < minTime) {
            return from;
        }
        int low = time >= maxTime ? to : from;
        int high = to;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (times[middle] <= time) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the indexes of the rows that satisfy {@code predicate}, in ascending order. */
    int[] selectRows(IntPredicate predicate) {
        int[] selected = new int[getRowCount()];
        int count = 0;
        for (int row = 0; row < selected.length; row++) {
            if (predicate.test(row)) {
                selected[count++] = row;
            }
        }
        return count == selected.length ? selected : Arrays.copyOf(selected, count);
    }

    /** Includes the indexes built so far, so a sum over chunks is outdated after a probe. */
    long estimateBytes() {
        return rows.estimateBytes()
                + (long) ValueIndex.BYTES_PER_ROW * matchableCount * valueIndexes.size()
                + (deadlineIndex == null ? 0 : (long) DeadlineIndex.BYTES_PER_ROW * getRowCount())
                + (long) Integer.BYTES * (hashes.length + bucketOffsets.length)
                + OBJECT_OVERHEAD_BYTES * (rows.columns().length + 3L);
    }

    /** Returns about the part of {@link #estimateBytes} that the rows have which satisfy {@code predicate}. */
    long estimateBytesOf(IntPredicate predicate) {
        long selectedBytes = 0;
        for (int row = 0; row < getRowCount(); row++) {
            selectedBytes += predicate.test(row) ? rows.estimateRangeBytes(row, row + 1) : 0;
        }
        return (long) ((double) estimateBytes() * selectedBytes / Math.max(1, rows.estimateBytes()));
    }

    private static void moveNullsToBucket(Column column, int[] buckets, int bucket) {
        boolean[] nulls = column.nulls();
        for (int row = 0; nulls != null && row < buckets.length; row++) {
            buckets[row] = nulls[row] ? bucket : buckets[row];
        }
    }

    /** Returns the rows nearly in time order: sorted into about one range of times per row. */
    private static int[] presortByTime(Batch batch, int timeColumn) {
        int[] rows = new int[batch.rowCount()];
        for (int row = 0; row < rows.length; row++) {
            rows[row] = row;
        }
        if (timeColumn < 0 || rows.length < MIN_PRESORTED_ROW_COUNT) {
            return rows;
        }
        long[] times = batch.getLongs(timeColumn);
        long minimum = times[0];
        long maximum = times[0];
        for (int row : rows) {
            minimum = Math.min(minimum, times[row]);
            maximum = Math.max(maximum, times[row]);
        }
        if (minimum == maximum) {
            return rows;
        }
        int shift = Math.max(0, Long.numberOfLeadingZeros(rows.length) - Long.numberOfLeadingZeros(maximum - minimum));
        int[] ranges = new int[rows.length];
        for (int row = 0; row < rows.length; row++) {
            ranges[row] = (int) ((times[row] - minimum) >>> shift);
        }
        return sortByBucket(rows, ranges, new int[(int) ((maximum - minimum) >>> shift) + 1]);
    }

    /** A stable counting sort of {@code rows} by {@code buckets[row]}. It leaves the start of each bucket in {@code offsets}. */
    private static int[] sortByBucket(int[] rows, int[] buckets, int[] offsets) {
        for (int bucket : buckets) {
            offsets[bucket]++;
        }
        int total = 0;
        for (int bucket = 0; bucket < offsets.length; bucket++) {
            total += offsets[bucket];
            offsets[bucket] = total;
        }
        int[] order = new int[rows.length];
        for (int index = rows.length - 1; index >= 0; index--) {
            order[--offsets[buckets[rows[index]]]] = rows[index];
        }
        return order;
    }

    /** Completes the order by insertion. A bucket in which a row moves far is sorted as a whole. */
    private void sortBucketsByTime(int[] order, int[] buckets, long[] inputTimes) {
        int index = 1;
        while (index < matchableCount) {
            int row = order[index];
            int bucket = buckets[row];
            int target = index;
            for (; target > bucketOffsets[bucket] && inputTimes[order[target - 1]] > inputTimes[row]; target--) {
                order[target] = order[target - 1];
            }
            order[target] = row;
            if (index - target > MAX_INSERTION_DISTANCE) {
                LongArrays.quickSortIndirect(order, inputTimes, bucketOffsets[bucket], bucketOffsets[bucket + 1]);
                index = bucketOffsets[bucket + 1];
            }
            index++;
        }
    }
}
