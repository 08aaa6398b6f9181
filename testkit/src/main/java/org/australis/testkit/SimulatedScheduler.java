package org.australis.testkit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;

/** The event loop of one run of a process. Foreground tasks take no virtual time. */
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
    private boolean paused;
    private boolean stopped;

    SimulatedScheduler(String processName, EventQueue events, RandomGenerator random) {
        this.processName = processName;
        this.events = events;
        this.random = random;
    }

    @Override
    public void execute(Runnable task) {
        events.add(0, this, false, task);
    }

    @Override
    public void executeInBackground(long order, Runnable task) {
        if (backgroundTasks.isEmpty()) {
            scheduleBackgroundTask();
        }
        backgroundTasks.add(new BackgroundTask(order, nextBackgroundSequence++, task));
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        return events.add(delayNanos, this, false, task);
    }

    @Override
    public <T> CompletableFuture<T> offload(Supplier<T> work) {
        return offload(work, MAX_OFFLOAD_NANOS);
    }

    @Override
    public <T> CompletableFuture<T> offloadInBackground(Supplier<T> work) {
        return offload(work, MAX_OFFLOAD_NANOS * workerSlowdown);
    }

    /** Steps take no virtual time, so the estimate means little, and a random share of them goes to a worker. */
    @Override
    public boolean canRunOnLoop(long estimatedNanos) {
        return random.nextInt(WORKER_STEP_PERIOD) != 0;
    }

    @Override
    public <T> CompletableFuture<T> runOnWorker(boolean isBackground, Supplier<T> work) {
        return offload(work, MAX_WORKER_NANOS);
    }

    private <T> CompletableFuture<T> offload(Supplier<T> work, long maxNanos) {
        CompletableFuture<T> result = new CompletableFuture<>();
        schedule(random.nextLong(maxNanos), () -> {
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
        if (paused) {
            deferredEvents.add(event);
        } else {
            event.run();
        }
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
    }

    /** Runs the overdue timers before the network events, which is the worse order for a failure detector. */
    void resume() {
        events.add(0, this::runDeferredEvents);
    }

    void stop() {
        stopped = true;
        deferredEvents.clear();
        backgroundTasks.clear();
    }

    private void runDeferredEvents() {
        paused = false;
        List<EventQueue.Event> overdueEvents = new ArrayList<>(deferredEvents);
        deferredEvents.clear();
        overdueEvents.sort(Comparator.comparing(EventQueue.Event::isNetworkEvent));
        overdueEvents.forEach(this::dispatch);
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
