package org.australis.dataflow.lane;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.australis.core.io.Environment;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.LatenessDetector;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.lane.Fragment.Backlog;
import org.australis.dataflow.step.CatchUpMonitor;
import org.australis.dataflow.step.FragmentProgram;
import org.jspecify.annotations.Nullable;

/**
 * The stable and tentative lanes of a {@link Fragment}, and what each may do next.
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
final class Lanes {
    private static final long BLOCKED_NANOS = Timestamps.SECOND;

    private final Environment environment;
    private final FragmentProgram program;
    private final SUnion union;
    private final OriginTimeline timeline;
    private final LatenessDetector lateness;
    private final Backlog backlog;
    private final FragmentOutput output;
    private final LiveInput liveInput;
    private final StepRunner runner;
    private final Reviser reviser;
    private final CatchUpMonitor catchUp;
    private final List<Runnable> stateWaiters = new ArrayList<>();
    private Lane stableLane;
    private @Nullable Lane tentativeLane;
    private UnconfirmedOutput unconfirmed;
    private long lastStableAdvanceNanos;
    /** Since when the tentative lane's steps have read only input that is no longer live. */
    private long lateSinceNanos = Long.MAX_VALUE;

    /** Under {@link Backlog#SKIP}, whether the stable lane has skipped input since the tentative lane was forked. */
    private boolean isSkipping;

    Lanes(
            Environment environment,
            FragmentProgram program,
            SUnion union,
            Lane stableLane,
            Backlog backlog,
            FragmentOutput output,
            StepRunner runner,
            Reviser reviser) {
        this.environment = environment;
        this.program = program;
        this.union = union;
        this.stableLane = stableLane;
        this.backlog = backlog;
        this.output = output;
        this.runner = runner;
        this.reviser = reviser;
        timeline = union.getTimeline();
        catchUp = new CatchUpMonitor(environment.timeouts());
        liveInput = new LiveInput(environment.clock(), program, union);
        lateness = new LatenessDetector(environment.clock(), timeline);
        unconfirmed = new UnconfirmedOutput(program);
        lastStableAdvanceNanos = environment.clock().monotonicNanos();
    }

    Lane getStableLane() {
        return stableLane;
    }

    boolean isTentative() {
        return tentativeLane != null;
    }

    LiveInput getLiveInput() {
        return liveInput;
    }

    UnconfirmedOutput getUnconfirmed() {
        return unconfirmed;
    }

    /** Returns the tasks that wait for the stable lane's state. While there are any, that lane warms up instead of confirming. */
    List<Runnable> getStateWaiters() {
        return stateWaiters;
    }

    /** Continues with a revision that has caught up with the tentative lane. */
    void adoptRevision(Revision revision) {
        runner.abandonStep(getLiveLane());
        adoptTentativeLane(revision.getLane(), revision.getFrom());
    }

    /** Continues with a lane whose input may have changed from {@code changeFrom} on. */
    void adoptTentativeLane(Lane lane, long changeFrom) {
        // The earlier output proves nothing about the state of this lane.
        unconfirmed.recordChange(changeFrom, lane.getOutputFrontier());
        tentativeLane = lane;
    }

    /** Returns whether the tentative lane can be forked now. */
    boolean canFork() {
        return runner.isIdle(stableLane) || !stableLane.needsFork(findTentativeStart());
    }

    /** Once the stable lane has skipped input, it computes nothing that the tentative lane has passed. */
    void skipBacklog() {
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
    @Nullable
    Work findLiveWork() {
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

    Lane getLiveLane() {
        return tentativeLane != null ? tentativeLane : stableLane;
    }

    /** The stable lane stops where output can be confirmed, unless the input is not about to become stable up to its end. */
    long findStableStepLimit() {
        UnconfirmedOutput.Entry next = unconfirmed.findFirstFrom(stableLane.getOutputFrontier());
        boolean isConfirmable = next != null
                && (next.to() <= union.getStableFrontier()
                        || (union.getStableAgeNanos() <= BLOCKED_NANOS
                                && !union.getInput().isWaitingForReader()));
        return next != null && isConfirmable
                ? Math.min(union.getStableFrontier(), next.from())
                : union.getStableFrontier();
    }

    boolean canStepStableLane() {
        return findStableStepLimit() > stableLane.getOutputFrontier()
                || (stableLane.getCursor() < Math.min(union.getStableFrontier(), stableLane.getOutputFrontier())
                        && (!stateWaiters.isEmpty() || union.getInput().isWaitingForReader()));
    }

    boolean canConfirm() {
        UnconfirmedOutput.Entry next = unconfirmed.findFirstFrom(stableLane.getOutputFrontier());
        return next != null
                && next.from() == stableLane.getOutputFrontier()
                && next.to() <= union.getStableFrontier()
                && !isStableStateAwaited();
    }

    void confirmOutput() {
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

    void onStableAdvance() {
        lastStableAdvanceNanos = environment.clock().monotonicNanos();
        if (tentativeLane != null && stableLane.getOutputFrontier() >= tentativeLane.getOutputFrontier()) {
            discardTentativeLane();
        }
    }

    void discardTentativeLane() {
        runner.abandonStep(getLiveLane());
        Revision revision = reviser.getRevision();
        if (revision != null) {
            runner.abandonStep(revision.getLane());
        }
        tentativeLane = null;
        isSkipping = false;
        catchUp.reset();
        unconfirmed = new UnconfirmedOutput(program);
        reviser.clear();
    }

    boolean isStableLaneBlocked() {
        return !canStepStableLane()
                && !canConfirm()
                && !union.isReceivingBacklog()
                && environment.clock().monotonicNanos() - lastStableAdvanceNanos > BLOCKED_NANOS;
    }

    /** Leaves to the stable lane what an overloaded tentative lane has fallen behind on, since that output is late in any case. */
    boolean trySkipToLiveEdge() {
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

        // A fault may block the stable lane, and the span then needs a revision.
        reviser.recordChange(new Span(lane.getOutputFrontier(), edge), OriginTimeline.NO_ORIGIN, now);
        lane.skipOutputTo(edge);
        return true;
    }

    /** Gives the tentative lane's processing time to a stable lane that would otherwise never reach it. The output is then late. */
    boolean tryCatchUpInOrder() {
        long frontier = stableLane.getOutputFrontier();
        if (!liveInput.isWithinLookback(frontier)
                || !canStepStableLane()
                || getLiveLane().lacksCurrentInput()) {
            catchUp.reset();
            return false;
        }
        if (!catchUp.isDiverging(
                environment.clock().monotonicNanos(),
                Timestamps.subtract(getLiveLane().getOutputFrontier(), frontier),
                runner.getLiveStepNanos())) {
            return false;
        }
        discardTentativeLane();
        return true;
    }

    /** As {@link Lane#branch}, but returns null if that needs a state that a step is using. */
    @Nullable
    Lane tryBranch(Lane base, long outputFrom) {
        if (runner.isIdle(base)) {
            return base.branch(outputFrom);
        }
        return base.needsFork(outputFrom) ? null : base.branchIndependently(outputFrom);
    }

    private boolean isStableStateAwaited() {
        return !stateWaiters.isEmpty() && !stableLane.hasUsableState();
    }

    long findTentativeStart() {
        return liveInput.findTentativeStart(stableLane.getOutputFrontier());
    }

    void forkTentativeLane() {
        long outputFrom = findTentativeStart();
        tentativeLane = tryBranch(stableLane, outputFrom);
        lateSinceNanos = Long.MAX_VALUE;
        if (tentativeLane != null && backlog == Backlog.PROCESS && stableLane.getOutputFrontier() < outputFrom) {
            reviser.recordChange(
                    new Span(stableLane.getOutputFrontier(), outputFrom),
                    OriginTimeline.NO_ORIGIN,
                    environment.clock().monotonicNanos());
        }
    }
}
