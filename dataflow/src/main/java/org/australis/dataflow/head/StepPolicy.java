package org.australis.dataflow.head;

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

    private final Clock clock;
    private final LaneSet lanes;
    private final DeadlineQueue deadlines;
    private final OriginTimeline timeline;
    private final TimeGrid stepGrid;
    private final boolean endsStepsOnGrid;
    private final long maxPacingNanos;
    private final long fullUpdateIntervalNanos;
    private final CatchUpMonitor catchUp;
    private boolean catchesUpInOrder;
    private boolean isForemostLaneIdle = true;

    /** When the foremost lane last had no step. */
    private long foremostIdleNanos;

    private long nextFullUpdateNanos = Long.MIN_VALUE;

    /** Only steps that reach a time of {@code outputGrid} can have rows. */
    StepPolicy(Environment environment, LaneSet lanes, DeadlineQueue deadlines, TimeGrid outputGrid) {
        clock = environment.clock();
        this.lanes = lanes;
        catchUp = new CatchUpMonitor(environment.timeouts());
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
        if (!lane.equals(lanes.getForemostLane()) && isForemostLaneStarved()) {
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

    /**
     * Returns whether a tentative lane must leave its processing time to another. A trailing lane yields to a late foremost one, and
     * leaves committed backlog to the stable lane. All yield to a stable lane that would otherwise never reach them.
     */
    boolean mustYield(Lane lane, long committedFrontier) {
        if (lane.equals(lanes.getStableLane())) {
            return false;
        }
        return catchesUpInOrder
                || (!lane.equals(lanes.getForemostLane())
                        && (isForemostLaneStarved()
                                || (lane.getCursor() < committedFrontier
                                        && findPriority(lane).isBacklog())));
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

    /** Returns whether live output is late for lack of processing time. */
    boolean isOverloaded() {
        return catchesUpInOrder || isForemostLaneLate();
    }

    /** Call it after the lanes have had the chance to begin a step. */
    void recordUpdate() {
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
        Lane foremost = lanes.getForemostLane();

        if (foremost.getLookbackStart() > stableFrontier
                || foremost.equals(lanes.getStableLane())
                || committedFrontier < timeline.getOverdueFrontier()) {
            catchUp.reset();
            catchesUpInOrder = false;
        } else {
            catchesUpInOrder |= catchUp.isDiverging(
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

    /** The foremost lanes come first, oldest input first, then the trailing lanes over recent input, and then backlog. */
    StepPriority findPriority(Lane lane) {
        long originNanos = deadlines.findLastOrigin(lane.getFrontier());
        boolean isForemost = lane.equals(lanes.getForemostLane()) || !lanes.isStableLaneLate();
        if (originNanos == OriginTimeline.NO_ORIGIN) {
            long lag = (long) Math.clamp(
                    (double) timeline.getOverdueFrontier() - (double) lane.getFrontier(), 0, (double) LaneSet.HORIZON);
            boolean isDue = lane.getCursor() < lane.getDueEnd() || lanes.hasOverdueInput(lane);
            if (!isDue || (!isForemost && lag > LaneSet.HORIZON / 3)) {
                return new StepPriority(true, lane.getCursor());
            }
            originNanos = clock.monotonicNanos() - timeline.getDeadlineNanos() - lag;
        }
        return new StepPriority(
                false, Timestamps.add(originNanos + (isForemost ? 0 : LaneSet.HORIZON), timeline.getDeadlineNanos()));
    }
}
