package org.australis.engine.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Routes rows to one state per epoch-aligned interval of a time column. Only buckets that have rows exist. */
public final class TimeBuckets<S extends BucketState> {
    /** The approximate size of a bucket's objects, without their arrays. */
    private static final int BUCKET_OVERHEAD_BYTES = 512;

    /** Shorter runs of rows with one bucket are collected and added together. */
    private static final int MIN_RUN_LENGTH = 64;

    private final int timeColumn;
    private final long width;
    private final Supplier<S> stateFactory;
    private final TreeMap<Long, S> buckets = new TreeMap<>();
    private long totalBytes;

    /** Receives the start of a bucket, and its state or rows. */
    public interface BucketConsumer<S> {
        void accept(long start, S state);
    }

    /** Creates buckets of {@code width} nanoseconds. A width of 1 gives each distinct time its own bucket. */
    public TimeBuckets(int timeColumn, long width, Supplier<S> stateFactory) {
        this.timeColumn = timeColumn;
        this.width = width;
        this.stateFactory = stateFactory;
    }

    public void addRows(Batch batch) {
        RowSelection.forEachBlock(batch.rowCount(), selection -> addRows(batch, selection));
    }

    public void addRows(Batch batch, RowSelection selection) {
        routeRows(
                batch.getLongs(timeColumn),
                width,
                selection,
                (start, rows) -> updateBucket(start, state -> state.addRows(batch, rows)));
    }

    /** Divides {@code selection} into parts whose {@code times} are in one bucket of {@code width}. */
    public static void routeRows(
            long[] times, long width, RowSelection selection, BucketConsumer<RowSelection> consumer) {
        long firstStart = alignTime(times[selection.rows()[0]], width);
        if (findRunEnd(times, selection, 0, firstStart, width) == selection.count()) {
            consumer.accept(firstStart, selection);
            return;
        }
        Long2ObjectMap<IntArrayList> rowsByStart = new Long2ObjectLinkedOpenHashMap<>();
        try (ScratchArrays scratch = new ScratchArrays(selection.count(), false)) {
            int[] runRows = scratch.acquireInts();
            for (int first = 0, end; first < selection.count(); first = end) {
                long start = alignTime(times[selection.rows()[first]], width);
                end = findRunEnd(times, selection, first + 1, start, width);
                if (end - first >= MIN_RUN_LENGTH) {
                    System.arraycopy(selection.rows(), first, runRows, 0, end - first);
                    consumer.accept(start, new RowSelection(runRows, end - first));
                } else {
                    IntArrayList rows = rowsByStart.computeIfAbsent(start, _ -> new IntArrayList());
                    rows.addElements(rows.size(), selection.rows(), first, end - first);
                }
            }
        }
        for (Long2ObjectMap.Entry<IntArrayList> entry : rowsByStart.long2ObjectEntrySet()) {
            IntArrayList rows = entry.getValue();
            consumer.accept(entry.getLongKey(), new RowSelection(rows.elements(), rows.size()));
        }
    }

    /** Tests whether {@code times[0..count)} are all in {@code [start, start + width)}, in a loop without branches. */
    public static boolean containsAll(long start, long width, long[] times, int count) {
        long signs = 0;
        for (int index = 0; index < count; index++) {
            long offset = times[index] - start;
            signs |= offset | (width - 1 - offset);
        }
        return signs >= 0;
    }

    /** Removes the buckets that start before {@code limit}, in time order. */
    public void removeBefore(long limit, BucketConsumer<S> consumer) {
        while (!buckets.isEmpty() && buckets.firstKey() < limit) {
            Map.Entry<Long, S> entry = buckets.pollFirstEntry();
            totalBytes -= entry.getValue().estimateBytes() + BUCKET_OVERHEAD_BYTES;
            consumer.accept(entry.getKey(), entry.getValue());
        }
    }

    /** Returns the bucket at {@code start}, which the caller must not resize, or null. */
    public @Nullable S findBucket(long start) {
        return buckets.get(start);
    }

    /** Copies the buckets of {@code source} into this empty instance. */
    public void copyFrom(TimeBuckets<S> source) {
        source.buckets.forEach((start, state) -> updateBucket(start, copy -> copy.copyFrom(state)));
    }

    public void writeState(WireWriter writer) {
        writer.writeVarLong(buckets.size());
        buckets.forEach((start, state) -> {
            writer.writeLong(start);
            BatchChunks.writeBatch(writer, exportBucket(state));
        });
    }

    public void readState(WireReader reader) {
        for (int count = reader.readCount(reader.remaining()); count > 0; count--) {
            updateBucket(reader.readLong(), state -> state.importState(BatchChunks.readBatch(reader)));
        }
    }

    public long estimateBytes() {
        return totalBytes;
    }

    private static long alignTime(long time, long width) {
        return time - Math.floorMod(time, width);
    }

    /** Returns the first index of the selection, from {@code first} on, whose row is outside the bucket at {@code start}. */
    private static int findRunEnd(long[] times, RowSelection selection, int first, long start, long width) {
        int[] rows = selection.rows();
        int count = selection.count();
        long last = Timestamps.add(start, width - 1);
        for (int index = first; index < count; index++) {
            long time = times[rows[index]];
            if (time < start || time > last) {
                return index;
            }
        }
        return count;
    }

    private Batch exportBucket(S state) {
        totalBytes -= state.estimateBytes();
        Batch snapshot = state.exportState();
        totalBytes += state.estimateBytes();
        return snapshot;
    }

    /** Applies {@code update} to the bucket at {@code start}, which is created if needed. */
    public void updateBucket(long start, Consumer<S> update) {
        S state = buckets.get(start);
        if (state == null) {
            state = stateFactory.get();
            buckets.put(start, state);
            totalBytes += BUCKET_OVERHEAD_BYTES;
        } else {
            totalBytes -= state.estimateBytes();
        }
        update.accept(state);
        totalBytes += state.estimateBytes();
    }
}
