package org.australis.runtime;

import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The threads that run the steps of fragments. An expensive step gets a thread of its own, and short ones share a queue. */
final class StepWorkers {
    private static final int QUEUE_THREAD_COUNT =
            Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 3);

    private final ExecutorService queue;
    private final ExecutorService livePool;
    private final ExecutorService backgroundPool;

    StepWorkers(String name) {
        queue = ThreadPools.createPool(name + "-short-step", QUEUE_THREAD_COUNT);
        livePool = Executors.newCachedThreadPool(
                Thread.ofPlatform().daemon().name(name + "-step-", 1).factory());
        backgroundPool = Executors.newCachedThreadPool(BackgroundWorkers.createThreadFactory(name + "-replay"));
    }

    Executor getExecutor(boolean isBackground) {
        return isBackground ? backgroundPool : livePool;
    }

    Executor getQueue() {
        return queue;
    }

    void close() {
        queue.shutdownNow();
        livePool.shutdownNow();
        backgroundPool.shutdownNow();
    }
}
