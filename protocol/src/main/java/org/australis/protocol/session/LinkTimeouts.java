package org.australis.protocol.session;

import org.australis.core.io.Timeouts;

/** The durations of the session layer, which all derive from {@code base}. */
record LinkTimeouts(Timeouts base) {
    /** The ticks of an endpoint that has only idle CONTROL links are this many times rarer. */
    static final int IDLE_TICK_FACTOR = 7;

    long getTickNanos() {
        return base.heartbeatIntervalNanos() / 2;
    }

    /** Returns the longest time between two frames in a direction that carries live data, or in any other. */
    long getHeartbeatIntervalNanos(boolean isFrequent) {
        return base.heartbeatIntervalNanos() * (isFrequent ? 1 : IDLE_TICK_FACTOR);
    }

    /** Returns the time without a sent frame after which a tick sends one. It allows for a late previous tick. */
    long getHeartbeatIdleNanos(boolean isFrequent) {
        return getHeartbeatIntervalNanos(isFrequent) - getTickNanos() * 4 / 5;
    }

    /** Returns the silence after which the sender of frequent heartbeats, or of rare ones, is unreachable. */
    long getFailureTimeoutNanos(boolean isFrequent) {
        return isFrequent
                ? base.failureTimeoutNanos()
                : 2 * getHeartbeatIntervalNanos(false) + base.heartbeatIntervalNanos();
    }
}
