package org.australis.dataflow.replay;

import org.australis.core.io.Environment;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;

/** Predicts from the last job how long a span the next one should have, and how much memory it needs. */
final class JobSizer {
    /** Input can have gaps of decades, and a job over a gap takes only its round trips. */
    private static final int MAX_SPARSE_GROWTH_FACTOR = 64;
    /**
     * A job with fewer steps of input spends its time on round trips, compilation and waiting for a core. A shorter one would take as long,
     * so on saturated cores jobs would cover less than real time.
     */
    private static final int MIN_STEP_COUNT = 16;

    /** The jobs of a long backlog are up to this multiple of the shortest, since each begins with about a second of round trips. */
    private static final int MAX_BACKLOG_FACTOR = 4;

    /** The expected memory of the first job's tasks, in multiples of {@code Capacities.creditBytes}. */
    private static final int FIRST_JOB_CREDIT_COUNT = 4;

    private final long baseDuration;
    private final long targetNanos;
    private final long minRowCount;
    private long minDuration;
    private long duration;
    private long backlogDuration;
    private long expectedBytes;

    /** Each duration is {@code baseDuration} times a power of 2. */
    JobSizer(Environment environment, long baseDuration) {
        this.baseDuration = baseDuration;
        minDuration = baseDuration / 2;
        targetNanos = environment.timeouts().sessionTimeoutNanos() / 2;
        minRowCount = (long) MIN_STEP_COUNT * environment.capacities().stepRowCount();
        duration = minDuration;
        expectedBytes = Math.min(
                environment.capacities().heapBytes() / 32,
                (long) FIRST_JOB_CREDIT_COUNT * environment.capacities().creditBytes());
    }

    /** Shorter jobs end sooner, and more of them run in parallel, but each has a warm-up. */
    void setMinDuration(long readerDuration) {
        minDuration = readerDuration <= baseDuration / 2 ? baseDuration / 2 : baseDuration;
        duration = Math.max(duration, minDuration);
    }

    /** Lengthens the jobs as far as {@code minJobCount} of them still fit in the {@code unassignedDuration} of the backlog. */
    void setBacklog(double unassignedDuration, int minJobCount) {
        backlogDuration =
                roundDuration(Math.min(unassignedDuration / minJobCount, (double) MAX_BACKLOG_FACTOR * minDuration));
    }

    /** Makes the jobs fill one {@link JobCell} each, and returns true, unless they are longer for their sparse input or their lookback. */
    boolean tryAlignWithCells() {
        boolean fitsCell =
                duration <= ReplayService.BASE_JOB_DURATION && baseDuration == ReplayService.BASE_JOB_DURATION;
        backlogDuration = fitsCell ? baseDuration : backlogDuration;
        return fitsCell;
    }

    long getExpectedBytes() {
        return expectedBytes;
    }

    /** Returns the next multiple of the duration. Most windows end there too, so the following job needs no warm-up for them. */
    long findJobEnd(long from) {
        long step = Math.max(duration, backlogDuration);
        return Timestamps.add(new TimeGrid(step, 0).roundDown(Math.max(from, Timestamps.MIN_ROW_TIME)), step);
    }

    /** Returns whether the input has become so dense that the rest of {@code job} should be divided among several. */
    boolean isTooLong(OwnedJob job) {
        return job.getElapsedNanos() > 3 * targetNanos
                && job.getInputRowCount() >= minRowCount
                && job.findReceivedDuration() >= minDuration
                && job.findRemainingDuration()
                        > Math.max(job.findReceivedDuration(), (double) MAX_BACKLOG_FACTOR * minDuration);
    }

    void recordJob(OwnedJob job) {
        boolean isShort = job.findReceivedDuration() < minDuration / 4.0;
        expectedBytes = Math.max(job.getPeakBytes(), isShort ? expectedBytes : 0);
        if (isShort && job.isComplete()) {
            // Its span was cut by the committed frontier or by other jobs, and says nothing about the input.
            return;
        }
        double timeFactor = (double) targetNanos / Math.max(1, job.getElapsedNanos());
        double rowFactor =
                Math.min(MAX_SPARSE_GROWTH_FACTOR, (double) minRowCount / Math.max(1, job.getInputRowCount()));
        double factor = Math.max(rowFactor, timeFactor * (job.getPeakBytes() == 0 ? MAX_SPARSE_GROWTH_FACTOR : 1));
        duration = roundDuration(job.findReceivedDuration() * factor);
    }

    private long roundDuration(double maxDuration) {
        return minDuration * Long.highestOneBit(Math.max(1, (long) maxDuration / minDuration));
    }
}
