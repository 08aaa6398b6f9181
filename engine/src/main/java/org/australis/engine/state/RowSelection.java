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

    private static final long DE_BRUIJN_SEQUENCE = 0x03F7_9D71_B4CB_0A89L;

    /** The quick compiler has no intrinsic for {@link Long#numberOfTrailingZeros}. */
    private static final int[] BIT_INDEXES = new int[Long.SIZE];

    static {
        for (int index = 0; index < Long.SIZE; index++) {
            BIT_INDEXES[(int) (DE_BRUIJN_SEQUENCE << index >>> 58)] = index;
        }
    }

    /** Writes some of the rows {@code [from, to)} to {@code rows} in ascending order, and returns their count. */
    public interface Selector {
        int selectRows(int from, int to, int[] rows);
    }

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

    /** Passes those of the rows {@code [0, rowCount)} that {@code selector} selects to {@code consumer}. */
    public static void forEachBlock(int rowCount, Selector selector, Consumer<RowSelection> consumer) {
        try (ScratchArrays scratch = new ScratchArrays(FIRST_ROWS.length, false)) {
            int[] rows = scratch.acquireInts();
            for (int from = 0; from < rowCount; from += FIRST_ROWS.length) {
                int count = selector.selectRows(from, Math.min(rowCount, from + FIRST_ROWS.length), rows);
                if (count > 0) {
                    consumer.accept(new RowSelection(rows, count));
                }
            }
        }
    }

    /**
     * Appends {@code firstRow} plus the index of each set bit to {@code rows[0..count)}, and returns the new count. A filter that collects
     * bits has no store whose address depends on a value, for which the loads of the next rows would wait.
     */
    public static int appendRows(long bits, int firstRow, int[] rows, int count) {
        int end = count;
        for (long remainingBits = bits; remainingBits != 0; remainingBits &= remainingBits - 1) {
            rows[end++] =
                    firstRow + BIT_INDEXES[(int) (((remainingBits & -remainingBits) * DE_BRUIJN_SEQUENCE) >>> 58)];
        }
        return end;
    }

    boolean isContiguous() {
        return rows[count - 1] - rows[0] == count - 1;
    }
}
