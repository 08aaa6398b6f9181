package org.australis.dataflow.step;

import org.australis.core.io.Timeouts;

/**
 * Detects a correction that cannot end. With a lookback longer than the backlog no tentative output is confirmed, so each row is
 * computed twice, which may exceed the spare processing time. See journal/long-lookbacks.md.
 */
public final class CatchUpMonitor {
    /** A tentative lane that takes less than this fraction of a core is not what keeps the stable lane behind. */
    private static final int MIN_COST_DIVISOR = 25;

    private static final int PERIOD_SESSION_TIMEOUT_COUNT = 3;

    private final long periodNanos;
    private long startNanos = Long.MAX_VALUE;
    private long startLag;
    private long lastSampleNanos;
    private long inputWaitNanos;
    private boolean wasWaitingForInput;
    private long startLiveStepNanos;

    public CatchUpMonitor(Timeouts timeouts) {
        periodNanos = PERIOD_SESSION_TIMEOUT_COUNT * timeouts.sessionTimeoutNanos();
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
                && lag >= startLag
                && 2 * inputWaitNanos < now - startNanos
                && (liveStepNanos - startLiveStepNanos) * MIN_COST_DIVISOR > now - startNanos;
        startNanos = now;
        startLag = lag;
        inputWaitNanos = 0;
        startLiveStepNanos = liveStepNanos;
        return isDiverging;
    }
}
