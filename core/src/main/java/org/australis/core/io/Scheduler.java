package org.australis.core.io;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The event loop. A task must not block, and should run for about 1 ms at most. */
public interface Scheduler {
    /** The value of {@link #getCompilationNanos} if code does not get faster with use. */
    long NO_COMPILER = -1;

    /** A scheduled task. */
    interface Timer {
        void cancel();
    }

    /** Runs a task after the tasks that are already queued. */
    void execute(Runnable task);

    /**
     * Runs computation on live input. The task with the earliest deadline runs first, in slices between which network events and
     * other tasks are served, so an overloaded node still commits input and answers heartbeats.
     */
    default void executeComputation(long timeoutNanos, Runnable task) {
        execute(task);
    }

    /**
     * Runs a task when no other task, timer or network event is ready, lowest {@code order} first and then in order of
     * submission. Background tasks get a small share of a saturated loop, so they are never starved.
     */
    void executeInBackground(long order, Runnable task);

    Timer schedule(long delayNanos, Runnable task);

    /**
     * Returns for how long network input may have been waiting for this loop, because the process is busy or was paused.
     * That part of a peer's silence says nothing about the peer.
     */
    default long getNetworkLagNanos() {
        return 0;
    }

    /** Runs a task after each {@code periodNanos} until the timer is cancelled. Missed runs are not made up. */
    default Timer scheduleRepeatedly(long periodNanos, Runnable task) {
        return new RepeatingTimer(this::schedule, () -> periodNanos, task);
    }

    /**
     * Like {@link #scheduleRepeatedly}, for heartbeats: a due run precedes all queued events, timers and tasks, and what it
     * sends leaves at once. Only the running task delays it.
     */
    default Timer scheduleUrgently(long periodNanos, Runnable task) {
        return scheduleRepeatedly(periodNanos, task);
    }

    /**
     * Runs slow, pure computation, such as SQL planning, outside the loop, and completes the future on the loop.
     * {@code work} must not touch state that the loop modifies.
     */
    <T> CompletableFuture<T> offload(Supplier<T> work);

    /** Like {@link #offload}, for live input that other nodes wait for: {@code work} starts at once. The caller limits how many run. */
    default <T> CompletableFuture<T> offloadUrgently(Supplier<T> work) {
        return offload(work);
    }

    /** Returns how many workers can compute at the same time. */
    default int getCoreCount() {
        return 1;
    }

    /** Returns the total time that the process's JIT compilers have worked, or {@link #NO_COMPILER}. */
    default long getCompilationNanos() {
        return NO_COMPILER;
    }

    /** From now on, the optimizing JIT compiler gets only the processing time that other threads leave. */
    default void lowerCompilerPriority() {}

    /** Returns whether a computation is short enough to run on the loop, instead of through {@link #runOnWorker}. */
    boolean canRunOnLoop(long estimatedNanos);

    /**
     * Like {@link #offload}, but starts at once, on a thread of its own. The caller limits how many run.
     *
     * @param isBackground whether the thread has a low priority
     */
    <T> CompletableFuture<T> runOnWorker(boolean isBackground, Supplier<T> work);

    /** Like {@link #runOnWorker}, for short live work. A few threads run it in order of submission, however busy the loop is. */
    default <T> CompletableFuture<T> queueOnWorker(Supplier<T> work) {
        return runOnWorker(false, work);
    }

    /** Like {@link #offload}, for backlog: {@code work} runs at a low priority, on cores that nothing else needs. */
    default <T> CompletableFuture<T> offloadInBackground(Supplier<T> work) {
        return offload(work);
    }
}
