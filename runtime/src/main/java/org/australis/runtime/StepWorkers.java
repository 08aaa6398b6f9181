package org.australis.runtime;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;

/** The threads that run the expensive steps of fragments. Each step gets a thread at once, so none waits for another. */
final class StepWorkers {
    /** Work that can be interrupted while it runs, and does not start afterwards. */
    static final class Job<T> implements Supplier<T> {
        private final FutureTask<T> task;

        Job(Supplier<T> work) {
            task = new FutureTask<>(work::get);
        }

        @Override
        public T get() {
            task.run();
            if (task.state() == Future.State.FAILED) {
                if (task.exceptionNow() instanceof Error error) {
                    throw error;
                }
                throw (RuntimeException) task.exceptionNow();
            }
            if (task.isCancelled()) {
                throw new CancellationException("the step was cancelled");
            }
            return task.resultNow();
        }

        /** Makes a cancellation of {@code result} reach this job, and returns {@code result}. */
        @SuppressWarnings("FutureReturnValueIgnored") // The callback cannot fail.
        CompletableFuture<T> interruptOnCancel(CompletableFuture<T> result) {
            result.whenComplete((_, _) -> task.cancel(true));
            return result;
        }
    }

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
