package org.australis.engine.stateless;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.engine.state.RowCollector;
import org.australis.engine.state.RowSelection;
import org.jspecify.annotations.Nullable;

/**
 * Joins the small selections of a scan's filter. A step has a batch from each source, and later operators have fixed costs for each
 * batch and window. It holds about a thousand rows of fixed width at most, which count as the step's input and not as state.
 */
final class SelectionBuffer {
    /** Copying this many rows costs about as much as a further batch. */
    private static final int MAX_SELECTION_ROW_COUNT = 128;

    private static final int MAX_ROW_COUNT = 1024;

    private final int[] inputColumns;
    private int[] columnIndexes = {};
    private int timeColumn = -1;
    private int expectedRowCount;
    private @Nullable RowCollector collector;

    /** Copies the columns at {@code inputColumns}. */
    SelectionBuffer(int[] inputColumns) {
        this.inputColumns = inputColumns;
    }

    /** Returns false, and adds nothing, if the selection is too large, or {@code batch} has text or differs from the earlier ones. */
    boolean tryAddRows(Batch batch, RowSelection selection) {
        int batchTimeColumn = selection.count() > MAX_SELECTION_ROW_COUNT ? -1 : batch.findTimeColumn();
        if (batchTimeColumn < 0 || batch.getColumn(batchTimeColumn).nulls() != null) {
            return false;
        }
        if (collector == null) {
            if (batchTimeColumn != timeColumn) {
                timeColumn = batchTimeColumn;
                columnIndexes = IntStream.concat(Arrays.stream(inputColumns), IntStream.of(timeColumn))
                        .distinct()
                        .toArray();
            }
            for (int column : columnIndexes) {
                if (batch.getColumn(column) instanceof Column.Bytes) {
                    return false;
                }
            }
            collector = new RowCollector(batch, columnIndexes, Math.max(expectedRowCount, selection.count()));
        } else if (batchTimeColumn != timeColumn || !collector.hasEqualTypes(batch)) {
            return false;
        }
        collector.appendRows(batch, selection.rows(), selection.count());
        return true;
    }

    boolean isFull() {
        return collector != null && collector.getRowCount() >= MAX_ROW_COUNT;
    }

    /** Removes and returns all rows. The columns that are not copied are null. */
    Batch takeRows() {
        if (collector == null) {
            return Batch.EMPTY;
        }
        int rowCount = collector.getRowCount();
        Column[] columns = collector.buildColumns();
        collector = null;
        expectedRowCount = rowCount + rowCount / 4;
        return new Batch(rowCount, ((Column.Longs) columns[timeColumn]).values(), columns);
    }
}
