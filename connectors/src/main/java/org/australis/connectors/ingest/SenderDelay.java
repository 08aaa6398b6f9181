package org.australis.connectors.ingest;

import org.australis.core.time.Timestamps;

/**
 * Bounds how far the agent's stalls may have delayed its senders. A blocked sender continues only after a round trip, and waits for
 * more of them while it sends its backlog, so an empty socket or pipe does not show that it has caught up.
 */
final class SenderDelay {
    /** A running receiver polls more often. */
    private static final long MAX_POLL_INTERVAL_NANOS = 45 * Timestamps.MILLISECOND;

    /** A sender that has a backlog is not silent for longer. */
    private static final long MAX_SILENCE_NANOS = 2 * Timestamps.SECOND;

    private static final long MAX_DELAY_NANOS = 30 * Timestamps.SECOND;

    /** A sender that is never silent has caught up after this multiple of its delay. */
    private static final int CATCH_UP_FACTOR = 4;

    private long delayNanos;
    private long activityNanos;

    /** The end of the last stall, or the arrival of the last input. */
    private long silenceStartNanos;

    SenderDelay(long nowNanos) {
        activityNanos = nowNanos;
        silenceStartNanos = nowNanos;
    }

    /** Records that the receiver has polled its input or, if {@code hasInput}, has got bytes or a connection. */
    void recordActivity(long nowNanos, boolean hasInput) {
        long intervalNanos = nowNanos - activityNanos;
        long stallNanos = Math.max(0, intervalNanos - MAX_POLL_INTERVAL_NANOS);
        long recoveredNanos = (intervalNanos - stallNanos) / CATCH_UP_FACTOR;
        activityNanos = nowNanos;
        if (hasInput || stallNanos > 0) {
            silenceStartNanos = nowNanos;
        }
        delayNanos = nowNanos - silenceStartNanos >= MAX_SILENCE_NANOS
                ? 0
                : Math.clamp(delayNanos + stallNanos - recoveredNanos, 0, MAX_DELAY_NANOS);
    }

    /** Returns how long the input must stay idle until nothing is pending that would have arrived without the stalls. */
    long getGraceNanos() {
        return Math.min(delayNanos, MAX_SILENCE_NANOS);
    }
}
