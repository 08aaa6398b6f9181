package org.australis.dataflow.lane;

import java.util.ArrayDeque;
import org.australis.core.time.Timestamps;

/** Recent forks of the tentative lane, so that a revision of live input need not read a long lookback again. */
final class LaneSnapshots {
    private static final long PERIOD_NANOS = 2 * Timestamps.SECOND;
    private static final int MAX_COUNT = 4;

    private final boolean enabled;
    /** In ascending order of cursor. */
    private final ArrayDeque<Lane> snapshots = new ArrayDeque<>();

    private long nextSnapshotNanos;

    LaneSnapshots(long lookback) {
        enabled = lookback > PERIOD_NANOS;
    }

    /** Forks a lane that has read the current live input, if a period has passed or {@code force} is set. */
    void offerLane(Lane lane, long now, boolean force) {
        if (enabled
                && (force || now >= nextSnapshotNanos)
                && lane.getCursor() == lane.getOutputFrontier()
                && (snapshots.isEmpty() || snapshots.getLast().getCursor() < lane.getCursor())) {
            nextSnapshotNanos = now + PERIOD_NANOS;
            snapshots.addLast(lane.branch(lane.getCursor()));
            if (snapshots.size() > MAX_COUNT) {
                snapshots.removeFirst();
            }
        }
    }

    /** Drops the snapshots that a change at {@code time} affects, and returns the latest lane that it does not. */
    Lane rollBackTo(long time, Lane stableLane) {
        snapshots.removeIf(lane -> lane.getCursor() > time || lane.getCursor() <= stableLane.getCursor());
        return snapshots.isEmpty() ? stableLane : snapshots.getLast();
    }

    void clear() {
        snapshots.clear();
    }
}
