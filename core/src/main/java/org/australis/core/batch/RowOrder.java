package org.australis.core.batch;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** The canonical row order: result time, then column values from left to right. */
public final class RowOrder {
    private RowOrder() {}

    /** Compares two values of one physical type in a total order: NULL is last, -0.0 precedes 0.0, and NaN follows infinity. */
    public static int compareValues(Column left, int leftRow, Column right, int rightRow) {
        boolean leftIsNull = left.isNull(leftRow);
        boolean rightIsNull = right.isNull(rightRow);
        if (leftIsNull || rightIsNull) {
            return Boolean.compare(leftIsNull, rightIsNull);
        }
        if (left instanceof Column.Doubles column) {
            return Double.compare(column.values()[leftRow], ((Column.Doubles) right).values()[rightRow]);
        }
        if (left instanceof Column.Longs column) {
            return Long.compare(column.values()[leftRow], ((Column.Longs) right).values()[rightRow]);
        }
        if (left instanceof Column.Ints column) {
            return Integer.compare(column.values()[leftRow], ((Column.Ints) right).values()[rightRow]);
        }
        Column.Bytes leftBytes = (Column.Bytes) left;
        Column.Bytes rightBytes = (Column.Bytes) right;
        return Arrays.compareUnsigned(
                leftBytes.data(),
                leftBytes.offsets()[leftRow],
                leftBytes.offsets()[leftRow + 1],
                rightBytes.data(),
                rightBytes.offsets()[rightRow],
                rightBytes.offsets()[rightRow + 1]);
    }

    /** Compares the column values of two rows, without their result times. */
    public static int compareColumns(Batch left, int leftRow, Batch right, int rightRow) {
        for (int index = 0; index < left.columns().length; index++) {
            int order = compareValues(left.getColumn(index), leftRow, right.getColumn(index), rightRow);
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }

    public static int compareRows(Batch left, int leftRow, Batch right, int rightRow) {
        int order = Long.compare(left.times()[leftRow], right.times()[rightRow]);
        return order != 0 ? order : compareColumns(left, leftRow, right, rightRow);
    }

    /** Returns the batch in canonical order. */
    public static Batch sort(Batch batch) {
        if (batch.rowCount() < 2) {
            return batch;
        }
        int[] rows = new int[batch.rowCount()];
        Arrays.setAll(rows, row -> row);
        IntArrays.mergeSort(rows, (left, right) -> compareRows(batch, left, batch, right));
        return batch.gather(rows, rows.length);
    }
}
