package org.australis.dpc;

import java.util.Objects;
import org.australis.core.io.Environment;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.LatenessDetector;
import org.australis.protocol.feed.OriginTimeline;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delay, process, correct. With no failure only the stable lane runs. At a missed deadline it is forked into a
 * tentative lane, which answers from whatever has arrived. After healing, the stable lane redoes the backlog in the
 * background while the tentative lane keeps answering, until the stable lane has caught up.
 */
public final class Fragment {
    private static final Logger LOG = LoggerFactory.getLogger(Fragment.class);

    /** Covers the time that a consumer takes to reconnect after healing. It fetches older output as backlog. */
    private static final long INITIAL_HISTORY_NANOS = 2500 * Timestamps.MILLISECOND;

    private static final long FOREGROUND_SLICE_NANOS = 3 * Timestamps.MILLISECOND;
    private static final int MAX_FOREGROUND_STEP_COUNT = 16;

    private static final long BLOCKED_NANOS = Timestamps.SECOND;
    /** If all input is arriving, a stable lane that stands still is usually waiting for a backlog that is about to commit. */
    private static final long BLOCKED_WITH_ALL_INPUT_NANOS = 8 * Timestamps.SECOND;

    /** Receives a fragment's results. */
    public interface Output {
        /**
         * Publishes a bucket, which is stable if it lacks nothing.
         *
         * @param originNanos when its oldest input was sent, or {@link OriginTimeline#NO_ORIGIN}
         */
        void emit(Bucket bucket, long originNanos, boolean isRevision);

        /** Under {@link Backlog#SKIP}, announces that the output before {@code frontier} can be computed as stable. */
        default void announceSkippedBacklog(long frontier) {}

        /** The stable lane or the storage has thrown. The fragment has closed itself. */
        void onFailure(RuntimeException error);
    }

    /** What the stable lane does with input that is no longer live. */
    public enum Backlog {
        PROCESS,
        /** Leaves it to be computed on request. The lookback must be finite. */
        SKIP
    }

    private enum Work {
        STABLE,
        FORK,
        TENTATIVE,
        REVISION
    }

    private final Environment environment;
    private final FragmentProgram program;
    private final SUnion union;
    private final OriginTimeline timeline;
    private final LatenessDetector lateness;
    private final Backlog backlog;
    private final Output output;
    private final Reviser reviser;
    private final RevisionPacer pacer;
    private final SUnion.Listener listener = new UnionListener();
    private Lane stableLane;
    private @Nullable Lane tentativeLane;
    private long lastStableAdvanceNanos;
    private long minLiveFrom = Timestamps.BEGINNING;
    /** Under {@link Backlog#SKIP}, whether the stable lane only follows the stable frontier, without any state. */
    private boolean isSkipping;

    private long skippedEnd = Timestamps.BEGINNING;
    /** The end of the last step in which a tentative lane or a revision failed. */
    private long failedStepEnd = Timestamps.BEGINNING;

    private boolean foregroundScheduled;
    private boolean backgroundScheduled;
    private boolean revisionCheckScheduled;
    private boolean closed;
    private long busyNanos;

    public Fragment(
            Environment environment,
            FragmentProgram program,
            SUnion union,
            Lane stableLane,
            Backlog backlog,
            Output output) {
        this.environment = environment;
        this.program = program;
        this.union = union;
        this.stableLane = stableLane;
        this.backlog = backlog;
        this.output = output;
        timeline = union.getTimeline();
        lateness = new LatenessDetector(environment.clock(), timeline);
        reviser = new Reviser(program);
        pacer = new RevisionPacer(timeline.getDeadlineNanos());
        lastStableAdvanceNanos = environment.clock().monotonicNanos();
    }

    public void start() {
        if (backlog == Backlog.SKIP && stableLane.getOutputFrontier() < timeline.getLiveFrom()) {
            minLiveFrom = timeline.findLastSentBy(
                    Timestamps.BEGINNING, environment.clock().monotonicNanos() - INITIAL_HISTORY_NANOS);
        }
        union.addListener(listener);
        listener.onFrontierChange();
    }

    /** Returns STABLE, TENTATIVE or CORRECTING. */
    public FeedState getState() {
        if (tentativeLane == null) {
            return FeedState.STABLE;
        }
        return isStableLaneBlocked(BLOCKED_NANOS) ? FeedState.TENTATIVE : FeedState.CORRECTING;
    }

    /** Returns whether the output is late, and cannot be tentative because input that made a lane fail still affects it. */
    public boolean isTentativeOutputSuspended() {
        return tentativeLane == null
                && findMinTentativeStart() > stableLane.getOutputFrontier()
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

    /** Returns the time that foreground steps have taken since the last call. */
    public long takeBusyNanos() {
        long nanos = busyNanos;
        busyNanos = 0;
        return nanos;
    }

    public void close() {
        closed = true;
        union.removeListener(listener);
    }

    private final class UnionListener implements SUnion.Listener {
        @Override
        public void onFrontierChange() {
            if (backlog == Backlog.SKIP) {
                skipBacklog();
            }
            scheduleWork();
        }

        @Override
        public void onInputChange(Span span, boolean isLive) {
            if (tentativeLane != null && span.from() < tentativeLane.getOutputFrontier()) {
                reviser.recordChange(span.from(), Math.min(span.to(), tentativeLane.getOutputFrontier()), isLive);
                if (isLive) {
                    long now = environment.clock().monotonicNanos();
                    pacer.recordLiveChange(now, timeline.findOrigin(span.from()));
                    pacer.recordLiveChange(now, timeline.findOrigin(span.to() - 1));
                    if (pacer.allowsRevision(now)) {
                        environment.scheduler().execute(Fragment.this::startDueRevision);
                    }
                }
                scheduleRevisionCheck();
            }
        }
    }

    /**
     * Once the stable lane has skipped input, it runs no step beside the tentative lane. That lane takes its place when
     * the input is committed in time again, so the end of a correction costs neither a warm-up nor a second execution.
     */
    private void skipBacklog() {
        long stableFrontier = union.getStableFrontier();
        long frontier = Math.min(stableFrontier, getLiveFrom());
        Lane lane = tentativeLane;
        isSkipping = lane != null
                && (isSkipping || stableLane.getOutputFrontier() < Math.min(getLiveFrom(), lane.getOutputFrontier()));
        if (lane != null && isSkipping) {
            frontier = Math.max(frontier, Math.min(stableFrontier, lane.getOutputFrontier()));
            if (stableFrontier >= timeline.getOverdueFrontier() && lane.hasReadAllInput() && !reviser.hasLiveWork()) {
                replaceStableLane(lane);
            }
        }
        if (frontier > stableLane.getOutputFrontier()) {
            replaceStableLane(Lane.createEmpty(program, frontier));
        }
        output.announceSkippedBacklog(Math.min(stableFrontier, skippedEnd));
    }

    private void replaceStableLane(Lane lane) {
        stableLane = lane;
        skippedEnd = lane.getOutputFrontier();
        onStableAdvance();
        isSkipping &= tentativeLane != null;
    }

    /** Returns what must run now to keep the output fresh. */
    private @Nullable Work findForegroundWork() {
        long stableFrontier = stableLane.getOutputFrontier();
        boolean isLate = lateness.isLate(stableFrontier, tentativeLane != null);
        if (tentativeLane != null) {
            if (isLate && union.getTentativeFrontier() > tentativeLane.getOutputFrontier()) {
                return Work.TENTATIVE;
            }
            if (backlog == Backlog.SKIP && canStepStableLane()) {
                return Work.STABLE;
            }
            Reviser.Revision revision = reviser.getRevision();
            return revision != null
                            && revision.isLive()
                            && pacer.isUrgent(environment.clock().monotonicNanos())
                    ? Work.REVISION
                    : null;
        }
        // A tentative lane that could skip no input would only repeat the stable lane's work.
        boolean isCurrent = program.findWarmUpStart(findLiveStart()) <= stableFrontier;
        if (canStepStableLane() && (stableFrontier >= getLiveFrom() || (isLate && isCurrent))) {
            return Work.STABLE;
        }
        return isLate && union.getTentativeFrontier() > findMinTentativeStart() ? Work.FORK : null;
    }

    /** Until the stable lane has passed a failed step, no other lane reads that step's input again. */
    private long findMinTentativeStart() {
        return stableLane.getOutputFrontier() >= failedStepEnd
                ? stableLane.getOutputFrontier()
                : Timestamps.add(failedStepEnd, program.lookback());
    }

    private @Nullable Work findBackgroundWork() {
        Reviser.Revision revision = reviser.getRevision();
        if (canStepStableLane() && (revision == null || !revision.isLive())) {
            return Work.STABLE;
        }
        return revision != null ? Work.REVISION : null;
    }

    private void scheduleWork() {
        if (closed || foregroundScheduled) {
            return;
        }
        Work work = findForegroundWork();
        if (work != null) {
            foregroundScheduled = true;
            long timeoutNanos =
                    timeline.getDeadlineNanos() + (work == Work.REVISION ? timeline.getDeadlineNanos() / 8 : 0);
            union.getTurns().submit(timeoutNanos, findPosition(work), () -> {
                long startNanos = environment.clock().monotonicNanos();
                runForegroundWork();
                busyNanos += environment.clock().monotonicNanos() - startNanos;
            });
        } else if (!backgroundScheduled && findBackgroundWork() != null) {
            backgroundScheduled = true;
            environment
                    .scheduler()
                    .executeInBackground(reviser.hasLiveWork() ? Timestamps.BEGINNING : stableLane.getCursor(), () -> {
                        backgroundScheduled = false;
                        runWork(findBackgroundWork());
                    });
        }
    }

    /** Runs several small steps, so that a lane catches up even if its turn comes less often than its boundaries. */
    private void runForegroundWork() {
        long endNanos = environment.clock().monotonicNanos() + FOREGROUND_SLICE_NANOS;
        Work work = findForegroundWork();
        for (int count = 0; work != null && !closed && count < MAX_FOREGROUND_STEP_COUNT; count++) {
            runWork(work);
            work = environment.clock().monotonicNanos() < endNanos ? findForegroundWork() : null;
            work = work != null && union.getTurns().hasTurnBefore(findPosition(work)) ? null : work;
        }
        foregroundScheduled = false;
        scheduleWork();
    }

    private void runWork(@Nullable Work work) {
        if (closed) {
            return;
        }
        Lane lane = work == null ? stableLane : getLane(work);
        try {
            switch (work) {
                case STABLE -> stepStableLane();
                case FORK -> forkTentativeLane();
                case TENTATIVE -> stepTentativeLane();
                case REVISION -> stepRevision();
                case null -> {}
            }
        } catch (RuntimeException exception) {
            if ((work == Work.TENTATIVE || work == Work.REVISION) && lane.isOwnFailure(exception)) {
                discardLane(work, lane, exception);
            } else {
                close();
                output.onFailure(exception);
            }
        }
        scheduleWork();
    }

    /** Output over partial input can be far larger than the stable output, so its failure says nothing about that. */
    private void discardLane(Work work, Lane lane, RuntimeException error) {
        LOG.warn(
                "Discarding tentative output of {} before {}: {}",
                program.identity().fragment(),
                Timestamps.format(lane.getStepEnd()),
                error.getMessage());
        if (work == Work.REVISION) {
            reviser.finishRevision();
            scheduleRevisionCheck();
        } else {
            failedStepEnd = lane.getStepEnd();
            tentativeLane = null;
            reviser.clear();
        }
    }

    private long findPosition(Work work) {
        return getLane(work).getCursor();
    }

    private Lane getLane(Work work) {
        return switch (work) {
            case STABLE, FORK -> stableLane;
            case TENTATIVE -> Objects.requireNonNull(tentativeLane);
            case REVISION -> Objects.requireNonNull(reviser.getRevision()).lane();
        };
    }

    private boolean canStepStableLane() {
        return union.getStableFrontier() > stableLane.getOutputFrontier();
    }

    private boolean isStableLaneBlocked(long durationNanos) {
        return !canStepStableLane()
                && !union.isReceivingBacklog()
                && environment.clock().monotonicNanos() - lastStableAdvanceNanos > durationNanos;
    }

    private long getLiveFrom() {
        return Math.max(timeline.getLiveFrom(), minLiveFrom);
    }

    private long findLiveStart() {
        return Math.min(getLiveFrom(), union.getTentativeFrontier());
    }

    /**
     * Returns the start of the input that may still be due. Input that was stored before a restart or fetched has no origin,
     * so if the known origins begin recently, the rest of the recent history is estimated in event time.
     */
    private long findRecentStart() {
        long liveStart = findLiveStart();
        long originNanos = timeline.findOrigin(liveStart);
        long knownNanos = originNanos == OriginTimeline.NO_ORIGIN
                ? INITIAL_HISTORY_NANOS
                : environment.clock().monotonicNanos() - originNanos;
        return program.extendBackward(liveStart, Math.max(0, INITIAL_HISTORY_NANOS - knownNanos), union.getInput());
    }

    private void stepStableLane() {
        stepLane(stableLane, union.getStableFrontier(), union.getStableFrontier());
        onStableAdvance();
    }

    private void stepTentativeLane() {
        Lane lane = Objects.requireNonNull(tentativeLane);
        boolean lackedInput = lane.lacksCurrentInput();
        stepLane(lane, union.getTentativeFrontier(), Timestamps.BEGINNING);
        reviser.recordStep(lane, environment.clock().monotonicNanos());
        if (lackedInput && !lane.lacksCurrentInput()) {
            // The stable lane's wait for the backlog begins now.
            lastStableAdvanceNanos = environment.clock().monotonicNanos();
        }
    }

    private void onStableAdvance() {
        lastStableAdvanceNanos = environment.clock().monotonicNanos();
        if (tentativeLane != null && stableLane.getOutputFrontier() >= tentativeLane.getOutputFrontier()) {
            tentativeLane = null;
            reviser.clear();
        }
    }

    private void forkTentativeLane() {
        long stableFrontier = stableLane.getOutputFrontier();
        long outputFrom = Math.max(findMinTentativeStart(), findRecentStart());
        tentativeLane = stableLane.branch(outputFrom);
        if (backlog == Backlog.PROCESS) {
            reviser.recordChange(stableFrontier, outputFrom, false);
            scheduleRevisionCheck();
        }
    }

    private void stepLane(Lane lane, long limit, long stableFrontier) {
        long from = lane.getOutputFrontier();
        lane.step(union.getInput(), Math.min(limit, timeline.findSpanEnd(from)), stableFrontier)
                .ifPresent(bucket -> output.emit(bucket, timeline.findOrigin(from), false));
    }

    private void stepRevision() {
        Reviser.Revision revision = Objects.requireNonNull(reviser.getRevision());
        Lane lane = revision.lane();
        long liveEdge = Objects.requireNonNull(tentativeLane).getOutputFrontier();
        long limit = Math.min(revision.end(), liveEdge);
        if (lane.getOutputFrontier() < limit) {
            lane.step(union.getInput(), limit, Timestamps.BEGINNING)
                    .ifPresent(bucket -> output.emit(bucket, OriginTimeline.NO_ORIGIN, true));
            reviser.recordStep(lane, environment.clock().monotonicNanos());
        }
        if (lane.getOutputFrontier() >= limit) {
            tentativeLane = lane.getOutputFrontier() == liveEdge ? lane : tentativeLane;
            reviser.finishRevision();
            if (revision.isLive()) {
                pacer.recordLiveRevisionEnd(environment.clock().monotonicNanos());
                // An input that is always late has a live change at every check, so backlog must use the gaps.
                if (!reviser.hasLiveWork()) {
                    startRevision();
                }
            }
        }
        scheduleRevisionCheck();
    }

    private void scheduleRevisionCheck() {
        if (revisionCheckScheduled || !reviser.hasPendingChanges()) {
            return;
        }
        revisionCheckScheduled = true;
        environment.scheduler().schedule(RevisionPacer.CHECK_INTERVAL_NANOS, () -> {
            revisionCheckScheduled = false;
            startDueRevision();
        });
    }

    private boolean startRevision() {
        return reviser.startRevision(
                stableLane,
                union.getStableFrontier(),
                isStableLaneBlocked(
                        tentativeLane != null && tentativeLane.lacksCurrentInput()
                                ? BLOCKED_NANOS
                                : BLOCKED_WITH_ALL_INPUT_NANOS));
    }

    private void startDueRevision() {
        if (!closed) {
            long now = environment.clock().monotonicNanos();
            if (pacer.allowsRevision(now) && startRevision()) {
                pacer.recordStart(now);
            }
            scheduleRevisionCheck();
            scheduleWork();
        }
    }
}
