package org.australis.dataflow.input;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.wire.EncodedRows;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;
import org.australis.ingest.store.StepPlanner;
import org.jspecify.annotations.Nullable;

/** Finds the end of one read from the sizes of the buffered blocks. Reads that start at different times soon end at the same ones. */
final class StepSizer {
    /** A wider row counts as several, so that a step's memory is bounded too. */
    static final int BYTES_PER_ROW = 48;

    /** From this size on, equal batches for all lanes are worth more than longer steps. */
    private static final int DENSE_CELL_ROW_COUNT = 4096;

    /** A step may have this many times {@link #maxRowCount} in order to reach the end of a cell. */
    private static final int MAX_CELL_FACTOR = 8;

    private final long from;
    private final int maxRowCount;
    private final TimeGrid grid;
    private final long cellEnd;
    private final boolean endsAtCell;
    private final List<LogEntry.Segment> extents = new ArrayList<>();

    /** Of the blocks of one partition that have no rows before {@link #from}, up to the first that exceeds the step. */
    private long passedRowCount;

    private long passedEnd;
    private @Nullable StreamSpan lastSpan;

    /** Dense input is read in the cells of {@code grid}, or without {@code endsAtCell} in several at once. */
    StepSizer(long from, int maxRowCount, TimeGrid grid, boolean endsAtCell) {
        this.endsAtCell = endsAtCell;
        this.grid = grid;
        cellEnd = grid.roundDown(Timestamps.add(from, grid.width()));
        this.from = from;
        this.maxRowCount = maxRowCount;
    }

    /** Adds the blocks of one partition, and returns a time in {@code span} that the read cannot exceed. */
    long addBlocks(InputBuffer buffer, StreamSpan span, BlockFilter filter) {
        passedRowCount = 0;
        passedEnd = from;
        lastSpan = null;
        return buffer.visitBlocks(span, filter, this::tryAddBlock);
    }

    /** {@code limit} must not exceed any result of {@link #addBlocks}. */
    long findStepEnd(long limit) {
        extents.removeIf(extent -> !extent.mayHaveRowsIn(from, limit));
        long end = StepPlanner.findStepEnd(extents, from, limit, maxRowCount);
        if (end < Math.min(limit, cellEnd) && maxRowCount >= DENSE_CELL_ROW_COUNT) {
            return StepPlanner.findStepEnd(extents, from, Math.min(limit, cellEnd), MAX_CELL_FACTOR * maxRowCount);
        }
        double cellCount = ((double) end - (double) from) / (double) grid.width();
        return endsAtCell
                        && cellCount > 1
                        && StepPlanner.estimateRowCount(extents, from, end) >= cellCount * DENSE_CELL_ROW_COUNT
                ? cellEnd
                : end;
    }

    private boolean tryAddBlock(RowBlock block) {
        StreamSpan span = block.getSpan();
        if (passedRowCount > maxRowCount && span.from() >= Math.max(passedEnd, cellEnd)) {
            return false;
        }
        // Several members may have sent a span, which counts once.
        long start = lastSpan != null && StreamSet.isSubset(span.streams(), lastSpan.streams())
                ? Math.max(span.from(), lastSpan.to())
                : span.from();
        if (start >= block.getRows().rowsEnd()) {
            return true;
        }
        lastSpan = span;
        EncodedRows rows = block.getRows();
        int weight = (int) (Math.max(rows.rowCount(), rows.decodedBytes() / BYTES_PER_ROW)
                * rows.estimateRowCount(start, span.to())
                / rows.rowCount());
        extents.add(new LogEntry.Segment(
                span.streams(),
                span.from(),
                span.to(),
                false,
                weight,
                Math.max(start, rows.firstRowTime()),
                rows.rowsEnd(),
                0));
        if (passedRowCount <= maxRowCount && rows.firstRowTime() >= from) {
            passedRowCount += weight;
            passedEnd = Math.max(passedEnd, rows.rowsEnd());
        }
        return true;
    }
}
