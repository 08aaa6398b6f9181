package org.australis.dataflow.lane;

import java.util.Objects;
import org.australis.core.AustralisException;
import org.australis.core.io.Environment;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.LineageReset;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.dataflow.step.LaneMemory;
import org.australis.dataflow.step.StepResources;
import org.australis.dataflow.step.WakeupTimer;
import org.australis.dataflow.step.WorkMeter;
import org.australis.dataflow.step.WorkerSlots;
import org.australis.protocol.feed.FeedState;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delay, process, correct. With no failure only the stable lane runs. At a missed deadline it is forked into a tentative
 * lane, which answers from whatever has arrived. Tentative output over complete input is not computed again: it is confirmed
 * when its input commits. The stable lane computes only the other spans, in the background.
 * {@link Lanes} has the transitions. This class runs their steps and revisions.
 */
public final class Fragment {
    private static final Logger LOG = LoggerFactory.getLogger(Fragment.class);

    /** What the stable lane does with input that is no longer live. */
    public enum Backlog {
        PROCESS,
        /** Leaves it to be computed on request. The lookback must be finite. */
        SKIP
    }

    private final Environment environment;
    private final WorkMeter meter;
    private final FragmentProgram program;
    private final SUnion union;
    private final OriginTimeline timeline;

    private final Backlog backlog;
    private final FragmentOutput output;
    private final Lanes lanes;
    private final WorkScheduler turns;
    private final StepRunner runner;
    private final Reviser reviser;
    private final ResetRequester resetRequester;
    private final WakeupTimer revisionTimer;
    private final SUnion.Listener listener = new UnionListener();

    private final LaneMemory memory;
    private final LaneSnapshots snapshots;
    private final LaneMemory.Holder memoryHolder = new MemoryHolder();
    private @Nullable Runnable tentativeLaneWaiter;
    private boolean closed;

    public Fragment(
            Environment environment,
            StepResources resources,
            FragmentProgram program,
            SUnion union,
            Lane stableLane,
            Backlog backlog,
            FragmentOutput output) {
        this.environment = environment;
        this.program = program;
        this.union = union;

        this.backlog = backlog;
        this.output = output;
        meter = resources.meter();

        turns = new WorkScheduler(environment, resources, union, new WorkSource());
        runner = new StepRunner(environment, resources, this::startDueRevision);
        timeline = union.getTimeline();

        memory = resources.memory();
        snapshots = new LaneSnapshots(program.lookback(), memory);
        reviser = new Reviser(program.lookback(), program.lineageRole(), timeline, snapshots);
        resetRequester = new ResetRequester(program, timeline);
        revisionTimer = new WakeupTimer(environment, this::startDueRevision);
        lanes = new Lanes(environment, program, union, stableLane, backlog, output, runner, reviser);
    }

    public void start() {
        if (backlog == Backlog.SKIP && lanes.getStableLane().getOutputFrontier() < timeline.getLiveFrom()) {
            lanes.getLiveInput().skipOlderInput();
        }
        union.addListener(listener);
        memory.addHolder(memoryHolder);
        scheduleWork();
    }

    /** Runs {@code task} once there is no tentative lane, or it is idle and has a usable state. A later call or {@link #close} cancels it. */
    public void runWithIdleTentativeLane(Runnable task) {
        tentativeLaneWaiter = task;
        scheduleWork();
    }

    /** Returns the tentative lane if it has read its input beyond {@code time}; otherwise null. */
    public @Nullable Lane findTentativeLaneAfter(long time) {
        return lanes.isTentative() && lanes.getLiveLane().getCursor() > time ? lanes.getLiveLane() : null;
    }

    /** Continues the lane of a fragment with the same union that was closed in {@link #runWithIdleTentativeLane}. Call it before {@link #start}. */
    public void adoptTentativeLane(Lane lane) {
        lanes.adoptTentativeLane(lane, Timestamps.BEGINNING);
    }

    /** Returns STABLE, TENTATIVE or CORRECTING. */
    public FeedState getState() {
        if (!lanes.isTentative()) {
            return FeedState.STABLE;
        }
        return lanes.isStableLaneBlocked() ? FeedState.TENTATIVE : FeedState.CORRECTING;
    }

    public Lane getStableLane() {
        return lanes.getStableLane();
    }

    /** Runs {@code task} as soon as the stable lane is idle and {@link Lane#hasUsableState}, or after {@link #close}. */
    public void runWithStableState(Runnable task) {
        lanes.getStateWaiters().add(task);
        scheduleWork();
    }

    /** Returns whether a worker uses the stable lane's program. Its state is unusable meanwhile, and after {@link #close}. */
    public boolean isStepRunning() {
        return !runner.isIdle(lanes.getStableLane());
    }

    /** Returns whether this fragment or one before it {@link #isOverloaded}. Call it regularly, since revisions depend on it. */
    public boolean checkBusy() {
        boolean isBusy = union.getInput().hasBusyProducer() || isOverloaded();
        reviser.recordBusy(isBusy, environment.clock().monotonicNanos());
        return isBusy;
    }

    /** Returns whether live input is older than half of the deadline, and waits only for processing time. */
    public boolean isOverloaded() {
        return union.isLagging(lanes.getLiveLane().getOutputFrontier(), timeline.getDeadlineNanos() / 2)
                && (!runner.isIdle(lanes.getLiveLane()) || lanes.findLiveWork() != null);
    }

    /** Returns whether input was absent from the newest tentative step. */
    public boolean lacksCurrentInput() {
        return lanes.isTentative() && lanes.getLiveLane().lacksCurrentInput();
    }

    /** Returns the reset without which the tentative lane would withhold its rows for long, or null. Call it regularly. */
    public @Nullable LineageReset updateResetRequest() {
        return resetRequester.updateRequest(
                lanes.getLiveLane(), union.getInput(), environment.clock().monotonicNanos());
    }

    /** Looks for work after a change that the union does not report, such as that of the input's quota or of the time. */
    public void poll() {
        if (lanes.getStableLane().getCursor() < union.getStableFrontier()) {
            scheduleWork();
        }
    }

    /** Returns whether no output is produced although input arrives: a step outlasts the deadline, or the tentative lane has failed. */
    public boolean isOutputSuspended() {
        if (runner.getBusyNanos(lanes.getLiveLane()) > timeline.getDeadlineNanos()) {
            return true;
        }
        return !lanes.isTentative()
                && lanes.getLiveInput()
                                .findMinTentativeStart(lanes.getStableLane().getOutputFrontier())
                        > lanes.getStableLane().getOutputFrontier()
                && timeline.getOverdueFrontier() > lanes.getStableLane().getOutputFrontier();
    }

    /** Returns the time before which no lane reads input. */
    public long getOldestCursor() {
        Revision revision = reviser.getRevision();
        long cursor = revision == null
                ? lanes.getStableLane().getCursor()
                : Math.min(lanes.getStableLane().getCursor(), revision.getLane().getCursor());
        return Math.min(cursor, lanes.getLiveLane().getCursor());
    }

    /** Returns the time that foreground steps have taken on the event loop since the last call. */
    public long takeBusyNanos() {
        return turns.takeBusyNanos();
    }

    /** Stops the fragment. A running step is abandoned, and may use the program until it notices. */
    public void close() {
        closed = true;
        runner.cancel();
        revisionTimer.cancel();
        union.removeListener(listener);
        memory.removeHolder(memoryHolder);
        lanes.getStateWaiters().forEach(environment.scheduler()::execute);
        lanes.getStateWaiters().clear();
    }

    /** Frees the lanes of a fragment that is closed after a failure, since no quota counts them any more. */
    public void discardState() {
        lanes.discardTentativeLane();
        lanes.getStableLane().discardState();
    }

    private final class UnionListener implements SUnion.Listener {
        @Override
        public void onFrontierChange() {
            scheduleWork();
        }

        @Override
        public void onInputChange(Span span, long originNanos) {
            if (lanes.isTentative() && span.from() < lanes.getLiveLane().getReadFrontier()) {
                long to = Math.min(span.to(), lanes.getLiveLane().getReadFrontier());
                lanes.getUnconfirmed().recordChange(span.from(), to);
                reviser.recordChange(
                        new Span(span.from(), to),
                        originNanos,
                        environment.clock().monotonicNanos());
                scheduleRevisionCheck();
            }
        }
    }

    private final class MemoryHolder implements LaneMemory.Holder {
        @Override
        public boolean isScan() {
            return backlog == Backlog.SKIP;
        }

        @Override
        public long getStableBytes() {
            return lanes.getStableLane().getStateBytes();
        }

        @Override
        public long getTentativeBytes() {
            Revision revision = reviser.getRevision();
            return (lanes.isTentative() ? lanes.getLiveLane().getExclusiveBytes() : 0)
                    + (revision == null ? 0 : revision.getLane().getExclusiveBytes())
                    + getSnapshotBytes();
        }

        @Override
        public long getSnapshotBytes() {
            return snapshots.estimateBytes();
        }

        @Override
        public void discardTentativeState() {
            LOG.warn(
                    "Discarding {} bytes of tentative state of {}: the node lacks memory",
                    getTentativeBytes(),
                    program.name());
            lanes.getLiveInput().recordFailedStep(lanes.getLiveLane().getReadFrontier());
            lanes.discardTentativeLane();
        }

        @Override
        public void failFragment(AustralisException error) {
            close();
            output.onFailure(error);
            discardState();
        }
    }

    /** A lane that does not fit counts as one that has failed. */
    private void forkTentativeLane() {
        if (hasMemoryForBranch(lanes.getStableLane(), lanes.findTentativeStart())) {
            lanes.forkTentativeLane();
            scheduleRevisionCheck();
        } else {
            LOG.warn(
                    "Suspending tentative output of {}: the node lacks memory for a copy of its state", program.name());
            lanes.getLiveInput().recordFailedStep(union.getTentativeFrontier());
        }
    }

    /** A lane that is not idle is branched only from empty state. */
    private boolean hasMemoryForBranch(Lane base, long outputFrom) {
        return !runner.isIdle(base) || memory.hasCapacityForLane(base.estimateBranchBytes(outputFrom));
    }

    private void scheduleWork() {
        if (closed) {
            return;
        }
        if (backlog == Backlog.SKIP && runner.isIdle(lanes.getStableLane())) {
            lanes.skipBacklog();
        }
        while (!closed
                && !lanes.getStateWaiters().isEmpty()
                && runner.isIdle(lanes.getStableLane())
                && lanes.getStableLane().hasUsableState()) {
            lanes.getStateWaiters().removeFirst().run();
        }
        Runnable waiter = closed ? null : tentativeLaneWaiter;
        if (waiter != null
                && (!lanes.isTentative()
                        || (runner.isIdle(lanes.getLiveLane())
                                && lanes.getLiveLane().hasUsableState()))) {
            tentativeLaneWaiter = null;
            waiter.run();
        }
        turns.scheduleTurns();
    }

    /** A revision of backlog that has reached live input could never catch up with the tentative lane in the background. */
    private boolean hasRevision(boolean isLive) {
        Revision revision = reviser.getRevision();
        return revision != null
                && isLive
                        == (revision.isLive()
                                || revision.getLane().getCursor()
                                        >= lanes.getLiveInput().getLiveFrom());
    }

    private final class WorkSource implements WorkScheduler.Source {
        @Override
        public @Nullable Work findForegroundWork() {
            if (closed || runner.isBusy(false)) {
                return null;
            }
            if (lanes.isTentative() && lanes.canConfirm() && runner.isIdle(lanes.getStableLane())) {
                return Work.CONFIRM;
            }
            Work work = lanes.findLiveWork();
            work = work == null && hasRevision(true) && !isRevisionWaiting() ? Work.REVISION : work;
            return work != null && (work == Work.FORK ? lanes.canFork() : runner.isIdle(getLane(work))) ? work : null;
        }

        @Override
        public @Nullable Work prepareBackgroundWork() {
            if (closed || runner.isBusy(true)) {
                return null;
            }
            Work work = lanes.canStepStableLane() ? Work.STABLE : hasRevision(false) ? Work.REVISION : null;
            if (work == null || !runner.isIdle(getLane(work))) {
                return null;
            }
            Work liveWork = lanes.findLiveWork();
            if (liveWork == Work.STABLE || liveWork == Work.FORK) {
                return null;
            }
            Lane lane = getLane(work);
            if ((lanes.isTentative() && lane.sharesProgramWith(lanes.getLiveLane()))
                    || (hasRevision(true) && lane.sharesProgramWith(getLane(Work.REVISION)))) {
                try {
                    lane.separateProgram();
                } catch (RuntimeException exception) {
                    new LaneListener(work, lane).onFailure(exception);
                    return null;
                }
            }
            return work;
        }

        @Override
        public long getPosition(Work work) {
            return getLane(work).getCursor();
        }

        @Override
        public long getBackgroundOrder() {
            return lanes.getStableLane().getCursor();
        }

        @Override
        public boolean runWork(Work work, WorkerSlots.@Nullable Slot backgroundSlot) {
            LaneListener laneListener = new LaneListener(work, getLane(work));
            try {
                switch (work) {
                    case CONFIRM -> lanes.confirmOutput();
                    case FORK -> forkTentativeLane();
                    case TENTATIVE -> {
                        if (lanes.trySkipToLiveEdge()) {
                            scheduleRevisionCheck();
                        } else if (!lanes.tryCatchUpInOrder()) {
                            laneListener.startStep(backgroundSlot);
                        }
                    }
                    case STABLE, REVISION -> laneListener.startStep(backgroundSlot);
                }
            } catch (RuntimeException exception) {
                laneListener.onFailure(exception);
            }
            return runner.isBusy(backgroundSlot != null);
        }

        @Override
        public void onTurnEnd() {
            scheduleWork();
        }
    }

    /** One step of a lane. */
    private final class LaneListener implements StepRunner.Listener {
        private final Work work;
        private final Lane lane;
        private final long originNanos;
        private final long previousErrorCount;

        LaneListener(Work work, Lane lane) {
            this.work = work;
            this.lane = lane;
            previousErrorCount = lane.getErrorCount();
            originNanos = timeline.findOrigin(lane.getOutputFrontier());
        }

        void startStep(WorkerSlots.@Nullable Slot backgroundSlot) {
            if (work == Work.REVISION && finishRevision()) {
                return;
            }
            long spanEnd = timeline.findSpanEnd(
                    lane.getOutputFrontier(), environment.clock().monotonicNanos());
            long limit = switch (work) {
                case STABLE -> Math.min(lanes.findStableStepLimit(), spanEnd);
                case TENTATIVE -> Math.min(union.getTentativeFrontier(), spanEnd);
                default -> Math.min(findRevisionLimit(), getRevision().isLive() ? spanEnd : Timestamps.END);
            };
            limit = backlog == Backlog.SKIP ? union.getTurns().alignStepLimit(lane.getOutputFrontier(), limit) : limit;
            long stableFrontier = work == Work.STABLE ? union.getStableFrontier() : Timestamps.BEGINNING;
            Lane.Step step = lane.prepareStep(union.getInput(), limit, stableFrontier);
            meter.recordStep(step.describeWork(backlog == Backlog.SKIP, work.getPurpose()));
            runner.runStep(step, backgroundSlot, turns.findTimeoutNanos(work), this);
        }

        @Override
        public void onOutput(@Nullable EncodedBucket bucket) {
            long now = environment.clock().monotonicNanos();
            if (work == Work.REVISION && wouldSuspendOutput(lane)) {
                reviser.abandonRevision(now);
                scheduleRevisionCheck();
                return;
            }
            if (bucket != null) {
                output.recordErrors(bucket.segments().getFirst(), lane.getErrorCount() - previousErrorCount);
                output.emit(
                        bucket,
                        work == Work.REVISION
                                ? getRevision()
                                        .takeOriginNanos(
                                                bucket.bucket().from(),
                                                bucket.bucket().to())
                                : originNanos,
                        work == Work.REVISION);
            }
            if (work == Work.STABLE) {
                lanes.onStableAdvance();
                return;
            }
            reviser.recordStep(lane, now);
            if (work == Work.REVISION) {
                finishRevision();
            } else if (bucket != null) {
                lanes.getUnconfirmed().recordOutput(bucket);
            }
        }

        /** Output over partial input can be far larger than the stable output, so its failure says nothing about that. */
        @Override
        public void onFailure(RuntimeException error) {
            if ((work != Work.TENTATIVE && work != Work.REVISION) || !lane.isInterrupted()) {
                close();
                output.onFailure(error);
                return;
            }
            LOG.warn(
                    "Discarding tentative output of {} before {}: {}",
                    program.identity().fragment(),
                    Timestamps.format(lane.getReadFrontier()),
                    error.getMessage());
            if (work == Work.REVISION) {
                reviser.finishRevision(environment.clock().monotonicNanos());
                scheduleRevisionCheck();
            } else {
                lanes.getLiveInput().recordFailedStep(lane.getReadFrontier());
                lanes.discardTentativeLane();
            }
        }
    }

    private Lane getLane(Work work) {
        return switch (work) {
            case STABLE, CONFIRM, FORK -> lanes.getStableLane();
            case TENTATIVE -> lanes.getLiveLane();
            case REVISION -> getRevision().getLane();
        };
    }

    /** A revision that overtakes its producer's revision mixes lineages. It must not replace a tentative lane that does not. */
    private boolean wouldSuspendOutput(Lane revisionLane) {
        long frontier = lanes.getLiveLane().getOutputFrontier();
        return revisionLane.getMixedEnd() > frontier && lanes.getLiveLane().getMixedEnd() <= frontier;
    }

    private Revision getRevision() {
        return Objects.requireNonNull(reviser.getRevision());
    }

    private long findRevisionLimit() {
        return Math.min(
                getRevision().findLimit(environment.clock().monotonicNanos()),
                lanes.getLiveLane().getOutputFrontier());
    }

    private boolean hasRevisionReached(long time) {
        return getRevision().getLane().hasUsableState()
                && getRevision().getLane().getCursor() >= time;
    }

    private boolean isRevisionFinished() {
        return hasRevisionReached(
                Math.min(getRevision().getEnd(), lanes.getLiveLane().getOutputFrontier()));
    }

    private boolean isRevisionWaiting() {
        return hasRevisionReached(findRevisionLimit()) && !isRevisionFinished();
    }

    /** Ends the revision if it has reached its end or the tentative lane, and returns whether so. */
    private boolean finishRevision() {
        boolean isFinished = isRevisionFinished();
        if (isFinished) {
            if (getRevision().getLane().getCursor() == lanes.getLiveLane().getOutputFrontier()) {
                lanes.adoptRevision(getRevision());
            }
            reviser.finishRevision(environment.clock().monotonicNanos());
        }
        scheduleRevisionCheck();
        return isFinished;
    }

    private void scheduleRevisionCheck() {
        if (reviser.isLiveRevisionDue(environment.clock().monotonicNanos())) {
            revisionTimer.requestWakeup(environment.clock().monotonicNanos());
        }
        scheduleRevisionRetry();
    }

    /** A live change is due at a known time, but the stable lane can become blocked at any. */
    private void scheduleRevisionRetry() {
        long now = environment.clock().monotonicNanos();
        if (reviser.hasPendingChanges()) {
            revisionTimer.requestWakeup(Math.min(
                    reviser.findNextDueNanos(now), now + environment.timeouts().heartbeatIntervalNanos()));
        }
    }

    private @Nullable Lane tryBranchRevision(Lane base, long outputFrom, long resetTime) {
        if (Math.max(base.getCursor(), program.findWarmUpStart(outputFrom)) < resetTime) {
            return lanes.getLiveLane().branchAtReset(resetTime, outputFrom);
        }
        return hasMemoryForBranch(base, outputFrom) ? lanes.tryBranch(base, outputFrom) : null;
    }

    private void startDueRevision() {
        if (closed) {
            return;
        }
        long now = environment.clock().monotonicNanos();
        boolean isPostponed = reviser.hasPendingChanges() && checkBusy();

        if (reviser.hasPendingChanges()) {
            Revision previous = reviser.getRevision();
            LineageReset reset = union.getInput().findReset();
            long resetTime = reset == null ? Timestamps.BEGINNING : reset.time();
            reviser.applyReset(resetTime, now);
            reviser.expireChanges(
                    now, union.getStableFrontier(), lanes.getStableLane().getOutputFrontier());
            if (!isPostponed || reviser.hasUrgentChange()) {
                reviser.startDueRevision(
                        now,
                        lanes.getStableLane(),
                        () -> lacksCurrentInput() && lanes.isStableLaneBlocked(),
                        (base, outputFrom) -> tryBranchRevision(base, outputFrom, resetTime));
            }
            if (previous != null && !previous.equals(reviser.getRevision())) {
                runner.abandonStep(previous.getLane());
            }
            scheduleRevisionRetry();
        }
        scheduleWork();
    }
}
