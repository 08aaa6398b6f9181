package org.australis.dataflow.input;

import org.australis.core.io.Scheduler;

/** A task that runs once after any number of requests in one turn of the event loop. */
final class CoalescedTask {
    private final Scheduler scheduler;
    private final Runnable task;
    private boolean isScheduled;

    CoalescedTask(Scheduler scheduler, Runnable task) {
        this.scheduler = scheduler;
        this.task = task;
    }

    void scheduleRun() {
        if (!isScheduled) {
            isScheduled = true;
            scheduler.execute(() -> {
                isScheduled = false;
                task.run();
            });
        }
    }
}
