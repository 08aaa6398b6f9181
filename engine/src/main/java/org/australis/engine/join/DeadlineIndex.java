package org.australis.engine.join;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** The rows of a left {@link Chunk} in the order of their deadlines: the result times that they have if they are unmatched. */
final class DeadlineIndex {
    static final int BYTES_PER_ROW = Integer.BYTES + Long.BYTES;

    private final int[] rows;
    private final long[] deadlines;

    DeadlineIndex(int rowCount, IntToLongFunction computeDeadline) {
        long[] deadlinesByRow = new long[rowCount];
        Arrays.setAll(deadlinesByRow, computeDeadline);
        int[] order = IntStream.range(0, rowCount).toArray();
        LongArrays.quickSortIndirect(order, deadlinesByRow);
        rows = order;
        deadlines = new long[rowCount];
        Arrays.setAll(deadlines, position -> deadlinesByRow[order[position]]);
    }

    /** Returns the indexes of the rows whose deadlines are in {@code [fromTime, toTime)}, in ascending order. */
    int[] selectRows(long fromTime, long toTime) {
        int[] selected = Arrays.copyOfRange(rows, countRowsBefore(fromTime), countRowsBefore(toTime));
        Arrays.sort(selected);
        return selected;
    }

    private int countRowsBefore(long time) {
        int low = 0;
        int high = deadlines.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (deadlines[middle] < time) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
