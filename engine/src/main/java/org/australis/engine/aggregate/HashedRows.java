package org.australis.engine.aggregate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.engine.expression.AdaptiveFilter;
import org.australis.engine.expression.CompiledCondition;
import org.australis.engine.sharing.TableView;
import org.australis.engine.state.RowSelection;
import org.jspecify.annotations.Nullable;

/**
 * Immutable input of an aggregation, with the {@link KeyFilter} hash of each row's key.
 *
 * @param rows has no times, and only the columns that the aggregation reads
 * @param tableRows the same rows with the columns of the scan's filter, or null if they have passed it
 * @param lastMatch the latest result of {@link #findRows} that tested every row
 */
record HashedRows(
        Batch rows, char[] keyHashes, @Nullable Batch tableRows, long byteCount, AtomicReference<Match> lastMatch) {
    record Match(CompiledCondition condition, List<RowSelection> blocks) {}

    private static final int COLUMN_OVERHEAD_BYTES = 48;

    static HashedRows copyRows(Batch batch, RowSelection selection, Aggregation aggregation) {
        Column[] columns = new Column[batch.columns().length];
        for (int column : aggregation.inputColumns()) {
            columns[column] = batch.getColumn(column).gather(selection.rows(), selection.count());
        }
        Batch rows = new Batch(selection.count(), Batch.EMPTY.times(), columns);
        return new HashedRows(
                rows, KeyFilter.hashKeys(rows, aggregation.keys()), null, estimateBytes(rows), new AtomicReference<>());
    }

    /** Returns all rows of {@code slice}. */
    static HashedRows retainRows(TableSlice slice, TableView view, Aggregation aggregation) {
        Batch retainedRows = slice.selectColumns(listTableColumns(view, aggregation));
        Batch rows = view.projectRows(retainedRows);
        return new HashedRows(
                rows,
                KeyFilter.hashKeys(rows, aggregation.keys()),
                retainedRows,
                estimateBytes(retainedRows),
                new AtomicReference<>());
    }

    /** Returns the columns of the table that {@link #retainRows} retains, in ascending order. */
    static Set<Integer> listTableColumns(TableView view, Aggregation aggregation) {
        Set<Integer> columns = new TreeSet<>(view.filterColumns());
        for (int column : aggregation.inputColumns()) {
            columns.add(view.columns().get(column));
        }
        return columns;
    }

    /** Returns a superset of the rows that satisfy {@code condition}, whose filter is {@code filter}. It may be that of another scan. */
    List<RowSelection> findRows(CompiledCondition condition, AdaptiveFilter filter) {
        Match match = lastMatch.get();
        if (match != null && condition.implies(match.condition())) {
            return match.blocks();
        }
        List<RowSelection> blocks = new ArrayList<>();
        filter.selectBlocks(
                rows, block -> blocks.add(new RowSelection(Arrays.copyOf(block.rows(), block.count()), block.count())));
        lastMatch.set(new Match(condition, blocks));
        return blocks;
    }

    private static long estimateBytes(Batch rows) {
        long total = (long) Character.BYTES * rows.rowCount() + 4 * COLUMN_OVERHEAD_BYTES;
        for (Column column : rows.columns()) {
            total += column == null ? Integer.BYTES : column.estimateBytes(rows.rowCount()) + COLUMN_OVERHEAD_BYTES;
        }
        return total;
    }
}
