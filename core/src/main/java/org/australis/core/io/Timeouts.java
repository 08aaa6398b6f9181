package org.australis.core.io;

import org.australis.core.time.Timestamps;

/**
 * The base durations of a process. Other durations derive from these, the round trip and {@code max_delay}. They change no
 * bit of stable output, and must be equal in all processes of a cluster. A real process uses {@link #DEFAULT}.
 *
 * @param heartbeatIntervalNanos the longest time between two frames to a peer that reads live data
 * @param failureTimeoutNanos the silence after which such a peer reports the sender as unreachable
 * @param sessionTimeoutNanos the silence after which the sessions with a peer close, and their state is released
 * @param retryIntervalNanos the time between two attempts of an operation that got no answer
 */
public record Timeouts(
        long heartbeatIntervalNanos, long failureTimeoutNanos, long sessionTimeoutNanos, long retryIntervalNanos) {
    public static final Timeouts DEFAULT = new Timeouts(
            100 * Timestamps.MILLISECOND,
            350 * Timestamps.MILLISECOND,
            3 * Timestamps.SECOND,
            250 * Timestamps.MILLISECOND);

    public Timeouts {
        if (heartbeatIntervalNanos <= 0
                || retryIntervalNanos <= 0
                || failureTimeoutNanos < 3 * heartbeatIntervalNanos
                || sessionTimeoutNanos < 4 * failureTimeoutNanos) {
            throw new IllegalArgumentException("the intervals must be positive, failureTimeoutNanos ("
                    + failureTimeoutNanos + ") at least 3 times heartbeatIntervalNanos (" + heartbeatIntervalNanos
                    + "), and sessionTimeoutNanos (" + sessionTimeoutNanos + ") at least 4 times failureTimeoutNanos");
        }
    }
}
