package org.australis.runtime;

import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.australis.core.io.Clock;
import org.australis.core.io.FatalErrors;
import org.australis.core.io.RepeatingTimer;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Transport;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread that drives Netty and runs all protocol code. Netty's handlers only queue events. Each turn polls the
 * sockets, then runs the network events, the due timers, the tasks and a slice of computations. A turn with
 * none of these runs a slice of background tasks. Every phase is bounded, so none starves another. Urgent timers
 * run between any two tasks. A task that throws may have left any state half changed, so it is the last one.
 *
 * <p>The methods of {@link Scheduler} are for the loop's thread only. See journal/event-loop.md.
 */
final class NettyEventLoop implements Scheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(NettyEventLoop.class);
    private static final long SLICE_NANOS = Timestamps.MILLISECOND;
    /** The work on network events after which timers and tasks get their turn. */
    private static final long MIN_NETWORK_PHASE_NANOS = 10 * SLICE_NANOS;

    private static final long MAX_NETWORK_PHASE_NANOS = 100 * SLICE_NANOS;
    /** Long enough that the scans of one boundary usually share their frames. */
    private static final long COMPUTATION_PHASE_NANOS = 10 * SLICE_NANOS;
    /** A saturated loop runs background tasks once in this period, for a fifth of it. */
    private static final long BACKGROUND_PERIOD_NANOS = 20 * SLICE_NANOS;

    /**
     * A loop wakes up once in this time on average, and at most {@link #WAKE_UP_BURST_COUNT} times more in a burst. A
     * wake-up costs more than many messages, and the messages of one turn share their frames.
     */
    private static final long MIN_WAKE_UP_INTERVAL_NANOS = 6 * SLICE_NANOS;

    private static final int WAKE_UP_BURST_COUNT = 3;

    /** Repeating timers whose period is a multiple of this share their wake-ups. */
    private static final long TIMER_GRID_NANOS = 50 * SLICE_NANOS;

    private static final long MAX_WAIT_NANOS = 60 * Timestamps.SECOND;
    private static final int OFFLOAD_THREAD_COUNT =
            Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 4);

    private final Clock clock;
    private final Thread thread;
    private final ManualIoEventLoop ioLoop;
    private final IoThreads ioThreads;
    private final StallDetector stallDetector;
    private final ExecutorService offloadPool;
    private final BackgroundWorkers backgroundWorkers;
    private final StepWorkers stepWorkers;
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private final CompletableFuture<Void> failureNotice = new CompletableFuture<>();
    private final ArrayDeque<Runnable> networkEvents = new ArrayDeque<>();
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final OrderedTasks computations = new OrderedTasks();
    private final ArrayDeque<Runnable> flushes = new ArrayDeque<>();
    private final OrderedTasks timers = new OrderedTasks();
    private final OrderedTasks urgentTimers = new OrderedTasks();
    private final OrderedTasks backgroundTasks = new OrderedTasks();

    private final Set<Runnable> shutdownTasks = new HashSet<>();
    private byte[] frameBuffer = new byte[0];
    /** While events are left over, they get as long as the rest of the last turn took. Timers and tasks cost more when input is late. */
    private long networkPhaseNanos = MIN_NETWORK_PHASE_NANOS;

    private long lastBackgroundNanos;
    private long nextWakeUpNanos;
    private long coalescingResumeNanos;
    /** The start of the last poll of the sockets, and of the last one whose events have all run. */
    private long lastPollNanos;

    private long drainedPollNanos;

    private final AtomicInteger offloadedCount = new AtomicInteger();
    private volatile boolean stopRequested;
    private volatile @Nullable Throwable failure;

    NettyEventLoop(String name, Clock clock) {
        this.clock = clock;
        thread = new FastThreadLocalThread(() -> FatalErrors.runWithHandler(this::fail, this::runUntilStopped), name);
        thread.setDaemon(true);
        ioLoop = new ManualIoEventLoop(thread, NettyTransports.createIoHandlerFactory());
        ioThreads = new IoThreads(name, ioLoop);
        stallDetector = new StallDetector(clock, thread, LOGGER::warn);
        offloadPool = ThreadPools.createPool(name + "-offload", OFFLOAD_THREAD_COUNT);
        backgroundWorkers = new BackgroundWorkers(name + "-backlog");
        stepWorkers = new StepWorkers(name);
        drainedPollNanos = clock.monotonicNanos();
    }

    void start() {
        thread.start();
        stallDetector.start();
    }

    ManualIoEventLoop getIoLoop() {
        return ioLoop;
    }

    IoThreads getIoThreads() {
        return ioThreads;
    }

    LoopStatistics getStatistics() {
        return stallDetector.getStatistics();
    }

    int getQueueLength(LoopQueue queue) {
        requireLoopThread();
        return switch (queue) {
            case NETWORK -> networkEvents.size();
            case TASK -> tasks.size();
            case COMPUTATION -> computations.size();
            case BACKGROUND -> backgroundTasks.size();
        };
    }

    boolean isLoopThread() {
        return ioLoop.inEventLoop();
    }

    /** Completes when the thread ends, exceptionally after {@link #fail}. */
    CompletableFuture<Void> getTermination() {
        return termination;
    }

    /** Fails as soon as {@link #fail} is called, and never completes normally. */
    CompletableFuture<Void> getFailureNotice() {
        return failureNotice;
    }

    /** Queues a task from any thread. A loop that has stopped drops it. */
    void post(Runnable task) {
        if (isLoopThread()) {
            tasks.add(task);
            return;
        }
        try {
            ioLoop.execute(() -> tasks.add(task));
        } catch (RejectedExecutionException exception) {
            LOGGER.debug("dropped a task because the event loop has stopped", exception);
        }
    }

    /** Ends the loop after the current turn. Any thread may call it. */
    void stop() {
        stopRequested = true;
        post(() -> {});
    }

    /** Ends the loop after the current task, because of an error that it cannot survive. Any thread may call it. */
    void fail(Throwable error) {
        if (failure == null) {
            failure = error;
            failureNotice.completeExceptionally(error);
        }
        stop();
    }

    /** Returns the tasks that free direct memory if the loop ends. The caller may modify the set. */
    Set<Runnable> getShutdownTasks() {
        return shutdownTasks;
    }

    /** Returns the array of at least {@code minLength} bytes in which all connections deliver their frames. */
    byte[] getFrameBuffer(int minLength) {
        if (frameBuffer.length < minLength) {
            frameBuffer = new byte[Math.max(minLength, Math.min(2 * frameBuffer.length, Transport.MAX_FRAME_BYTES))];
        }
        return frameBuffer;
    }

    void queueNetworkEvent(Runnable event) {
        networkEvents.add(event);
    }

    /** Polls without pauses for a moment, because a large transfer or a queue of connections takes many polls. */
    void suspendCoalescing() {
        coalescingResumeNanos = clock.monotonicNanos() + 4 * MIN_WAKE_UP_INTERVAL_NANOS;
    }

    /** Runs {@code flush} at the end of this turn. */
    void queueFlush(Runnable flush) {
        flushes.add(flush);
    }

    @Override
    public void execute(Runnable task) {
        requireLoopThread();
        tasks.add(task);
    }

    @Override
    public void executeComputation(long timeoutNanos, Runnable task) {
        requireLoopThread();
        computations.add(Timestamps.add(clock.monotonicNanos(), timeoutNanos), task);
    }

    @Override
    public void executeInBackground(long order, Runnable task) {
        requireLoopThread();
        backgroundTasks.add(order, task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        requireLoopThread();
        return timers.add(Timestamps.add(clock.monotonicNanos(), Math.max(0, delayNanos)), task);
    }

    @Override
    public long getNetworkLagNanos() {
        return clock.monotonicNanos() - drainedPollNanos;
    }

    @Override
    public Timer scheduleRepeatedly(long periodNanos, Runnable task) {
        return new RepeatingTimer(this::schedule, () -> computeNextDelay(periodNanos), task);
    }

    @Override
    public Timer scheduleUrgently(long periodNanos, Runnable task) {
        requireLoopThread();
        return new RepeatingTimer(
                (delayNanos, run) -> urgentTimers.add(clock.monotonicNanos() + delayNanos, run),
                () -> computeNextDelay(periodNanos),
                task);
    }

    @Override
    public <T> CompletableFuture<T> offload(Supplier<T> work) {
        return offloadTo(offloadPool, work);
    }

    @Override
    public <T> CompletableFuture<T> offloadInBackground(Supplier<T> work) {
        return offloadTo(backgroundWorkers, work);
    }

    @Override
    public <T> CompletableFuture<T> offloadUrgently(Supplier<T> work) {
        return runOnWorker(false, work);
    }

    @Override
    public int getCoreCount() {
        return Runtime.getRuntime().availableProcessors();
    }

    @Override
    public long getCompilationNanos() {
        return JitCompiler.getCompilationNanos();
    }

    @Override
    public void lowerCompilerPriority() {
        offloadPool.execute(JitCompiler::lowerPriority);
    }

    @Override
    public boolean canRunOnLoop(long estimatedNanos) {
        return estimatedNanos <= COMPUTATION_PHASE_NANOS / 2;
    }

    @Override
    public <T> CompletableFuture<T> runOnWorker(boolean isBackground, Supplier<T> work) {
        return offloadTo(stepWorkers.getExecutor(isBackground), work);
    }

    @Override
    public <T> CompletableFuture<T> queueOnWorker(Supplier<T> work) {
        return offloadTo(stepWorkers.getQueue(), work);
    }

    private <T> CompletableFuture<T> offloadTo(Executor executor, Supplier<T> work) {
        CompletableFuture<T> result = new CompletableFuture<>();
        offloadedCount.incrementAndGet();
        executor.execute(() -> {
            try {
                T value = work.get();
                post(() -> result.complete(value));
            } catch (OutOfMemoryError error) {
                fail(error);
            } catch (RuntimeException | Error error) {
                // The work has touched no state of the loop, so only its caller is affected.
                post(() -> result.completeExceptionally(error));
            } finally {
                offloadedCount.decrementAndGet();
            }
        });
        return result;
    }

    private long computeNextDelay(long periodNanos) {
        return periodNanos % TIMER_GRID_NANOS != 0
                ? periodNanos
                : periodNanos
                        + TIMER_GRID_NANOS / 2
                        - (clock.monotonicNanos() + TIMER_GRID_NANOS / 2) % TIMER_GRID_NANOS;
    }

    private void requireLoopThread() {
        if (!isLoopThread()) {
            throw new IllegalStateException("the scheduler of " + thread.getName() + " was called on thread "
                    + Thread.currentThread().getName());
        }
    }

    private void runUntilStopped() {
        try {
            while (!stopRequested) {
                pollNetwork();
                runTurn();
            }
        } catch (RuntimeException | Error error) {
            fail(error);
        }
        try {
            releaseResources();
        } finally {
            Throwable error = failure;
            if (error == null) {
                termination.complete(null);
            } else {
                termination.completeExceptionally(error);
            }
        }
    }

    private void pollNetwork() {
        if (!networkEvents.isEmpty()) {
            // Unread bytes stay in the kernel, which bounds the queue and slows the senders.
            ioLoop.runNonBlockingTasks(0);
            return;
        }
        lastPollNanos = clock.monotonicNanos();
        waitForSockets();
        ioThreads.runEvents();
    }

    private void waitForSockets() {
        if (!tasks.isEmpty() || !computations.isEmpty() || !backgroundTasks.isEmpty() || ioThreads.hasEvents()) {
            ioLoop.runNow();
            return;
        }
        if (offloadedCount.get() == 0 && clock.monotonicNanos() >= coalescingResumeNanos) {
            LockSupport.parkNanos(nextWakeUpNanos - clock.monotonicNanos());
        }
        long waitNanos = Math.min(
                Math.min(timers.getFirstKey(), urgentTimers.getFirstKey()) - clock.monotonicNanos(), MAX_WAIT_NANOS);
        if (waitNanos <= 0) {
            ioLoop.runNow();
        } else {
            ioLoop.run(waitNanos);
        }
        long now = clock.monotonicNanos();
        nextWakeUpNanos = Math.clamp(nextWakeUpNanos, now - WAKE_UP_BURST_COUNT * MIN_WAKE_UP_INTERVAL_NANOS, now)
                + MIN_WAKE_UP_INTERVAL_NANOS;
    }

    private void runTurn() {
        long pollNanos = clock.monotonicNanos();
        stallDetector.beginTurn(pollNanos);
        boolean isIdle = networkEvents.isEmpty()
                && tasks.isEmpty()
                && computations.isEmpty()
                && timers.getFirstKey() > pollNanos;
        runNetworkEvents(pollNanos);
        long networkEndNanos = clock.monotonicNanos();
        long maxPhaseNanos = networkEvents.isEmpty() ? MIN_NETWORK_PHASE_NANOS : MAX_NETWORK_PHASE_NANOS;

        runUrgentTimers();
        // A timer runs only after a poll that followed its deadline, so a pause is not mistaken for a silent peer.
        while (timers.getFirstKey() < pollNanos) {
            runTask(timers.removeFirst());
        }
        runTasks();
        runFlushes();
        if (!computations.isEmpty()) {
            runComputations();
            runTasks();
            runFlushes();
        }
        if (backgroundTasks.isEmpty()) {
            lastBackgroundNanos = pollNanos;
        } else if (isIdle || pollNanos - lastBackgroundNanos >= BACKGROUND_PERIOD_NANOS) {
            runBackgroundSlice(isIdle ? SLICE_NANOS : BACKGROUND_PERIOD_NANOS / 5);
        }
        long endNanos = clock.monotonicNanos();
        networkPhaseNanos = Math.clamp(endNanos - networkEndNanos, MIN_NETWORK_PHASE_NANOS, maxPhaseNanos);
        stallDetector.endTurn(endNanos);
    }

    private void runNetworkEvents(long startNanos) {
        long workNanos = 0;
        long previousNanos = startNanos;
        while (!networkEvents.isEmpty() && workNanos < networkPhaseNanos) {
            runTask(networkEvents.remove());
            long nowNanos = clock.monotonicNanos();
            // The cap keeps one pause of the process from ending the phase.
            workNanos += Math.min(nowNanos - previousNanos, 2 * SLICE_NANOS);
            previousNanos = nowNanos;
        }
        if (networkEvents.isEmpty()) {
            drainedPollNanos = lastPollNanos;
        }
    }

    /** Runs the queued tasks, and for at most one slice the tasks that these queue. */
    private void runTasks() {
        for (int count = tasks.size(); count > 0; count--) {
            runTask(tasks.remove());
        }
        if (!tasks.isEmpty()) {
            long endNanos = clock.monotonicNanos() + SLICE_NANOS;
            do {
                runTask(tasks.remove());
            } while (!tasks.isEmpty() && clock.monotonicNanos() < endNanos);
        }
    }

    private void runComputations() {
        long endNanos = clock.monotonicNanos() + COMPUTATION_PHASE_NANOS;
        do {
            runTask(computations.removeFirst());
        } while (!computations.isEmpty() && clock.monotonicNanos() < endNanos);
    }

    private void runBackgroundSlice(long durationNanos) {
        long endNanos = clock.monotonicNanos() + durationNanos;
        do {
            runTask(backgroundTasks.removeFirst());
            runTasks();
            lastBackgroundNanos = clock.monotonicNanos();
        } while (!backgroundTasks.isEmpty() && lastBackgroundNanos < endNanos);
        runFlushes();
    }

    private void runFlushes() {
        while (!flushes.isEmpty()) {
            runGuarded(flushes.remove());
        }
    }

    private void runUrgentTimers() {
        if (urgentTimers.getFirstKey() <= clock.monotonicNanos()) {
            runGuarded(urgentTimers.removeFirst());
            runFlushes();
        }
    }

    private void runTask(Runnable task) {
        runGuarded(task);
        runUrgentTimers();
    }

    private void runGuarded(Runnable task) {
        if (failure != null) {
            return;
        }
        try {
            task.run();
        } catch (RuntimeException | Error error) {
            fail(error);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The loop below waits for the same termination.
    private void releaseResources() {
        stallDetector.close();
        offloadPool.shutdownNow();
        stepWorkers.close();
        ioThreads.close();
        ioLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        while (!ioLoop.isTerminated()) {
            ioLoop.runNow();
        }
        List.copyOf(shutdownTasks).forEach(Runnable::run);
    }
}
