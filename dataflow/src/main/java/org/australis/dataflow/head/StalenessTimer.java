package org.australis.dataflow.head;

import org.australis.core.time.Timestamps;

/**
 * Measures for how long fresh output has lacked input that a stable lane has read. That ends by itself in a correction,
 * and within a short lookback. It does not while a source steadily lags, such as that of the versions of a temporal join.
 */
final class StalenessTimer {
    /** A stable lane that is further behind the commits lacks processing time, not input. */
    private static final long MAX_COMMIT_LAG = LaneSet.HORIZON / 8;

    private long dueNanos = Long.MAX_VALUE;

    /** A stable lane that stands still waits for an outage to end, not for a lagging source. */
    private long dueCursor;

    /**
     * Returns whether the foremost of {@code lanes} has lacked such input of {@code stableLane} at every call for {@code minNanos}, and for as
     * long as the distance between the two was at first. Repeating that distance then costs at most one further lane.
     */
    boolean checkStaleness(LaneSet lanes, Lane stableLane, long committedFrontier, long nowNanos, long minNanos) {
        Lane foremost = lanes.getForemostLane();
        long cursor = stableLane.getCursor();
        boolean isStale = lanes.getLookback() > LaneSet.HORIZON
                && committedFrontier <= Timestamps.add(cursor, MAX_COMMIT_LAG)
                && foremost.getFrontier() > cursor
                && foremost.getAbsences().overlapsSpan(foremost.getLookbackStart(), cursor);
        if (!isStale) {
            restart();
        } else if (dueNanos == Long.MAX_VALUE) {
            long distance = Timestamps.subtract(foremost.getFrontier(), cursor);
            dueNanos = Timestamps.add(nowNanos, Math.max(minNanos, distance));
            dueCursor = Timestamps.add(cursor, distance / 2);
        }
        return nowNanos >= dueNanos && cursor >= dueCursor;
    }

    void restart() {
        dueNanos = Long.MAX_VALUE;
    }
}
