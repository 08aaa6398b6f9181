package org.australis.engine.sharing;

import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.australis.core.batch.Batch;

/** The objects that scans have attached to one immutable batch. Any thread may use it. */
public final class BatchMemo {
    /** Sharing costs more than it saves on a smaller batch. */
    public static final int MIN_ROW_COUNT = 64;

    private static final int MAX_INTERVAL_COUNT = 8;

    private static final Map<Batch, BatchMemo> MEMOS_BY_BATCH = Collections.synchronizedMap(new WeakHashMap<>());

    private final Map<Object, Object> values = new ConcurrentHashMap<>();

    /** The first and the last of some times. */
    public record TimeBounds(long min, long max) {
        /** Returns the starts of the epoch-aligned intervals of {@code width} that cover the times, or none if there are many. */
        public long[] listIntervalStarts(long width) {
            long firstIndex = Math.floorDiv(min, width);
            long count = Math.floorDiv(max, width) - firstIndex + 1;
            long[] starts = new long[count > 0 && count <= MAX_INTERVAL_COUNT ? (int) count : 0];
            for (int index = 0; index < starts.length; index++) {
                starts[index] = (firstIndex + index) * width;
            }
            return starts;
        }
    }

    private BatchMemo() {}

    public static BatchMemo getMemo(Batch batch) {
        return MEMOS_BY_BATCH.computeIfAbsent(batch, _ -> new BatchMemo());
    }

    void attachTo(Batch equalBatch) {
        MEMOS_BY_BATCH.put(equalBatch, this);
    }

    /** A value outlives its batch by a collection, so it must refer to the batch and to large arrays only through a {@link WeakValue}. */
    public <T> T getOrCreate(Object key, Class<T> type, Supplier<T> factory) {
        return type.cast(values.computeIfAbsent(key, _ -> factory.get()));
    }

    /** Returns the bounds of a column of {@code batch}, which is the non-empty batch of this memo. */
    public TimeBounds findTimeBounds(Batch batch, int column) {
        return getOrCreate(column, TimeBounds.class, () -> {
            long[] times = batch.getLongs(column);
            long min = times[0];
            long max = times[0];
            for (int row = 1, rowCount = batch.rowCount(); row < rowCount; row++) {
                min = Math.min(min, times[row]);
                max = Math.max(max, times[row]);
            }
            return new TimeBounds(min, max);
        });
    }
}
