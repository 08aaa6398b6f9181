package org.australis.engine.aggregate;

import java.util.Set;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;

/** The rows of {@code batch} whose {@code timeColumn} is in {@code [from, to)}, which are all of them if {@code isWholeBatch}. */
record TableSlice(Batch batch, int timeColumn, long from, long to, boolean isWholeBatch) {
    int countRows() {
        return selectColumns(Set.of()).rowCount();
    }

    /** Keeps those of {@code rows[0..count)} that are in the slice, and returns their count. */
    int filterRows(int[] rows, int count) {
        if (isWholeBatch) {
            return count;
        }
        long[] times = batch.getLongs(timeColumn);
        int passCount = 0;
        for (int index = 0; index < count; index++) {
            if (times[rows[index]] >= from && times[rows[index]] < to) {
                rows[passCount++] = rows[index];
            }
        }
        return passCount;
    }

    /** Returns the rows without times, and with null for the other columns. A whole batch is not copied. */
    Batch selectColumns(Set<Integer> columns) {
        int[] rows = new int[isWholeBatch ? 0 : batch.rowCount()];
        for (int row = 0; row < rows.length; row++) {
            rows[row] = row;
        }
        int count = filterRows(rows, batch.rowCount());
        Column[] result = new Column[batch.columns().length];
        for (int column : columns) {
            result[column] = isWholeBatch
                    ? batch.getColumn(column)
                    : batch.getColumn(column).gather(rows, count);
        }
        return new Batch(count, Batch.EMPTY.times(), result);
    }
}
