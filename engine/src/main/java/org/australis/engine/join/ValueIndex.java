package org.australis.engine.join;

import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The rows of each bucket of a {@link Chunk} in the order of one column: regular values, irregular values, then NULLs. */
final class ValueIndex {
    static final int BYTES_PER_ROW = Integer.BYTES + Double.BYTES;

    final int[] rows;
    final double[] values;

    ValueIndex(Chunk chunk, ValueColumn column) {
        double[] valuesByRow = new double[chunk.matchableCount];
        Arrays.setAll(valuesByRow, row -> column.readValue(chunk.rows, row));
        int[] order = IntStream.range(0, chunk.matchableCount).toArray();
        for (int start = 0; start < order.length; start = chunk.getBucketEnd(chunk.hashes[start])) {
            DoubleArrays.quickSortIndirect(order, valuesByRow, start, chunk.getBucketEnd(chunk.hashes[start]));
        }
        rows = order;
        values = new double[order.length];
        Arrays.setAll(values, position -> valuesByRow[order[position]]);
    }

    /** Returns the first position in {@code [from, to)}, a part of one bucket, that is not below {@code value}, or {@code to}. */
    int findPosition(double value, int from, int to) {
        int low = from;
        int high = to;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (values[middle] < value) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the end of the regular values of the bucket {@code [from, to)}, which is not empty. */
    int findRegularEnd(int from, int to) {
        return Double.isFinite(values[to - 1]) ? to : findPosition(ValueColumn.IRREGULAR, from, to);
    }
}
