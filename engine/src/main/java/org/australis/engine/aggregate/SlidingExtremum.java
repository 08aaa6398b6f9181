package org.australis.engine.aggregate;

import it.unimi.dsi.fastutil.ints.IntArrays;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.batch.RowOrder;
import org.australis.engine.plan.AggregateCall;

/**
 * A sliding MIN or MAX. Each partition has a monotonic deque of the rows that no later row supersedes, so its first row
 * is the result. The deques are doubly linked lists in which a link is a row index plus one, or 0 for none.
 */
final class SlidingExtremum implements SlidingAggregate {
    private final int argument;
    private final int direction;
    private Batch rows = Batch.EMPTY;
    private int[] firstLinks = {};
    private int[] lastLinks = {};
    private int[] nextLinks = {};
    private int[] previousLinks = {};

    SlidingExtremum(AggregateCall call) {
        argument = call.argument();
        direction = call.kind() == AggregateCall.Kind.MAX ? 1 : -1;
    }

    @Override
    public void appendRows(Batch rows, Batch newRows, int[] partitions, int partitionCapacity) {
        this.rows = rows;
        firstLinks = IntArrays.ensureCapacity(firstLinks, partitionCapacity);
        lastLinks = IntArrays.ensureCapacity(lastLinks, partitionCapacity);
        nextLinks = IntArrays.grow(nextLinks, rows.rowCount());
        previousLinks = IntArrays.grow(previousLinks, rows.rowCount());
    }

    @Override
    public void addRow(int partition, int row) {
        Column values = rows.getColumn(argument);
        if (values.isNull(row)) {
            return;
        }
        int last = lastLinks[partition];
        while (last != 0 && direction * RowOrder.compareValues(values, row, values, last - 1) >= 0) {
            last = previousLinks[last - 1];
        }
        if (last == 0) {
            firstLinks[partition] = row + 1;
        } else {
            nextLinks[last - 1] = row + 1;
        }
        previousLinks[row] = last;
        lastLinks[partition] = row + 1;
    }

    @Override
    public void removeRow(int partition, int row) {
        if (firstLinks[partition] != row + 1) {
            return;
        }
        int next = nextLinks[row];
        firstLinks[partition] = next;
        if (next == 0) {
            lastLinks[partition] = 0;
        } else {
            previousLinks[next - 1] = 0;
        }
    }

    @Override
    public int appendResult(int partition, ColumnBuilder result) {
        int row = firstLinks[partition] - 1;
        if (row < 0) {
            result.appendNull();
        } else if (rows.getColumn(argument) instanceof Column.Doubles doubles && Double.isNaN(doubles.values()[row])) {
            // NaNs compare as equal, so the input order would otherwise select the payload.
            result.appendDouble(Double.NaN);
        } else {
            result.appendRow(rows.getColumn(argument), row);
        }
        return 0;
    }

    @Override
    public long estimateBytes() {
        return 2L * Integer.BYTES * (firstLinks.length + nextLinks.length);
    }
}
