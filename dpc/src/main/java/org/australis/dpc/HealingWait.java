package org.australis.dpc;

import org.australis.core.time.Timestamps;

/**
 * Decides when a tentative lane waits for absent input again. Inputs that were cut off together return within a moment of
 * each other, and each one that the lane did not wait for would cost a revision in every later stage.
 */
final class HealingWait {
    private static final long DURATION_NANOS = 1500 * Timestamps.MILLISECOND;
    /** Keeps an input that comes and goes from delaying most rows. */
    private static final long MIN_PERIOD_NANOS = 30 * Timestamps.SECOND;

    private int previousAbsentCount;
    private long startNanos = Long.MIN_VALUE / 2;

    /** Returns whether the lane should wait for the {@code absentCount} channels, though never beyond its deadline. */
    boolean update(long now, int absentCount) {
        if (absentCount > 0 && absentCount < previousAbsentCount && now - startNanos >= MIN_PERIOD_NANOS) {
            startNanos = now;
        }
        previousAbsentCount = absentCount;
        return absentCount > 0 && now - startNanos < DURATION_NANOS;
    }
}
