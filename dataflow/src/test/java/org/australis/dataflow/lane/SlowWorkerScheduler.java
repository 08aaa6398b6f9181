package org.australis.dataflow.lane;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.australis.core.io.Environment;
import org.australis.core.io.Scheduler;

/** A scheduler on which every step takes a fixed time on a worker, once that time is set. */
final class SlowWorkerScheduler implements Scheduler {
    private final Scheduler target;
    private long stepNanos;
    private long backgroundStepNanos;

    SlowWorkerScheduler(Scheduler target) {
        this.target = target;
    }

    Environment replaceSchedulerOf(Environment source) {
        return new Environment(
                source.clock(),
                this,
                source.transport(),
                source.storage(),
                source.bootMemory(),
                source.bootRegisters(),
                source.random(),
                source.capacities(),
                source.timeouts());
    }

    void setStepNanos(long nanos) {
        setStepNanos(nanos, nanos);
    }

    void setStepNanos(long liveNanos, long backgroundNanos) {
        stepNanos = liveNanos;
        backgroundStepNanos = backgroundNanos;
    }

    @Override
    public boolean canRunOnLoop(long estimatedNanos) {
        return stepNanos == 0 && target.canRunOnLoop(estimatedNanos);
    }

    @Override
    public <T> CompletableFuture<T> runOnWorker(boolean isBackground, Supplier<T> work) {
        CompletableFuture<T> result = new CompletableFuture<>();
        target.schedule(isBackground ? backgroundStepNanos : stepNanos, () -> result.complete(work.get()));
        return result;
    }

    @Override
    public void execute(Runnable task) {
        target.execute(task);
    }

    @Override
    public void executeInBackground(long order, Runnable task) {
        target.executeInBackground(order, task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        return target.schedule(delayNanos, task);
    }

    @Override
    public <T> CompletableFuture<T> offload(Supplier<T> work) {
        return target.offload(work);
    }
}
