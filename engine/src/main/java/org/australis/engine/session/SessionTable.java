package org.australis.engine.session;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.PhysicalType;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.state.KeyTable;

/**
 * Rows in time order, each linked to the previous row of its session. Sessions close in the order of their last rows,
 * so one cursor over the rows finds them. Emitted rows and their keys are freed by building a new table.
 */
final class SessionTable {
    private final PlanNode.SessionAssign node;
    private final KeyTable keys;
    private final BatchBuilder builder;
    /** By row: the previous row of the session, or -1. */
    private final IntArrayList previousRows = new IntArrayList();

    private final BitSet rowsWithSuccessor = new BitSet();
    private final BitSet closedRows = new BitSet();
    /** By key: the key's last row plus one, or 0. */
    private int[] lastRowLinks = {};

    private Batch rows = Batch.EMPTY;
    private int cursor;
    private int closedRowCount;

    SessionTable(PlanNode.SessionAssign node) {
        this.node = node;
        keys = new KeyTable(KeyTable.listTypes(node.input().schema(), node.keys()), 0);
        builder = new BatchBuilder(node.input().schema(), 0);
    }

    /** Appends a sorted batch that is later than all stored rows. */
    void appendRows(Batch batch) {
        if (batch.isEmpty()) {
            return;
        }
        int firstRow = rows.rowCount();
        builder.appendRange(batch, 0, batch.rowCount());
        rows = builder.buildWithTimeColumn(node.time().index());
        int[] ids = keys.assignIds(batch, node.keys());
        lastRowLinks = IntArrays.grow(lastRowLinks, keys.size());
        for (int index = 0; index < ids.length; index++) {
            int previous = lastRowLinks[ids[index]] - 1;
            if (previous >= 0 && batch.times()[index] <= getSessionEnd(previous)) {
                previousRows.add(previous);
                rowsWithSuccessor.set(previous);
            } else {
                previousRows.add(-1);
            }
            lastRowLinks[ids[index]] = firstRow + index + 1;
        }
    }

    /** Closes the sessions that end before {@code endLimit}, and returns the rows of those from {@code minStart} on. */
    Batch closeSessions(long endLimit, long minStart) {
        IntArrayList outputRows = new IntArrayList();
        ColumnBuilder starts = new ColumnBuilder(PhysicalType.LONG, 0);
        ColumnBuilder ends = new ColumnBuilder(PhysicalType.LONG, 0);
        for (; cursor < rows.rowCount() && getSessionEnd(cursor) < endLimit; cursor++) {
            if (rowsWithSuccessor.get(cursor)) {
                continue;
            }
            long start = Timestamps.END;
            for (int row = cursor; row >= 0; row = previousRows.getInt(row)) {
                start = rows.times()[row];
                closedRows.set(row);
                closedRowCount++;
            }
            for (int row = cursor; row >= 0 && start >= minStart; row = previousRows.getInt(row)) {
                outputRows.add(row);
                starts.appendLong(start);
                ends.appendLong(getSessionEnd(cursor));
            }
        }
        return outputRows.isEmpty()
                ? Batch.EMPTY
                : buildOutput(outputRows, starts.build(), (Column.Longs) ends.build());
    }

    boolean isMostlyClosed() {
        return closedRowCount > rows.rowCount() / 2;
    }

    /** Returns the rows of the open sessions as an immutable batch, in time order. */
    Batch listOpenRows() {
        if (closedRowCount == 0) {
            return rows;
        }
        int[] openRows = IntStream.range(0, rows.rowCount())
                .filter(row -> !closedRows.get(row))
                .toArray();
        return rows.gather(openRows, openRows.length);
    }

    long estimateBytes() {
        return rows.estimateBytes()
                + keys.estimateBytes()
                + (long) Integer.BYTES * (previousRows.size() + lastRowLinks.length);
    }

    private long getSessionEnd(int lastRow) {
        return Timestamps.add(rows.times()[lastRow], node.gap());
    }

    private Batch buildOutput(IntArrayList outputRows, Column starts, Column.Longs ends) {
        List<Column> columns = new ArrayList<>(Arrays.asList(
                rows.gather(outputRows.elements(), outputRows.size()).columns()));
        columns.add(starts);
        columns.add(ends);
        long[] resultTimes = new long[outputRows.size()];
        Arrays.setAll(resultTimes, row -> ends.values()[row] + node.time().maxOffset());
        return new Batch(resultTimes.length, resultTimes, columns.toArray(Column[]::new));
    }
}
