package org.australis.engine.aggregate;

import java.util.Arrays;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;

/** Counts all rows, or the rows whose argument is NULL. */
final class CountAccumulator implements Accumulator {
    private final boolean countsNulls;
    /** Shorter than {@link #capacity} until a count changes, so a column without NULLs takes no memory. */
    private long[] counts = {};

    private int capacity;

    CountAccumulator(boolean countsNulls) {
        this.countsNulls = countsNulls;
    }

    /** Returns a copy of the counts of the first {@code groupCount} groups. */
    long[] copyCounts(int groupCount) {
        return Arrays.copyOf(counts, groupCount);
    }

    void subtractFrom(long[] totals) {
        for (int group = 0; group < Math.min(totals.length, counts.length); group++) {
            totals[group] -= counts[group];
        }
    }

    @Override
    public void resize(int newCapacity) {
        capacity = newCapacity;
    }

    @Override
    public void addValues(int[] groups, Batch batch, int argument) {
        if (!countsNulls) {
            allocateCounts();
            for (int group : groups) {
                counts[group]++;
            }
            return;
        }
        boolean[] nulls = batch.getColumn(argument).nulls();
        if (nulls == null) {
            return;
        }
        allocateCounts();
        for (int row = 0; row < groups.length; row++) {
            counts[groups[row]] += nulls[row] ? 1 : 0;
        }
    }

    @Override
    public void mergeStates(int[] groups, Batch states, int firstColumn) {
        long[] values = states.getLongs(firstColumn);
        if (countsNulls && areZero(values, groups.length)) {
            return;
        }
        allocateCounts();
        for (int row = 0; row < groups.length; row++) {
            counts[groups[row]] += values[row];
        }
    }

    @Override
    public List<Column> exportStates(int groupCount) {
        return List.of(new Column.Longs(copyCounts(groupCount), null));
    }

    @Override
    public long estimateBytes() {
        return (long) Long.BYTES * counts.length;
    }

    private void allocateCounts() {
        if (counts.length < capacity) {
            counts = Arrays.copyOf(counts, capacity);
        }
    }

    private static boolean areZero(long[] values, int count) {
        long bits = 0;
        for (int index = 0; index < count; index++) {
            bits |= values[index];
        }
        return bits == 0;
    }
}
