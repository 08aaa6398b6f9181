package org.australis.ingest.state;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;

/** The spans of one stream that are present. Segments that arrive in order take constant time and allocate nothing. */
public final class Coverage {
    private final long start;
    private final SpanSet spansBeyondFrontier = new SpanSet();
    private long frontier;
    private long lastBoundary;

    /** Everything before {@code start} counts as present. */
    public Coverage(long start) {
        this.start = start;
        frontier = start;
        lastBoundary = start;
    }

    public Coverage createCopy() {
        Coverage copy = new Coverage(start);
        listSpans().forEach(span -> copy.add(span.from(), span.to()));
        copy.lastBoundary = lastBoundary;
        return copy;
    }

    public boolean hasEqualState(Coverage other) {
        return start == other.start
                && frontier == other.frontier
                && lastBoundary == other.lastBoundary
                && spansBeyondFrontier.toList().equals(other.spansBeyondFrontier.toList());
    }

    /** Returns the end of the contiguous prefix. */
    public long getFrontier() {
        return frontier;
    }

    /** Returns the end of the last span. */
    public long getLastBoundary() {
        return lastBoundary;
    }

    public void add(long from, long to) {
        lastBoundary = Math.max(lastBoundary, to);
        if (from > frontier) {
            spansBeyondFrontier.add(from, to);
        } else if (to > frontier && spansBeyondFrontier.isEmpty()) {
            frontier = to;
        } else if (to > frontier) {
            frontier = spansBeyondFrontier.findContiguousEnd(to);
            spansBeyondFrontier.remove(Timestamps.BEGINNING, frontier);
        }
    }

    public boolean contains(long from, long to) {
        return to <= frontier || (to <= lastBoundary && spansBeyondFrontier.contains(Math.max(from, frontier), to));
    }

    /** Returns whether some part of {@code [from, to)} has been added. */
    public boolean overlaps(long from, long to) {
        return !intersect(from, to).isEmpty();
    }

    /** Returns the parts of {@code [from, to)} that are absent, in time order. */
    public List<Span> findGaps(long from, long to) {
        long gapStart = Math.max(from, frontier);
        if (gapStart >= to) {
            return List.of();
        }
        return gapStart >= lastBoundary ? List.of(new Span(gapStart, to)) : spansBeyondFrontier.findGaps(gapStart, to);
    }

    /** Returns the parts of {@code [from, to)} that have been added, in time order. */
    public List<Span> intersect(long from, long to) {
        if (from >= lastBoundary) {
            return List.of();
        }
        List<Span> spans = new ArrayList<>();
        if (Math.max(from, start) < Math.min(to, frontier)) {
            spans.add(new Span(Math.max(from, start), Math.min(to, frontier)));
        }
        spans.addAll(spansBeyondFrontier.intersect(from, to));
        return spans;
    }

    public List<Span> listSpans() {
        return intersect(Timestamps.BEGINNING, Timestamps.END);
    }
}
