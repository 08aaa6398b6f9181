package org.australis.dpc;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.australis.core.io.Environment;
import org.australis.protocol.admin.Futures;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of one fragment, one at a time, because its lanes share state. A step that is expected to be short runs
 * on the event loop, since waking a worker would cost more. Any other runs on a worker. See journal/worker-steps.md.
 */
final class StepRunner {
    /** Receives the outcome of a step on the event loop. */
    interface Listener {
        /** The lane has advanced. {@code output} is null during its warm-up. */
        void onOutput(@Nullable EncodedBucket output);

        /** The operators, the encoding or {@link #onOutput} have thrown. */
        void onFailure(RuntimeException error);
    }

    /** Predicts the duration of a step from the recent ones. A join's can grow with the square of its input. */
    private static final class CostEstimator {
        private static final double DECAY_FACTOR = 0.75;
        private static final double MIN_ROW_COUNT = 256;
        private static final double MIN_NANOS_PER_ROW = 400;

        private double peakRowCount = MIN_ROW_COUNT;
        private double peakNanos;

        long estimateNanos(int rowCount) {
            double growth = Math.max(1, rowCount / peakRowCount);
            return (long) (Math.max(peakNanos, MIN_ROW_COUNT * MIN_NANOS_PER_ROW) * growth * growth);
        }

        void recordStep(int rowCount, long nanos) {
            peakRowCount = Math.max(Math.max(MIN_ROW_COUNT, rowCount), DECAY_FACTOR * peakRowCount);
            peakNanos = Math.max((double) nanos, DECAY_FACTOR * peakNanos);
        }
    }

    private record Result(@Nullable EncodedBucket output, long durationNanos) {}

    private final Environment environment;
    private final WorkerSlots liveSlots;
    private final Runnable idleListener;
    private final CostEstimator liveCost = new CostEstimator();
    private final CostEstimator backgroundCost = new CostEstimator();
    private @Nullable CompletableFuture<Result> workerResult;
    private long busyStartNanos;
    private boolean isBusy;
    private boolean isCancelled;

    /** {@code idleListener} runs after each step that {@link #runStep} has left to a worker. */
    StepRunner(Environment environment, WorkerSlots liveSlots, Runnable idleListener) {
        this.environment = environment;
        this.liveSlots = liveSlots;
        this.idleListener = idleListener;
    }

    /** Returns whether a step is waiting for a worker or running on one. No lane may be changed or forked meanwhile. */
    boolean isBusy() {
        return isBusy;
    }

    /** Returns for how long {@link #isBusy} has held, or 0. */
    long getBusyNanos() {
        return isBusy ? environment.clock().monotonicNanos() - busyStartNanos : 0;
    }

    /**
     * Runs a step.
     *
     * @param backgroundSlot null for a live step. It is released only if the step runs on a worker.
     * @param timeoutNanos live steps get their workers in the order of their deadlines
     */
    void runStep(Lane.Step step, WorkerSlots.@Nullable Slot backgroundSlot, long timeoutNanos, Listener listener) {
        CostEstimator cost = backgroundSlot == null ? liveCost : backgroundCost;
        if (environment.scheduler().canRunOnLoop(cost.estimateNanos(step.getRowCount()))) {
            finishStep(step, cost, () -> computeStep(step), listener);
            return;
        }
        isBusy = true;
        busyStartNanos = environment.clock().monotonicNanos();
        if (backgroundSlot != null) {
            startWorker(step, cost, backgroundSlot, listener);
        } else {
            liveSlots.acquire(
                    environment.clock().monotonicNanos() + timeoutNanos,
                    slot -> startWorker(step, cost, slot, listener));
        }
    }

    /** Abandons the running step, whose lane stays interrupted. No listener is called afterwards. */
    void cancel() {
        isCancelled = true;
        if (workerResult != null) {
            workerResult.cancel(true);
        }
    }

    private void startWorker(Lane.Step step, CostEstimator cost, WorkerSlots.Slot slot, Listener listener) {
        if (isCancelled) {
            slot.release();
            return;
        }
        CompletableFuture<Result> result = slot.runOnWorker(() -> computeStep(step));
        workerResult = result;
        Consumer<Supplier<Result>> finisher = outcome -> {
            if (!isCancelled) {
                isBusy = false;
                workerResult = null;
                finishStep(step, cost, outcome, listener);
                idleListener.run();
            }
        };
        Futures.addCallbacks(
                result,
                value -> finisher.accept(() -> value),
                error -> finisher.accept(() -> {
                    throw error;
                }));
    }

    private Result computeStep(Lane.Step step) {
        long startNanos = environment.clock().monotonicNanos();
        EncodedBucket output = step.computeOutput();
        return new Result(output, environment.clock().monotonicNanos() - startNanos);
    }

    private static void finishStep(Lane.Step step, CostEstimator cost, Supplier<Result> outcome, Listener listener) {
        try {
            Result result = outcome.get();
            cost.recordStep(step.getRowCount(), result.durationNanos());
            step.advanceLane();
            listener.onOutput(result.output());
        } catch (RuntimeException exception) {
            listener.onFailure(exception);
        }
    }
}
