package org.australis.runtime;

import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;

/** The threads that run the expensive steps of fragments. Each step gets a thread at once, so none waits for another. */
final class StepWorkers {
    private final ExecutorService livePool;
    private final ExecutorService backgroundPool;

    StepWorkers(String name) {
        livePool = Executors.newCachedThreadPool(
                Thread.ofPlatform().daemon().name(name + "-step-", 1).factory());
        ThreadFactory factory =
                Thread.ofPlatform().daemon().name(name + "-replay-", 1).factory();
        backgroundPool = Executors.newCachedThreadPool(task -> factory.newThread(() -> {
            BackgroundWorkers.lowerThreadPriority();
            task.run();
        }));
    }

    Executor getExecutor(boolean isBackground) {
        return isBackground ? backgroundPool : livePool;
    }

    void close() {
        livePool.shutdownNow();
        backgroundPool.shutdownNow();
    }
}
