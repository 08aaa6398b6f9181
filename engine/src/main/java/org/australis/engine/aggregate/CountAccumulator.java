package org.australis.engine.aggregate;

import java.util.Arrays;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;

/** Counts all rows, or the rows whose argument is NULL. */
final class CountAccumulator implements Accumulator {
    private final boolean countsNulls;
    private long[] counts = {};

    CountAccumulator(boolean countsNulls) {
        this.countsNulls = countsNulls;
    }

    long getCount(int group) {
        return counts[group];
    }

    @Override
    public void resize(int capacity) {
        counts = Arrays.copyOf(counts, capacity);
    }

    @Override
    public void addValues(int[] groups, Batch batch, int argument) {
        if (!countsNulls) {
            for (int group : groups) {
                counts[group]++;
            }
            return;
        }
        boolean[] nulls = batch.getColumn(argument).nulls();
        for (int row = 0; nulls != null && row < groups.length; row++) {
            counts[groups[row]] += nulls[row] ? 1 : 0;
        }
    }

    @Override
    public void mergeStates(int[] groups, Batch states, int firstColumn) {
        long[] values = states.getLongs(firstColumn);
        for (int row = 0; row < groups.length; row++) {
            counts[groups[row]] += values[row];
        }
    }

    @Override
    public List<Column> exportStates(int groupCount) {
        return List.of(new Column.Longs(Arrays.copyOf(counts, groupCount), null));
    }

    @Override
    public long estimateBytes() {
        return (long) Long.BYTES * counts.length;
    }
}
