package org.australis.engine.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.australis.core.batch.Column;
import org.jspecify.annotations.Nullable;

/** Finds long runs of rows with one integer key, as with window bounds or the site of one source's rows. */
final class KeyRuns {
    private static final int MIN_MEAN_RUN_LENGTH = 16;
    private static final int MAX_INITIAL_SHORT_RUN_COUNT = 2;

    private KeyRuns() {}

    /** Returns the first row of each run, or null as soon as the runs so far are too short on average. */
    static int @Nullable [] findStarts(Column[] columns, int rowCount) {
        IntArrayList starts = new IntArrayList();
        int[] columnRunEnds = new int[columns.length];
        int start = 0;
        while (start < rowCount) {
            if (starts.size() > MAX_INITIAL_SHORT_RUN_COUNT + start / MIN_MEAN_RUN_LENGTH) {
                return null;
            }
            starts.add(start);
            int end = rowCount;
            for (int index = 0; index < columns.length; index++) {
                if (columnRunEnds[index] == start) {
                    columnRunEnds[index] = findRunEnd(columns[index], start, rowCount);
                }
                end = Math.min(end, columnRunEnds[index]);
            }
            start = end;
        }
        return starts.toIntArray();
    }

    /** Returns the end of the run at {@code start}. In a column that is not compared, each row is a run. */
    private static int findRunEnd(Column column, int start, int rowCount) {
        int offset = 0;
        if (column instanceof Column.Ints(int[] values, boolean[] nulls) && nulls == null) {
            offset = Arrays.mismatch(values, start, rowCount - 1, values, start + 1, rowCount);
        } else if (column instanceof Column.Longs(long[] values, boolean[] nulls) && nulls == null) {
            offset = Arrays.mismatch(values, start, rowCount - 1, values, start + 1, rowCount);
        }
        return offset < 0 ? rowCount : start + offset + 1;
    }
}
