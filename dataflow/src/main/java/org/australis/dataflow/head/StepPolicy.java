package org.australis.dataflow.head;

import org.australis.core.io.Clock;
import org.australis.core.io.Environment;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.OriginTimeline;

/** Decides when the steps of a head's lanes run, how long they are, and in which order. It affects no row of the output. */
final class StepPolicy {
    /** Steps are paced only if the deadline is at least this many heartbeat intervals. */
    private static final int MIN_DEADLINE_HEARTBEAT_COUNT = 8;

    private final Clock clock;
    private final LaneSet lanes;
    private final DeadlineQueue deadlines;
    private final OriginTimeline timeline;
    private final TimeGrid stepGrid;
    private final long maxPacingNanos;

    /** Only steps that reach a time of {@code outputGrid} can have rows. */
    StepPolicy(Environment environment, LaneSet lanes, DeadlineQueue deadlines, TimeGrid outputGrid) {
        clock = environment.clock();
        this.lanes = lanes;
        this.deadlines = deadlines;
        timeline = deadlines.getTimeline();
        long heartbeatNanos = environment.timeouts().heartbeatIntervalNanos();
        stepGrid =
                outputGrid.width() == 1 && timeline.getDeadlineNanos() >= MIN_DEADLINE_HEARTBEAT_COUNT * heartbeatNanos
                        ? new TimeGrid(heartbeatNanos, 0)
                        : outputGrid.limitWidth(heartbeatNanos * 5 / 2);
        maxPacingNanos = stepGrid.width() + heartbeatNanos / 2;
    }

    /**
     * Returns when a step may begin. It costs more than its rows, so one that reaches no time of the grid waits for more input. New
     * rows are not fetched at once, because another member may announce them before the usual one has sent them.
     */
    long findStartNanos(Lane lane, StepPlan plan) {
        if (plan.needsFetch()) {
            return Timestamps.add(deadlines.findLastOrigin(plan.from()), timeline.getDeadlineNanos() / 4);
        }
        return plan.isLast() && stepGrid.roundDown(plan.limit()) <= plan.from() && !lanes.hasOverdueInput(lane)
                ? lane.getLastStepNanos() + maxPacingNanos
                : Long.MIN_VALUE;
    }

    /** Returns whether {@code lane} trails over committed backlog, which the stable lane is going to replay no later than it could. */
    boolean isSupersededByReplay(Lane lane, long committedFrontier) {
        return lane.getCursor() < committedFrontier
                && !lane.equals(lanes.getStableLane())
                && !lane.equals(lanes.getForemostLane())
                && findPriority(lane).isBacklog();
    }

    /** Returns the latest end of the next step. Its input has about one origin, unless the lane is late or warms up. */
    long findStepLimit(Lane lane) {
        return lane.getCursor() < lane.getFrontier()
                ? Timestamps.END
                : Math.max(
                        timeline.getOverdueFrontier(), timeline.findSpanEnd(lane.getCursor(), clock.monotonicNanos()));
    }

    /** The foremost lanes come first, oldest input first, then the trailing lanes over recent input, and then backlog. */
    StepPriority findPriority(Lane lane) {
        long originNanos = deadlines.findLastOrigin(lane.getFrontier());
        if (originNanos == OriginTimeline.NO_ORIGIN) {
            if (lane.getCursor() >= lane.getDueEnd() && !lanes.hasOverdueInput(lane)) {
                return new StepPriority(true, lane.getCursor());
            }
            originNanos = clock.monotonicNanos() - timeline.getDeadlineNanos();
        }
        boolean isForemost = lane.equals(lanes.getForemostLane()) || !lanes.isStableLaneLate();
        return new StepPriority(
                false, Timestamps.add(isForemost ? originNanos : clock.monotonicNanos(), timeline.getDeadlineNanos()));
    }
}
