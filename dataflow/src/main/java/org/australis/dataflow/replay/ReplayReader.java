package org.australis.dataflow.replay;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.australis.core.io.Clock;
import org.australis.core.io.Environment;
import org.australis.core.time.Span;
import org.jspecify.annotations.Nullable;

/** Passes the results of jobs to one stable lane, in time order. Only the event loop may call it. */
public final class ReplayReader {
    /** The stable lane that reads the slices. */
    public interface Consumer {
        /** Returns the time up to which jobs may run ahead. A slice can end at an earlier result. */
        long findReplayLimit();

        long getCommittedFrontier();

        /** Returns the end of the backlog, which may not be committed yet. */
        long findBacklogEnd();

        /** Returns the shortest span whose warm-up is a small part of its work. */
        long findMinJobDuration();

        /** Returns the regions whose rows the jobs read. */
        Set<String> findInputRegions();

        /** A job has advanced, possibly without output yet. */
        void onJobProgress();

        /** No job can compute the next slice. The lane must close the reader and read the rows itself, which shows whether the cause is permanent. */
        void onJobFailure();

        /** Describes the computation of the output in {@code [from, to)}. */
        ReplayTask createTask(long from, long to);
    }

    private final ReplayScheduler scheduler;
    private final Clock clock;
    private final int stepRowCount;
    private final Consumer consumer;
    private final Set<String> inputRegions;

    /** Disjoint, and in time order. A lost job leaves a gap between them. */
    private final List<Assignment> assignments = new ArrayList<>();

    private @Nullable CompletableFuture<ReplaySlice> read;
    private long readLimit;
    private long cursor;

    private long lastUseNanos;
    private boolean hasFailed;
    private boolean isSuspended;

    ReplayReader(ReplayScheduler scheduler, Environment environment, Consumer consumer, long from) {
        this.scheduler = scheduler;
        clock = environment.clock();
        stepRowCount = environment.capacities().stepRowCount();
        lastUseNanos = clock.monotonicNanos();
        this.consumer = consumer;
        inputRegions = consumer.findInputRegions();
        cursor = from;
    }

    /**
     * Returns the slice that contains {@code from}, which must not precede {@link #getCursor}, and releases the earlier ones. The caller may
     * cancel the future. Small slices are joined as far as they end by {@code limit}.
     */
    public CompletableFuture<ReplaySlice> readSlice(long from, long limit) {
        readLimit = limit;
        isSuspended = false;
        cursor = from;

        lastUseNanos = clock.monotonicNanos();

        CompletableFuture<ReplaySlice> result = new CompletableFuture<>();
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
        suspendReader();
        scheduler.removeReader(this);
    }

    long findBacklogEnd() {
        return consumer.findBacklogEnd();
    }

    Set<String> getInputRegions() {
        return inputRegions;
    }

    long findMinJobDuration() {
        return consumer.findMinJobDuration();
    }

    /** Returns whether further commits can extend {@code gap}. */
    boolean canGrow(Span gap) {
        return gap.to() >= consumer.getCommittedFrontier();
    }

    boolean isWaiting() {
        return read != null && !read.isDone();
    }

    /** Returns whether the lane has neither waited for a slice nor got one since {@code timeNanos}. */
    boolean isIdleSince(long timeNanos) {
        return !isWaiting() && lastUseNanos < timeNanos;
    }

    boolean lacksJobSince(long timeNanos) {
        return isWaiting() && lastUseNanos < timeNanos && !isAssigned(cursor);
    }

    /** Returns the time of the last read. */
    public long getCursor() {
        return cursor;
    }

    /** Returns the first span before the limit that no job computes, or null. */
    @Nullable
    Span findFirstGap() {
        assignments.removeIf(Assignment::isConsumed);
        long from = cursor;
        long to = consumer.findReplayLimit();
        for (Assignment assignment : assignments) {
            if (assignment.getStart() > from) {
                to = Math.min(to, assignment.getStart());
                break;
            }
            from = Math.max(from, assignment.getEnd());
        }
        return from < to && !hasFailed && !isSuspended ? new Span(from, to) : null;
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

    /** Frees the memory of a slow lane, which gets no further job until its next read. */
    void suspendReader() {
        isSuspended = true;
        assignments.forEach(Assignment::discardSpan);
        assignments.clear();
    }

    /** The slices before the first gap can still be read. */
    void recordFailure() {
        hasFailed = true;
    }

    /** The callbacks of the read may call this reader. */
    void completeRead() {
        if (read != null && !read.isDone()) {
            ReplaySlice slice = joinNextSlices();
            if (slice != null) {
                lastUseNanos = clock.monotonicNanos();
                read.complete(slice);
            }
        }
    }

    void reportFailure() {
        if (hasFailed && isWaiting() && !isAssigned(cursor)) {
            consumer.onJobFailure();
        }
    }

    private @Nullable ReplaySlice joinNextSlices() {
        ReplaySlice joined = null;
        for (Assignment assignment : assignments) {
            assignment.releaseSlices(cursor);
            for (ReplaySlice slice : assignment.getSlices()) {
                if (joined == null ? slice.from() > cursor : !canJoinSlices(joined, slice)) {
                    return joined;
                }
                joined = joined == null ? slice : joined.appendSlice(slice);
            }
        }
        return joined;
    }

    private boolean canJoinSlices(ReplaySlice first, ReplaySlice second) {
        return first.to() == second.from()
                && second.to() <= readLimit
                && first.estimateRowCount(cursor, readLimit) + second.estimateRowCount(cursor, readLimit)
                        <= stepRowCount;
    }
}
