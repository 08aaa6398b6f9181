package org.australis.dataflow.replay;

import org.australis.core.io.Environment;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;

/** Predicts from the last job how long a span the next one should have, and how much memory it needs. */
final class JobSizer {
    /** Input can have gaps of decades, and a job over a gap takes only its round trips. */
    private static final int EMPTY_JOB_GROWTH_FACTOR = 64;

    private final long baseDuration;
    private final long targetNanos;
    private long minDuration;
    private long duration;
    private long expectedBytes;

    /** Each duration is {@code baseDuration} times a power of 2. */
    JobSizer(Environment environment, long baseDuration) {
        this.baseDuration = baseDuration;
        minDuration = baseDuration / 2;
        targetNanos = environment.timeouts().sessionTimeoutNanos() / 2;
        duration = minDuration;
        expectedBytes = environment.capacities().heapBytes() / 8;
    }

    /** Shorter jobs end sooner, and more of them run in parallel, but each has a warm-up. */
    void setMinDuration(long readerDuration) {
        minDuration = readerDuration <= baseDuration / 2 ? baseDuration / 2 : baseDuration;
        duration = Math.max(duration, minDuration);
    }

    long getExpectedBytes() {
        return expectedBytes;
    }

    /** Returns the next multiple of the duration. Most windows end there too, so the following job needs no warm-up for them. */
    long findJobEnd(long from) {
        return Timestamps.add(new TimeGrid(duration, 0).roundDown(Math.max(from, Timestamps.MIN_ROW_TIME)), duration);
    }

    /** Returns whether the input has become so dense that the rest of {@code job} should be divided among several. */
    boolean isTooLong(OwnedJob job) {
        return job.getElapsedNanos() > 3 * targetNanos
                && job.findReceivedDuration() >= minDuration
                && job.findRemainingDuration() > job.findReceivedDuration();
    }

    void recordJob(OwnedJob job) {
        expectedBytes =
                Math.max(job.getPeakBytes(), job.findReceivedDuration() < minDuration / 4.0 ? expectedBytes : 0);
        double factor = (double) targetNanos / Math.max(1, job.getElapsedNanos());
        double targetDuration =
                job.findReceivedDuration() * factor * (job.getPeakBytes() == 0 ? EMPTY_JOB_GROWTH_FACTOR : 1);
        duration = minDuration * Long.highestOneBit(Math.max(1, (long) targetDuration / minDuration));
    }
}
