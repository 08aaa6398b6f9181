package org.australis.engine.session;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.Column;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.TimeColumn;
import org.australis.engine.state.KeyTable;

/**
 * Rows in time order, which a subclass links into windows. Emitted rows and their keys are freed by building a new table
 * from the open rows, which must yield the same windows.
 */
abstract sealed class LinkedRowTable permits SessionTable, ClusterTable {
    private final TimeColumn time;
    private final List<Integer> keyColumns;
    private final KeyTable keys;
    private final BatchBuilder builder;
    private final BitSet closedRows = new BitSet();
    private Batch rows = Batch.EMPTY;
    private int closedRowCount;
    private int firstOpenRow;

    /** Rows to emit, and the bounds of each row's window. */
    record ClosedRows(IntArrayList rows, LongArrayList starts, LongArrayList ends) {
        ClosedRows() {
            this(new IntArrayList(), new LongArrayList(), new LongArrayList());
        }

        void addRow(int row, long start, long end) {
            rows.add(row);
            starts.add(start);
            ends.add(end);
        }

        /** Sets the bounds of the rows that were added to {@code rows} alone. */
        void assignBounds(long start, long end) {
            while (starts.size() < rows.size()) {
                starts.add(start);
                ends.add(end);
            }
        }
    }

    LinkedRowTable(Schema input, TimeColumn time, List<Integer> keyColumns) {
        this.time = time;
        this.keyColumns = keyColumns;
        keys = new KeyTable(KeyTable.listTypes(input, keyColumns), 0);
        builder = new BatchBuilder(input, 0);
    }

    /** Links the new rows from {@code firstRow} on, which have the keys {@code keyIds}, all below {@code keyCount}. */
    abstract void linkRows(int firstRow, int[] keyIds, int keyCount);

    /** Closes the windows that end before {@code endLimit}, and returns the rows of those from {@code minStart} on. */
    abstract Batch closeWindows(long endLimit, long minStart);

    abstract long estimateLinkBytes();

    /** Appends a sorted batch that is later than all stored rows. */
    final void appendRows(Batch batch) {
        if (batch.isEmpty()) {
            return;
        }
        int firstRow = rows.rowCount();
        builder.appendRange(batch, 0, batch.rowCount());
        rows = builder.buildWithTimeColumn(time.index());
        int[] keyIds = keys.assignIds(batch, keyColumns);
        linkRows(firstRow, keyIds, keys.size());
    }

    final Batch getRows() {
        return rows;
    }

    final long getTime(int row) {
        return rows.times()[row];
    }

    final boolean isClosed(int row) {
        return closedRows.get(row);
    }

    final void closeRow(int row) {
        closedRows.set(row);
        closedRowCount++;
    }

    final boolean isMostlyClosed() {
        return closedRowCount > rows.rowCount() / 2;
    }

    /** Returns the time of the earliest row in an open window, or {@code Timestamps.END}. */
    final long findOpenStart() {
        firstOpenRow = closedRows.nextClearBit(firstOpenRow);
        return firstOpenRow < rows.rowCount() ? getTime(firstOpenRow) : Timestamps.END;
    }

    /** Returns the rows of the open windows as an immutable batch, in time order. */
    final Batch listOpenRows() {
        if (closedRowCount == 0) {
            return rows;
        }
        int[] openRows = new int[rows.rowCount() - closedRowCount];
        for (int index = 0, row = 0; index < openRows.length; index++) {
            openRows[index] = closedRows.nextClearBit(row);
            row = openRows[index] + 1;
        }
        return rows.gather(openRows, openRows.length);
    }

    final long estimateBytes() {
        return rows.estimateBytes() + keys.estimateBytes() + estimateLinkBytes();
    }

    final long estimateResizeBytes(long rowCount) {
        return keys.estimateResizeBytes(rowCount, 0);
    }

    /** Returns the rows of {@code closed}, followed by {@code extraColumns} and the window bounds. */
    final Batch buildOutput(ClosedRows closed, List<Column> extraColumns) {
        int rowCount = closed.rows().size();
        if (rowCount == 0) {
            return Batch.EMPTY;
        }
        List<Column> columns = new ArrayList<>(
                Arrays.asList(rows.gather(closed.rows().elements(), rowCount).columns()));
        columns.addAll(extraColumns);
        columns.add(new Column.Longs(closed.starts().elements(), null));
        columns.add(new Column.Longs(closed.ends().elements(), null));
        long[] resultTimes = new long[rowCount];
        Arrays.setAll(resultTimes, row -> closed.ends().getLong(row) + time.maxOffset());
        return new Batch(rowCount, resultTimes, columns.toArray(Column[]::new));
    }
}
