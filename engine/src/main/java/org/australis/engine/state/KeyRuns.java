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

    /** Returns the first row of each run, or null if the rows have gaps or the runs are too short on average. */
    static int @Nullable [] findStarts(Column[] columns, RowSelection selection) {
        if (!selection.isContiguous()) {
            return null;
        }
        int firstRow = selection.rows()[0];
        int endRow = firstRow + selection.count();
        IntArrayList starts = new IntArrayList();
        int[] columnRunEnds = new int[columns.length];
        int start = firstRow;
        while (start < endRow) {
            if (starts.size() > MAX_INITIAL_SHORT_RUN_COUNT + (start - firstRow) / MIN_MEAN_RUN_LENGTH) {
                return null;
            }
            starts.add(start);
            int end = endRow;
            for (int index = 0; index < columns.length; index++) {
                if (columnRunEnds[index] <= start) {
                    columnRunEnds[index] = findRunEnd(columns[index], start, endRow);
                }
                end = Math.min(end, columnRunEnds[index]);
            }
            start = end;
        }
        return starts.toIntArray();
    }

    /** Returns the end of the run at {@code start}. In a column that is not compared, each row is a run. */
    private static int findRunEnd(Column column, int start, int endRow) {
        int offset = 0;
        if (column instanceof Column.Ints(int[] values, boolean[] nulls) && nulls == null) {
            offset = Arrays.mismatch(values, start, endRow - 1, values, start + 1, endRow);
        } else if (column instanceof Column.Longs(long[] values, boolean[] nulls) && nulls == null) {
            offset = Arrays.mismatch(values, start, endRow - 1, values, start + 1, endRow);
        }
        return offset < 0 ? endRow : start + offset + 1;
    }
}
