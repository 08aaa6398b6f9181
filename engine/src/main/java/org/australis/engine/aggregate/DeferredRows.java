package org.australis.engine.aggregate;

import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.engine.state.RowSelection;

/** A reused buffer for the input rows that an {@link AggregationTable} has not accumulated yet. */
final class DeferredRows {
    private final int[] inputColumns;
    private final ColumnBuilder[] buffers;
    private final int columnCount;
    private final int capacity;
    private int rowCount;
    private long totalBytes;

    /** Only {@code inputColumns} are copied. The other columns and the times of the deferred rows must not be read. */
    DeferredRows(Batch template, int[] inputColumns, int capacity) {
        this.inputColumns = inputColumns;
        this.capacity = capacity;
        columnCount = template.columns().length;
        buffers = new ColumnBuilder[inputColumns.length];
        for (int index = 0; index < buffers.length; index++) {
            Column column = template.getColumn(inputColumns[index]);
            buffers[index] = new ColumnBuilder(column.physicalType(), capacity);
            totalBytes += column.estimateBytes(capacity);
        }
    }

    int getCapacity() {
        return capacity;
    }

    boolean hasRoomFor(RowSelection selection) {
        return rowCount + selection.count() <= capacity;
    }

    void addRows(Batch batch, RowSelection selection) {
        for (int index = 0; index < buffers.length; index++) {
            buffers[index].appendRows(batch.getColumn(inputColumns[index]), selection.rows(), selection.count());
        }
        rowCount += selection.count();
    }

    /** Removes the rows. They are valid until the next {@link #addRows}. */
    Batch drainRows() {
        Batch rows = new Batch(rowCount, Batch.EMPTY.times(), new Column[columnCount]);
        for (int index = 0; index < buffers.length; index++) {
            rows.columns()[inputColumns[index]] = buffers[index].build();
            buffers[index].clear();
        }
        rowCount = 0;
        return rows;
    }

    long estimateBytes() {
        return totalBytes;
    }
}
