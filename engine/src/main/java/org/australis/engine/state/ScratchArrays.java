package org.australis.engine.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.PhysicalType;

/**
 * Supplies the arrays of one intermediate batch. If no consumer retains the batch, they come from a stack that all
 * operators of the thread share, so they stay in the CPU cache; a new array would have to be fetched from main memory.
 * Instances must be closed in the reverse order of opening, and the arrays must not be used afterwards.
 */
public final class ScratchArrays implements AutoCloseable {
    /** The length of the pooled arrays. Longer arrays are always allocated. */
    public static final int MAX_ROW_COUNT = 4096;

    private static final int MAX_ARRAY_COUNT_PER_TYPE = 16;
    private static final ThreadLocal<Pools> THREAD_POOLS = ThreadLocal.withInitial(
            () -> new Pools(new Pool<>(int[]::new), new Pool<>(long[]::new), new Pool<>(double[]::new)));

    private final Pools pools = THREAD_POOLS.get();
    private final int initialIntArrayCount = pools.ints().usedCount;
    private final int initialLongArrayCount = pools.longs().usedCount;
    private final int initialDoubleArrayCount = pools.doubles().usedCount;
    private final int rowCount;
    private final boolean isPooled;

    private record Pools(Pool<int[]> ints, Pool<long[]> longs, Pool<double[]> doubles) {}

    private static final class Pool<A> {
        private final IntFunction<A> arrayFactory;
        private final List<A> arrays = new ArrayList<>();
        private int usedCount;

        Pool(IntFunction<A> arrayFactory) {
            this.arrayFactory = arrayFactory;
        }
    }

    /** Opens a supply for a batch of {@code rowCount} rows. If {@code isRetained}, it allocates every array. */
    public ScratchArrays(int rowCount, boolean isRetained) {
        this.rowCount = rowCount;
        isPooled = !isRetained && rowCount <= MAX_ROW_COUNT;
    }

    /** Returns the rows {@code rows[0..rowCount)} of {@code column}. */
    public Column gatherColumn(Column column, int[] rows) {
        if (column instanceof Column.Doubles doubles) {
            return doubles.gatherInto(acquireArray(pools.doubles()), rows, rowCount);
        }
        if (column instanceof Column.Longs longs) {
            return longs.gatherInto(acquireArray(pools.longs()), rows, rowCount);
        }
        if (column instanceof Column.Ints ints) {
            return ints.gatherInto(acquireArray(pools.ints()), rows, rowCount);
        }
        return column.gather(rows, rowCount);
    }

    /** Returns an empty builder with room for {@code rowCount} rows. */
    public ColumnBuilder acquireBuilder(PhysicalType type) {
        return switch (type) {
            case INT -> ColumnBuilder.overwriteColumn(new Column.Ints(acquireInts(), null), rowCount);
            case LONG -> ColumnBuilder.overwriteColumn(new Column.Longs(acquireLongs(), null), rowCount);
            case DOUBLE ->
                ColumnBuilder.overwriteColumn(new Column.Doubles(acquireArray(pools.doubles()), null), rowCount);
            case BYTES -> new ColumnBuilder(type, rowCount);
        };
    }

    /** Returns an array of at least {@code rowCount} elements with arbitrary values. */
    public int[] acquireInts() {
        return acquireArray(pools.ints());
    }

    /** See {@link #acquireInts}. */
    public long[] acquireLongs() {
        return acquireArray(pools.longs());
    }

    /** Returns an array whose first {@code rowCount} elements are {@code value}. */
    public long[] repeatLong(long value) {
        long[] values = acquireArray(pools.longs());
        Arrays.fill(values, 0, rowCount, value);
        return values;
    }

    @Override
    public void close() {
        pools.ints().usedCount = initialIntArrayCount;
        pools.longs().usedCount = initialLongArrayCount;
        pools.doubles().usedCount = initialDoubleArrayCount;
    }

    private <A> A acquireArray(Pool<A> pool) {
        if (!isPooled || pool.usedCount == MAX_ARRAY_COUNT_PER_TYPE) {
            return pool.arrayFactory.apply(rowCount);
        }
        if (pool.usedCount == pool.arrays.size()) {
            pool.arrays.add(pool.arrayFactory.apply(MAX_ROW_COUNT));
        }
        return pool.arrays.get(pool.usedCount++);
    }
}
