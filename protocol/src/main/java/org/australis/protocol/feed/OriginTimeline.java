package org.australis.protocol.feed;

import java.util.Map;
import java.util.TreeMap;
import org.australis.core.time.Timestamps;

/**
 * Remembers when each recent boundary was first sent by any source, on the local monotonic clock. A boundary is overdue
 * once its age exceeds a deadline. Because segments carry these origins from stage to stage, the waits of a chain of
 * stages overlap instead of adding up.
 */
public final class OriginTimeline {
    /** The origin of input that starts no deadline. */
    public static final long NO_ORIGIN = Long.MIN_VALUE;

    /** A segment reports its oldest origin, so it spans boundaries whose origins differ by this much at most. */
    private static final long ORIGIN_RESOLUTION_NANOS = 100 * Timestamps.MILLISECOND;

    private static final long HISTORY_NANOS = 3 * Timestamps.SECOND;

    private final long deadlineNanos;
    /** Both boundaries and origins ascend: a boundary that a larger one preceded adds no information. */
    private final TreeMap<Long, Long> originByBoundary = new TreeMap<>();

    private long liveFrom = Timestamps.END;
    private long overdueFrontier = Timestamps.BEGINNING;
    private long lateFrontier = Timestamps.BEGINNING;

    public OriginTimeline(long deadlineNanos) {
        this.deadlineNanos = deadlineNanos;
    }

    /** Records that a source sent the span {@code [from, to)} at {@code originNanos}. */
    public void record(long from, long to, long originNanos) {
        if (originNanos == NO_ORIGIN || to == Timestamps.END) {
            return;
        }
        liveFrom = Math.min(liveFrom, from);
        Map.Entry<Long, Long> next = originByBoundary.ceilingEntry(to);
        if (next != null && next.getValue() <= originNanos) {
            return;
        }
        originByBoundary.put(to, originNanos);
        for (Map.Entry<Long, Long> previous = originByBoundary.lowerEntry(to);
                previous != null && previous.getValue() >= originNanos;
                previous = originByBoundary.lowerEntry(to)) {
            originByBoundary.remove(previous.getKey());
        }
    }

    /** Updates the frontiers that depend on the clock, and forgets old boundaries. */
    public void advanceClock(long nowNanos) {
        overdueFrontier = findLastSentBy(overdueFrontier, nowNanos - deadlineNanos);
        lateFrontier = findLastSentBy(lateFrontier, nowNanos - deadlineNanos / 4);
        while (!originByBoundary.isEmpty()
                && originByBoundary.firstEntry().getValue() < nowNanos - deadlineNanos - HISTORY_NANOS) {
            long boundary = originByBoundary.pollFirstEntry().getKey();
            liveFrom = originByBoundary.isEmpty() ? Timestamps.END : Math.max(liveFrom, boundary);
        }
    }

    /** Returns the largest boundary whose deadline has passed. */
    public long getOverdueFrontier() {
        return overdueFrontier;
    }

    /** Returns whether a boundary beyond {@code stableFrontier} is older than the deadline or, if {@code strict}, a quarter of it. */
    boolean isLate(long stableFrontier, boolean strict) {
        return (strict ? lateFrontier : overdueFrontier) > stableFrontier;
    }

    /** Returns the time before which input is backlog, or {@code Timestamps.END} if no input is recent. */
    public long getLiveFrom() {
        return liveFrom;
    }

    /** Returns the largest boundary that was sent with an origin. */
    public long getLiveFrontier() {
        return originByBoundary.isEmpty() ? overdueFrontier : Math.max(overdueFrontier, originByBoundary.lastKey());
    }

    /** Returns when the first boundary after {@code time} was sent, or {@link #NO_ORIGIN}. */
    public long findOrigin(long time) {
        Map.Entry<Long, Long> next = originByBoundary.higherEntry(time);
        return next == null || time < liveFrom ? NO_ORIGIN : next.getValue();
    }

    /** Returns when the next boundary after {@code time} becomes overdue, or {@code Long.MAX_VALUE} if there is none. */
    public long findNextDeadline(long time) {
        Map.Entry<Long, Long> next = originByBoundary.higherEntry(Math.max(time, overdueFrontier));
        return next == null ? Long.MAX_VALUE : next.getValue() + deadlineNanos;
    }

    /** Returns the largest end of a span that begins at {@code from} and has one origin. */
    public long findSpanEnd(long from) {
        long origin = findOrigin(from);
        if (origin == NO_ORIGIN) {
            return from < liveFrom ? liveFrom : Timestamps.END;
        }
        return findLastSentBy(from, origin + ORIGIN_RESOLUTION_NANOS);
    }

    private long findLastSentBy(long after, long originNanos) {
        long boundary = after;
        for (Map.Entry<Long, Long> next = originByBoundary.higherEntry(after);
                next != null && next.getValue() <= originNanos;
                next = originByBoundary.higherEntry(boundary)) {
            boundary = next.getKey();
        }
        return boundary;
    }
}
