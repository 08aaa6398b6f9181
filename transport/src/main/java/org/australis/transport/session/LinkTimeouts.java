package org.australis.transport.session;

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

    /** Returns how long a frequent heartbeat waits after data. Most data follows once per heartbeat interval, with some jitter. */
    long getMaxDataGapNanos() {
        return base.heartbeatIntervalNanos() + getTickNanos() / 3;
    }

    /** Returns the time by which a frequent heartbeat or an acknowledgement is overdue when the other paths are probed. */
    long getSuspicionNanos() {
        return base.heartbeatIntervalNanos() + getTickNanos();
    }

    /** Returns what is assumed of a path whose round trip has not been measured. */
    long getLongestRoundTripNanos() {
        return base.failureTimeoutNanos();
    }

    /** Returns the time between two connection attempts that live data waits for, or between any others. */
    long getRetryIntervalNanos(boolean isRare) {
        return base.retryIntervalNanos() * (isRare ? 4 : 1);
    }

    /** Returns the time within which the direct paths of live data connect again after a split has healed. */
    long getHealingNanos() {
        return 2 * base.retryIntervalNanos();
    }

    /** Returns the time for which an unused link, or a connection without a handshake, is kept. */
    long getIdleTimeoutNanos() {
        return base.sessionTimeoutNanos() + 2 * getRetryIntervalNanos(true);
    }

    long getConnectTimeoutNanos() {
        return 2 * getIdleTimeoutNanos();
    }

    /** Returns the silence after which the sender of frequent heartbeats, or of rare ones, is unreachable. */
    long getFailureTimeoutNanos(boolean isFrequent) {
        return isFrequent
                ? base.failureTimeoutNanos()
                : 2 * getHeartbeatIntervalNanos(false) + base.heartbeatIntervalNanos();
    }
}
