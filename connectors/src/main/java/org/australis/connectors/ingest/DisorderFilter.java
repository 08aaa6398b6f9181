package org.australis.connectors.ingest;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.jspecify.annotations.Nullable;

/**
 * Decides how far the boundary of live input may advance, and rejects the rows behind it. Each file, pipe, socket and partition has
 * one. Unless the clock or a second connection takes part, the outcome depends on the input alone, so a repeated ingest sends the same rows.
 */
public final class DisorderFilter {
    /**
     * The times that a later run needs to continue the input.
     *
     * @param earliestTime that of the earliest accepted row
     * @param lostSpans omitted if empty, as it is by earlier releases
     */
    record State(
            long earliestTime,
            long latestTime,
            long boundary,
            long precedingRowsEnd,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            List<Span> lostSpans) {
        static final State INITIAL =
                new State(Timestamps.END, Timestamps.BEGINNING, Timestamps.BEGINNING, Timestamps.END, List.of());
    }

    /** How far a row may be ahead of both the clock and the earlier rows, and still advance the boundary by itself. */
    private static final long CLOCK_TOLERANCE_NANOS = Timestamps.SECOND;

    private final String timeColumn;
    private final long maxDisorderNanos;
    /** How far an unread row may be after the row that follows it. */
    private long gapDisorderNanos;

    private final long maxLagNanos;
    private final ChunkFilter chunkFilter;
    private final int senderCount;
    private final MarkerTracker markers;
    final RowProgress progress;
    private LostSpans losses;
    private long firstMarkerTime = Timestamps.END;

    private long earliestTime = Timestamps.END;
    private long latestTime = Timestamps.BEGINNING;
    private long declaredBoundary = Timestamps.BEGINNING;
    /** A marker that may have been beyond {@code max_clock_skew} when it arrived. The next ordinary marker or row confirms it or, with an earlier time, discounts it. */
    private @Nullable RowChunk suspectMarker;

    private String boundaryOrigin = "";
    private PrecedingRows precedingRows;
    private long firstSendTime = Timestamps.BEGINNING;

    /** {@code maxDisorderNanos} is {@code Timestamps.END} if rows do not advance the boundary. */
    DisorderFilter(
            TableDefinition table, long maxDisorderNanos, long maxLagNanos, int senderCount, ChunkFilter chunkFilter) {
        this.maxLagNanos = maxLagNanos;
        this.chunkFilter = chunkFilter;
        timeColumn = table.schema().getField(table.timeColumn()).name();
        this.maxDisorderNanos = maxDisorderNanos;
        gapDisorderNanos = maxDisorderNanos;
        this.senderCount = senderCount;
        markers = new MarkerTracker(senderCount);
        progress = new RowProgress(senderCount);
        losses = new LostSpans(maxDisorderNanos);
        precedingRows = new PrecedingRows(maxDisorderNanos, Timestamps.END, false);
    }

    /** Returns the time before which no more rows are accepted. */
    public long getBoundary() {
        return Math.max(declaredBoundary, Timestamps.subtract(progress.getConfirmedTime(), maxDisorderNanos));
    }

    /** Returns the boundary that the rows would set if every other connection were idle. */
    long computeIdleBoundary() {
        return Timestamps.subtract(progress.getLatestTime(), maxDisorderNanos);
    }

    public long getLatestTime() {
        return latestTime;
    }

    /** Returns a time after every row that the producer may have written before this input began, or END while none is known. */
    public long getPrecedingRowsEnd() {
        return precedingRows.getEnd();
    }

    /** Returns the boundary that the producer had reached when this input began, at most; or END. */
    public long getStartBoundary() {
        return Math.min(firstMarkerTime, precedingRows.getEnd());
    }

    /** Continues where another filter had these times. */
    public void restoreTimes(long storedLatestTime, long boundary) {
        restoreState(new State(Timestamps.END, storedLatestTime, boundary, Timestamps.END, List.of()), List.of());
        precedingRows = new PrecedingRows(gapDisorderNanos, Timestamps.END, storedLatestTime != Timestamps.BEGINNING);
    }

    /** Makes no row advance the boundary, for input that merges several backlogs. A gap ends {@code backlogNanos} later. Call it first. */
    public void deferRows(long backlogNanos) {
        gapDisorderNanos = Timestamps.add(maxDisorderNanos, backlogNanos);
        losses = new LostSpans(gapDisorderNanos);
        precedingRows = new PrecedingRows(gapDisorderNanos, Timestamps.END, false);
        progress.deferRows();
    }

    /** Records when a producer has sent the first row. If that belongs to a backlog, the rows before the input may be as late as {@code time}. */
    public void recordSendTime(long time) {
        firstSendTime = time;
    }

    public boolean defersRows() {
        return progress.defersRows();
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
        long clockTime = Timestamps.add(boundary, maxLagNanos);
        precedingRows.addClockTime(clockTime);
        losses.addClockTime(clockTime, getBoundary());
        advanceBoundary(boundary, "--max-lag");
    }

    /** Declares that all later input was written after the rows of the last loss. */
    public void endLoss() {
        losses.endLoss();
    }

    public List<Span> listLostSpans() {
        return losses.listSpans();
    }

    State getState() {
        return new State(earliestTime, latestTime, getBoundary(), precedingRows.getEnd(), losses.listSpans());
    }

    /** The latest row has not advanced the boundary if it was suspect or ahead of another connection, and it does not now. */
    void restoreState(State state, Collection<Long> openConnections) {
        earliestTime = state.earliestTime();
        latestTime = state.latestTime();
        // Without an end, every row so far may have been late.
        boolean hasBoundingRow = latestTime != Timestamps.BEGINNING && state.precedingRowsEnd() != Timestamps.END;
        precedingRows = new PrecedingRows(gapDisorderNanos, state.precedingRowsEnd(), hasBoundingRow);
        long confirmedTime =
                maxDisorderNanos == Timestamps.END ? latestTime : Timestamps.add(state.boundary(), maxDisorderNanos);
        progress.restoreTime(Math.min(latestTime, confirmedTime), openConnections);
        losses.restoreSpans(state.lostSpans());
        advanceBoundary(state.boundary(), "an earlier run");
        if (!state.equals(State.INITIAL)) {
            markers.assumeMissedMarkers();
        }
    }

    /** Returns whether a row or marker advances no boundary yet, since it may have been ahead of the clock when it arrived. */
    public boolean hasSuspects() {
        return suspectMarker != null || progress.hasSuspectRow();
    }

    /** Counts the suspect rows and the suspect marker that nothing has discounted, unless they are after {@code clockTime}. */
    public void acceptSuspects(long clockTime) {
        progress.acceptSuspectRows(clockTime);
        acceptSuspectMarker(clockTime);
    }

    private void acceptSuspectMarker(long reachedTime) {
        if (suspectMarker != null && suspectMarker.getTime(0) <= reachedTime) {
            applyMarker(suspectMarker.getTime(0), suspectMarker);
        }
    }

    private void offerMarker(long time, RowChunk chunk, LongUnaryOperator arrivalTimes) {
        // Markers alone may have advanced the boundary far beyond the latest row.
        if (chunk.getMarker().equals(OptionalLong.of(time))
                && !chunk.isUntimedMarker()
                && time > chunkFilter.computeTimeLimit(declaredBoundary)
                && isSuspect(chunk, 0, arrivalTimes)) {
            suspectMarker = chunk;
        } else {
            acceptSuspectMarker(time);
            applyMarker(time, chunk);
        }
    }

    private void applyMarker(long time, RowChunk chunk) {
        suspectMarker = null;
        if (time == RowChunk.AFTER_LATEST_ROW) {
            progress.acceptSuspectRows(Timestamps.END);
        }
        long boundary = time == RowChunk.AFTER_LATEST_ROW ? Timestamps.add(progress.getLatestTime(), 1) : time;
        if (!precedingRows.hasMarker()) {
            boolean isTimed = chunk.getMarker().isPresent() && !chunk.isUntimedMarker();
            firstMarkerTime = isTimed && declaredBoundary == Timestamps.BEGINNING ? time : Timestamps.END;
        }
        precedingRows.addMarker(boundary, Math.max(getBoundary(), latestTime));
        losses.addMarker(boundary, latestTime, getBoundary());
        advanceBoundary(boundary, "a marker");
    }

    /** A row that is read late passes the check of the clock, although it would not have on arrival. */
    private boolean isSuspect(RowChunk chunk, int row, LongUnaryOperator arrivalTimes) {
        long time = chunk.getTime(row);
        if (time < chunkFilter.computeTimeLimit(progress.getLatestTime())) {
            return false;
        }
        long arrivalTime = Math.max(progress.getLatestTime(), arrivalTimes.applyAsLong(chunk.getLineNumber(row)));
        return arrivalTime != Timestamps.BEGINNING && time >= chunkFilter.computeTimeLimit(arrivalTime);
    }

    /** One such row would make the rows of the present late, and have their span committed as empty. A table with an unlimited skew has no relation to the clock. */
    private boolean isAheadOfClock(RowChunk chunk, int row, LongUnaryOperator arrivalTimes) {
        long time = chunk.getTime(row) - CLOCK_TOLERANCE_NANOS;
        if (time <= progress.getLatestTime()
                || maxDisorderNanos == Timestamps.END
                || chunkFilter.computeTimeLimit(time) == Timestamps.END) {
            return false;
        }
        long arrivalTime = arrivalTimes.applyAsLong(chunk.getLineNumber(row));
        return arrivalTime != Timestamps.BEGINNING && time > arrivalTime;
    }

    /**
     * Returns the accepted rows of a chunk, and passes on its bad and late rows in line order.
     *
     * @param arrivalTimes gives, for a line number, a time by which that line had not arrived; or END if that does not matter
     */
    public Batch filterRows(RowChunk readChunk, LongUnaryOperator arrivalTimes, Consumer<Rejection> rejectionConsumer) {
        RowChunk chunk = chunkFilter.filterChunk(readChunk);
        if (chunk.isLoss()) {
            losses.beginLoss(getBoundary());
            // Other connections and queued datagrams may have rows that were written before the lost ones.
            if (senderCount == 1 && chunk.getConnection() != RowChunk.NO_CONNECTION) {
                losses.endLoss();
            }
        }
        progress.beginChunk(chunk.getConnection());
        markers.addChunk(chunk).ifPresent(time -> offerMarker(time, chunk, arrivalTimes));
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
                if (!precedingRows.hasRow() && !chunkFilter.mayBeLate(chunk, row)) {
                    precedingRows.addRow(Math.max(time, firstSendTime));
                }
                losses.addRow(time, getBoundary());
                boolean isSuspect = isSuspect(chunk, row, arrivalTimes);
                if (!isSuspect && isAheadOfClock(chunk, row, arrivalTimes)) {
                    progress.addRowAheadOfClock(time, Math.max(maxDisorderNanos, CLOCK_TOLERANCE_NANOS));
                } else {
                    progress.addRow(time, isSuspect);
                }
                if (!isSuspect) {
                    acceptSuspectMarker(time);
                    suspectMarker = null;
                }
                earliestTime = Math.min(earliestTime, time);
                latestTime = Math.max(latestTime, time);
            } else {
                rejections.add(chunk.createRejection(row, timeColumn, describeLateRow(time)));
            }
        }
        progress.endChunk(chunk.endsConnection());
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
                : "the row is late: " + Timestamps.format(time) + " follows a row at "
                        + Timestamps.format(progress.getConfirmedTime())
                        + ", but --max-disorder is "
                        + Durations.formatDuration(maxDisorderNanos)
                        + "; for input in blocks, raise it to the block length or use --marker";
    }
}
