package org.australis.ingest;

import java.util.function.LongConsumer;
import org.australis.core.io.Clock;
import org.australis.core.schema.ClockSkew;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;

/**
 * The time before which rows have expired. One wrong timestamp can move a frontier by years, so a frontier alone expires
 * nothing. The event time from which the retention counts back never exceeds the {@link RetentionClock}, and advances
 *
 * <ul>
 *   <li>to half a retention after a row in the older half of the span that the frontier would retain,
 *   <li>as fast as real time, or to a frontier that is within the default clock skew of it, and
 *   <li>to a frontier that was observed a whole retention of real time ago.
 * </ul>
 *
 * Nothing is stored, so a restart can only delay expiry.
 */
public final class RetentionHorizon {

    /** The stored rows. */
    public interface RowTimes {
        /** Passes on the time of a row in {@code span}, if it finds one, at once or later. It should prefer a late row. */
        void findRowTime(Span span, LongConsumer callback);
    }

    private final Clock clock;
    private final long retentionNanos;
    private final RetentionClock retentionClock = new RetentionClock();
    private long time = Timestamps.BEGINNING;
    private long updateNanos;
    private long pendingTime = Timestamps.BEGINNING;
    private long pendingSinceNanos;

    /** {@code retentionNanos} is {@code Timestamps.END} if it is unlimited. */
    public RetentionHorizon(Clock clock, long retentionNanos) {
        this.clock = clock;
        this.retentionNanos = retentionNanos;
        updateNanos = clock.monotonicNanos();
    }

    /**
     * Observes a frontier, and returns the time before which rows have expired.
     *
     * @param retainedFrom the start of the stored rows, or {@code Timestamps.BEGINNING}
     */
    public long advanceHorizon(long frontier, long wallNanos, long retainedFrom, RowTimes rows) {
        if (retentionNanos == Timestamps.END) {
            return Timestamps.BEGINNING;
        }
        long maxTime = retentionClock.advanceTime(frontier, wallNanos);
        long now = clock.monotonicNanos();
        time = Math.min(maxTime, Math.max(retainedFrom, Timestamps.add(time, now - updateNanos)));
        updateNanos = now;
        if (pendingTime <= time || now - pendingSinceNanos >= retentionNanos) {
            time = Math.max(time, pendingTime);
            pendingTime = maxTime;
            pendingSinceNanos = now;
        }
        if (maxTime <= ClockSkew.DEFAULT.computeLimit(time)) {
            time = maxTime;
        } else {
            long halfNanos = retentionNanos / 2;
            rows.findRowTime(
                    new Span(Timestamps.subtract(maxTime, retentionNanos), Timestamps.subtract(maxTime, halfNanos)),
                    rowTime -> time = Math.max(time, rowTime + 1 + halfNanos));
        }
        return Timestamps.subtract(time, retentionNanos);
    }
}
