package org.australis.ingest.store;

import org.australis.core.time.SpanSet;
import org.australis.ingest.state.Coverage;
import org.australis.ingest.state.StreamRuns;

/** What a member has received of a stream, as logged segments, offers and signs of life. */
final class ReceivedInput implements StreamRuns.Value<ReceivedInput> {
    Coverage coverage;

    /** Unlike those of the log, they outlast a truncation that keeps their segments as offers. */
    final SpanSet abandonedSpans = new SpanSet();

    long activityExpiryNanos = Long.MIN_VALUE;
    long holeProgressNanos;

    /** It copies {@code coverage} and {@code abandonedSpans}. */
    ReceivedInput(Coverage coverage, SpanSet abandonedSpans, long holeProgressNanos) {
        this.coverage = coverage.createCopy();
        abandonedSpans.toList().forEach(span -> this.abandonedSpans.add(span.from(), span.to()));
        this.holeProgressNanos = holeProgressNanos;
    }

    void addSpan(long from, long to, boolean isAbandoned, long nowNanos) {
        if (!hasHole() || from <= coverage.getFrontier()) {
            holeProgressNanos = nowNanos;
        }
        coverage.add(from, to);
        if (isAbandoned) {
            abandonedSpans.add(from, to);
        }
    }

    /** Forgets the spans that {@code logged} lacks. The last boundary stays. */
    void retainSpans(Coverage logged) {
        long lastBoundary = coverage.getLastBoundary();
        coverage = logged.createCopy();
        coverage.add(lastBoundary, lastBoundary);
    }

    boolean hasHole() {
        return coverage.getFrontier() < coverage.getLastBoundary();
    }

    @Override
    public ReceivedInput createCopy() {
        ReceivedInput copy = new ReceivedInput(coverage, abandonedSpans, holeProgressNanos);
        copy.activityExpiryNanos = activityExpiryNanos;
        return copy;
    }

    @Override
    public boolean hasEqualState(ReceivedInput other) {
        return activityExpiryNanos == other.activityExpiryNanos
                && holeProgressNanos == other.holeProgressNanos
                && coverage.hasEqualState(other.coverage)
                && abandonedSpans.toList().equals(other.abandonedSpans.toList());
    }
}
