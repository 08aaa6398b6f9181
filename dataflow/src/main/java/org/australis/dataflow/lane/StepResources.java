package org.australis.dataflow.lane;

import org.australis.core.io.Capacities;
import org.australis.core.io.Scheduler;

/** What the fragments of one node share to run their steps. */
public record StepResources(
        WorkerSlots liveSlots,
        WorkerSlots backgroundSlots,
        WorkerSlots largeOutputSlots,
        ReplayGate replayGate,
        WorkMeter meter,
        LaneMemory memory) {
    public StepResources(Scheduler scheduler, Capacities capacities) {
        this(
                new WorkerSlots(scheduler, WorkerSlots.Kind.LIVE),
                new WorkerSlots(scheduler, WorkerSlots.Kind.BACKGROUND),
                new WorkerSlots(scheduler, WorkerSlots.Kind.LARGE_OUTPUT),
                new ReplayGate(scheduler),
                new WorkMeter(),
                new LaneMemory(capacities.heapBytes()));
    }
}
