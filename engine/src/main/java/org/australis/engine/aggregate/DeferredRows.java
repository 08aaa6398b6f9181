package org.australis.engine.aggregate;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;

/** Copies of the input batches that an {@link AggregationTable} has not accumulated yet. */
final class DeferredRows {
    private static final int COLUMN_OVERHEAD_BYTES = 48;

    private final int[] inputColumns;
    private final List<Batch> batches = new ArrayList<>();
    private long totalBytes;

    /** Only {@code inputColumns} are copied. The other columns and the times of a deferred batch must not be read. */
    DeferredRows(int[] inputColumns) {
        this.inputColumns = inputColumns;
    }

    void addBatch(Batch batch) {
        int rowCount = batch.rowCount();
        Column[] columns = new Column[batch.columns().length];
        for (int index : inputColumns) {
            ColumnBuilder copy = new ColumnBuilder(batch.getColumn(index).physicalType(), rowCount);
            copy.appendRange(batch.getColumn(index), 0, rowCount);
            columns[index] = copy.build();
            totalBytes += columns[index].estimateBytes(rowCount) + COLUMN_OVERHEAD_BYTES;
        }
        batches.add(new Batch(rowCount, Batch.EMPTY.times(), columns));
    }

    /** Removes the batches and passes them to {@code consumer} in their order of arrival. */
    void drainBatches(Consumer<Batch> consumer) {
        batches.forEach(consumer);
        batches.clear();
        totalBytes = 0;
    }

    long estimateBytes() {
        return totalBytes;
    }
}
