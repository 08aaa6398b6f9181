package org.australis.dataflow.head;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.australis.core.io.Clock;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.dataflow.step.LoopBudget;
import org.australis.dataflow.step.QueryLoad;
import org.australis.dataflow.step.StepCostEstimator;
import org.australis.dataflow.step.StepResources;
import org.australis.dataflow.step.WaitReason;
import org.australis.dataflow.step.WorkerSlots;
import org.jspecify.annotations.Nullable;

/** Gets the runnable steps of one head their threads. Its lanes run concurrently, so no live step waits for one over backlog. */
final class StepExecutor {
    /** The owner of the lanes. All calls are on the event loop. */
    interface Listener {
        StepPriority findPriority(Lane lane);

        /** A runnable step waits for {@code reason} from now on. */
        void onWait(Lane lane, WaitReason reason);

        /** Precedes each chunk. */
        void prepareChunk(LaneStep step);

        void onChunk(LaneStep step, LaneStep.Chunk chunk);

        /** The operators have thrown. */
        void onFailure(LaneStep step, RuntimeException error);

        /** A chunk has ended in any way. */
        void onIdle();
    }

    private record WorkerRun(LaneOperators operators, long startNanos, boolean isBacklog) {}

    private record Result(Optional<LaneStep.Chunk> chunk, long durationNanos) {}

    /** A step's request for a thread. A later request of the same step replaces it. */
    private static final class Request {
        final LaneStep step;
        final StepPriority priority;
        long requestNanos;
        long waitingBytes;

        Request(LaneStep step, StepPriority priority, long requestNanos) {
            this.requestNanos = requestNanos;
            this.step = step;
            this.priority = priority;
        }
    }

    private final Clock clock;
    private final Scheduler scheduler;
    private final StepResources resources;
    private final LoopBudget loopBudget;
    private final BacklogAdmission admission;
    private final Listener listener;
    private final StepCostEstimator liveCost = new StepCostEstimator();
    private final StepCostEstimator backlogCost = new StepCostEstimator();
    private final Map<LaneStep, Request> requests = new HashMap<>();
    private final Map<LaneState, WorkerRun> workerRuns = new LinkedHashMap<>();

    private long liveLoopNanos;
    private long liveWorkerNanos;

    StepExecutor(HeadContext context, Listener listener) {
        clock = context.environment().clock();
        scheduler = context.environment().scheduler();
        resources = context.resources();
        loopBudget = context.loopBudget();
        admission = context.admission();
        this.listener = listener;
    }

    /** Returns whether a worker uses the operators of {@code state}, which must not be read or forked meanwhile. */
    boolean isRunning(LaneState state) {
        return workerRuns.containsKey(state);
    }

    /** Returns for how long a worker has used the operators of {@code state} for recent input, or 0. A thread of low priority may only be waiting for a core. */
    long getRunningNanos(LaneState state) {
        WorkerRun run = workerRuns.get(state);
        return run == null || run.isBacklog() ? 0 : clock.monotonicNanos() - run.startNanos();
    }

    /** Returns the time that steps over recent input have taken on the event loop since the last call. */
    long takeLoopNanos() {
        long nanos = liveLoopNanos;
        liveLoopNanos = 0;
        return nanos;
    }

    /** Returns the total duration of the steps over recent input, on any thread. */
    long getLiveNanos() {
        return liveLoopNanos + liveWorkerNanos;
    }

    /** Requests a thread for the next chunk of a runnable step. A repeated call only raises the priority of a step over backlog. */
    void submitStep(LaneStep step) {
        Request previous = requests.get(step);
        if (previous != null && !previous.priority.isBacklog()) {
            return;
        }
        Request request = new Request(step, findPriority(step), clock.monotonicNanos());
        if (previous == null || !request.priority.isBacklog()) {
            putRequest(request);
            requestTurn(request);
        }
    }

    /** Makes the running steps end soon. Their operators are then unusable. */
    void cancelSteps() {
        workerRuns.values().forEach(run -> run.operators().cancel());
    }

    private StepPriority findPriority(LaneStep step) {
        StepPriority priority = listener.findPriority(step.getLane());
        return priority.isBacklog()
                ? priority
                : new StepPriority(false, resources.shares().computeOrder(getQueryLoad(step), priority.order()));
    }

    private static QueryLoad getQueryLoad(LaneStep step) {
        return step.getState().getProgram().getStage().costMeter().getQueryLoad();
    }

    private void putRequest(Request request) {
        LaneStep step = request.step;
        removeRequest(step);
        requests.put(step, request);
        // A step that was refused for its memory is submitted again at each update.
        if (step.getLane().getWaits().getReason() != WaitReason.MEMORY) {
            listener.onWait(step.getLane(), WaitReason.CPU);
        }
        request.waitingBytes = step.isStarted() ? step.getState().getOperators().estimateInputBytes() : 0;
        getSlots(request).addWaitingBytes(request.waitingBytes);
    }

    private void removeRequest(LaneStep step) {
        Request request = requests.remove(step);
        if (request != null) {
            getSlots(request).addWaitingBytes(-request.waitingBytes);
        }
    }

    private WorkerSlots getSlots(Request request) {
        return request.priority.isBacklog() ? resources.backgroundSlots() : resources.liveSlots();
    }

    private void requestTurn(Request request) {
        long order = request.priority.order();
        long throttleNanos = getQueryLoad(request.step).computeThrottleNanos(clock.monotonicNanos());
        if (throttleNanos > 0) {
            scheduler.schedule(throttleNanos, () -> {
                if (checkRequest(request, null)) {
                    request.requestNanos = clock.monotonicNanos();
                    requestTurn(request);
                }
            });
        } else if (request.priority.isBacklog()) {
            resources
                    .backgroundSlots()
                    .acquire(
                            order,
                            !request.step.isStarted(),
                            slot -> scheduler.executeInBackground(order, () -> runTurn(request, slot)));
        } else {
            scheduler.executeComputation(order - clock.monotonicNanos(), () -> runTurn(request, null));
        }
    }

    private void runTurn(Request request, WorkerSlots.@Nullable Slot backlogSlot) {
        LaneStep step = request.step;
        if (!checkRequest(request, backlogSlot)) {
            return;
        }
        if (request.priority.isBacklog() && !admission.tryAdmitStep(step.getState())) {
            // The head submits the step again at its next update.
            releaseSlot(backlogSlot);
            removeRequest(step);
            listener.onWait(step.getLane(), WaitReason.MEMORY);
            return;
        }
        listener.prepareChunk(step);
        long estimatedNanos =
                getCost(request).estimateTypicalNanos(step.getRowCount(), step.getPosition(), step.getEnd());
        // A step that waits for the disk must delay neither the event loop nor the queue of short steps.
        boolean mayBlock = step.getState().getOperators().mayBlock();
        if (backlogSlot == null && !step.isStarted() && resources.liveSlots().isMemoryScarce()) {
            listener.onWait(step.getLane(), WaitReason.MEMORY);
            requestWorker(request, false);
        } else if (backlogSlot == null && resources.shares().checkAboveShare(getQueryLoad(step), estimatedNanos)) {
            resources.deprioritizedSlots().acquire(request.priority.order(), false, slot -> {
                if (checkRequest(request, slot)) {
                    runOnWorker(request, slot::runOnWorker, false);
                }
            });
        } else if (mayBlock && backlogSlot == null) {
            requestWorker(request, false);
        } else if (!mayBlock
                && loopBudget.canRunStep(
                        getCost(request).estimateNanos(step.getRowCount(), step.getPosition(), step.getEnd()))) {
            releaseSlot(backlogSlot);
            runOnLoop(request);
        } else if (backlogSlot != null) {
            runOnWorker(request, backlogSlot::runOnWorker, false);
        } else if (resources.liveSlots().canQueueStep(estimatedNanos)) {
            queueStep(request, estimatedNanos);
        } else {
            requestWorker(request, false);
        }
    }

    private void queueStep(Request request, long estimatedNanos) {
        LaneOperators operators = request.step.getState().getOperators();
        long previousStateBytes = request.step.getState().getStateBytes();
        boolean isNewStep = !request.step.isStarted();
        ToLongFunction<Result> sizer = result -> Math.max(0, operators.estimateStateBytes() - previousStateBytes)
                + operators.estimateInputBytes()
                + result.chunk()
                        .map(LaneStep.Chunk::output)
                        .map(EncodedBucket::estimateBytes)
                        .orElse(0L);
        runOnWorker(
                request,
                work -> resources
                        .liveSlots()
                        .queueStep(estimatedNanos, request.priority.order(), isNewStep, work, sizer),
                false);
    }

    private void requestWorker(Request request, boolean allowsLargeOutput) {
        WorkerSlots slots = allowsLargeOutput ? resources.largeOutputSlots() : resources.liveSlots();
        slots.acquire(
                allowsLargeOutput ? clock.monotonicNanos() : request.priority.order(),
                !request.step.isStarted(),
                slot -> {
                    if (checkRequest(request, slot)) {
                        runOnWorker(request, slot::runOnWorker, allowsLargeOutput);
                    }
                });
    }

    /** Returns whether {@code request} is still valid. Otherwise it releases {@code slot}. */
    private boolean checkRequest(Request request, WorkerSlots.@Nullable Slot slot) {
        if (request.step.isAbandoned()) {
            removeRequest(request.step);
        } else if (request.equals(requests.get(request.step))) {
            return true;
        }
        releaseSlot(slot);
        return false;
    }

    private void runOnLoop(Request request) {
        int rowCount = request.step.getRowCount();
        long startNanos = clock.monotonicNanos();
        finishChunk(request, rowCount, beginChunk(request, false));
        long durationNanos = clock.monotonicNanos() - startNanos;
        loopBudget.recordStep(durationNanos);
        liveLoopNanos += request.priority.isBacklog() ? 0 : durationNanos;
    }

    private void runOnWorker(
            Request request, Function<Supplier<Result>, CompletableFuture<Result>> worker, boolean allowsLargeOutput) {
        int rowCount = request.step.getRowCount();
        LaneState state = request.step.getState();
        workerRuns.put(
                state, new WorkerRun(state.getOperators(), clock.monotonicNanos(), request.priority.isBacklog()));
        Consumer<Supplier<Result>> finisher = outcome -> {
            liveWorkerNanos += getRunningNanos(state);
            workerRuns.remove(state);
            finishChunk(request, rowCount, outcome);
        };
        Futures.addCallbacks(
                worker.apply(beginChunk(request, allowsLargeOutput)),
                result -> finisher.accept(() -> result),
                error -> finisher.accept(() -> {
                    throw error;
                }));
    }

    private Supplier<Result> beginChunk(Request request, boolean allowsLargeOutput) {
        removeRequest(request.step);
        listener.onWait(request.step.getLane(), WaitReason.NONE);
        Supplier<Optional<LaneStep.Chunk>> computation = request.step.beginChunk(allowsLargeOutput);
        return () -> {
            long startNanos = clock.monotonicNanos();
            return new Result(computation.get(), clock.monotonicNanos() - startNanos);
        };
    }

    private void finishChunk(Request request, int rowCount, Supplier<Result> outcome) {
        LaneStep step = request.step;
        Result result = step.isAbandoned() ? null : resolveOutcome(step, outcome);
        if (result != null && result.chunk().isEmpty()) {
            step.endChunk(step.getPosition());
            putRequest(request);
            requestWorker(request, true);
        } else if (result != null) {
            getCost(request).recordStep(rowCount, result.durationNanos());
            step.getState().getProgram().getStage().costMeter().recordChunk(rowCount, result.durationNanos());

            getQueryLoad(step).chargeStep(result.durationNanos(), clock.monotonicNanos());
            LaneStep.Chunk chunk = result.chunk().orElseThrow();
            long previousStateBytes = step.getState().getStateBytes();
            step.endChunk(chunk.boundary());
            resources.memory().recordGrowth(step.getState().getStateBytes() - previousStateBytes);
            if (request.priority.isBacklog()) {
                admission.recordProgress(step.getState());
            } else {
                resources.shares().recordStep(getQueryLoad(step), request.requestNanos, result.durationNanos());
            }
            listener.onChunk(step, chunk);
        }
        listener.onIdle();
    }

    private @Nullable Result resolveOutcome(LaneStep step, Supplier<Result> outcome) {
        try {
            return outcome.get();
        } catch (RuntimeException exception) {
            listener.onFailure(step, exception);
            return null;
        }
    }

    private StepCostEstimator getCost(Request request) {
        return request.priority.isBacklog() ? backlogCost : liveCost;
    }

    private static void releaseSlot(WorkerSlots.@Nullable Slot slot) {
        if (slot != null) {
            slot.release();
        }
    }
}
