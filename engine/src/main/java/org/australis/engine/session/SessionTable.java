package org.australis.engine.session;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.BitSet;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.PlanNode;

/**
 * Links each row to the previous row of its session. Sessions close in the order of their last rows, so one cursor over
 * the rows finds them.
 */
final class SessionTable extends LinkedRowTable {
    private final long gap;

    /** By row: the previous row of the session, or -1. */
    private final IntArrayList previousRows = new IntArrayList();

    private final BitSet rowsWithSuccessor = new BitSet();

    /** By key: the key's last row plus one, or 0. */
    private int[] lastRowLinks = {};

    private int cursor;

    SessionTable(PlanNode.SessionAssign node) {
        super(node.input().schema(), node.time(), node.keys());
        gap = node.gap();
    }

    @Override
    void linkRows(int firstRow, int[] keyIds, int keyCount) {
        lastRowLinks = IntArrays.grow(lastRowLinks, keyCount);
        for (int index = 0; index < keyIds.length; index++) {
            int previous = lastRowLinks[keyIds[index]] - 1;
            if (previous >= 0 && getTime(firstRow + index) <= getSessionEnd(previous)) {
                previousRows.add(previous);
                rowsWithSuccessor.set(previous);
            } else {
                previousRows.add(-1);
            }
            lastRowLinks[keyIds[index]] = firstRow + index + 1;
        }
    }

    @Override
    Batch closeWindows(long endLimit, long minStart) {
        ClosedRows closed = new ClosedRows();
        for (;
                (cursor = rowsWithSuccessor.nextClearBit(cursor)) < previousRows.size()
                        && getSessionEnd(cursor) < endLimit;
                cursor++) {
            int firstRow = cursor;
            for (int row = cursor; row >= 0; row = previousRows.getInt(row)) {
                firstRow = row;
                closeRow(row);
                closed.rows().add(row);
            }
            if (getTime(firstRow) >= minStart) {
                closed.assignBounds(getTime(firstRow), getSessionEnd(cursor));
            } else {
                closed.rows().size(closed.starts().size());
            }
        }
        return buildOutput(closed, List.of());
    }

    @Override
    long estimateLinkBytes() {
        return (long) Integer.BYTES * (previousRows.size() + lastRowLinks.length);
    }

    private long getSessionEnd(int lastRow) {
        return Timestamps.add(getTime(lastRow), gap);
    }
}
