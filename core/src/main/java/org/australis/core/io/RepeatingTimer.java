package org.australis.core.io;

import java.util.function.LongSupplier;

/** Reschedules a task after each run. */
public final class RepeatingTimer implements Scheduler.Timer, Runnable {
    /** Schedules one run. */
    public interface RunScheduler {
        Scheduler.Timer schedule(long delayNanos, Runnable run);
    }

    private final RunScheduler scheduler;
    private final LongSupplier delaySupplier;
    private final Runnable task;
    private Scheduler.Timer nextRun;

    /** {@code delaySupplier} returns the nanoseconds until the next run. */
    public RepeatingTimer(RunScheduler scheduler, LongSupplier delaySupplier, Runnable task) {
        this.scheduler = scheduler;
        this.delaySupplier = delaySupplier;
        this.task = task;
        nextRun = scheduler.schedule(delaySupplier.getAsLong(), this);
    }

    @Override
    public void run() {
        nextRun = scheduler.schedule(delaySupplier.getAsLong(), this);
        task.run();
    }

    @Override
    public void cancel() {
        nextRun.cancel();
    }
}
