package org.australis.dataflow;

import org.australis.core.io.Timeouts;

/**
 * Decides when a replica looks for failed input. A failure that matters stops its output, so it is polled at the full rate only
 * from when the output pauses until the bound has passed, and when the output resumes.
 */
final class PollPacer {
    private final long idlePeriodNanos;
    private final long pauseNanos;
    private final long maxDelayNanos;
    private long lastOutputNanos;
    private long nextPollNanos;

    PollPacer(Timeouts timeouts, long maxDelayNanos, long now) {
        idlePeriodNanos = timeouts.retryIntervalNanos();
        pauseNanos = Math.min(timeouts.failureTimeoutNanos(), maxDelayNanos / 10);
        this.maxDelayNanos = maxDelayNanos;
        lastOutputNanos = now - pauseNanos;
        nextPollNanos = now;
    }

    void recordOutput(long now) {
        nextPollNanos = now - lastOutputNanos >= pauseNanos ? now : nextPollNanos;
        lastOutputNanos = now;
    }

    /** {@code isBusy} tells that the pause has a known cause which is no failure. */
    boolean tryPoll(long now, boolean isBusy) {
        long ageNanos = now - lastOutputNanos;
        boolean isDue = now >= nextPollNanos || (!isBusy && ageNanos >= pauseNanos && ageNanos <= 2 * maxDelayNanos);
        nextPollNanos = isDue ? now + idlePeriodNanos : nextPollNanos;
        return isDue;
    }
}
