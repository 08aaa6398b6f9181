package org.australis.dataflow.step;

import org.australis.core.io.Environment;
import org.australis.core.io.Scheduler;
import org.jspecify.annotations.Nullable;

/** Runs a task at the earliest of the requested times. The task must request its next run itself. */
public final class WakeupTimer {
    private final Environment environment;
    private final Runnable task;
    private Scheduler.@Nullable Timer timer;
    private long dueNanos = Long.MAX_VALUE;

    public WakeupTimer(Environment environment, Runnable task) {
        this.environment = environment;
        this.task = task;
    }

    /** {@code Long.MAX_VALUE} requests nothing. */
    public void requestWakeup(long timeNanos) {
        if (timeNanos >= dueNanos) {
            return;
        }
        cancel();
        dueNanos = timeNanos;
        long now = environment.clock().monotonicNanos();
        timer = environment.scheduler().schedule(Math.max(now, timeNanos) - now, () -> {
            dueNanos = Long.MAX_VALUE;
            task.run();
        });
    }

    public void cancel() {
        dueNanos = Long.MAX_VALUE;
        if (timer != null) {
            timer.cancel();
        }
    }
}
