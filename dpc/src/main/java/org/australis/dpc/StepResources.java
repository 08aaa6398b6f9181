package org.australis.dpc;

import org.australis.core.io.Scheduler;

/** What the fragments of one node share to run their steps. */
public record StepResources(WorkerSlots liveSlots, WorkerSlots backgroundSlots, WorkMeter meter) {
    public StepResources(Scheduler scheduler) {
        this(new WorkerSlots(scheduler, false), new WorkerSlots(scheduler, true), new WorkMeter());
    }
}
