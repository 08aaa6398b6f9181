package org.australis.dpc;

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

    private record Run(Lane.Step step, CostEstimator cost, Listener listener) {}

    private final Environment environment;
    private final StepResources resources;
    private final Runnable idleListener;
    private final CostEstimator liveCost = new CostEstimator();
    private final CostEstimator backgroundCost = new CostEstimator();
    /** The step that waits for a worker or runs on one. */
    private @Nullable Run workerRun;

    private long busyStartNanos;
    private boolean isCancelled;

    /** {@code idleListener} runs after each step that {@link #runStep} has left to a worker. */
    StepRunner(Environment environment, StepResources resources, Runnable idleListener) {
        this.environment = environment;
        this.resources = resources;
        this.idleListener = idleListener;
    }

    /** Returns whether a step is waiting for a worker or running on one. No lane may be changed or forked meanwhile. */
    boolean isBusy() {
        return workerRun != null;
    }

    /** Returns for how long {@link #isBusy} has held, or 0. */
    long getBusyNanos() {
        return isBusy() ? environment.clock().monotonicNanos() - busyStartNanos : 0;
    }

    /**
     * Runs a step.
     *
     * @param backgroundSlot null for a live step. It is released when the step leaves its thread.
     * @param timeoutNanos live steps get their workers in the order of their deadlines
     */
    void runStep(Lane.Step step, WorkerSlots.@Nullable Slot backgroundSlot, long timeoutNanos, Listener listener) {
        Run run = new Run(step, backgroundSlot == null ? liveCost : backgroundCost, listener);
        busyStartNanos = environment.clock().monotonicNanos();
        if (environment.scheduler().canRunOnLoop(run.cost().estimateNanos(step.getRowCount()))) {
            if (backgroundSlot != null) {
                backgroundSlot.release();
            }
            finishStep(run, () -> computeStep(step, false));
            return;
        }
        workerRun = run;
        if (backgroundSlot != null) {
            startWorker(run, backgroundSlot, false);
        } else {
            resources.liveSlots().acquire(busyStartNanos + timeoutNanos, slot -> startWorker(run, slot, false));
        }
    }

    /** Abandons the running step, whose lane stays interrupted. No listener is called afterwards. */
    void cancel() {
        isCancelled = true;
        if (workerRun != null) {
            workerRun.step().cancel();
        }
    }

    private void startWorker(Run run, WorkerSlots.Slot slot, boolean allowsLargeOutput) {
        if (isCancelled) {
            slot.release();
            return;
        }
        Consumer<Supplier<Result>> finisher = outcome -> {
            if (!isCancelled) {
                workerRun = null;
                finishStep(run, outcome);
                idleListener.run();
            }
        };
        Futures.addCallbacks(
                slot.runOnWorker(() -> computeStep(run.step(), allowsLargeOutput)),
                value -> finisher.accept(() -> value),
                error -> finisher.accept(() -> {
                    throw error;
                }));
    }

    private Result computeStep(Lane.Step step, boolean allowsLargeOutput) {
        long startNanos = environment.clock().monotonicNanos();
        EncodedBucket output = step.computeOutput(allowsLargeOutput);
        return new Result(output, environment.clock().monotonicNanos() - startNanos);
    }

    private void finishStep(Run run, Supplier<Result> outcome) {
        try {
            Result result = outcome.get();
            if (run.step().needsLargeOutput()) {
                workerRun = run;
                resources.largeOutputSlots().acquire(busyStartNanos, slot -> startWorker(run, slot, true));
                return;
            }
            run.cost().recordStep(run.step().getRowCount(), result.durationNanos());
            run.step().advanceLane();
            run.listener().onOutput(result.output());
        } catch (RuntimeException exception) {
            run.listener().onFailure(exception);
        }
    }
}
