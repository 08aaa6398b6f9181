package org.australis.core.io;

/** Reschedules a task after each run. */
final class RepeatingTimer implements Scheduler.Timer, Runnable {
    private final Scheduler scheduler;
    private final long periodNanos;
    private final Runnable task;
    private Scheduler.Timer nextRun;

    RepeatingTimer(Scheduler scheduler, long periodNanos, Runnable task) {
        this.scheduler = scheduler;
        this.periodNanos = periodNanos;
        this.task = task;
        nextRun = scheduler.schedule(periodNanos, this);
    }

    @Override
    public void run() {
        nextRun = scheduler.schedule(periodNanos, this);
        task.run();
    }

    @Override
    public void cancel() {
        nextRun.cancel();
    }
}
