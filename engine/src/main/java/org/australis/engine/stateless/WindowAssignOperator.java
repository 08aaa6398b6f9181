package org.australis.engine.stateless;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.state.ScratchArrays;
import org.australis.engine.state.TimeBuckets;

/**
 * Executes {@link PlanNode.WindowAssign}. It emits one batch for the latest window of each row, one for the window before
 * that, and so on. These batches share the input's columns unless some row has no such window.
 */
public final class WindowAssignOperator implements StatelessOperator {
    private final PlanNode.WindowAssign node;
    private final long minWindowStart;
    private final boolean isOutputRetained;

    /** Unless {@code isOutputRetained}, an output batch is valid only until its consumer returns. */
    public WindowAssignOperator(PlanNode.WindowAssign node, long queryStart, boolean isOutputRetained) {
        this.isOutputRetained = isOutputRetained;
        this.node = node;
        minWindowStart = node.omitsEarlyWindows() ? queryStart : Timestamps.BEGINNING;
    }

    @Override
    public void accept(int port, Batch batch, Consumer<Batch> output) {
        if (node.slide() == node.size() && emitSingleWindow(batch, output)) {
            return;
        }
        long[] times = batch.getLongs(node.timeColumn());
        long[] starts = alignTimes(times, batch.rowCount(), node.cumulative() ? node.size() : node.slide());
        long[] ends = addDuration(starts, node.size());
        emitWindows(batch, starts, ends, output);
        for (long index = Math.ceilDiv(node.size(), node.slide()); index > 1; index--) {
            starts = node.cumulative() ? starts : addDuration(starts, -node.slide());
            ends = addDuration(ends, -node.slide());
            emitWindows(batch, starts, ends, output);
        }
    }

    /** Emits {@code batch} with constant bounds and returns true if all its rows are in one tumbling window. */
    private boolean emitSingleWindow(Batch batch, Consumer<Batch> output) {
        int rowCount = batch.rowCount();
        long[] times = batch.getLongs(node.timeColumn());
        long start = times[0] - Math.floorMod(times[0], node.size());
        long end = start + node.size();
        if (start < minWindowStart
                || end < start
                || batch.getColumn(node.timeColumn()).nulls() != null
                || !TimeBuckets.containsAll(start, node.size(), times, rowCount)) {
            return false;
        }
        try (ScratchArrays scratch = new ScratchArrays(rowCount, isOutputRetained)) {
            output.accept(appendBounds(batch, scratch.repeatLong(start), scratch.repeatLong(end)));
        }
        return true;
    }

    private static long[] alignTimes(long[] times, int rowCount, long slide) {
        long[] starts = new long[rowCount];
        long start = 0;
        for (int row = 0; row < rowCount; row++) {
            // Consecutive rows are usually in one window, which saves the division.
            if (times[row] < start || times[row] >= start + slide) {
                start = times[row] - Math.floorMod(times[row], slide);
            }
            starts[row] = start;
        }
        return starts;
    }

    private void emitWindows(Batch batch, long[] starts, long[] ends, Consumer<Batch> output) {
        Batch assigned = appendBounds(batch, starts, ends);
        Column.Longs times = (Column.Longs) batch.getColumn(node.timeColumn());
        int count = 0;
        for (int row = 0; row < starts.length; row++) {
            count += isInWindow(times, row, starts[row], ends[row]) ? 1 : 0;
        }
        if (count == starts.length) {
            output.accept(assigned);
        } else if (count > 0) {
            int[] rows = IntStream.range(0, starts.length)
                    .filter(row -> isInWindow(times, row, starts[row], ends[row]))
                    .toArray();
            output.accept(assigned.gather(rows, count));
        }
    }

    private static Batch appendBounds(Batch batch, long[] starts, long[] ends) {
        Column[] columns = Arrays.copyOf(batch.columns(), batch.columns().length + 2);
        columns[columns.length - 2] = new Column.Longs(starts, null);
        columns[columns.length - 1] = new Column.Longs(ends, null);
        return new Batch(batch.rowCount(), batch.times(), columns);
    }

    private boolean isInWindow(Column.Longs times, int row, long start, long end) {
        return start >= minWindowStart && times.values()[row] < end && !times.isNull(row);
    }

    private static long[] addDuration(long[] timestamps, long duration) {
        long[] sums = new long[timestamps.length];
        for (int row = 0; row < sums.length; row++) {
            sums[row] = timestamps[row] + duration;
        }
        return sums;
    }
}
