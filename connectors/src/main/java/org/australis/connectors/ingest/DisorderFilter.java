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
    /** The origin of a boundary that follows the clock. */
    public static final String CLOCK_ORIGIN = "--max-lag";

    private final String timeColumn;
    private final long maxDisorderNanos;

    private final ChunkFilter chunkFilter;
    private final MarkerTracker markers;
    private long latestTime = Timestamps.BEGINNING;
    private long declaredBoundary = Timestamps.BEGINNING;
    private String boundaryOrigin = "";
    private long precedingRowsEnd = Timestamps.END;

    /** {@code maxDisorderNanos} is {@code Timestamps.END} if rows do not advance the boundary. */
    DisorderFilter(TableDefinition table, long maxDisorderNanos, int senderCount, ChunkFilter chunkFilter) {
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

    /** Returns a time after the rows that preceded this input, as its first row or boundary implies, or END. */
    public long getPrecedingRowsEnd() {
        return precedingRowsEnd;
    }

    /** Continues where another filter had this latest time. */
    public void restoreLatestTime(long time) {
        latestTime = time;
    }

    /** {@code origin} tells the user of a late row what has set the boundary. */
    public void advanceBoundary(long boundary, String origin) {
        if (boundary > declaredBoundary) {
            declaredBoundary = boundary;
            precedingRowsEnd = Math.min(precedingRowsEnd, boundary);
            boundaryOrigin = origin;
        }
    }

    /** Returns the accepted rows of a chunk, and passes on its bad and late rows in line order. */
    public Batch filterRows(RowChunk readChunk, Consumer<Rejection> rejectionConsumer) {
        RowChunk chunk = chunkFilter.filterChunk(readChunk);
        markers.addChunk(chunk)
                .ifPresent(time -> advanceBoundary(
                        time == RowChunk.AFTER_LATEST_ROW ? Timestamps.add(latestTime, 1) : time, "a marker"));
        Batch rows = chunk.getRows();
        List<Rejection> rejections = new ArrayList<>(chunk.getRejections());
        List<Rejection> clockRejections = new ArrayList<>();
        int[] acceptedRows = new int[rows.rowCount()];
        int acceptedCount = 0;
        for (int row = 0; row < rows.rowCount(); row++) {
            long time = rows.times()[row];
            boolean isTimely = time >= getBoundary();
            Rejection conflict = isTimely ? chunkFilter.findStreamConflict(chunk, row) : null;
            if (conflict != null) {
                rejections.add(conflict);
                clockRejections.add(conflict);
            } else if (isTimely) {
                acceptedRows[acceptedCount++] = row;
                if (latestTime == Timestamps.BEGINNING && maxDisorderNanos != Timestamps.END) {
                    precedingRowsEnd = Math.min(precedingRowsEnd, Timestamps.add(time + 1, maxDisorderNanos));
                }
                latestTime = Math.max(latestTime, time);
            } else {
                rejections.add(chunk.createRejection(row, timeColumn, describeLateRow(time)));
                if (time < declaredBoundary && boundaryOrigin.equals(CLOCK_ORIGIN)) {
                    clockRejections.add(rejections.getLast());
                }
            }
        }
        chunkFilter.storeClockRejections(chunk, clockRejections);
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
