package org.australis.dataflow.head;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.australis.core.io.Clock;
import org.australis.core.io.Futures;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Label;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.stage.StableState;
import org.australis.dataflow.stage.StageOutput;
import org.australis.dataflow.step.Bucket;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.dataflow.step.WaitReason;
import org.australis.dataflow.step.WorkMeter;
import org.australis.ingest.log.StreamSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the lanes of one head through their {@link Lane.State states}: it plans their steps, reads the rows, has the steps run, and
 * publishes their output.
 */
final class LaneDriver implements StepExecutor.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(LaneDriver.class);

    /** A frontier that has stood still for this long is not about to advance. */
    private static final long BLOCKED_NANOS = Timestamps.SECOND;

    /** Each confirmation moves rows to the output log, so a long series is divided among tasks. */
    private static final int MAX_CONFIRMATION_COUNT = 16;

    private final HeadContext context;
    private final Clock clock;
    private final SUnion union;
    private final StageOutput output;
    private final StepExecutor executor;
    private final LaneStates states;
    private final LaneSet lanes;
    private final StepPolicy policy;
    private final OutputConfirmer confirmer;

    /** While there are any, the stable lane warms up instead of skipping confirmed output. */
    private final ArrayDeque<Runnable> stateWaiters = new ArrayDeque<>();

    private long newestOutputOriginNanos = OriginTimeline.NO_ORIGIN;
    private @Nullable BacklogSource replay;
    private boolean isClosed;

    LaneDriver(
            HeadContext context,
            SUnion union,
            HeadProgram program,
            TimeGrid outputGrid,
            StableState state,
            StageOutput output) {
        this.context = context;
        this.union = union;
        this.output = output;
        clock = context.environment().clock();

        executor = new StepExecutor(context, this);
        states = new LaneStates(union, program, state, context.resources().memory(), executor, clock.monotonicNanos());
        lanes = states.getLanes();
        policy = new StepPolicy(context.environment(), lanes, union.getDeadlines(), outputGrid, program.runsStage());
        confirmer = new OutputConfirmer(context.environment().timeouts(), states, union, output);
    }

    LaneStates getStates() {
        return states;
    }

    OutputConfirmer getConfirmer() {
        return confirmer;
    }

    void setReplay(BacklogSource newReplay) {
        replay = newReplay;
    }

    StepPolicy getPolicy() {
        return policy;
    }

    StepExecutor getExecutor() {
        return executor;
    }

    /** Returns when the input of the newest output was sent, or {@link OriginTimeline#NO_ORIGIN}. */
    long getNewestOutputOriginNanos() {
        return newestOutputOriginNanos;
    }

    /** Returns whether the stable lane has read all committed input, and none is about to commit. */
    boolean isStableLaneBlocked() {
        return lanes.getStableLane().isBetweenSteps()
                && !confirmer.isInputCommitting()
                && clock.monotonicNanos() - lanes.getStableLane().getLastStepNanos() > BLOCKED_NANOS;
    }

    /** See {@link SUnion#tryUpdateStreams}. */
    boolean tryUpdateStreams() {
        // The plan of a step has the old stream indexes.
        for (Lane lane : lanes.getLanes()) {
            if (!states.getState(lane).isStepStarted()) {
                states.getState(lane).endStep();
            }
        }
        LaneStep stableStep = states.getStableState().getStep();
        long stableReadEnd = Math.max(
                lanes.getStableLane().getFrontier(), stableStep == null ? Timestamps.BEGINNING : stableStep.getEnd());
        context.ticker().requestTick();
        return union.tryUpdateStreams(lanes, stableReadEnd, confirmer.getConfirmable());
    }

    void runWithStableState(Runnable task) {
        stateWaiters.add(task);
        updateLanes();
    }

    /** Does all that the input and the time allow. */
    void updateLanes() {
        runGuarded(() -> {
            long now = clock.monotonicNanos();
            union.getDeadlines().reportInput(lanes, now);
            context.ticker().requestTickAt(union.getDeadlines().findNextDeadline());
            confirmer.advanceClock(now);
            runStateWaiters();
            if (states.getStableState().getProgram().runsStage()) {
                confirmOutput();
            }
            union.getInputs()
                    .releaseRowsBefore(Timestamps.subtract(
                            lanes.findMinCursor(), union.getHooks().getWarmUpDuration()));

            long resultFrontier =
                    union.getHooks().getResultFrontier(lanes.getStableLane().getFrontier());
            if (resultFrontier != Timestamps.BEGINNING) {
                monitorCatchUp(resultFrontier);
            }
            boolean isFullUpdate = policy.tryBeginFullUpdate();
            while (!isClosed) {
                for (Lane lane : policy.listLanesInTurn()) {
                    if (isFullUpdate || policy.needsPromptUpdate(lane)) {
                        advanceLane(lane);
                    }
                }
                if (isClosed || !policy.allowsForks() || !lanes.tryForkLane(now, isFullUpdate)) {
                    policy.recordUpdate();
                    return;
                }
            }
        });
    }

    /** Returns the stable state, which is discarded if a worker uses its program. */
    StableState close() {
        isClosed = true;
        LaneState stable = states.getStableState();
        stable.abandonStep();
        if (executor.isRunning(stable)) {
            stable.discard();
        }
        executor.cancelSteps();
        states.discardTentativeLanes();
        stateWaiters.forEach(context.environment().scheduler()::execute);
        stateWaiters.clear();
        return stable;
    }

    @Override
    public StepPriority findPriority(Lane lane) {
        StepPriority priority = policy.findPriority(lane);
        return union.getHooks().yieldsToReplicas() && !priority.isBacklog()
                ? new StepPriority(false, Timestamps.add(priority.order(), LaneSet.HORIZON))
                : priority;
    }

    @Override
    public void onWait(Lane lane, WaitReason reason) {
        WaitReason previousReason = lane.getWaits().getReason();
        long durationNanos = lane.getWaits().recordReason(reason, clock.monotonicNanos());
        context.resources().meter().recordWait(isStable(lane), previousReason, durationNanos);
    }

    @Override
    public void prepareChunk(LaneStep step) {
        WorkMeter.Purpose purpose = step.getLane().equals(lanes.getForemostLane())
                ? WorkMeter.Purpose.TENTATIVE
                : WorkMeter.Purpose.REVISION;
        context.resources()
                .meter()
                .recordStep(new WorkMeter.Step(
                        step.getState().getProgram().getStage().name(),
                        false,
                        isStable(step.getLane()) ? WorkMeter.Purpose.STABLE : purpose,
                        step.isWarmUp() || step.isStarted() ? step.getEnd() : step.getPosition(),
                        step.getEnd(),
                        step.getRowCount()));
    }

    @Override
    public void onChunk(LaneStep step, LaneStep.Chunk chunk) {
        runGuarded(() -> {
            LaneState state = step.getState();
            if (!isStable(step.getLane())) {
                state.getProvenance()
                        .recordStep(step.getProvenances(), step.getPlan().from(), step.getEnd());
            }
            SliceInput slice = step.getSlice();
            if (slice != null && chunk.boundary() == step.getEnd()) {
                // The output may close this head, so the state must be at the end of the chunk before it is published.
                states.finishSlice(slice, step.getEnd(), clock.monotonicNanos());
            }
            EncodedBucket bucket = chunk.output();
            if (!state.getProgram().runsStage()) {
                union.getHooks().onScanOutput(state, bucket, chunk.errors());
            } else if (bucket != null) {
                publishOutput(
                        state,
                        bucket,
                        slice == null ? chunk.errors() : chunk.errors().add(slice.countErrors(chunk.boundary())));
            }
            if (!isClosed && slice == null && chunk.boundary() == step.getEnd()) {
                state.endStep();
                onWait(step.getLane(), WaitReason.INPUT);
                lanes.recordStep(step.getLane(), step.getEnd(), clock.monotonicNanos());
                LOG.trace("{} has advanced {}", state.getProgram().getStage().name(), step.getLane());
            }
        });
    }

    /** Output over partial input can be far larger than the stable output, so its failure says nothing about that. */
    @Override
    public void onFailure(LaneStep step, RuntimeException error) {
        if (isStable(step.getLane())) {
            step.getState().discard();
            failRun(error);
            return;
        }
        LOG.warn(
                "Discarding tentative output of {} before {}: {}",
                step.getState().getProgram().getStage().name(),
                Timestamps.format(step.getEnd()),
                error.getMessage());
        lanes.suspendForks(step.getEnd());
        lanes.discardLane(step.getLane());
    }

    @Override
    public void onIdle() {
        updateLanes();
    }

    private void monitorCatchUp(long resultFrontier) {
        if (replay != null && replay.isStandby()) {
            policy.monitorPeerCatchUp(replay.getReplayFrontier(), union.getStableFrontier(), executor.getLiveNanos());
        } else {
            policy.monitorCatchUp(
                    resultFrontier,
                    union.getStableFrontier(),
                    executor.getLiveNanos(),
                    union.getHooks().isReplayWaiting(lanes.getStableLane()));
        }
    }

    private void runStateWaiters() {
        while (!isClosed
                && !stateWaiters.isEmpty()
                && states.getStableState().isUsable()
                && !executor.isRunning(states.getStableState())) {
            stateWaiters.remove().run();
        }
    }

    private boolean isWarmUpAwaited() {
        return !stateWaiters.isEmpty() && !states.getStableState().isUsable();
    }

    private void confirmOutput() {
        for (int count = 1; !isClosed && !isWarmUpAwaited() && confirmer.tryResolveNextSpan(); count++) {
            if (count == MAX_CONFIRMATION_COUNT) {
                context.ticker().requestTick();
                return;
            }
        }
    }

    private void advanceLane(Lane lane) {
        if (isClosed) {
            return;
        }
        LaneState state = states.getState(lane);
        boolean mustYield = policy.mustYield(lane, union.getStableFrontier());
        if (mustYield
                && lane.getState() == Lane.State.RUNNABLE
                && !state.isStepStarted()
                // A waiting step keeps its rows in the heap once the buffer has evicted them.
                && (clock.monotonicNanos() - lane.getLastStepNanos() > LaneSet.HORIZON / 3
                        || policy.isAboutToBeReplaced(lane))) {
            state.endStep();
        }
        WaitReason blockReason = WaitReason.CPU;
        if (lane.getState() == Lane.State.FETCHING || (lane.getState() == Lane.State.BLOCKED && !mustYield)) {
            StepPlan plan = isStandby() && isStable(lane) ? null : lanes.planStep(lane);
            LaneStep fetchingStep = state.getStep();
            if (fetchingStep != null && (plan == null || isReadOutdated(fetchingStep, plan))) {
                state.endStep();
            }
            if (plan == null) {
                blockReason = classifyMissingStep(lane);
            } else if (state.getStep() == null && !mustYield) {
                blockReason = tryBeginStep(state, plan);
            }
        }
        LaneStep step = state.getStep();
        if (step != null && lane.getState() == Lane.State.RUNNABLE) {
            executor.submitStep(step);
        }
        onWait(
                lane,
                lane.getState() == Lane.State.BLOCKED
                        ? blockReason
                        : lane.getWaits().getReason());
    }

    private WaitReason classifyMissingStep(Lane lane) {
        if (!isStable(lane)) {
            return WaitReason.INPUT;
        }
        long cursor = lane.getCursor();
        if (cursor < union.getStableFrontier()) {
            return WaitReason.REPLAY;
        }
        return lanes.isStableLaneLate()
                        && union.getInputs().findCommittedFrontier() <= cursor
                        && union.findCoverage(cursor, cursor + 1).unavailable().isEmpty()
                ? WaitReason.COMMIT
                : WaitReason.INPUT;
    }

    /** Returns whether a read waits for input that has become absent, or at too low a priority. */
    private boolean isReadOutdated(LaneStep step, StepPlan newPlan) {
        return !StreamSet.isSubset(newPlan.absentStreams(), step.getPlan().absentStreams())
                || (step.isBacklogRead() && !policy.findPriority(step.getLane()).isBacklog());
    }

    /** Returns why the lane waits if no step has begun. */
    private WaitReason tryBeginStep(LaneState state, StepPlan plan) {
        Lane lane = state.getLane();
        long startNanos = policy.findStartNanos(lane, plan);
        if (startNanos > clock.monotonicNanos()) {
            context.ticker().requestTickAt(startNanos);
            return policy.isSlowedDown(lane) ? WaitReason.CPU : WaitReason.INPUT;
        }
        if (replay != null
                && isStable(lane)
                && replay.updateReader()
                // Output is not confirmed before an awaited warm-up, so a lane that has no slice to read must do it
                // itself.
                && (tryBeginSliceStep(replay, state) || !isWarmUpAwaited())) {
            return WaitReason.REPLAY;
        }
        Label label = isStable(lane) ? Label.STABLE : labelStep(state, plan);
        long limit = Math.min(
                policy.findStepLimit(lane, plan),
                isStable(lane) ? findStableStepLimit() : state.getLabeler().getExpiry());
        limit = union.getHooks().limitStep(lane, Math.min(limit, plan.limit()));
        if (limit <= plan.from()) {
            return WaitReason.INPUT;
        }
        StepPlan limitedPlan = plan.limitEnd(limit);
        boolean isBacklog = policy.findPriority(lane).isBacklog();
        CompletableFuture<StepInput> read = union.getInputs()
                .readRows(
                        limitedPlan,
                        state.getOperators(),
                        isStable(lane),
                        isBacklog,
                        union.getHooks().readProducerRows(limitedPlan));
        beginStep(new LaneStep(state, limitedPlan, label, read, isBacklog), read, WaitReason.FETCH);
        return WaitReason.INPUT;
    }

    private boolean tryBeginSliceStep(BacklogSource source, LaneState state) {
        long limit =
                union.getHooks().limitStep(state.getLane(), Math.min(union.getStableFrontier(), findStableStepLimit()));
        long from = source.findStepStart();
        StepPlan plan = new StepPlan(
                from,
                from < state.getOutputFrontier() ? Math.min(limit, state.getOutputFrontier()) : limit,
                StreamSet.EMPTY,
                false,
                false);
        if (from >= plan.limit()) {
            return false;
        }
        CompletableFuture<StepInput> read = source.readSlice(plan.limit());
        beginStep(
                new LaneStep(
                        state,
                        plan,
                        Label.STABLE,
                        read,
                        policy.findPriority(state.getLane()).isBacklog()),
                read,
                WaitReason.REPLAY);
        return true;
    }

    private void beginStep(LaneStep step, CompletableFuture<StepInput> read, WaitReason readReason) {
        step.getState().beginStep(step);
        onWait(step.getLane(), readReason);
        Futures.addCallbacks(
                read,
                input -> {
                    if (!step.isAbandoned()) {
                        step.recordInput(input);
                        executor.submitStep(step);
                    }
                },
                error -> {
                    if (!step.isAbandoned()) {
                        onFailure(step, error);
                    }
                });
    }

    /** Input that has not had the time to commit is not named. */
    private Label labelStep(LaneState state, StepPlan plan) {
        ScanInputs inputs = union.getInputs();
        long dueFrontier = Math.min(plan.limit(), union.getTimeline().getOverdueFrontier());
        return state.getLabeler()
                .labelStep(
                        state.getLane(),
                        plan.absentStreams(),
                        inputs.findUncommittedStreams(dueFrontier),
                        inputs.findUnreadSites(plan.absentStreams(), plan.limit()),
                        inputs.getIndex());
    }

    /** The stable lane does not warm up for output that it need not compute. */
    private long findStableStepLimit() {

        long limit = confirmer.findConfirmableStart();
        return limit > lanes.getStableLane().getFrontier() || isWarmUpAwaited() ? limit : Timestamps.BEGINNING;
    }

    /** Returns the origin of {@code bucket}, if the earlier output of all lanes ends at {@code liveFrontier}. */
    long findOrigin(Bucket bucket, long liveFrontier) {
        long resultTime = policy.findFirstResultTime(bucket.from(), bucket.to());
        return Math.min(
                union.getNewestOriginNanos(),
                bucket.from() >= liveFrontier
                        ? union.getTimeline().findOrigin(resultTime)
                        : union.getDeadlines().findLastOrigin(resultTime));
    }

    private void publishOutput(LaneState state, EncodedBucket bucket, ErrorCounts errors) {
        long originNanos = isStable(state.getLane())
                        && union.getDeadlines().isBacklog(bucket.bucket().to() - 1)
                ? OriginTimeline.NO_ORIGIN
                : findOrigin(bucket.bucket(), output.getFeeds().getFirst().getLiveFrontier());
        newestOutputOriginNanos = Math.max(newestOutputOriginNanos, originNanos);
        if (isStable(state.getLane())) {
            state.setErrorCount(state.getErrorCount() + errors.stageErrorCount());
            output.addScanErrors(errors.scanErrorCount());
            output.publishStable(bucket, originNanos);
        } else {
            confirmer.recordTentativeOutput(state.getLane().getNumber(), state, bucket, errors);
            TentativePublisher.publishBucket(output, bucket, originNanos);
        }
    }

    private boolean isStandby() {
        return replay != null && replay.isStandby();
    }

    private boolean isStable(Lane lane) {
        return lane.equals(lanes.getStableLane());
    }

    /** An error of one query must not end the tick of the others. */
    private void runGuarded(Runnable task) {
        try {
            if (!isClosed) {
                task.run();
            }
        } catch (RuntimeException exception) {
            failRun(exception);
        }
    }

    private void failRun(RuntimeException error) {
        isClosed = true;
        output.onFailure(error);
    }
}
