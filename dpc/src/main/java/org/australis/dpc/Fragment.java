package org.australis.dpc;

import java.util.Objects;
import org.australis.core.io.Environment;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.LatenessDetector;
import org.australis.protocol.feed.OriginTimeline;
import org.jspecify.annotations.Nullable;

/**
 * Delay, process, correct. With no failure only the stable lane runs. At a missed deadline it is forked into a
 * tentative lane, which answers from whatever has arrived. After healing, the stable lane redoes the backlog in the
 * background while the tentative lane keeps answering, until the stable lane has caught up.
 */
public final class Fragment {
    private static final long REVISION_INTERVAL_NANOS = 50 * Timestamps.MILLISECOND;
    /** After a revision, the next waits this many times as long as it took. That bounds their share of a busy node. */
    private static final int REVISION_PAUSE_FACTOR = 4;

    private static final long MAX_REVISION_PAUSE_NANOS = 2 * Timestamps.SECOND;
    private static final long BLOCKED_NANOS = Timestamps.SECOND;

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

        /** A step has thrown. The fragment has closed itself. */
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
    private final SUnion.Listener listener = new UnionListener();
    private Lane stableLane;
    private @Nullable Lane tentativeLane;
    private long lastStableAdvanceNanos;
    private long revisionStartNanos;
    private long nextRevisionNanos;
    private boolean foregroundScheduled;
    private boolean backgroundScheduled;
    private boolean revisionCheckScheduled;
    private boolean closed;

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
        lastStableAdvanceNanos = environment.clock().monotonicNanos();
    }

    public void start() {
        union.addListener(listener);
        listener.onFrontierChange();
    }

    /** Returns STABLE, TENTATIVE or CORRECTING. */
    public FeedState getState() {
        if (tentativeLane == null) {
            return FeedState.STABLE;
        }
        return isStableLaneBlocked() ? FeedState.TENTATIVE : FeedState.CORRECTING;
    }

    /** Returns the time before which no lane reads input. */
    public long getOldestCursor() {
        Reviser.Revision revision = reviser.getRevision();
        long cursor = revision == null
                ? stableLane.getCursor()
                : Math.min(stableLane.getCursor(), revision.lane().getCursor());
        return tentativeLane == null ? cursor : Math.min(cursor, tentativeLane.getCursor());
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
                scheduleRevisionCheck();
            }
        }
    }

    private void skipBacklog() {
        long frontier = Math.min(union.getStableFrontier(), timeline.getLiveFrom());
        if (frontier > stableLane.getOutputFrontier()) {
            stableLane = Lane.createEmpty(program, frontier);
            onStableAdvance();
            output.announceSkippedBacklog(frontier);
        }
    }

    /** Returns what must run now to keep the output fresh. */
    private @Nullable Work findForegroundWork() {
        long stableFrontier = stableLane.getOutputFrontier();
        boolean isLate = lateness.isLate(stableFrontier, tentativeLane != null);
        if (tentativeLane != null) {
            if (isLate && union.getTentativeFrontier() > tentativeLane.getOutputFrontier()) {
                return Work.TENTATIVE;
            }
            Reviser.Revision revision = reviser.getRevision();
            return revision != null && revision.isLive() ? Work.REVISION : null;
        }
        // A tentative lane that could skip no input would only repeat the stable lane's work.
        boolean isCurrent = program.findWarmUpStart(findLiveStart()) <= stableFrontier;
        if (canStepStableLane() && (stableFrontier >= timeline.getLiveFrom() || (isLate && isCurrent))) {
            return Work.STABLE;
        }
        return isLate && union.getTentativeFrontier() > stableFrontier ? Work.FORK : null;
    }

    private @Nullable Work findBackgroundWork() {
        if (canStepStableLane()) {
            return Work.STABLE;
        }
        return reviser.getRevision() != null ? Work.REVISION : null;
    }

    private void scheduleWork() {
        if (closed || foregroundScheduled) {
            return;
        }
        if (findForegroundWork() != null) {
            foregroundScheduled = true;
            environment.scheduler().executeComputation(() -> {
                foregroundScheduled = false;
                runWork(findForegroundWork());
            });
        } else if (!backgroundScheduled && findBackgroundWork() != null) {
            backgroundScheduled = true;
            environment.scheduler().executeInBackground(stableLane.getCursor(), () -> {
                backgroundScheduled = false;
                runWork(findBackgroundWork());
            });
        }
    }

    private void runWork(@Nullable Work work) {
        if (closed) {
            return;
        }
        try {
            switch (work) {
                case STABLE -> stepStableLane();
                case FORK -> forkTentativeLane();
                case TENTATIVE ->
                    stepLane(Objects.requireNonNull(tentativeLane), union.getTentativeFrontier(), Timestamps.BEGINNING);
                case REVISION -> stepRevision();
                case null -> {}
            }
        } catch (RuntimeException exception) {
            close();
            output.onFailure(exception);
        }
        scheduleWork();
    }

    private boolean canStepStableLane() {
        return union.getStableFrontier() > stableLane.getOutputFrontier();
    }

    private boolean isStableLaneBlocked() {
        return !canStepStableLane()
                && !union.isReceivingBacklog()
                && environment.clock().monotonicNanos() - lastStableAdvanceNanos > BLOCKED_NANOS;
    }

    private long findLiveStart() {
        return Math.min(timeline.getLiveFrom(), union.getTentativeFrontier());
    }

    private void stepStableLane() {
        stepLane(stableLane, union.getStableFrontier(), union.getStableFrontier());
        onStableAdvance();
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
        long outputFrom = Math.max(stableFrontier, findLiveStart());
        tentativeLane = stableLane.branch(outputFrom);
        reviser.recordChange(stableFrontier, outputFrom, false);
        scheduleRevisionCheck();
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
        }
        if (lane.getOutputFrontier() >= limit) {
            tentativeLane = lane.getOutputFrontier() == liveEdge ? lane : tentativeLane;
            reviser.finishRevision();
            if (revision.isLive()) {
                long now = environment.clock().monotonicNanos();
                nextRevisionNanos =
                        now + Math.min(REVISION_PAUSE_FACTOR * (now - revisionStartNanos), MAX_REVISION_PAUSE_NANOS);
            }
        }
        scheduleRevisionCheck();
    }

    /** Coalesces the changes of a short interval into one revision. */
    private void scheduleRevisionCheck() {
        if (revisionCheckScheduled || !reviser.hasPendingChanges()) {
            return;
        }
        revisionCheckScheduled = true;
        environment.scheduler().schedule(REVISION_INTERVAL_NANOS, () -> {
            revisionCheckScheduled = false;
            if (!closed) {
                long now = environment.clock().monotonicNanos();
                if (now >= nextRevisionNanos
                        && reviser.startRevision(stableLane, union.getStableFrontier(), isStableLaneBlocked())) {
                    revisionStartNanos = now;
                }
                scheduleRevisionCheck();
                scheduleWork();
            }
        });
    }
}
