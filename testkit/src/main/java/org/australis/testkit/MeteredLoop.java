package org.australis.testkit;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * An event loop whose tasks take virtual time, with the phases and limits of {@code NettyEventLoop} and {@code
 * BackgroundPacer}. A task runs in one instant, and the loop then waits until its host has supplied the task's CPU time.
 * Each method for a phase takes the continuation that follows it. At most one continuation is pending, and none while
 * the loop is idle.
 */
final class MeteredLoop {
    private static final long SLICE_NANOS = Timestamps.MILLISECOND;
    private static final long PHASE_NANOS = 10 * SLICE_NANOS;
    private static final long BACKGROUND_PERIOD_NANOS = 20 * SLICE_NANOS;
    private static final long MAX_STALL_TOLERANCE_NANOS = 30 * SLICE_NANOS;
    private static final long MAX_BACKGROUND_PAUSE_NANOS = 250 * SLICE_NANOS;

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
    private final Supplier<StepCounts> stepCounter;
    private final Queue<Runnable> unpolledEvents = new ArrayDeque<>();
    private final Queue<Runnable> networkEvents = new ArrayDeque<>();
    private final Queue<Runnable> dueTimers = new ArrayDeque<>();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Queue<Runnable> flushes = new ArrayDeque<>();
    private final Queue<OrderedTask> computations = new PriorityQueue<>(OrderedTask.ORDER);
    private final Queue<OrderedTask> backgroundTasks = new PriorityQueue<>(OrderedTask.ORDER);
    /** The CPU time of each step that has been refused by {@link #canRunStep} and has no worker yet. */
    private final ArrayDeque<Long> waitingStepNanos = new ArrayDeque<>();

    private StepCounts chargedSteps;
    private long nextSequence;
    private long taskNanos;
    private long totalCpuNanos;
    /** The arrival times of the network events that have not run, in order. */
    private final Queue<Long> arrivalTimes = new ArrayDeque<>();

    private long lastBackgroundTime;
    private long backgroundResumeTime;
    private long stallToleranceNanos = MAX_STALL_TOLERANCE_NANOS;
    private boolean isIdle = true;
    private boolean isPaused;
    private @Nullable Runnable pausedContinuation;

    MeteredLoop(EventQueue events, SimulatedHost host, Supplier<StepCounts> stepCounter) {
        this.events = events;
        this.host = host;
        this.stepCounter = stepCounter;
        chargedSteps = stepCounter.get();
    }

    void addEvent(EventQueue.Event event) {
        if (!event.isNetworkEvent()) {
            addTo(dueTimers, event::run);
            return;
        }
        arrivalTimes.add(events.getTime());
        addTo(unpolledEvents, () -> {
            event.run();
            arrivalTimes.remove();
        });
    }

    long getNetworkLagNanos() {
        return arrivalTimes.isEmpty() ? 0 : events.getTime() - arrivalTimes.element();
    }

    void addTask(Runnable task) {
        addTo(tasks, task);
    }

    void addFlush(Runnable flush) {
        addTo(flushes, flush);
    }

    void addComputation(long timeoutNanos, Runnable task) {
        addTo(computations, new OrderedTask(Timestamps.add(events.getTime(), timeoutNanos), nextSequence++, task));
    }

    void addBackgroundTask(long order, Runnable task) {
        addTo(backgroundTasks, new OrderedTask(order, nextSequence++, task));
    }

    /** Adds work to the running task. */
    void chargeWork(WorkKind kind, long unitCount) {
        taskNanos += host.chargeWork(kind, unitCount);
    }

    /** Decides on the step that has just been prepared, by its exact cost. */
    boolean canRunStep() {
        long nanos = chargeNewSteps();
        if (nanos > PHASE_NANOS / 2) {
            waitingStepNanos.add(nanos);
            return false;
        }
        taskNanos += nanos;
        return true;
    }

    /** Runs a refused step on a worker. A background step has its worker at once, and a live step may have waited. */
    void runWaitingStep(boolean isBackground, Runnable completion) {
        Long nanos = isBackground ? waitingStepNanos.pollLast() : waitingStepNanos.pollFirst();
        runWorker(nanos == null ? 0 : nanos, isBackground, completion);
    }

    /** Runs the steps that have just been prepared, if any, on a background worker. */
    void runNewSteps(Runnable completion) {
        runWorker(chargeNewSteps(), true, completion);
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
        runFlushes();
    }

    private void runWorker(long cpuNanos, boolean isBackground, Runnable completion) {
        host.runJob(cpuNanos + host.chargeWork(WorkKind.WAKE_UP, 1), isBackground, () -> addTask(completion));
    }

    private long chargeNewSteps() {
        StepCounts previous = chargedSteps;
        chargedSteps = stepCounter.get();
        // The counts return to zero when the process restarts.
        return host.chargeWork(WorkKind.STEP, Math.max(0, chargedSteps.stepCount() - previous.stepCount()))
                + host.chargeWork(WorkKind.ROW, Math.max(0, chargedSteps.rowCount() - previous.rowCount()));
    }

    private <T extends Runnable> void addTo(Queue<T> queue, T task) {
        queue.add(task);
        wakeUp();
    }

    private void wakeUp() {
        if (isIdle) {
            isIdle = false;
            host.runJob(host.chargeWork(WorkKind.WAKE_UP, 1), false, this::runTurn);
        }
    }

    private void runTurn() {
        if (isPaused) {
            pausedContinuation = this::runTurn;
            return;
        }
        if (networkEvents.isEmpty()) {
            networkEvents.addAll(unpolledEvents);
            unpolledEvents.clear();
        }
        long pollTime = events.getTime();
        boolean hasForegroundWork = !(networkEvents.isEmpty()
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
        return !backgroundTasks.isEmpty() && events.getTime() >= backgroundResumeTime;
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
            long startTime = events.getTime();
            long startCpuNanos = totalCpuNanos;
            runBackgroundSlice(startTime + (hasForegroundWork ? BACKGROUND_PERIOD_NANOS / 5 : SLICE_NANOS), () -> {
                runFlushes();
                lastBackgroundTime = events.getTime();
                paceBackground(lastBackgroundTime - startTime, totalCpuNanos - startCpuNanos);
                runTurn();
            });
        }
    }

    private void runBackgroundSlice(long endTime, Runnable continuation) {
        if (backgroundTasks.isEmpty() || events.getTime() >= endTime) {
            continuation.run();
        } else {
            runCount(backgroundTasks, 1, () -> runTasks(() -> runBackgroundSlice(endTime, continuation)));
        }
    }

    private void paceBackground(long elapsedNanos, long cpuNanos) {
        long balanceNanos = stallToleranceNanos + cpuNanos / 2 - (elapsedNanos - cpuNanos);
        stallToleranceNanos = Math.clamp(balanceNanos, 0, MAX_STALL_TOLERANCE_NANOS);
        if (balanceNanos < 0) {
            long pauseNanos = Math.min(-2 * balanceNanos, MAX_BACKGROUND_PAUSE_NANOS);
            backgroundResumeTime = events.getTime() + pauseNanos;
            events.add(pauseNanos, this::wakeUp);
        }
    }

    private void runTasksAndFlush(Runnable continuation) {
        runTasks(() -> {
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
        long endTime = events.getTime() + durationNanos;
        runWhile(queue, () -> events.getTime() < endTime, continuation);
    }

    private void runWhile(Queue<? extends Runnable> queue, BooleanSupplier condition, Runnable continuation) {
        if (isPaused) {
            pausedContinuation = () -> runWhile(queue, condition, continuation);
        } else if (queue.isEmpty() || !condition.getAsBoolean()) {
            continuation.run();
        } else {
            queue.remove().run();
            long cpuNanos = taskNanos + host.chargeWork(WorkKind.TASK, 1) + chargeNewSteps();
            taskNanos = 0;
            totalCpuNanos += cpuNanos;
            host.runJob(cpuNanos, false, () -> runWhile(queue, condition, continuation));
        }
    }
}
