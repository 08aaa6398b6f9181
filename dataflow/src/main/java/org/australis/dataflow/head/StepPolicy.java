package org.australis.dataflow.head;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.australis.core.io.Clock;
import org.australis.core.io.Environment;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.input.ScanReader;
import org.australis.dataflow.step.CatchUpMonitor;

/** Decides when the steps of a head's lanes run, how long they are, and in which order. It affects no row of the output. */
final class StepPolicy {
    /** Steps are paced only if the deadline is at least this many heartbeat intervals. */
    private static final int MIN_DEADLINE_HEARTBEAT_COUNT = 8;

    /** Tentative output is confirmed one lookback after healing. Up to this lookback, that ends a correction soon enough. */
    private static final long MAX_AWAITED_LOOKBACK = 8 * LaneSet.HORIZON;

    /** A trailing lane waits for another that is at most this far behind. */
    private static final long MAX_AWAITED_DISTANCE = LaneSet.HORIZON / 3;

    private final Clock clock;
    private final LaneSet lanes;
    private final DeadlineQueue deadlines;
    private final OriginTimeline timeline;
    private final TimeGrid stepGrid;
    private final boolean endsStepsOnGrid;
    private final long maxPacingNanos;
    private final long fullUpdateIntervalNanos;
    private final CatchUpMonitor catchUp;
    private final CatchUpMonitor peerCatchUp;
    private final boolean awaitsConfirmation;
    private boolean catchesUpInOrder;
    private boolean isForemostLaneIdle = true;

    /** When the foremost lane last had no step. */
    private long foremostIdleNanos;

    private long lastStarvationNanos = Long.MIN_VALUE;

    private long nextFullUpdateNanos = Long.MIN_VALUE;

    /** Only steps that reach a time of {@code outputGrid} can have rows. */
    StepPolicy(
            Environment environment, LaneSet lanes, DeadlineQueue deadlines, TimeGrid outputGrid, boolean runsStage) {
        // The head of a tree does not know whether the later stages are on time.
        awaitsConfirmation = runsStage && lanes.getLookback() <= MAX_AWAITED_LOOKBACK;
        clock = environment.clock();
        this.lanes = lanes;
        catchUp = CatchUpMonitor.createForReplay(environment.timeouts());
        peerCatchUp = CatchUpMonitor.createForStandby(environment.timeouts());
        this.deadlines = deadlines;
        timeline = deadlines.getTimeline();
        long heartbeatNanos = environment.timeouts().heartbeatIntervalNanos();
        boolean hasAmpleDeadline = timeline.getDeadlineNanos() >= MIN_DEADLINE_HEARTBEAT_COUNT * heartbeatNanos;
        stepGrid = outputGrid.width() == 1 && hasAmpleDeadline
                ? new TimeGrid(heartbeatNanos, 0)
                : outputGrid.limitWidth(ScanReader.computeStepWidth(environment.timeouts()));
        fullUpdateIntervalNanos = Math.min(heartbeatNanos, timeline.getDeadlineNanos() / 20);
        endsStepsOnGrid = outputGrid.width() > 1;
        // Input arrives once per heartbeat interval, so the last input of a cell can be that much later than its end.
        maxPacingNanos =
                stepGrid.width() + heartbeatNanos / 2 + (endsStepsOnGrid && hasAmpleDeadline ? heartbeatNanos : 0);
    }

    /**
     * Returns when a step may begin. It costs more than its rows, so one that reaches no time of the grid waits for more input. New
     * rows are not fetched at once, because another member may announce them before the usual one has sent them.
     */
    long findStartNanos(Lane lane, StepPlan plan) {
        if (isSlowedDown(lane)) {
            // A thread of low priority still takes a share of the cores, so a replay slows to one step per deadline.
            return lane.getLastStepNanos() + timeline.getDeadlineNanos();
        }
        if (plan.needsFetch()) {
            return Timestamps.add(deadlines.findLastOrigin(plan.from()), timeline.getDeadlineNanos() / 4);
        }
        return plan.isLast() && stepGrid.roundDown(plan.limit()) <= plan.from() && !lanes.hasOverdueInput(lane)
                ? lane.getLastStepNanos() + maxPacingNanos
                : Long.MIN_VALUE;
    }

    /** Returns whether {@code lane} steps rarely, to leave the processing time to the foremost lane. */
    boolean isSlowedDown(Lane lane) {
        return !lane.equals(lanes.getForemostLane()) && isForemostLaneStarved();
    }

    /**
     * Returns whether a tentative lane must leave its processing time to another. A trailing lane yields to a late foremost one and to
     * one that is about to replace it, and leaves committed backlog to the stable lane. All yield to a stable lane that would otherwise never reach them.
     */
    boolean mustYield(Lane lane, long committedFrontier) {
        if (lane.equals(lanes.getStableLane())) {
            return false;
        }
        return catchesUpInOrder
                || (!lane.equals(lanes.getForemostLane())
                        && (isForemostLaneStarved()
                                || lanes.hasOverdueInput(lanes.getForemostLane())
                                || isAboutToBeReplaced(lane)
                                || (lane.getCursor() < committedFrontier
                                        && !lanes.needsCommittedHistory(lane)
                                        && findPriority(lane).isBacklog())));
    }

    /** Returns the lanes in the order in which they may begin a step: the foremost, the trailing ones from the oldest, and the stable one. */
    List<Lane> listLanesInTurn() {
        List<Lane> allLanes = lanes.getLanes();
        if (allLanes.size() == 1) {
            return allLanes;
        }
        List<Lane> order = new ArrayList<>(allLanes);
        Collections.swap(order, 0, order.size() - 1);
        return order;
    }

    /** Returns whether {@code lane} trails, and a tentative lane just behind it has the rows of a step and would repeat its output. */
    boolean isAboutToBeReplaced(Lane lane) {
        return !lane.equals(lanes.getForemostLane())
                && lanes.getLanes().stream()
                        .skip(1)
                        .takeWhile(other -> !other.equals(lane))
                        .anyMatch(other -> !other.isBetweenSteps()
                                && Timestamps.add(other.getCursor(), MAX_AWAITED_DISTANCE) >= lane.getFrontier()
                                && !other.hasSkippedInput()
                                && other.hasAllInputOf(lane)
                                && (!findPriority(other).isBacklog()
                                        || findPriority(lane).isBacklog()));
    }

    /** Returns whether this update examines the waiting lanes too. Doing so at every tick would saturate the event loop. */
    boolean tryBeginFullUpdate() {
        boolean isDue = clock.monotonicNanos() >= nextFullUpdateNanos;
        nextFullUpdateNanos = isDue ? clock.monotonicNanos() + fullUpdateIntervalNanos : nextFullUpdateNanos;
        return isDue;
    }

    /** Returns whether the next step of {@code lane} should not wait for a full update. */
    boolean needsPromptUpdate(Lane lane) {
        return lane.getState() != Lane.State.FETCHING
                && (lane.getState() == Lane.State.RUNNABLE
                        || lane.equals(lanes.getStableLane())
                        || lane.equals(lanes.getForemostLane())
                        || clock.monotonicNanos() - lane.getLastStepNanos() < fullUpdateIntervalNanos);
    }

    /** Returns false while a new lane would only wait for the stable lane to pass it. */
    boolean allowsForks() {
        return !catchesUpInOrder;
    }

    /** Returns whether live output is late for lack of processing time. */
    boolean isOverloaded() {
        return catchesUpInOrder || isForemostLaneLate();
    }

    /** Returns whether the foremost lane has been late with live input, and busy throughout, within the last half of a deadline. */
    boolean wasRecentlyStarved() {
        return lastStarvationNanos > clock.monotonicNanos() - timeline.getDeadlineNanos() / 2;
    }

    /** Call it after the lanes have had the chance to begin a step. */
    void recordUpdate() {
        lastStarvationNanos = isForemostLaneStarved() ? clock.monotonicNanos() : lastStarvationNanos;
        foremostIdleNanos = isForemostLaneIdle ? clock.monotonicNanos() : foremostIdleNanos;
        isForemostLaneIdle = lanes.getForemostLane().isBetweenSteps();
    }

    /** A lane that has just waited for late input is late too, but needs no processing time of the others. */
    private boolean isForemostLaneStarved() {
        return !isForemostLaneIdle
                && clock.monotonicNanos() - foremostIdleNanos > timeline.getDeadlineNanos() / 4
                && isForemostLaneLate();
    }

    /** Returns whether the foremost lane has input beyond half of its deadline, and waits only for processing time. */
    private boolean isForemostLaneLate() {
        Lane lane = lanes.getForemostLane();
        long originNanos = timeline.findOrigin(lane.getFrontier());
        return !lane.isBetweenSteps()
                && (lanes.hasOverdueInput(lane)
                        || (originNanos != OriginTimeline.NO_ORIGIN
                                && clock.monotonicNanos() - originNanos > timeline.getDeadlineNanos() / 2));
    }

    /**
     * Detects a correction that cannot end: no input is absent any more, no tentative output can be confirmed because its lookback
     * lacks input, and the processing time does not suffice for two lanes.
     */
    void monitorCatchUp(long stableFrontier, long committedFrontier, long liveStepNanos, boolean isWaitingForInput) {
        peerCatchUp.reset();
        updateMonitor(catchUp, stableFrontier, committedFrontier, liveStepNanos, isWaitingForInput);
    }

    /** Like {@link #monitorCatchUp}, for a standby, whose tentative lane may take the cores of the peer that replays. */
    void monitorPeerCatchUp(long peerFrontier, long committedFrontier, long liveStepNanos) {
        catchUp.reset();
        updateMonitor(peerCatchUp, peerFrontier, committedFrontier, liveStepNanos, false);
    }

    private void updateMonitor(
            CatchUpMonitor monitor,
            long stableFrontier,
            long committedFrontier,
            long liveStepNanos,
            boolean isWaitingForInput) {
        Lane foremost = lanes.getForemostLane();
        // A paused lane would compute all that it has missed, so a commit that is merely slow does not resume it.
        long commitSlack = catchesUpInOrder ? LaneSet.HORIZON / 5 : 0;
        if (awaitsConfirmation
                || foremost.getLookbackStart() > stableFrontier
                || (catchesUpInOrder ? !lanes.isStableLaneLate() : foremost.equals(lanes.getStableLane()))
                || Timestamps.add(committedFrontier, commitSlack) < timeline.getOverdueFrontier()) {
            monitor.reset();
            catchesUpInOrder = false;
        } else {
            catchesUpInOrder |= monitor.isDiverging(
                    clock.monotonicNanos(),
                    Timestamps.subtract(foremost.getFrontier(), stableFrontier),
                    liveStepNanos,
                    isWaitingForInput);
        }
    }

    /**
     * Returns the latest end of the step of {@code plan}. It reaches the next time of the grid, and beyond that only input of about one
     * origin, unless the lane is late or warms up. It ends on the grid if that delays no row, so that similar queries share their batches.
     */
    long findStepLimit(Lane lane, StepPlan plan) {
        if (lane.getCursor() < lane.getFrontier()) {
            return plan.limit();
        }
        long originEnd =
                Math.max(timeline.getOverdueFrontier(), timeline.findSpanEnd(plan.from(), clock.monotonicNanos()));
        long nextGridTime = findNextGridTime(plan.from());
        long limit = Math.min(
                plan.limit(), Math.max(originEnd, plan.from() < timeline.getLiveFrom() ? originEnd : nextGridTime));
        return endsStepsOnGrid && limit >= nextGridTime ? stepGrid.roundDown(limit) : limit;
    }

    /** Returns the first time in {@code [from, to)} that can have output rows, or else the last. Its origin is that of the span. */
    long findFirstResultTime(long from, long to) {
        return endsStepsOnGrid && from >= timeline.getLiveFrom()
                ? Math.max(from, Math.min(Math.min(to, timeline.getLiveFrontier()), findNextGridTime(from)) - 1)
                : from;
    }

    private long findNextGridTime(long time) {
        return Timestamps.add(stepGrid.roundDown(time), stepGrid.width());
    }

    /**
     * Returns whether a trailing lane has input that new output lacks until it reaches the foremost lane, which it does long before the
     * stable lane. As backlog it would leave that input absent for a whole lookback.
     */
    private boolean isRepairingLiveOutput(Lane lane, long lag) {
        Lane foremost = lanes.getForemostLane();
        return lag < LaneSet.HORIZON
                && !lane.hasSkippedInput()
                && Timestamps.subtract(lane.getCursor(), lag)
                        > lanes.getStableLane().getFrontier()
                && foremost.getLookbackStart() < lane.getCursor()
                && !foremost.getAbsences()
                        .isSubsetOf(lane.getAbsences(), foremost.getLookbackStart(), lane.getCursor());
    }

    /** The foremost lanes come first, oldest input first, then the trailing lanes over recent input, and then backlog. */
    StepPriority findPriority(Lane lane) {
        long originNanos = deadlines.findLastOrigin(lane.getFrontier());
        boolean isForemost = lane.equals(lanes.getForemostLane()) || !lanes.isStableLaneLate();
        if (originNanos == OriginTimeline.NO_ORIGIN) {
            long lag = (long) Math.clamp(
                    (double) timeline.getOverdueFrontier() - (double) lane.getFrontier(), 0, (double) LaneSet.HORIZON);
            boolean isDue = lane.getCursor() < lane.getDueEnd() || lanes.hasOverdueInput(lane);
            if ((!isDue || (!isForemost && lag > LaneSet.HORIZON / 3)) && !isRepairingLiveOutput(lane, lag)) {
                return new StepPriority(true, lane.getCursor());
            }
            originNanos = clock.monotonicNanos() - timeline.getDeadlineNanos() - lag;
        }
        return new StepPriority(
                false, Timestamps.add(originNanos + (isForemost ? 0 : LaneSet.HORIZON), timeline.getDeadlineNanos()));
    }
}
