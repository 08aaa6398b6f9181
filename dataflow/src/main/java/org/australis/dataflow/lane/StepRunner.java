package org.australis.dataflow.lane;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.australis.core.io.Environment;
import org.australis.core.io.Futures;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.dataflow.step.StepCostEstimator;
import org.australis.dataflow.step.StepResources;
import org.australis.dataflow.step.WorkerSlots;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of one fragment: at most one live step and one background step at a time, and never two of one program. A step
 * that is expected to be short runs on the event loop, since waking a worker would cost more. Any other runs on a worker.
 * See journal/worker-steps.md.
 */
public final class StepRunner {
    /** Receives the outcome of a step on the event loop. */
    interface Listener {
        /** The lane has advanced. {@code output} is null during its warm-up. */
        void onOutput(@Nullable EncodedBucket output);

        /** The operators, the encoding or {@link #onOutput} have thrown. */
        void onFailure(RuntimeException error);
    }

    private record Result(@Nullable EncodedBucket output, long durationNanos) {}

    /** A step that waits for a worker or runs on one. Once it is abandoned, its outcome is ignored. */
    private static final class Run {
        final Lane.Step step;
        final StepCostEstimator cost;
        final Listener listener;
        final long startNanos;
        boolean isAbandoned;

        Run(Lane.Step step, StepCostEstimator cost, Listener listener, long startNanos) {
            this.step = step;
            this.cost = cost;
            this.listener = listener;
            this.startNanos = startNanos;
        }
    }

    private final Environment environment;
    private final StepResources resources;
    private final Runnable idleListener;
    private final StepCostEstimator liveCost = new StepCostEstimator();
    private final StepCostEstimator backgroundCost = new StepCostEstimator();
    private final List<Run> workerRuns = new ArrayList<>(2);
    private long liveStepNanos;

    /** {@code idleListener} runs after each step that {@link #runStep} has left to a worker. */
    StepRunner(Environment environment, StepResources resources, Runnable idleListener) {
        this.environment = environment;
        this.resources = resources;
        this.idleListener = idleListener;
    }

    /** Returns whether a step of that priority is waiting for a worker or running on one. */
    boolean isBusy(boolean isBackground) {
        for (Run run : workerRuns) {
            if (run.cost.equals(backgroundCost) == isBackground) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether no step uses the lane's program. Only then may the lane be run, changed or forked. */
    boolean isIdle(Lane lane) {
        return findRun(lane) == null;
    }

    /** Returns the total time from the start to the end of the finished live steps. */
    long getLiveStepNanos() {
        return liveStepNanos;
    }

    /** Returns for how long the lane has not been idle, or 0. */
    long getBusyNanos(Lane lane) {
        Run run = findRun(lane);
        return run == null ? 0 : environment.clock().monotonicNanos() - run.startNanos;
    }

    /**
     * Runs a step.
     *
     * @param backgroundSlot null for a live step. It is released when the step leaves its thread.
     * @param timeoutNanos live steps get their workers in the order of their deadlines
     */
    void runStep(Lane.Step step, WorkerSlots.@Nullable Slot backgroundSlot, long timeoutNanos, Listener listener) {
        Run run = new Run(
                step,
                backgroundSlot == null ? liveCost : backgroundCost,
                listener,
                environment.clock().monotonicNanos());
        if (environment.scheduler().canRunOnLoop(run.cost.estimateNanos(step.getRowCount()))) {
            if (backgroundSlot != null) {
                backgroundSlot.release();
            }
            finishStep(run, () -> computeStep(step, false));
            return;
        }
        workerRuns.add(run);
        if (backgroundSlot != null) {
            startWorker(run, backgroundSlot, false);
        } else {
            resources.liveSlots().acquire(run.startNanos + timeoutNanos, slot -> startWorker(run, slot, false));
        }
    }

    /** Ignores the outcome of the lane's step, if it has one. The lane then stays interrupted. */
    void abandonStep(Lane lane) {
        workerRuns.forEach(run -> run.isAbandoned |= run.step.getLane().equals(lane));
    }

    /** Abandons all steps, and makes them end soon. */
    void cancel() {
        for (Run run : workerRuns) {
            run.isAbandoned = true;
            run.step.cancel();
        }
    }

    private @Nullable Run findRun(Lane lane) {
        for (Run run : workerRuns) {
            if (run.step.getLane().sharesProgramWith(lane)) {
                return run;
            }
        }
        return null;
    }

    private void startWorker(Run run, WorkerSlots.Slot slot, boolean allowsLargeOutput) {
        Consumer<Supplier<Result>> finisher = outcome -> {
            workerRuns.remove(run);
            if (!run.isAbandoned) {
                finishStep(run, outcome);
            }
            idleListener.run();
        };
        Consumer<RuntimeException> failureHandler = error -> finisher.accept(() -> {
            throw error;
        });
        if (run.isAbandoned) {
            slot.release();
            workerRuns.remove(run);
            idleListener.run();
            return;
        }
        try {
            run.step.restoreInput();
        } catch (RuntimeException exception) {
            slot.release();
            failureHandler.accept(exception);
            return;
        }
        Futures.addCallbacks(
                slot.runOnWorker(() -> computeStep(run.step, allowsLargeOutput)),
                value -> finisher.accept(() -> value),
                failureHandler::accept);
    }

    private Result computeStep(Lane.Step step, boolean allowsLargeOutput) {
        long startNanos = environment.clock().monotonicNanos();
        EncodedBucket output = step.computeOutput(allowsLargeOutput);
        return new Result(output, environment.clock().monotonicNanos() - startNanos);
    }

    private void finishStep(Run run, Supplier<Result> outcome) {
        try {
            Result result = outcome.get();
            if (run.step.needsLargeOutput()) {
                run.step.releaseInput();
                workerRuns.add(run);
                resources.largeOutputSlots().acquire(run.startNanos, slot -> startWorker(run, slot, true));
                return;
            }
            run.cost.recordStep(run.step.getRowCount(), result.durationNanos());
            liveStepNanos += run.cost.equals(liveCost) ? environment.clock().monotonicNanos() - run.startNanos : 0;
            run.step.advanceLane();
            run.listener.onOutput(result.output());
        } catch (RuntimeException exception) {
            run.listener.onFailure(exception);
        }
    }

    /** Computes a step that no runner runs, and returns the segment of each output, or none during a warm-up. */
    public static CompletableFuture<List<Segment>> computeInBackground(
            StepResources resources, Environment environment, Lane.Step step) {
        long startNanos = environment.clock().monotonicNanos();
        return environment
                .scheduler()
                .offloadInBackground(() -> computeSegments(step, false))
                .thenCompose(segments -> step.needsLargeOutput()
                        ? resources.largeOutputSlots().runInSlot(startNanos, () -> computeSegments(step, true))
                        : CompletableFuture.completedFuture(segments));
    }

    private static List<Segment> computeSegments(Lane.Step step, boolean allowsLargeOutput) {
        EncodedBucket bucket = step.computeOutput(allowsLargeOutput);
        return bucket == null ? List.of() : bucket.segments();
    }
}
