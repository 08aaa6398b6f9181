package org.australis.ingest;

import org.australis.core.schema.ClockSkew;
import org.australis.core.time.Timestamps;

/**
 * The event time from which a retention counts back: the latest observed frontier that the wall clock has passed. A
 * frontier within the default skew counts as the wall clock. One further ahead counts only once that time has come:
 * limiting it to the wall clock would delete a replay of old data. See journal/clock-skew.md.
 */
public final class RetentionClock {
    private long time = Timestamps.BEGINNING;
    /** An observed frontier that the wall clock has not passed, or BEGINNING. */
    private long pendingFrontier = Timestamps.BEGINNING;

    /** Observes a frontier, and returns the resulting time, which never decreases. */
    public long advanceTime(long frontier, long wallNanos) {
        if (pendingFrontier <= wallNanos) {
            time = Math.max(time, pendingFrontier);
            pendingFrontier = frontier;
        }
        if (frontier <= ClockSkew.DEFAULT.computeLimit(wallNanos)) {
            time = Math.max(time, Math.min(frontier, wallNanos));
        }
        return time;
    }
}
