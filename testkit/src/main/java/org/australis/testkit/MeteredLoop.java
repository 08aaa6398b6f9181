package org.australis.testkit;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * An event loop whose tasks take virtual time, with the phases and limits of {@code NettyEventLoop}. Tasks run in one
 * instant, while the process's clock advances by their cost, and the loop then waits until its host has supplied that CPU
 * time. Each method for a phase takes the continuation that follows it. At most one continuation is pending, and none
 * while the loop is idle.
 */
final class MeteredLoop {
    private static final long SLICE_NANOS = Timestamps.MILLISECOND;
    private static final long PHASE_NANOS = 10 * SLICE_NANOS;
    private static final long BACKGROUND_PERIOD_NANOS = 20 * SLICE_NANOS;
    private static final long MIN_WAKE_UP_INTERVAL_NANOS = 6 * SLICE_NANOS;
    private static final int WAKE_UP_BURST_COUNT = 3;
    private static final long TIMER_GRID_NANOS = 50 * SLICE_NANOS;
    /** Short tasks share one job of the host up to this CPU time, which saves most of the simulation's events. */
    private static final long MAX_UNSUPPLIED_NANOS = SLICE_NANOS / 2;

    private record OrderedTask(long order, long sequence, Runnable action) implements Runnable {
        static final Comparator<OrderedTask> ORDER =
                Comparator.comparingLong(OrderedTask::order).thenComparingLong(OrderedTask::sequence);

        @Override
        public void run() {
            action.run();
        }
    }

    private final EventQueue events;
    private final SimulatedHost host;
    private final WorkAccount account;
    private final BackgroundWorkerPool backgroundPool;
    private final Queue<Runnable> unpolledEvents = new ArrayDeque<>();
    private final Queue<Runnable> networkEvents = new ArrayDeque<>();
    private final Queue<Runnable> dueTimers = new ArrayDeque<>();
    private final Queue<Runnable> dueUrgentTimers = new ArrayDeque<>();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Queue<Runnable> flushes = new ArrayDeque<>();
    private final Queue<OrderedTask> computations = new PriorityQueue<>(OrderedTask.ORDER);
    private final Queue<OrderedTask> backgroundTasks = new PriorityQueue<>(OrderedTask.ORDER);
    /** The CPU time of each step that has been refused by {@link #canRunStep} and has no worker yet. */
    private final ArrayDeque<Long> waitingStepNanos = new ArrayDeque<>();

    private long nextSequence;
    /** The CPU time of the steps that have been prepared, and not yet assigned to a thread. */
    private long preparedStepNanos;
    /** The CPU time that the loop has used and not yet requested from its host. */
    private long unsuppliedNanos;

    /** The length of the running task, as {@link WorkAccount.Task} defines it. */
    private long taskNanos;
    /** The arrival times of the network events that have not run, in order. */
    private final Queue<Long> arrivalTimes = new ArrayDeque<>();

    private long lastBackgroundTime;
    private long nextWakeUpTime = Timestamps.BEGINNING;
    private int offloadedCount;
    private boolean isIdle = true;
    private boolean isPaused;
    private @Nullable Runnable pausedContinuation;

    MeteredLoop(EventQueue events, SimulatedHost host, WorkAccount account) {
        this.events = events;
        this.host = host;
        this.account = account;
        backgroundPool = new BackgroundWorkerPool(events, host);
    }

    /** Returns by how much the process's clocks are ahead of the world's. */
    long getUnsuppliedNanos() {
        return unsuppliedNanos;
    }

    /** Returns the delay of a repeating timer's next run. Most share their wake-ups. */
    long alignPeriod(long periodNanos) {
        return periodNanos % TIMER_GRID_NANOS != 0
                ? periodNanos
                : periodNanos + TIMER_GRID_NANOS / 2 - (getTime() + TIMER_GRID_NANOS / 2) % TIMER_GRID_NANOS;
    }

    void addEvent(EventQueue.Event event) {
        if (!event.isNetworkEvent()) {
            addTo(event.isUrgent() ? dueUrgentTimers : dueTimers, event::run);
            return;
        }
        arrivalTimes.add(events.getTime());
        addTo(unpolledEvents, () -> {
            event.run();
            arrivalTimes.remove();
        });
    }

    long getNetworkLagNanos() {
        return arrivalTimes.isEmpty() ? 0 : getTime() - arrivalTimes.element();
    }

    void addTask(Runnable task) {
        addTo(tasks, task);
    }

    void addFlush(Runnable flush) {
        addTo(flushes, flush);
    }

    void addComputation(long timeoutNanos, Runnable task) {
        addTo(computations, new OrderedTask(Timestamps.add(getTime(), timeoutNanos), nextSequence++, task));
    }

    void addBackgroundTask(long order, Runnable task) {
        addTo(backgroundTasks, new OrderedTask(order, nextSequence++, task));
    }

    /** Adds work to the running task. */
    void chargeWork(WorkKind kind, long unitCount) {
        addLoopTime(recordWork(kind, unitCount));
        long previousNanos = taskNanos;
        taskNanos += kind.getUnitNanos() * unitCount;
        if (previousNanos <= PHASE_NANOS && taskNanos > PHASE_NANOS) {
            account.recordCallers();
        }
    }

    /** Returns the CPU time of a step. The running task bears it, unless it passes the step to a worker. */
    long chargeStep(int rowCount) {
        long nanos = recordWork(WorkKind.STEP, 1) + recordWork(WorkKind.ROW, rowCount);
        preparedStepNanos += nanos;
        return nanos;
    }

    /** Decides on the step that has just been prepared, by its exact cost. */
    boolean canRunStep() {
        long nanos = takePreparedStepNanos();
        if (nanos > PHASE_NANOS / 2) {
            waitingStepNanos.add(nanos);
            return false;
        }
        addLoopTime(nanos);
        taskNanos += nanos;
        return true;
    }

    /** Runs the steps that have just been prepared, or else a refused one, on a worker. A background step has its worker at once, and a live step may have waited. */
    void runWaitingStep(boolean isBackground, Runnable completion) {
        Long nanos = preparedStepNanos > 0
                ? Long.valueOf(takePreparedStepNanos())
                : isBackground ? waitingStepNanos.pollLast() : waitingStepNanos.pollFirst();
        host.runJob(
                (nanos == null ? 0 : nanos) + recordWork(WorkKind.WAKE_UP, 1), isBackground, beginOffload(completion));
    }

    /** Runs the steps that have just been prepared, if any, on the paced background threads. */
    void runPreparedSteps(Runnable completion) {
        backgroundPool.submitJob(takePreparedStepNanos() + recordWork(WorkKind.WAKE_UP, 1), beginOffload(completion));
    }

    /** Starts no further task. The CPU time of running work is still supplied. */
    void pause() {
        isPaused = true;
    }

    void resume() {
        isPaused = false;
        Runnable continuation = pausedContinuation;
        pausedContinuation = null;
        if (continuation != null) {
            continuation.run();
        }
    }

    /** Ends the loop, which must not be resumed. As without a cost model, all that it has sent is in flight. */
    void stop() {
        pause();
        backgroundPool.cancelWaitingJobs();
        runFlushes();
    }

    private long getTime() {
        return events.getTime() + unsuppliedNanos;
    }

    private long recordWork(WorkKind kind, long unitCount) {
        long nanos = host.getScales().computeNanos(kind, unitCount);
        account.recordWork(kind, unitCount, nanos);
        return nanos;
    }

    private void addLoopTime(long nanos) {
        unsuppliedNanos += nanos;
        account.recordLoopTime(nanos);
    }

    private long takePreparedStepNanos() {
        long nanos = preparedStepNanos;
        preparedStepNanos = 0;
        return nanos;
    }

    /** Returns the callback of the worker. */
    private Runnable beginOffload(Runnable completion) {
        offloadedCount++;
        return () -> {
            addTask(completion);
            offloadedCount--;
        };
    }

    private void awaitCpuTime(Runnable continuation) {
        long nanos = unsuppliedNanos;
        unsuppliedNanos = 0;
        host.runJob(nanos, false, continuation);
    }

    private <T extends Runnable> void addTo(Queue<T> queue, T task) {
        queue.add(task);
        wakeUp();
    }

    private void wakeUp() {
        if (isIdle) {
            isIdle = false;
            long time = offloadedCount > 0 ? events.getTime() : Math.max(events.getTime(), nextWakeUpTime);
            nextWakeUpTime = Math.clamp(nextWakeUpTime, time - WAKE_UP_BURST_COUNT * MIN_WAKE_UP_INTERVAL_NANOS, time)
                    + MIN_WAKE_UP_INTERVAL_NANOS;
            chargeWork(WorkKind.WAKE_UP, 1);
            events.add(time - events.getTime(), this::runTurn);
        }
    }

    private void runTurn() {
        if (isPaused) {
            pausedContinuation = this::runTurn;
            return;
        }
        if (networkEvents.isEmpty()) {
            while (!unpolledEvents.isEmpty()) {
                networkEvents.add(unpolledEvents.remove());
            }
        }
        long pollTime = getTime();
        boolean hasForegroundWork = !(networkEvents.isEmpty()
                && dueUrgentTimers.isEmpty()
                && dueTimers.isEmpty()
                && tasks.isEmpty()
                && computations.isEmpty()
                && flushes.isEmpty());
        if (!hasForegroundWork && !hasBackgroundWork()) {
            isIdle = true;
            return;
        }
        int timerCount = dueTimers.size();
        Runnable backgroundPhase = () -> runBackgroundPhase(pollTime, hasForegroundWork);
        Runnable computationPhase = () -> runComputationPhase(backgroundPhase);
        Runnable timerPhase = () -> runCount(dueTimers, timerCount, () -> runTasksAndFlush(computationPhase));
        runSlice(networkEvents, PHASE_NANOS, timerPhase);
    }

    private boolean hasBackgroundWork() {
        return !backgroundTasks.isEmpty();
    }

    private void runComputationPhase(Runnable continuation) {
        if (computations.isEmpty()) {
            continuation.run();
        } else {
            runSlice(computations, PHASE_NANOS, () -> runTasksAndFlush(continuation));
        }
    }

    private void runBackgroundPhase(long pollTime, boolean hasForegroundWork) {
        if (!hasBackgroundWork()) {
            lastBackgroundTime = pollTime;
            runTurn();
        } else if (hasForegroundWork && pollTime - lastBackgroundTime < BACKGROUND_PERIOD_NANOS) {
            runTurn();
        } else {
            long startTime = getTime();
            runBackgroundSlice(startTime + (hasForegroundWork ? BACKGROUND_PERIOD_NANOS / 5 : SLICE_NANOS), () -> {
                lastBackgroundTime = getTime();
                runTurn();
            });
        }
    }

    private void runBackgroundSlice(long endTime, Runnable continuation) {
        if (backgroundTasks.isEmpty() || getTime() >= endTime) {
            flushAfterCpuTime(continuation);
        } else {
            runCount(backgroundTasks, 1, () -> runTasks(() -> runBackgroundSlice(endTime, continuation)));
        }
    }

    private void runTasksAndFlush(Runnable continuation) {
        runTasks(() -> flushAfterCpuTime(continuation));
    }

    private void flushAfterCpuTime(Runnable continuation) {
        awaitCpuTime(() -> {
            runFlushes();
            continuation.run();
        });
    }

    private void runTasks(Runnable continuation) {
        runCount(tasks, tasks.size(), () -> runSlice(tasks, SLICE_NANOS, continuation));
    }

    private void runFlushes() {
        while (!flushes.isEmpty()) {
            flushes.remove().run();
        }
    }

    private void runCount(Queue<? extends Runnable> queue, int count, Runnable continuation) {
        int[] remainingCount = {count};
        runWhile(queue, () -> remainingCount[0]-- > 0, continuation);
    }

    private void runSlice(Queue<? extends Runnable> queue, long durationNanos, Runnable continuation) {
        long endTime = getTime() + durationNanos;
        runWhile(queue, () -> getTime() < endTime, continuation);
    }

    private void runWhile(Queue<? extends Runnable> queue, BooleanSupplier condition, Runnable continuation) {
        while (!isPaused && unsuppliedNanos < MAX_UNSUPPLIED_NANOS) {
            if (!dueUrgentTimers.isEmpty()) {
                runTask(dueUrgentTimers.remove());
                runFlushes();
            } else if (queue.isEmpty() || !condition.getAsBoolean()) {
                continuation.run();
                return;
            } else {
                runTask(queue.remove());
            }
        }
        if (isPaused) {
            pausedContinuation = () -> runWhile(queue, condition, continuation);
        } else {
            awaitCpuTime(() -> runWhile(queue, condition, continuation));
        }
    }

    private void runTask(Runnable task) {
        taskNanos = 0;
        account.beginTask();
        task.run();
        long stepNanos = takePreparedStepNanos();
        addLoopTime(recordWork(WorkKind.TASK, 1) + stepNanos);
        account.endTask(taskNanos + stepNanos);
    }
}
