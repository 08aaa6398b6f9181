package org.australis.protocol.exchange;

import org.australis.core.time.Timestamps;

/**
 * Limits the time for which a lagging input is requested from further replicas. If they are no faster, the source is slow
 * or the cluster is overloaded, and the repeated work would keep it so.
 */
final class LagProbe {
    private static final long DURATION_NANOS = 2 * Timestamps.SECOND;
    private static final long MIN_PERIOD_NANOS = 10 * Timestamps.SECOND;
    private static final long MAX_PERIOD_NANOS = 160 * Timestamps.SECOND;

    private long lastLagNanos = Long.MIN_VALUE / 2;
    private long startNanos;
    private long periodNanos;

    /** Starts no probe for the lag that begins now, which is expected because the input has just returned. */
    void skipProbe(long now) {
        lastLagNanos = now;
        startNanos = now - DURATION_NANOS;
        periodNanos = MIN_PERIOD_NANOS / 2;
    }

    /** Returns whether further replicas should be compared with the current one now. */
    boolean update(long now, boolean isLagging) {
        if (!isLagging) {
            return false;
        }
        if (now - lastLagNanos > DURATION_NANOS) {
            startNanos = now;
            periodNanos = MIN_PERIOD_NANOS;
        } else if (now - startNanos >= periodNanos) {
            startNanos = now;
            periodNanos = Math.min(2 * periodNanos, MAX_PERIOD_NANOS);
        }
        lastLagNanos = now;
        return now - startNanos < DURATION_NANOS;
    }
}
