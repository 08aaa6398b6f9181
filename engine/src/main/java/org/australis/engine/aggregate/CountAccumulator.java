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

    long getCount(int group) {
        return group < counts.length ? counts[group] : 0;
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
    public void addValues(GroupedRows input, Batch batch, int argument) {
        int[] rows = input.rows();
        int[] groups = input.groups();
        if (!countsNulls) {
            long[] totals = allocateCounts();
            for (int index = 0, count = input.count(); index < count; index++) {
                totals[groups[index]]++;
            }
            return;
        }
        boolean[] nulls = batch.getColumn(argument).nulls();
        if (nulls != null) {
            long[] totals = allocateCounts();
            for (int index = 0, count = input.count(); index < count; index++) {
                totals[groups[index]] += nulls[rows[index]] ? 1 : 0;
            }
        }
    }

    @Override
    public void mergeStates(GroupedRows input, Batch states, int firstColumn) {
        int[] rows = input.rows();
        int[] groups = input.groups();
        long[] values = states.getLongs(firstColumn);
        if (countsNulls && areZero(values, rows[0], rows[input.count() - 1])) {
            return;
        }
        long[] totals = allocateCounts();
        for (int index = 0, count = input.count(); index < count; index++) {
            totals[groups[index]] += values[rows[index]];
        }
    }

    @Override
    public List<Column> exportStates(int groupCount) {
        return List.of(new Column.Longs(copyCounts(groupCount), null));
    }

    @Override
    public void copyFrom(Accumulator source) {
        CountAccumulator other = (CountAccumulator) source;
        counts = other.counts.clone();
        capacity = other.capacity;
    }

    @Override
    public int getMinBytesPerGroup() {
        return countsNulls ? 0 : Long.BYTES;
    }

    @Override
    public long estimateBytes() {
        return (long) Long.BYTES * counts.length;
    }

    private long[] allocateCounts() {
        if (counts.length < capacity) {
            counts = Arrays.copyOf(counts, capacity);
        }
        return counts;
    }

    private static boolean areZero(long[] values, int first, int last) {
        return values[first] == 0 && Arrays.equals(values, first, last, values, first + 1, last + 1);
    }
}
