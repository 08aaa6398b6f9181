package org.australis.dataflow.chain;

import org.australis.core.time.Timestamps;

/**
 * Detects at the last stage that a chain has fallen behind for lack of processing time. Single stages then become {@code BLOCKED} as the
 * backlog reaches them, but a tree would take the time that their correction needs.
 */
final class SlowdownDetector {
    private final long periodNanos;
    private boolean isSlow;

    /** The start of the period that is being measured or, while {@link #isSlow}, of the one that has shown it. */
    private long startNanos;

    private long startFrontier = Timestamps.BEGINNING;
    private long lastFrontier = Timestamps.BEGINNING;
    private long lastProgressNanos;

    SlowdownDetector(long periodNanos) {
        this.periodNanos = periodNanos;
    }

    /** Records the state of the stable output, and returns whether it advances and has a short backlog that a slowdown has caused. */
    boolean checkSlowdown(Timeliness timeliness, long stableFrontier, long nowNanos) {
        lastProgressNanos = stableFrontier == lastFrontier ? lastProgressNanos : nowNanos;
        lastFrontier = stableFrontier;
        double addedLag = (double) (nowNanos - startNanos) - ((double) stableFrontier - (double) startFrontier);
        boolean hasPeriodEnded = nowNanos - startNanos > periodNanos;
        if (isSlow) {
            isSlow = timeliness != Timeliness.CURRENT && addedLag < Timeliness.MAX_AWAITED_BACKLOG;
        } else if (hasPeriodEnded && timeliness == Timeliness.DELAYED) {
            isSlow = stableFrontier > startFrontier && addedLag > periodNanos / 10.0;
        }
        if (!isSlow && (hasPeriodEnded || timeliness != Timeliness.DELAYED)) {
            startNanos = nowNanos;
            startFrontier = stableFrontier;
        }
        return isSlow && nowNanos - lastProgressNanos < periodNanos;
    }
}
