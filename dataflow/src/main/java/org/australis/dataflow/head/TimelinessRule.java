package org.australis.dataflow.head;

import org.australis.core.time.Timestamps;
import org.australis.dataflow.chain.Timeliness;

/**
 * Decides whether a lane tree would help a stable lane that is late. It does not help one that has fallen behind for lack of processing
 * time, since it would be as slow, and take that time from it.
 */
final class TimelinessRule {
    /** A stable lane that has had input for this long, and is still late, lacks processing time. */
    private static final long MIN_DELAY_NANOS = Timestamps.SECOND;

    private long delayStartNanos = Long.MAX_VALUE;

    /** Records that the stable lane is not late. */
    void reset() {
        delayStartNanos = Long.MAX_VALUE;
    }

    /** Records that the stable lane cannot keep up with its live input, even if commits are slow too. */
    void recordStarvation() {
        delayStartNanos = Long.MIN_VALUE;
    }

    /**
     * Classifies a stable lane that is late.
     *
     * @param isWaiting whether overdue input is uncommitted, or the lane fetches its rows
     * @param isBlocked whether overdue input is uncommitted, and the lane has stood still for that reason
     */
    Timeliness classifyLateness(
            long nowNanos, long frontier, long overdueFrontier, boolean isWaiting, boolean isBlocked) {
        boolean lacksProcessingTime = nowNanos - MIN_DELAY_NANOS > delayStartNanos;
        long maxBacklog = lacksProcessingTime ? Timeliness.MAX_AWAITED_BACKLOG : LaneSet.HORIZON;
        if ((lacksProcessingTime ? isBlocked : isWaiting) || Timestamps.add(frontier, maxBacklog) < overdueFrontier) {
            reset();
            return Timeliness.BLOCKED;
        }
        delayStartNanos = Math.min(delayStartNanos, nowNanos);
        return Timeliness.DELAYED;
    }
}
