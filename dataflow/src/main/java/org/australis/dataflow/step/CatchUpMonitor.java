package org.australis.dataflow.step;

import org.australis.core.io.Timeouts;

/**
 * Detects a correction that cannot end. With a lookback longer than the backlog no tentative output is confirmed, so each row is
 * computed twice, which may exceed the spare processing time. See journal/long-lookbacks.md.
 */
public final class CatchUpMonitor {
    private final long periodNanos;

    /** A tentative lane whose steps take less than this fraction of the time is not what keeps the stable lane behind. */
    private final double minCostFraction;

    /** The stable lane must reduce its lag by more than this fraction of the time. */
    private final double minGainFraction;

    private long startNanos = Long.MAX_VALUE;
    private long startLag;
    private long lastSampleNanos;
    private long inputWaitNanos;
    private boolean wasWaitingForInput;
    private long startLiveStepNanos;

    private CatchUpMonitor(long periodNanos, double minCostFraction, double minGainFraction) {
        this.periodNanos = periodNanos;
        this.minCostFraction = minCostFraction;
        this.minGainFraction = minGainFraction;
    }

    public static CatchUpMonitor createForReplay(Timeouts timeouts) {
        return new CatchUpMonitor(3 * timeouts.sessionTimeoutNanos(), 0.04, 0);
    }

    /** A standby has the last tentative lane, so it decides after its peer, and only against a lane that is busy most of the time. */
    public static CatchUpMonitor createForStandby(Timeouts timeouts) {
        return new CatchUpMonitor(6 * timeouts.sessionTimeoutNanos(), 0.5, 0.25);
    }

    /** Records that the stable lane waits for input, or needs no catching up. */
    public void reset() {
        startNanos = Long.MAX_VALUE;
    }

    /**
     * Returns whether the stable lane has not gained on an expensive tentative lane for a whole period, although it mostly had input.
     *
     * @param lag the event time between the lanes
     * @param liveStepNanos the total duration of the fragment's live steps
     */
    public boolean isDiverging(long now, long lag, long liveStepNanos, boolean isWaitingForInput) {
        inputWaitNanos += wasWaitingForInput ? now - lastSampleNanos : 0;
        lastSampleNanos = now;
        wasWaitingForInput = isWaitingForInput;
        if (startNanos != Long.MAX_VALUE && now - startNanos < periodNanos) {
            return false;
        }
        boolean isDiverging = startNanos != Long.MAX_VALUE
                && (double) startLag - (double) lag <= minGainFraction * (now - startNanos)
                && 2 * inputWaitNanos < now - startNanos
                && liveStepNanos - startLiveStepNanos > minCostFraction * (now - startNanos);
        startNanos = now;
        startLag = lag;
        inputWaitNanos = 0;
        startLiveStepNanos = liveStepNanos;
        return isDiverging;
    }
}
