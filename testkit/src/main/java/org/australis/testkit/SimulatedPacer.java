package org.australis.testkit;

import org.australis.core.time.Timestamps;

/** The rule and the constants of {@code BackgroundPacer}, for one thread. */
final class SimulatedPacer {
    private static final long MAX_TOLERANCE_NANOS = 30 * Timestamps.MILLISECOND;
    private static final long MAX_PAUSE_NANOS = 250 * Timestamps.MILLISECOND;

    private long toleranceNanos = MAX_TOLERANCE_NANOS;

    /** Records background work, and returns the nanoseconds for which the thread runs no other. */
    long recordWork(long elapsedNanos, long cpuNanos) {
        long balanceNanos = toleranceNanos + cpuNanos / 2 - (elapsedNanos - cpuNanos);
        toleranceNanos = Math.clamp(balanceNanos, 0, MAX_TOLERANCE_NANOS);
        return Math.clamp(-2 * balanceNanos, 0, MAX_PAUSE_NANOS);
    }
}
