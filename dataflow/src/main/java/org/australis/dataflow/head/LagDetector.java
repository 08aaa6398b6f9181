package org.australis.dataflow.head;

import org.australis.core.time.Timestamps;

/**
 * Detects that the commits follow a source that steadily lags. They then advance at about the speed of time, whereas those of a backlog
 * are faster, and those of an outage or an overload are slower.
 */
final class LagDetector {
    private static final double MAX_SPEED = 1.5;

    private final long periodNanos;

    private long startNanos = Long.MIN_VALUE;
    private long startFrontier = Timestamps.BEGINNING;
    private boolean wasSteady;
    private boolean isLagging;

    LagDetector(long periodNanos) {
        this.periodNanos = periodNanos;
    }

    /** Returns whether the last two periods have had that speed. The first may have included the end of an outage. */
    boolean isLagging() {
        return isLagging;
    }

    void recordFrontier(long committedFrontier, long nowNanos) {
        if (nowNanos - periodNanos >= startNanos) {
            double speed =
                    ((double) committedFrontier - (double) startFrontier) / ((double) nowNanos - (double) startNanos);
            boolean isSteady = speed > 1 / MAX_SPEED && speed < MAX_SPEED;
            isLagging = isSteady && wasSteady;
            wasSteady = isSteady;
            startNanos = nowNanos;
            startFrontier = committedFrontier;
        }
    }
}
