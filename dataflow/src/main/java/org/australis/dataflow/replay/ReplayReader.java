package org.australis.dataflow.replay;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.australis.core.io.Clock;
import org.australis.core.time.Span;
import org.jspecify.annotations.Nullable;

/** Passes the results of jobs to one stable lane, in time order. Only the event loop may call it. */
public final class ReplayReader {
    /** The stable lane that reads the slices. */
    public interface Consumer {
        /** Returns the time up to which jobs may run ahead. A slice can end at an earlier result. */
        long findReplayLimit();

        /** A job has advanced, possibly without output yet. */
        void onJobProgress();

        /** Describes the computation of the output in {@code [from, to)}. */
        ReplayTask createTask(long from, long to);
    }

    private final ReplayScheduler scheduler;
    private final Clock clock;
    private final Consumer consumer;

    /** Disjoint, and in time order. A lost job leaves a gap between them. */
    private final List<Assignment> assignments = new ArrayList<>();

    private CompletableFuture<Optional<ReplaySlice>> read = CompletableFuture.completedFuture(Optional.empty());
    private long cursor;

    private long lastUseNanos;
    private boolean hasFailed;

    ReplayReader(ReplayScheduler scheduler, Clock clock, Consumer consumer, long from) {
        this.scheduler = scheduler;
        this.clock = clock;
        this.consumer = consumer;
        cursor = from;
    }

    /**
     * Returns the slice that contains {@code from}, which must not precede {@link #getCursor}, and releases the earlier ones. The caller may cancel the future. Its result is
     * empty if no job can compute the slice. The lane must then read the rows itself, which also shows whether the cause is permanent.
     */
    public CompletableFuture<Optional<ReplaySlice>> readSlice(long from) {
        cursor = from;

        lastUseNanos = clock.monotonicNanos();

        CompletableFuture<Optional<ReplaySlice>> result = new CompletableFuture<>();
        read = result;
        completeRead();
        scheduler.scheduleUpdate();
        return result;
    }

    /** Returns whether a job computes or has computed the slice at {@code time}. */
    public boolean isAssigned(long time) {
        return assignments.stream().anyMatch(assignment -> assignment.getStart() <= time && time < assignment.getEnd());
    }

    public void close() {
        discardAssignments();
        scheduler.removeReader(this);
    }

    boolean isWaiting() {
        return !read.isDone();
    }

    /** Returns whether the lane has neither waited for a slice nor got one since {@code timeNanos}. */
    boolean isIdleSince(long timeNanos) {
        return !isWaiting() && lastUseNanos < timeNanos;
    }

    /** Returns the time of the last read. */
    public long getCursor() {
        return cursor;
    }

    long findLimit() {
        return consumer.findReplayLimit();
    }

    /** Returns the first span before the limit that no job computes, or null. */
    @Nullable
    Span findFirstGap() {
        assignments.removeIf(Assignment::isConsumed);
        long from = cursor;
        long to = findLimit();
        for (Assignment assignment : assignments) {
            if (assignment.getStart() > from) {
                to = Math.min(to, assignment.getStart());
                break;
            }
            from = Math.max(from, assignment.getEnd());
        }
        return from < to && !hasFailed ? new Span(from, to) : null;
    }

    Assignment addAssignment(long from, long to) {
        Assignment assignment = new Assignment(this, from, to);
        assignments.add(assignment);
        assignments.sort(Comparator.comparingLong(Assignment::getStart));
        return assignment;
    }

    ReplayTask createTask(Assignment assignment) {
        return consumer.createTask(assignment.getStart(), assignment.getEnd());
    }

    void recordJobProgress() {
        consumer.onJobProgress();
    }

    void discardAssignments() {
        assignments.forEach(Assignment::discardSpan);
        assignments.clear();
    }

    /** The slices before the first gap can still be read. */
    void recordFailure() {
        hasFailed = true;
    }

    /** The callbacks of the read may call this reader. */
    void completeRead() {
        ReplaySlice slice = findNextSlice();
        if (isWaiting() && (slice != null || (hasFailed && !isAssigned(cursor)))) {
            lastUseNanos = clock.monotonicNanos();
            read.complete(Optional.ofNullable(slice));
        }
    }

    private @Nullable ReplaySlice findNextSlice() {
        assignments.forEach(assignment -> assignment.releaseSlices(cursor));
        assignments.removeIf(Assignment::isConsumed);
        return assignments.isEmpty() || assignments.getFirst().getStart() > cursor
                ? null
                : assignments.getFirst().findFirstSlice();
    }
}
