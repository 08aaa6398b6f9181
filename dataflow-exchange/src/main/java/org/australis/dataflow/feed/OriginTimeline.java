package org.australis.dataflow.feed;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.australis.core.time.Timestamps;

/**
 * Remembers when each recent boundary was first sent by any source, on the local monotonic clock. A boundary is overdue
 * once its age exceeds a deadline. Because segments carry these origins from stage to stage, the waits of a chain of
 * stages overlap instead of adding up.
 */
public final class OriginTimeline {
    /** The origin of input that starts no deadline. */
    public static final long NO_ORIGIN = Long.MIN_VALUE;

    /** A segment reports its oldest origin, so a recent one spans boundaries whose origins differ by this much at most. */
    private static final long ORIGIN_RESOLUTION_NANOS = 100 * Timestamps.MILLISECOND;

    private static final long HISTORY_NANOS = 4 * Timestamps.SECOND;

    private final long deadlineNanos;
    /** Both boundaries and origins ascend: a boundary that a larger one preceded adds no information. */
    private final LongArrayList boundaries = new LongArrayList();

    private final LongArrayList origins = new LongArrayList();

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
        int end = findIndexAfter(to - 1);
        if (end < origins.size() && origins.getLong(end) <= originNanos) {
            return;
        }
        int start = end;
        while (start > 0 && origins.getLong(start - 1) >= originNanos) {
            start--;
        }
        removeEntries(start, end < boundaries.size() && boundaries.getLong(end) == to ? end + 1 : end);
        boundaries.add(start, to);
        origins.add(start, originNanos);
    }

    /** Updates the frontiers that depend on the clock, and forgets old boundaries. */
    public void advanceClock(long nowNanos) {
        overdueFrontier = findLastSentBy(overdueFrontier, nowNanos - deadlineNanos);
        lateFrontier = findLastSentBy(lateFrontier, nowNanos - deadlineNanos / 4);
        int expiredCount = countSentBy(nowNanos - deadlineNanos - HISTORY_NANOS);
        if (expiredCount > 0) {
            liveFrom = expiredCount == origins.size()
                    ? Timestamps.END
                    : Math.max(liveFrom, boundaries.getLong(expiredCount - 1));
            removeEntries(0, expiredCount);
        }
    }

    public long getDeadlineNanos() {
        return deadlineNanos;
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
        return findLastSentBy(overdueFrontier, Long.MAX_VALUE);
    }

    /** Returns when the first boundary after {@code time} was sent, or {@link #NO_ORIGIN}. */
    public long findOrigin(long time) {
        int index = findIndexAfter(time);
        return index == origins.size() || time < liveFrom ? NO_ORIGIN : origins.getLong(index);
    }

    /** Returns when the next boundary after {@code time} becomes overdue, or {@code Long.MAX_VALUE} if there is none. */
    public long findNextDeadline(long time) {
        int index = findIndexAfter(Math.max(time, overdueFrontier));
        return index == origins.size() ? Long.MAX_VALUE : origins.getLong(index) + deadlineNanos;
    }

    /**
     * Returns the largest end of a span that begins at {@code from} and has one origin. Older input forms longer spans, so a
     * lane that is late takes fewer steps and sends fewer messages.
     */
    public long findSpanEnd(long from, long nowNanos) {
        long origin = findOrigin(from);
        if (origin == NO_ORIGIN) {
            return from < liveFrom ? liveFrom : Timestamps.END;
        }
        return findLastSentBy(from, origin + Math.max(ORIGIN_RESOLUTION_NANOS, (nowNanos - origin) / 4));
    }

    /** Returns the largest boundary that was sent by {@code originNanos}, or {@code minimum} if that is larger. */
    public long findLastSentBy(long minimum, long originNanos) {
        int count = countSentBy(originNanos);
        return count == 0 ? minimum : Math.max(minimum, boundaries.getLong(count - 1));
    }

    private int countSentBy(long originNanos) {
        return findIndexAfter(origins, originNanos);
    }

    private int findIndexAfter(long time) {
        return findIndexAfter(boundaries, time);
    }

    private static int findIndexAfter(LongArrayList values, long value) {
        int index = Arrays.binarySearch(values.elements(), 0, values.size(), value);
        return index >= 0 ? index + 1 : -index - 1;
    }

    private void removeEntries(int start, int end) {
        boundaries.removeElements(start, end);
        origins.removeElements(start, end);
    }
}
