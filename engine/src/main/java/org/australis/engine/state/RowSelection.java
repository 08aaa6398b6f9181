package org.australis.engine.state;

import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The rows {@code rows[0..count)} of a batch: from 1 to {@link ScratchArrays#MAX_ROW_COUNT}, in ascending order. A method
 * that receives a selection must neither modify nor retain it.
 */
public record RowSelection(int[] rows, int count) {
    private static final int[] FIRST_ROWS =
            IntStream.range(0, ScratchArrays.MAX_ROW_COUNT).toArray();

    /** Selects the rows {@code [0, count)}. */
    public static RowSelection selectFirst(int count) {
        return new RowSelection(FIRST_ROWS, count);
    }

    /** Passes the rows {@code [0, rowCount)} to {@code consumer}, in blocks that fit the CPU cache. */
    public static void forEachBlock(int rowCount, Consumer<RowSelection> consumer) {
        if (rowCount > 0) {
            consumer.accept(selectFirst(Math.min(rowCount, FIRST_ROWS.length)));
        }
        for (int first = FIRST_ROWS.length; first < rowCount; first += FIRST_ROWS.length) {
            int count = Math.min(rowCount - first, FIRST_ROWS.length);
            try (ScratchArrays scratch = new ScratchArrays(count, false)) {
                int[] rows = scratch.acquireInts();
                for (int index = 0; index < count; index++) {
                    rows[index] = first + index;
                }
                consumer.accept(new RowSelection(rows, count));
            }
        }
    }

    boolean isContiguous() {
        return rows[count - 1] - rows[0] == count - 1;
    }
}
