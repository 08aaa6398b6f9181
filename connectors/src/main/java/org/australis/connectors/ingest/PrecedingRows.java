package org.australis.connectors.ingest;

import org.australis.core.time.Timestamps;

/** Finds, from what an input has after some position, a time after every row that its producer may have written before it. */
final class PrecedingRows {
    private final long maxDisorderNanos;
    private long firstBlockEnd = Timestamps.END;
    private boolean hasRow;
    private long end;

    /** {@code maxDisorderNanos} is {@code Timestamps.END} if unlimited. {@code end} is END unless an earlier run has found one. */
    PrecedingRows(long maxDisorderNanos, long end, boolean hasRow) {
        this.maxDisorderNanos = maxDisorderNanos;
        this.end = end;
        this.hasRow = hasRow;
    }

    /** Returns END while none is known. */
    long getEnd() {
        return end;
    }

    boolean hasRow() {
        return hasRow;
    }

    boolean hasMarker() {
        return firstBlockEnd != Timestamps.END;
    }

    void addRow(long time) {
        if (!hasRow && maxDisorderNanos != Timestamps.END) {
            end = Math.min(end, Timestamps.add(time + 1, maxDisorderNanos));
        }
        hasRow = true;
    }

    /**
     * Rows of the next block may precede a marker, so only a marker after the first block bounds the unread rows.
     * {@code reachedTime} is that of the latest row or boundary before the marker.
     */
    void addMarker(long boundary, long reachedTime) {
        if (!hasMarker()) {
            firstBlockEnd = Math.max(boundary, reachedTime);
        } else if (boundary > firstBlockEnd) {
            end = Math.min(end, boundary);
        }
    }

    /** Adds a boundary after the first row. Unless rows advance it, it is a marker. */
    void addBoundary(long boundary) {
        if (maxDisorderNanos == Timestamps.END) {
            addMarker(boundary, boundary);
        }
    }

    /** Everything that had arrived at {@code clockTime} has been read. */
    void addClockTime(long clockTime) {
        end = Math.min(end, clockTime);
    }
}
