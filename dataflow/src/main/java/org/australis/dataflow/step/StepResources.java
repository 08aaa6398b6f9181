package org.australis.dataflow.step;

import org.australis.core.io.Capacities;
import org.australis.core.io.Clock;
import org.australis.core.io.Environment;
import org.australis.core.io.HeapBudget;
import org.australis.core.io.Scheduler;

/** What the fragments of one node share to run their steps. */
public record StepResources(
        WorkerSlots liveSlots,
        WorkerSlots backgroundSlots,
        WorkerSlots deprioritizedSlots,
        WorkerSlots largeOutputSlots,
        WorkMeter meter,
        LaneMemory memory,
        CpuShares shares) {
    /** A step holds its input, a chunk of output and that chunk's encoding. */
    private static final long HEAP_BYTES_PER_SLOT = 64 << 20;

    public StepResources(Environment environment) {
        this(environment.scheduler(), environment.capacities(), environment.heap(), environment.clock());
    }

    private StepResources(Scheduler scheduler, Capacities capacities, HeapBudget heap, Clock clock) {
        this(
                new WorkerSlots(scheduler, heap, WorkerSlots.Kind.LIVE, countSlots(scheduler, capacities)),
                new WorkerSlots(scheduler, heap, WorkerSlots.Kind.BACKGROUND, countSlots(scheduler, capacities)),
                // The other cores are left to the event loop and to the steps of the other queries.
                new WorkerSlots(
                        scheduler,
                        heap,
                        WorkerSlots.Kind.BACKGROUND,
                        Math.clamp(scheduler.getCoreCount() / 2, 2, countSlots(scheduler, capacities))),
                new WorkerSlots(scheduler, heap, WorkerSlots.Kind.LARGE_OUTPUT, 1),
                new WorkMeter(),
                new LaneMemory(heap),
                new CpuShares(clock));
    }

    private static int countSlots(Scheduler scheduler, Capacities capacities) {
        return (int) Math.max(2, Math.min(scheduler.getCoreCount(), capacities.heapBytes() / HEAP_BYTES_PER_SLOT));
    }
}
