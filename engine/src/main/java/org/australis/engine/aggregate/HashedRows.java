package org.australis.engine.aggregate;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.engine.expression.AdaptiveFilter;
import org.australis.engine.expression.CompiledCondition;
import org.australis.engine.sharing.TableView;
import org.australis.engine.state.RowSelection;
import org.jspecify.annotations.Nullable;

/** Immutable input of an aggregation, with the {@link KeyFilter} hash of each row's key. Instances are compared by identity. */
final class HashedRows {
    private static final int COLUMN_OVERHEAD_BYTES = 48;

    private final Batch rows;
    private final char[] keyHashes;
    private final @Nullable Batch tableRows;
    private final long byteCount;

    /** Those of the windows that begin with these rows. */
    private final List<WeakReference<CandidateRows>> candidates;

    /** The latest result of {@link #findRows} that tested every row. */
    private volatile @Nullable Match lastMatch;

    private record Match(CompiledCondition condition, List<RowSelection> blocks) {}

    HashedRows(Batch rows, char[] keyHashes, @Nullable Batch tableRows) {
        this.rows = rows;
        this.keyHashes = keyHashes;
        this.tableRows = tableRows;
        byteCount = estimateBytes(tableRows == null ? rows : tableRows);
        candidates = tableRows == null ? List.of() : new CopyOnWriteArrayList<>();
    }

    /** Has no times, and only the columns that the aggregation reads. */
    Batch getRows() {
        return rows;
    }

    char[] getKeyHashes() {
        return keyHashes;
    }

    /** Returns the same rows with the columns of the scan's filter, or null if they have passed it. */
    @Nullable
    Batch getTableRows() {
        return tableRows;
    }

    long getByteCount() {
        return byteCount;
    }

    List<WeakReference<CandidateRows>> getCandidates() {
        return candidates;
    }

    static long countRows(List<HashedRows> parts) {
        long rowCount = 0;
        for (HashedRows part : parts) {
            rowCount += part.rows.rowCount();
        }
        return rowCount;
    }

    static HashedRows copyRows(Batch batch, RowSelection selection, Aggregation aggregation) {
        Column[] columns = new Column[batch.columns().length];
        for (int column : aggregation.inputColumns()) {
            columns[column] = batch.getColumn(column).gather(selection.rows(), selection.count());
        }
        Batch rows = new Batch(selection.count(), Batch.EMPTY.times(), columns);
        return new HashedRows(rows, KeyFilter.hashKeys(rows, aggregation.keys()), null);
    }

    /** Returns all rows of {@code slice}. */
    static HashedRows retainRows(TableSlice slice, TableView view, Aggregation aggregation) {
        Batch retainedRows = slice.selectColumns(listTableColumns(view, aggregation));
        Batch rows = view.projectRows(retainedRows);
        return new HashedRows(rows, KeyFilter.hashKeys(rows, aggregation.keys()), retainedRows);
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
        Match match = lastMatch;
        if (match != null && condition.implies(match.condition())) {
            return match.blocks();
        }
        List<RowSelection> blocks = new ArrayList<>();
        filter.selectBlocks(
                rows, block -> blocks.add(new RowSelection(Arrays.copyOf(block.rows(), block.count()), block.count())));
        lastMatch = new Match(condition, blocks);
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
