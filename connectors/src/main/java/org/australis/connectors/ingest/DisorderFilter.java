package org.australis.connectors.ingest;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;

/**
 * Tracks the boundary of unbounded input, and rejects the rows behind it. Apart from {@link #advanceBoundary} and the clock skew, the outcome
 * depends on the input alone, so a repeated ingest sends the same rows.
 */
public final class DisorderFilter {
    /** The times that a later run needs to continue the input. {@code earliestTime} is that of the earliest accepted row. */
    record State(long earliestTime, long latestTime, long boundary, long precedingRowsEnd) {
        static final State INITIAL =
                new State(Timestamps.END, Timestamps.BEGINNING, Timestamps.BEGINNING, Timestamps.END);
    }

    private final String timeColumn;
    private final long maxDisorderNanos;

    private final long maxLagNanos;
    private final ChunkFilter chunkFilter;
    private final MarkerTracker markers;
    private long firstMarkerTime = Timestamps.END;
    private long firstBlockEnd = Timestamps.END;
    private long earliestTime = Timestamps.END;
    private long latestTime = Timestamps.BEGINNING;
    private long declaredBoundary = Timestamps.BEGINNING;
    private String boundaryOrigin = "";
    private long precedingRowsEnd = Timestamps.END;

    /** {@code maxDisorderNanos} is {@code Timestamps.END} if rows do not advance the boundary. */
    DisorderFilter(
            TableDefinition table, long maxDisorderNanos, long maxLagNanos, int senderCount, ChunkFilter chunkFilter) {
        this.maxLagNanos = maxLagNanos;
        this.chunkFilter = chunkFilter;
        timeColumn = table.schema().getField(table.timeColumn()).name();
        this.maxDisorderNanos = maxDisorderNanos;
        markers = new MarkerTracker(senderCount);
    }

    /** Returns the time before which no more rows are accepted. */
    public long getBoundary() {
        return Math.max(declaredBoundary, Timestamps.subtract(latestTime, maxDisorderNanos));
    }

    public long getLatestTime() {
        return latestTime;
    }

    /** Returns a time after every row that the producer may have written before this input began, or END while none is known. */
    public long getPrecedingRowsEnd() {
        return precedingRowsEnd;
    }

    /** Returns the boundary that the producer had reached when this input began, at most; or END. */
    public long getStartBoundary() {
        return Math.min(firstMarkerTime, precedingRowsEnd);
    }

    /** Continues where another filter had this latest time. */
    public void restoreLatestTime(long time) {
        latestTime = time;
    }

    /** {@code origin} tells the user of a late row what has set the boundary. */
    public void advanceBoundary(long boundary, String origin) {
        if (boundary > declaredBoundary) {
            declaredBoundary = boundary;
            boundaryOrigin = origin;
        }
    }

    /** {@code boundary} is a reading of the clock minus {@code --max-lag}. */
    public void advanceClockBoundary(long boundary) {
        advanceBoundary(boundary, "--max-lag");
        precedingRowsEnd = Math.min(precedingRowsEnd, Timestamps.add(boundary, maxLagNanos));
    }

    State getState() {
        return new State(earliestTime, latestTime, getBoundary(), precedingRowsEnd);
    }

    void restoreState(State state) {
        earliestTime = state.earliestTime();
        latestTime = state.latestTime();
        precedingRowsEnd = state.precedingRowsEnd();
        advanceBoundary(state.boundary(), "an earlier run");
        if (!state.equals(State.INITIAL)) {
            markers.assumeMissedMarkers();
        }
    }

    /** Rows of the next block may precede a marker, so only a marker after the first block bounds the unread rows. */
    private void applyMarker(long time, RowChunk chunk) {
        long boundary = time == RowChunk.AFTER_LATEST_ROW ? Timestamps.add(latestTime, 1) : time;
        if (firstBlockEnd == Timestamps.END) {
            firstBlockEnd = Math.max(Math.max(boundary, getBoundary()), latestTime);
            boolean isTimed = chunk.getMarker().isPresent() && !chunk.isUntimedMarker();
            firstMarkerTime = isTimed && declaredBoundary == Timestamps.BEGINNING ? time : Timestamps.END;
        } else if (boundary > firstBlockEnd) {
            precedingRowsEnd = Math.min(precedingRowsEnd, boundary);
        }
        advanceBoundary(boundary, "a marker");
    }

    /** Returns the accepted rows of a chunk, and passes on its bad and late rows in line order. */
    public Batch filterRows(RowChunk readChunk, Consumer<Rejection> rejectionConsumer) {
        RowChunk chunk = chunkFilter.filterChunk(readChunk);
        markers.addChunk(chunk).ifPresent(time -> applyMarker(time, chunk));
        Batch rows = chunk.getRows();
        List<Rejection> rejections = new ArrayList<>(chunk.getRejections());
        int[] acceptedRows = new int[rows.rowCount()];
        int acceptedCount = 0;
        for (int row = 0; row < rows.rowCount(); row++) {
            long time = rows.times()[row];
            boolean isTimely = time >= getBoundary();
            Rejection conflict = isTimely ? chunkFilter.findStreamConflict(chunk, row) : null;
            if (conflict != null) {
                rejections.add(conflict);
            } else if (isTimely) {
                acceptedRows[acceptedCount++] = row;
                if (latestTime == Timestamps.BEGINNING && maxDisorderNanos != Timestamps.END) {
                    precedingRowsEnd = Math.min(precedingRowsEnd, Timestamps.add(time + 1, maxDisorderNanos));
                }
                earliestTime = Math.min(earliestTime, time);
                latestTime = Math.max(latestTime, time);
            } else {
                rejections.add(chunk.createRejection(row, timeColumn, describeLateRow(time)));
            }
        }
        rejections.stream().sorted(Comparator.comparingLong(Rejection::line)).forEach(rejectionConsumer);
        return acceptedCount == rows.rowCount() ? rows : rows.gather(acceptedRows, acceptedCount);
    }

    static String describeBoundaryViolation(long time, long boundary, String origin) {
        return "the row is late: " + Timestamps.format(time) + " is before the boundary " + Timestamps.format(boundary)
                + ", which " + origin + " has set";
    }

    private String describeLateRow(long time) {
        return time < declaredBoundary
                ? describeBoundaryViolation(time, declaredBoundary, boundaryOrigin)
                : "the row is late: " + Timestamps.format(time) + " follows a row at " + Timestamps.format(latestTime)
                        + ", but --max-disorder is "
                        + Durations.formatDuration(maxDisorderNanos)
                        + "; for input in blocks, raise it to the block length or use --marker";
    }
}
