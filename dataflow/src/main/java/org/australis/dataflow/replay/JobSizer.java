package org.australis.dataflow.replay;

import org.australis.core.io.Environment;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;

/** Predicts from the last job how long a span the next one should have, and how much memory it needs. */
final class JobSizer {
    /** Input can have gaps of decades, and a job over a gap takes only its round trips. */
    private static final int GROWTH_EXPONENT = 3;

    private final long minDuration;
    private final long targetNanos;
    private long duration;
    private long expectedBytes;

    /** Each duration is {@code minDuration} times a power of 2. */
    JobSizer(Environment environment, long minDuration) {
        this.minDuration = minDuration;
        targetNanos = environment.timeouts().sessionTimeoutNanos() / 3;
        duration = minDuration;
        expectedBytes = environment.capacities().heapBytes() / 4;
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
        if (job.getPeakBytes() > 0) {
            expectedBytes = job.getPeakBytes();
        }
        double speedup = (double) targetNanos / Math.max(1, job.getElapsedNanos());
        double targetDuration =
                job.findReceivedDuration() * (speedup > 1 ? Math.pow(speedup, GROWTH_EXPONENT) : speedup);
        duration = minDuration * Long.highestOneBit(Math.max(1, (long) targetDuration / minDuration));
    }
}
