package org.australis.connectors.ingest;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** The spans in which an input may lack rows, because its agent has seen that some were lost on their way. */
final class LostSpans {
    /** Each cursor stores them. Beyond this count, the two oldest become one. */
    private static final int MAX_SPAN_COUNT = 16;

    private final long maxDisorderNanos;

    /** In order. The last one reaches END until later input has bounded the lost rows. */
    private List<Span> spans = List.of();

    /** Null unless the last span is open and no unread row precedes a lost one. */
    private @Nullable PrecedingRows lostRows;

    LostSpans(long maxDisorderNanos) {
        this.maxDisorderNanos = maxDisorderNanos;
    }

    List<Span> listSpans() {
        return spans;
    }

    void restoreSpans(List<Span> storedSpans) {
        spans = storedSpans;
    }

    /** Records that rows from {@code boundary} on are being lost, until {@link #endLoss}. */
    void beginLoss(long boundary) {
        lostRows = null;
        List<Span> newSpans = new ArrayList<>(spans);
        boolean continuesLast = !spans.isEmpty() && spans.getLast().to() >= boundary;
        newSpans.add(new Span(continuesLast ? newSpans.removeLast().from() : boundary, Timestamps.END));
        if (newSpans.size() > MAX_SPAN_COUNT) {
            long from = newSpans.removeFirst().from();
            newSpans.set(0, new Span(from, newSpans.getFirst().to()));
        }
        spans = List.copyOf(newSpans);
    }

    /** Records that all later input was written after the lost rows. */
    void endLoss() {
        if (lostRows == null && !spans.isEmpty() && spans.getLast().to() == Timestamps.END) {
            lostRows = new PrecedingRows(maxDisorderNanos, Timestamps.END, false);
        }
    }

    /** Adds a later row. This and the next two methods get the input's {@code boundary} before it advances. */
    void addRow(long time, long boundary) {
        if (lostRows != null && time >= spans.getLast().from()) {
            lostRows.addRow(time);
            closeSpan(boundary);
        }
    }

    void addMarker(long time, long latestTime, long boundary) {
        if (lostRows != null && time >= spans.getLast().from()) {
            lostRows.addMarker(time, Math.max(latestTime, boundary));
            closeSpan(boundary);
        }
    }

    void addClockTime(long time, long boundary) {
        if (lostRows != null && time > spans.getLast().from()) {
            lostRows.addClockTime(time);
            closeSpan(boundary);
        }
    }

    /** Ends the last span if the lost rows are bounded. The span before {@code boundary} may already be a gap. */
    private void closeSpan(long boundary) {
        if (lostRows != null && lostRows.getEnd() != Timestamps.END) {
            List<Span> newSpans = new ArrayList<>(spans);
            newSpans.add(new Span(newSpans.removeLast().from(), Math.max(lostRows.getEnd(), boundary + 1)));
            spans = List.copyOf(newSpans);
            lostRows = null;
        }
    }
}
