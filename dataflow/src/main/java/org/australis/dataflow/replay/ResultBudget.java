package org.australis.dataflow.replay;

import java.util.Comparator;
import java.util.List;
import org.australis.core.io.HeapBudget;

/**
 * Divides an owner's memory for results among its jobs. The lanes consume them in event-time order, so that is the order of credit, and the
 * output of later jobs waits at their workers.
 *
 * <p>Invariant: a job that a lane has reached has a window that does not depend on the other jobs, so no lane waits for a later result.
 */
final class ResultBudget {
    /** The jobs that lanes have reached share this fraction of the heap. */
    private static final int REACHED_DIVISOR = 32;

    /** The later jobs share this fraction, or what the heap budget leaves. */
    private static final int PREFETCH_DIVISOR = 6;

    /** The window of a later job whose output is expected to be small, or is unknown. */
    private static final int MIN_WINDOW_DIVISOR = 1024;

    private final HeapBudget heap;

    /** The most output per nanosecond of event time among the recent jobs. */
    private double outputRate;

    ResultBudget(HeapBudget heap) {
        this.heap = heap;
    }

    /** Returns whether {@code jobs} hold so many results that only a lane without any may get a further job. */
    boolean isExhausted(List<OwnedJob> jobs) {
        return jobs.stream().mapToLong(OwnedJob::countBufferedBytes).sum()
                > heap.getHeapBytes() / REACHED_DIVISOR + computePrefetchBytes() / 2;
    }

    /** Calls {@link OwnedJob#updateSession} of each running job. */
    void grantCredit(List<OwnedJob> jobs) {
        double rate =
                jobs.stream().mapToDouble(OwnedJob::computeOutputRate).max().orElse(0);
        outputRate = rate > 0 ? rate : outputRate;
        List<OwnedJob> reachedJobs =
                jobs.stream().filter(job -> job.isNextFor(_ -> true)).toList();
        List<OwnedJob> laterJobs = jobs.stream()
                .filter(job -> !reachedJobs.contains(job))
                .sorted(Comparator.comparingLong(OwnedJob::getFrom))
                .toList();
        long freeBytes = computePrefetchBytes()
                - laterJobs.stream().mapToLong(OwnedJob::countReservedBytes).sum();
        for (OwnedJob job : reachedJobs) {
            if (job.isRunning()) {
                job.updateSession(heap.getHeapBytes() / REACHED_DIVISOR / reachedJobs.size());
            }
        }
        for (OwnedJob job : laterJobs) {
            if (job.isRunning()) {
                long reservedBytes = job.countReservedBytes();
                long expectedBytes = job.countBufferedBytes() + (long) (outputRate * job.findRemainingDuration());
                long windowBytes = Math.clamp(
                        expectedBytes + expectedBytes / 8,
                        heap.getHeapBytes() / MIN_WINDOW_DIVISOR,
                        heap.getHeapBytes() / REACHED_DIVISOR);
                job.updateSession(Math.min(windowBytes, reservedBytes + Math.max(0, freeBytes)));
                freeBytes -= job.countReservedBytes() - reservedBytes;
            }
        }
    }

    private long computePrefetchBytes() {
        return Math.clamp(
                heap.computeLimitBytes(HeapBudget.Holder.REPLAY_JOBS) / 2,
                heap.getHeapBytes() / REACHED_DIVISOR,
                heap.getHeapBytes() / PREFETCH_DIVISOR);
    }
}
