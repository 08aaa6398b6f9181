package org.australis.testkit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.australis.core.io.RepeatingTimer;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** The event loop of one run of a process. Foreground tasks take no virtual time, unless it has a {@link MeteredLoop}. */
final class SimulatedScheduler implements Scheduler {
    private static final long MAX_BACKGROUND_TASK_NANOS = 200 * Timestamps.MICROSECOND;
    private static final long MAX_OFFLOAD_NANOS = 20 * Timestamps.MILLISECOND;

    private static final long MAX_WORKER_NANOS = 2 * Timestamps.MILLISECOND;
    private static final int WORKER_STEP_PERIOD = 4;

    private record BackgroundTask(long order, long sequence, Runnable action) {}

    private final String processName;
    private final EventQueue events;
    private final RandomGenerator random;
    private final PriorityQueue<BackgroundTask> backgroundTasks = new PriorityQueue<>(
            Comparator.comparingLong(BackgroundTask::order).thenComparingLong(BackgroundTask::sequence));
    private final List<EventQueue.Event> deferredEvents = new ArrayList<>();
    private long nextBackgroundSequence;
    private long backgroundStartTime;
    private int workerSlowdown = 1;
    private LongSupplier compilationClock = () -> NO_COMPILER;
    private long minStepNanos;
    private long maxStepNanos;
    private long pauseTime = Long.MAX_VALUE;
    private boolean paused;
    private boolean stopped;
    private @Nullable MeteredLoop meteredLoop;

    SimulatedScheduler(String processName, EventQueue events, RandomGenerator random) {
        this.processName = processName;
        this.events = events;
        this.random = random;
    }

    @Override
    public void execute(Runnable task) {
        if (meteredLoop != null) {
            meteredLoop.addTask(task);
        } else {
            events.add(0, this, false, task);
        }
    }

    @Override
    public void executeComputation(long timeoutNanos, Runnable task) {
        if (meteredLoop != null) {
            meteredLoop.addComputation(timeoutNanos, task);
        } else {
            execute(task);
        }
    }

    @Override
    public void executeInBackground(long order, Runnable task) {
        if (meteredLoop != null) {
            meteredLoop.addBackgroundTask(order, task);
            return;
        }
        if (backgroundTasks.isEmpty()) {
            scheduleBackgroundTask();
        }
        backgroundTasks.add(new BackgroundTask(order, nextBackgroundSequence++, task));
    }

    @Override
    public EventQueue.Event schedule(long delayNanos, Runnable task) {
        return events.add(Timestamps.add(Math.max(0, delayNanos), getClockLeadNanos()), this, false, task);
    }

    @Override
    public Timer scheduleRepeatedly(long periodNanos, Runnable task) {
        return new RepeatingTimer(this::schedule, () -> alignPeriod(periodNanos), task);
    }

    @Override
    public Timer scheduleUrgently(long periodNanos, Runnable task) {
        return new RepeatingTimer(this::scheduleUrgentRun, () -> alignPeriod(periodNanos), task);
    }

    private Timer scheduleUrgentRun(long delayNanos, Runnable run) {
        EventQueue.Event event = schedule(delayNanos, run);
        event.markUrgent();
        return event;
    }

    private long alignPeriod(long periodNanos) {
        return meteredLoop == null ? periodNanos : meteredLoop.alignPeriod(periodNanos);
    }

    @Override
    public long getNetworkLagNanos() {
        return meteredLoop != null ? meteredLoop.getNetworkLagNanos() : Math.max(0, events.getTime() - pauseTime);
    }

    @Override
    public <T> CompletableFuture<T> offload(Supplier<T> work) {
        return offload(work, MAX_OFFLOAD_NANOS);
    }

    @Override
    public <T> CompletableFuture<T> offloadInBackground(Supplier<T> work) {
        return meteredLoop != null
                ? offload(work, meteredLoop::runPreparedSteps)
                : offload(work, MAX_OFFLOAD_NANOS * workerSlowdown);
    }

    /** The clock stands still in a step, so the estimate means little. Without costs, a random share goes to a worker. */
    @Override
    public boolean canRunOnLoop(long estimatedNanos) {
        return meteredLoop != null
                ? meteredLoop.canRunStep()
                : maxStepNanos == 0 && random.nextInt(WORKER_STEP_PERIOD) != 0;
    }

    @Override
    public <T> CompletableFuture<T> runOnWorker(boolean isBackground, Supplier<T> work) {
        MeteredLoop loop = meteredLoop;
        return loop != null
                ? offload(work, completion -> loop.runWaitingStep(isBackground, completion))
                : offload(
                        work,
                        completion -> schedule(
                                minStepNanos + random.nextLong(Math.max(MAX_WORKER_NANOS, maxStepNanos - minStepNanos)),
                                completion));
    }

    private <T> CompletableFuture<T> offload(Supplier<T> work, long maxNanos) {
        return offload(work, completion -> schedule(random.nextLong(maxNanos), completion));
    }

    private static <T> CompletableFuture<T> offload(Supplier<T> work, Executor executor) {
        CompletableFuture<T> result = new CompletableFuture<>();
        executor.execute(() -> {
            try {
                result.complete(work.get());
            } catch (RuntimeException exception) {
                result.completeExceptionally(exception);
            }
        });
        return result;
    }

    void executeNetworkEvent(Runnable task) {
        events.add(0, this, true, task);
    }

    void setMeteredLoop(MeteredLoop loop) {
        meteredLoop = loop;
        if (paused) {
            loop.pause();
        }
    }

    boolean isMetered() {
        return meteredLoop != null;
    }

    void chargeWork(WorkKind kind, long unitCount) {
        if (meteredLoop != null) {
            meteredLoop.chargeWork(kind, unitCount);
        }
    }

    long chargeStep(int rowCount) {
        return meteredLoop == null ? 0 : meteredLoop.chargeStep(rowCount);
    }

    /** Returns the time that has passed for the process, and not yet for the world, because tasks run in one instant. */
    long getClockLeadNanos() {
        return meteredLoop == null ? 0 : meteredLoop.getUnsuppliedNanos();
    }

    /** Runs {@code transmission} when the loop next writes to its sockets, which is at once if tasks take no time. */
    void executeFlush(Runnable transmission) {
        if (meteredLoop != null && !stopped) {
            meteredLoop.addFlush(transmission);
        } else {
            transmission.run();
        }
    }

    String getProcessName() {
        return processName;
    }

    boolean isStopped() {
        return stopped;
    }

    boolean isPaused() {
        return paused;
    }

    void dispatch(EventQueue.Event event) {
        if (stopped) {
            return;
        }
        if (meteredLoop != null) {
            meteredLoop.addEvent(event);
        } else if (paused) {
            deferredEvents.add(event);
        } else {
            event.run();
        }
    }

    void setStepNanos(long minNanos, long maxNanos) {
        minStepNanos = minNanos;
        maxStepNanos = maxNanos;
    }

    @Override
    public long getCompilationNanos() {
        return compilationClock.getAsLong();
    }

    void setCompilationClock(LongSupplier clock) {
        compilationClock = clock;
    }

    void setWorkerSlowdown(int factor) {
        workerSlowdown = factor;
    }

    void delayBackground(long durationNanos) {
        backgroundStartTime = events.getTime() + durationNanos;
    }

    long getBackgroundDelayNanos() {
        return Math.max(0, backgroundStartTime - events.getTime());
    }

    void pause() {
        paused = true;
        pauseTime = Math.min(pauseTime, events.getTime());
        if (meteredLoop != null) {
            meteredLoop.pause();
        }
    }

    /** Runs the overdue timers before the network events, which is the worse order for a failure detector. */
    void resume() {
        events.add(0, this::runDeferredEvents);
    }

    void stop() {
        stopped = true;
        deferredEvents.clear();
        backgroundTasks.clear();
        if (meteredLoop != null) {
            meteredLoop.stop();
        }
    }

    private void runDeferredEvents() {
        paused = false;
        List<EventQueue.Event> overdueEvents = new ArrayList<>(deferredEvents);
        deferredEvents.clear();
        overdueEvents.sort(Comparator.comparing(EventQueue.Event::isNetworkEvent));
        overdueEvents.forEach(this::dispatch);
        pauseTime = Long.MAX_VALUE;
        if (meteredLoop != null && !stopped) {
            meteredLoop.resume();
        }
    }

    private void scheduleBackgroundTask() {
        schedule(getBackgroundDelayNanos() + 1 + random.nextLong(MAX_BACKGROUND_TASK_NANOS), () -> {
            BackgroundTask task = backgroundTasks.remove();
            if (!backgroundTasks.isEmpty()) {
                scheduleBackgroundTask();
            }
            task.action().run();
        });
    }
}
