package org.australis.dpc;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.australis.core.io.Environment;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.WorkMeter;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.LatenessDetector;
import org.australis.protocol.feed.OriginTimeline;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delay, process, correct. With no failure only the stable lane runs. At a missed deadline it is forked into a tentative
 * lane, which answers from whatever has arrived. Tentative output over complete input is not computed again: it is confirmed
 * when its input commits. The stable lane computes only the other spans, in the background.
 *
 * <table>
 * <caption>How the stable frontier passes a span, once the span's input is stable</caption>
 * <tr><th>The span is<th>Work<th>Afterwards
 * <tr><td>in {@link UnconfirmedOutput}<td>{@code CONFIRM}<td>The stable lane skips it. At the tentative lane's cursor, that lane becomes the stable lane.
 * <tr><td>old, under {@link Backlog#SKIP}<td>none<td>The stable lane skips it, and consumers fetch it.
 * <tr><td>any other<td>{@code STABLE}<td>At the tentative lane's cursor, that lane is discarded.
 * </table>
 *
 * <p>Invariants: the stable lane's output frontier is the stable frontier, and it reads only stable input. A lane is
 * forked or skipped only while no step uses its program. No live lane waits for a background step of another lane.
 */
public final class Fragment {
    private static final Logger LOG = LoggerFactory.getLogger(Fragment.class);

    private static final long BLOCKED_NANOS = Timestamps.SECOND;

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
    private final LatenessDetector lateness;
    private final Backlog backlog;
    private final FragmentOutput output;
    private final LiveInput liveInput;
    private final WorkScheduler turns;
    private final StepRunner runner;
    private final Reviser reviser;
    private final WakeupTimer revisionTimer;
    private final SUnion.Listener listener = new UnionListener();
    private final List<Runnable> stateWaiters = new ArrayList<>();
    private Lane stableLane;
    private @Nullable Lane tentativeLane;
    private UnconfirmedOutput unconfirmed;
    private long lastStableAdvanceNanos;
    /** Since when the tentative lane's steps have read only input that is no longer live. */
    private long lateSinceNanos;

    /** Under {@link Backlog#SKIP}, whether the stable lane has skipped input since the tentative lane was forked. */
    private boolean isSkipping;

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
        this.stableLane = stableLane;
        this.backlog = backlog;
        this.output = output;
        meter = resources.meter();
        liveInput = new LiveInput(environment.clock(), program, union);
        turns = new WorkScheduler(environment, resources, union, new WorkSource());
        runner = new StepRunner(environment, resources, this::startDueRevision);
        timeline = union.getTimeline();
        lateness = new LatenessDetector(environment.clock(), timeline);
        reviser = new Reviser(program.lookback(), timeline);
        revisionTimer = new WakeupTimer(environment, this::startDueRevision);
        unconfirmed = new UnconfirmedOutput(program);
        lastStableAdvanceNanos = environment.clock().monotonicNanos();
    }

    public void start() {
        if (backlog == Backlog.SKIP && stableLane.getOutputFrontier() < timeline.getLiveFrom()) {
            liveInput.skipOlderInput();
        }
        union.addListener(listener);
        scheduleWork();
    }

    /** Returns STABLE, TENTATIVE or CORRECTING. */
    public FeedState getState() {
        if (tentativeLane == null) {
            return FeedState.STABLE;
        }
        return isStableLaneBlocked() ? FeedState.TENTATIVE : FeedState.CORRECTING;
    }

    public Lane getStableLane() {
        return stableLane;
    }

    /** Runs {@code task} as soon as the stable lane is idle and {@link Lane#hasUsableState}, or after {@link #close}. */
    public void runWithStableState(Runnable task) {
        stateWaiters.add(task);
        scheduleWork();
    }

    /** Returns whether a worker uses the stable lane's program. Its state is unusable meanwhile, and after {@link #close}. */
    public boolean isStepRunning() {
        return !runner.isIdle(stableLane);
    }

    /** Returns whether this fragment or one before it {@link #isOverloaded}. */
    public boolean isBusy() {
        return union.getInput().hasBusyProducer() || isOverloaded();
    }

    /** Returns whether live input is older than half of the deadline, and waits only for processing time. */
    public boolean isOverloaded() {
        return union.isLagging(getLiveLane().getOutputFrontier(), timeline.getDeadlineNanos() / 2)
                && (!runner.isIdle(getLiveLane()) || findLiveWork() != null);
    }

    /** Returns whether input was absent from the newest tentative step. */
    public boolean lacksCurrentInput() {
        return tentativeLane != null && tentativeLane.lacksCurrentInput();
    }

    /** Returns whether the output that follows the stable frontier only waits to be confirmed, so that there is nothing to replay. */
    public boolean awaitsConfirmation() {
        return unconfirmed.findAt(stableLane.getOutputFrontier()) != null;
    }

    /** Looks for work after a change that the union does not report, such as that of the input's quota or of the time. */
    public void poll() {
        if (stableLane.getCursor() < union.getStableFrontier()) {
            scheduleWork();
        }
    }

    /** Returns whether no output is produced although input arrives: a step outlasts the deadline, or the tentative lane has failed. */
    public boolean isOutputSuspended() {
        if (runner.getBusyNanos(getLiveLane()) > timeline.getDeadlineNanos()) {
            return true;
        }
        return tentativeLane == null
                && liveInput.findMinTentativeStart(stableLane.getOutputFrontier()) > stableLane.getOutputFrontier()
                && timeline.getOverdueFrontier() > stableLane.getOutputFrontier();
    }

    /** Returns the time before which no lane reads input. */
    public long getOldestCursor() {
        Reviser.Revision revision = reviser.getRevision();
        long cursor = revision == null
                ? stableLane.getCursor()
                : Math.min(stableLane.getCursor(), revision.lane().getCursor());
        return tentativeLane == null ? cursor : Math.min(cursor, tentativeLane.getCursor());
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
        stateWaiters.forEach(environment.scheduler()::execute);
        stateWaiters.clear();
    }

    private final class UnionListener implements SUnion.Listener {
        @Override
        public void onFrontierChange() {
            scheduleWork();
        }

        @Override
        public void onInputChange(Span span, long originNanos) {
            if (tentativeLane != null && span.from() < tentativeLane.getReadFrontier()) {
                long to = Math.min(span.to(), tentativeLane.getReadFrontier());
                unconfirmed.recordChange(span.from(), to);
                reviser.recordChange(
                        new Span(span.from(), to),
                        originNanos,
                        environment.clock().monotonicNanos());
                scheduleRevisionCheck();
            }
        }
    }

    private void scheduleWork() {
        if (closed) {
            return;
        }
        if (backlog == Backlog.SKIP && runner.isIdle(stableLane)) {
            skipBacklog();
        }
        while (!closed && !stateWaiters.isEmpty() && runner.isIdle(stableLane) && stableLane.hasUsableState()) {
            stateWaiters.removeFirst().run();
        }
        turns.scheduleTurns();
    }

    /** Once the stable lane has skipped input, it computes nothing that the tentative lane has passed. */
    private void skipBacklog() {
        long frontier = liveInput.getLiveFrom();
        if (tentativeLane != null) {
            isSkipping |= stableLane.getOutputFrontier() < Math.min(frontier, tentativeLane.getOutputFrontier());
            frontier = isSkipping ? Math.max(frontier, tentativeLane.getOutputFrontier()) : frontier;
        }
        frontier = Math.min(frontier, findStableStepLimit());
        if (frontier > stableLane.getOutputFrontier()) {
            stableLane.skipOutputTo(frontier);
            onStableAdvance();
            output.announceSkippedBacklog(frontier);
        }
    }

    /** Returns the work that extends the newest output, if input allows any. */
    private @Nullable Work findLiveWork() {
        long stableFrontier = stableLane.getOutputFrontier();
        boolean isLate = lateness.isLate(stableFrontier, tentativeLane != null);
        if (tentativeLane != null) {
            if (isLate && union.getTentativeFrontier() > tentativeLane.getOutputFrontier()) {
                return Work.TENTATIVE;
            }
            return backlog == Backlog.SKIP && !isSkipping && canStepStableLane() ? Work.STABLE : null;
        }
        if (canStepStableLane()
                && (stableFrontier >= liveInput.getLiveFrom()
                        || (isLate && liveInput.isWithinLookback(stableFrontier)))) {
            return Work.STABLE;
        }
        return isLate && union.getTentativeFrontier() > liveInput.findMinTentativeStart(stableFrontier)
                ? Work.FORK
                : null;
    }

    /** A revision of backlog that has reached live input could never catch up with the tentative lane in the background. */
    private boolean hasRevision(boolean isLive) {
        Reviser.Revision revision = reviser.getRevision();
        return revision != null
                && isLive == (revision.isLive() || revision.lane().getCursor() >= liveInput.getLiveFrom());
    }

    private final class WorkSource implements WorkScheduler.Source {
        @Override
        public @Nullable Work findForegroundWork() {
            if (closed || runner.isBusy(false)) {
                return null;
            }
            if (tentativeLane != null && canConfirm() && runner.isIdle(stableLane)) {
                return Work.CONFIRM;
            }
            Work work = findLiveWork();
            work = work == null && hasRevision(true) ? Work.REVISION : work;
            return work != null
                            && (runner.isIdle(getLane(work))
                                    || (work == Work.FORK && !stableLane.needsFork(findTentativeStart())))
                    ? work
                    : null;
        }

        @Override
        public @Nullable Work prepareBackgroundWork() {
            if (closed || runner.isBusy(true)) {
                return null;
            }
            Work work = canStepStableLane() ? Work.STABLE : hasRevision(false) ? Work.REVISION : null;
            if (work == null || !runner.isIdle(getLane(work))) {
                return null;
            }
            Work liveWork = findLiveWork();
            if (liveWork == Work.STABLE || liveWork == Work.FORK) {
                return null;
            }
            Lane lane = getLane(work);
            if ((tentativeLane != null && lane.sharesProgramWith(tentativeLane))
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
            return stableLane.getCursor();
        }

        @Override
        public boolean runWork(Work work, WorkerSlots.@Nullable Slot backgroundSlot) {
            LaneListener laneListener = new LaneListener(work, getLane(work));
            try {
                switch (work) {
                    case CONFIRM -> confirmOutput();
                    case FORK -> forkTentativeLane();
                    case TENTATIVE -> {
                        if (!trySkipToLiveEdge()) {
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

        LaneListener(Work work, Lane lane) {
            this.work = work;
            this.lane = lane;
            originNanos = work == Work.REVISION
                    ? Objects.requireNonNull(reviser.getRevision()).originNanos()
                    : timeline.findOrigin(lane.getOutputFrontier());
        }

        void startStep(WorkerSlots.@Nullable Slot backgroundSlot) {
            if (work == Work.REVISION && finishRevision()) {
                return;
            }
            long spanEnd = timeline.findSpanEnd(
                    lane.getOutputFrontier(), environment.clock().monotonicNanos());
            long limit = switch (work) {
                case STABLE -> Math.min(findStableStepLimit(), spanEnd);
                case TENTATIVE -> Math.min(union.getTentativeFrontier(), spanEnd);
                default -> findRevisionLimit();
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
            if (bucket != null) {
                output.emit(bucket, originNanos, work == Work.REVISION);
            }
            if (work == Work.STABLE) {
                onStableAdvance();
                return;
            }
            reviser.recordStep(lane, now);
            if (work == Work.REVISION) {
                finishRevision();
            } else if (bucket != null) {
                unconfirmed.recordOutput(bucket);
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
                liveInput.recordFailedStep(lane.getReadFrontier());
                discardTentativeLane();
            }
        }
    }

    private Lane getLiveLane() {
        return tentativeLane != null ? tentativeLane : stableLane;
    }

    private Lane getLane(Work work) {
        return switch (work) {
            case STABLE, CONFIRM, FORK -> stableLane;
            case TENTATIVE -> Objects.requireNonNull(tentativeLane);
            case REVISION -> Objects.requireNonNull(reviser.getRevision()).lane();
        };
    }

    /** The stable lane stops where output can be confirmed, unless the input is not about to become stable up to its end. */
    private long findStableStepLimit() {
        UnconfirmedOutput.Entry next = unconfirmed.findFirstFrom(stableLane.getOutputFrontier());
        boolean isConfirmable = next != null
                && (next.to() <= union.getStableFrontier()
                        || (union.getStableAgeNanos() <= BLOCKED_NANOS
                                && !union.getInput().isWaitingForReader()));
        return next != null && isConfirmable
                ? Math.min(union.getStableFrontier(), next.from())
                : union.getStableFrontier();
    }

    private boolean canStepStableLane() {
        return findStableStepLimit() > stableLane.getOutputFrontier()
                || (stableLane.getCursor() < Math.min(union.getStableFrontier(), stableLane.getOutputFrontier())
                        && (!stateWaiters.isEmpty() || union.getInput().isWaitingForReader()));
    }

    private boolean isStableStateAwaited() {
        return !stateWaiters.isEmpty() && !stableLane.hasUsableState();
    }

    private boolean canConfirm() {
        UnconfirmedOutput.Entry next = unconfirmed.findAt(stableLane.getOutputFrontier());
        return next != null && next.to() <= union.getStableFrontier() && !isStableStateAwaited();
    }

    private void confirmOutput() {
        UnconfirmedOutput.Entry entry =
                Objects.requireNonNull(unconfirmed.findFirstFrom(stableLane.getOutputFrontier()));
        Lane lane = Objects.requireNonNull(tentativeLane);
        unconfirmed.removeFirst();
        if (output.confirm(new Span(entry.from(), entry.to()), entry.digests())) {
            if (lane.getCursor() == entry.to()) {
                stableLane = lane;
            } else {
                stableLane.skipOutputTo(entry.to());
            }
            onStableAdvance();
        }
    }

    private void onStableAdvance() {
        lastStableAdvanceNanos = environment.clock().monotonicNanos();
        if (tentativeLane != null && stableLane.getOutputFrontier() >= tentativeLane.getOutputFrontier()) {
            discardTentativeLane();
        }
    }

    private void discardTentativeLane() {
        runner.abandonStep(getLiveLane());
        if (reviser.getRevision() != null) {
            runner.abandonStep(getLane(Work.REVISION));
        }
        tentativeLane = null;
        isSkipping = false;
        unconfirmed = new UnconfirmedOutput(program);
        reviser.clear();
    }

    private boolean isStableLaneBlocked() {
        return !canStepStableLane()
                && !canConfirm()
                && !union.isReceivingBacklog()
                && environment.clock().monotonicNanos() - lastStableAdvanceNanos > BLOCKED_NANOS;
    }

    private long findTentativeStart() {
        return liveInput.findTentativeStart(stableLane.getOutputFrontier());
    }

    private void forkTentativeLane() {
        long outputFrom = findTentativeStart();
        tentativeLane = tryBranch(stableLane, outputFrom);
        lateSinceNanos = Long.MAX_VALUE;
        if (tentativeLane != null && backlog == Backlog.PROCESS && stableLane.getOutputFrontier() < outputFrom) {
            reviser.recordChange(
                    new Span(stableLane.getOutputFrontier(), outputFrom),
                    OriginTimeline.NO_ORIGIN,
                    environment.clock().monotonicNanos());
            scheduleRevisionCheck();
        }
    }

    /** Leaves to the stable lane what an overloaded tentative lane has fallen behind on, since that output is late in any case. */
    private boolean trySkipToLiveEdge() {
        Lane lane = getLiveLane();
        long now = environment.clock().monotonicNanos();
        long edge = Math.min(timeline.getOverdueFrontier(), union.getTentativeFrontier());
        lateSinceNanos =
                lane.getOutputFrontier() >= timeline.getLiveFrom() ? Long.MAX_VALUE : Math.min(lateSinceNanos, now);
        if (now - timeline.getDeadlineNanos() < lateSinceNanos
                || edge <= lane.getOutputFrontier()
                || lane.needsFork(edge)) {
            return false;
        }

        lane.skipOutputTo(edge);
        return true;
    }

    /** As {@link Lane#branch}, but returns null if that needs a state that a step is using. */
    private @Nullable Lane tryBranch(Lane base, long outputFrom) {
        if (runner.isIdle(base)) {
            return base.branch(outputFrom);
        }
        return base.needsFork(outputFrom) ? null : base.branchIndependently(outputFrom);
    }

    private long findRevisionLimit() {
        return Math.min(
                Objects.requireNonNull(reviser.getRevision()).end(),
                Objects.requireNonNull(tentativeLane).getOutputFrontier());
    }

    /** Ends the revision if it has reached its limit, and returns whether so. */
    private boolean finishRevision() {
        Reviser.Revision revision = Objects.requireNonNull(reviser.getRevision());
        Lane lane = revision.lane();
        boolean isFinished = lane.getOutputFrontier() >= findRevisionLimit();
        if (isFinished) {
            if (lane.getOutputFrontier() == getLiveLane().getOutputFrontier()) {
                // The earlier output proves nothing about the state of this lane.
                unconfirmed.recordChange(revision.change().from(), lane.getOutputFrontier());
                runner.abandonStep(getLiveLane());
                tentativeLane = lane;
            }
            reviser.finishRevision(environment.clock().monotonicNanos());
        }
        scheduleRevisionCheck();
        return isFinished;
    }

    /** A live change is due at a known time, but the stable lane can become blocked at any. */
    private void scheduleRevisionCheck() {
        if (reviser.hasPendingChanges()) {
            revisionTimer.requestWakeup(Math.min(
                    hasLiveRevision() ? Long.MAX_VALUE : reviser.findLiveDueNanos(),
                    environment.clock().monotonicNanos()
                            + environment.timeouts().heartbeatIntervalNanos()));
        }
    }

    private boolean hasLiveRevision() {
        Reviser.Revision revision = reviser.getRevision();
        return revision != null && revision.isLive();
    }

    private void startDueRevision() {
        if (closed) {
            return;
        }
        long now = environment.clock().monotonicNanos();
        boolean isPostponed = reviser.hasPendingChanges() && isBusy();
        if (reviser.hasPendingChanges()) {
            reviser.expireChanges(now, union.getStableFrontier(), stableLane.getOutputFrontier());
            Reviser.Revision previous = reviser.getRevision();
            if (!isPostponed) {
                reviser.startDueRevision(
                        now, stableLane, () -> lacksCurrentInput() && isStableLaneBlocked(), this::tryBranch);
            }
            if (previous != null && !previous.equals(reviser.getRevision())) {
                runner.abandonStep(previous.lane());
            }
            // A due revision that has not started is tried again after each step, and at this interval.
            revisionTimer.requestWakeup(reviser.findLiveDueNanos() > now ? reviser.findLiveDueNanos() : Long.MAX_VALUE);
            revisionTimer.requestWakeup(now + environment.timeouts().heartbeatIntervalNanos());
        }
        scheduleWork();
    }
}
