package org.australis.dataflow.head;

import org.australis.core.time.Timestamps;

/**
 * Measures for how long fresh output has lacked input that a stable lane close behind it has read. That ends by itself in a correction,
 * and within a short lookback. It does not while a source steadily lags, such as that of the versions of a temporal join.
 */
final class StalenessTimer {
    /** A stable lane that is further behind the commits lacks processing time, not input. */
    private static final long MAX_COMMIT_LAG = LaneSet.HORIZON / 8;

    private long startNanos = Long.MAX_VALUE;

    /** Returns whether the foremost of {@code lanes} has lacked such input of {@code stableLane} at every call for {@code minNanos}. */
    boolean checkStaleness(LaneSet lanes, Lane stableLane, long committedFrontier, long nowNanos, long minNanos) {
        Lane foremost = lanes.getForemostLane();
        long cursor = stableLane.getCursor();
        boolean isStale = lanes.getLookback() > LaneSet.HORIZON
                && committedFrontier <= Timestamps.add(cursor, MAX_COMMIT_LAG)
                && foremost.getFrontier() > cursor
                && foremost.getFrontier() <= Timestamps.add(cursor, LaneSet.HORIZON)
                && foremost.getAbsences().overlapsSpan(foremost.getLookbackStart(), cursor);
        startNanos = isStale ? Math.min(startNanos, nowNanos) : Long.MAX_VALUE;
        return nowNanos - minNanos >= startNanos;
    }

    void restart() {
        startNanos = Long.MAX_VALUE;
    }
}
