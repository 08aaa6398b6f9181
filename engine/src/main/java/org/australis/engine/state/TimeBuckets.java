package org.australis.engine.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.australis.core.batch.Batch;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** Routes rows to one state per epoch-aligned interval of a time column. Only buckets that have rows exist. */
public final class TimeBuckets<S extends BucketState> {
    /** The approximate size of a bucket's objects, without their arrays. */
    private static final int BUCKET_OVERHEAD_BYTES = 512;

    private final int timeColumn;
    private final long width;
    private final Supplier<S> stateFactory;
    private final TreeMap<Long, S> buckets = new TreeMap<>();
    private long totalBytes;

    /** Receives a bucket that has been removed. */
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
        long[] times = batch.getLongs(timeColumn);
        long firstStart = alignTime(times[0]);
        if (containsAll(firstStart, width, times, batch.rowCount())) {
            updateBucket(firstStart, batch, BucketState::addRows);
            return;
        }
        Long2ObjectMap<IntArrayList> rowsByStart = new Long2ObjectLinkedOpenHashMap<>();
        int row = 0;
        while (row < batch.rowCount()) {
            long start = alignTime(times[row]);
            IntArrayList rows = rowsByStart.computeIfAbsent(start, _ -> new IntArrayList());
            for (int end = findBucketEnd(times, row, batch.rowCount(), start); row < end; row++) {
                rows.add(row);
            }
        }
        for (Long2ObjectMap.Entry<IntArrayList> entry : rowsByStart.long2ObjectEntrySet()) {
            IntArrayList rows = entry.getValue();
            updateBucket(entry.getLongKey(), batch.gather(rows.elements(), rows.size()), BucketState::addRows);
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

    /** Copies the buckets of {@code source} into this empty instance. */
    public void copyFrom(TimeBuckets<S> source) {
        source.buckets.forEach(
                (start, state) -> updateBucket(start, source.exportBucket(state), BucketState::importState));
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
            updateBucket(reader.readLong(), BatchChunks.readBatch(reader), BucketState::importState);
        }
    }

    public long estimateBytes() {
        return totalBytes;
    }

    private long alignTime(long time) {
        return time - Math.floorMod(time, width);
    }

    /** Returns the first row from {@code firstRow} on that is outside the bucket at {@code start}. */
    private int findBucketEnd(long[] times, int firstRow, int rowCount, long start) {
        int row = firstRow;
        while (row < rowCount && Long.compareUnsigned(times[row] - start, width) < 0) {
            row++;
        }
        return row;
    }

    private Batch exportBucket(S state) {
        totalBytes -= state.estimateBytes();
        Batch snapshot = state.exportState();
        totalBytes += state.estimateBytes();
        return snapshot;
    }

    private void updateBucket(long start, Batch batch, BiConsumer<S, Batch> update) {
        S state = buckets.get(start);
        if (state == null) {
            state = stateFactory.get();
            buckets.put(start, state);
            totalBytes += BUCKET_OVERHEAD_BYTES;
        } else {
            totalBytes -= state.estimateBytes();
        }
        update.accept(state, batch);
        totalBytes += state.estimateBytes();
    }
}
