package org.australis.dataflow.lane;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.core.io.Capacities;
import org.australis.core.io.Environment;
import org.australis.core.io.Scheduler;
import org.australis.dataflow.feed.Segment;

/** What the fragments of one node share to run their steps. */
public record StepResources(
        WorkerSlots liveSlots,
        WorkerSlots backgroundSlots,
        WorkerSlots largeOutputSlots,
        ReplayGate replayGate,
        WorkMeter meter,
        LaneMemory memory) {
    /** A step holds its input, a chunk of output and that chunk's encoding. */
    private static final long HEAP_BYTES_PER_SLOT = 64 << 20;

    public StepResources(Scheduler scheduler, Capacities capacities) {
        this(
                new WorkerSlots(scheduler, WorkerSlots.Kind.LIVE, countSlots(scheduler, capacities)),
                new WorkerSlots(scheduler, WorkerSlots.Kind.BACKGROUND, countSlots(scheduler, capacities)),
                new WorkerSlots(scheduler, WorkerSlots.Kind.LARGE_OUTPUT, 1),
                new ReplayGate(scheduler),
                new WorkMeter(),
                new LaneMemory(capacities.heapBytes()));
    }

    /**
     * Computes a step that no {@link StepRunner} runs. If it makes large copies, it waits for one of {@link #largeOutputSlots}.
     *
     * @return the segment of each output, or none during a warm-up
     */
    public CompletableFuture<List<Segment>> computeInBackground(Environment environment, Lane.Step step) {
        long startNanos = environment.clock().monotonicNanos();
        return environment
                .scheduler()
                .offloadInBackground(() -> computeSegments(step, false))
                .thenCompose(segments -> step.needsLargeOutput()
                        ? largeOutputSlots.runInSlot(startNanos, () -> computeSegments(step, true))
                        : CompletableFuture.completedFuture(segments));
    }

    private static int countSlots(Scheduler scheduler, Capacities capacities) {
        return (int) Math.max(2, Math.min(scheduler.getCoreCount(), capacities.heapBytes() / HEAP_BYTES_PER_SLOT));
    }

    private static List<Segment> computeSegments(Lane.Step step, boolean allowsLargeOutput) {
        EncodedBucket bucket = step.computeOutput(allowsLargeOutput);
        return bucket == null ? List.of() : bucket.segments();
    }
}
