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

    /** A sender that still sends old rows after this multiple of its delay is late by itself. */
    private static final int CATCH_UP_FACTOR = 4;

    private long delayNanos;
    private long activityNanos;

    /** For how much more running time no backlog must arrive, until the senders have caught up. */
    private long remainingSilenceNanos;

    SenderDelay(long nowNanos) {
        activityNanos = nowNanos;
    }

    /** Records that the receiver has polled its input, or has got bytes. */
    void recordActivity(long nowNanos) {
        long intervalNanos = nowNanos - activityNanos;
        long stallNanos = Math.max(0, intervalNanos - MAX_POLL_INTERVAL_NANOS);
        long runningNanos = intervalNanos - stallNanos;
        activityNanos = nowNanos;
        delayNanos = Math.min(Math.max(0, delayNanos - runningNanos / CATCH_UP_FACTOR) + stallNanos, MAX_DELAY_NANOS);
        remainingSilenceNanos =
                Math.min(Math.max(0, remainingSilenceNanos - runningNanos) + stallNanos, MAX_SILENCE_NANOS);
    }

    /** See {@link LiveInput#recordBacklog}. */
    void recordBacklog() {
        remainingSilenceNanos = Math.min(delayNanos, MAX_SILENCE_NANOS);
    }

    /** Returns how long the input must stay idle until nothing is pending that would have arrived without the stalls. */
    long getGraceNanos() {
        return remainingSilenceNanos == 0 ? 0 : Math.min(delayNanos, MAX_SILENCE_NANOS);
    }
}
