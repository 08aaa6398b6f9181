package org.australis.dataflow.lane;

import java.util.ArrayDeque;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.step.LaneMemory;

/** Recent forks of the tentative lane, so that a revision of live input need not read a long lookback again. */
final class LaneSnapshots {
    private static final long PERIOD_NANOS = 2 * Timestamps.SECOND;
    private static final int MAX_COUNT = 4;

    private final boolean enabled;
    private final LaneMemory memory;
    /** In ascending order of cursor. */
    private final ArrayDeque<Lane> snapshots = new ArrayDeque<>();

    private long nextSnapshotNanos;

    LaneSnapshots(long lookback, LaneMemory memory) {
        this.memory = memory;
        enabled = lookback > PERIOD_NANOS;
    }

    /** Forks a lane that has read the current live input, if a period has passed or {@code force} is set. */
    void offerLane(Lane lane, long now, boolean force) {
        if (enabled
                && (force || now >= nextSnapshotNanos)
                && lane.getCursor() == lane.getOutputFrontier()
                && (snapshots.isEmpty() || snapshots.getLast().getCursor() < lane.getCursor())) {
            nextSnapshotNanos = now + PERIOD_NANOS;
            long byteCount = lane.estimateBranchBytes(lane.getCursor());
            if (snapshots.size() == MAX_COUNT || !memory.hasCapacityForSnapshot(byteCount)) {
                snapshots.pollFirst();
            }
            if (memory.hasCapacityForSnapshot(byteCount)) {
                snapshots.addLast(lane.branch(lane.getCursor()));
            }
        }
    }

    long estimateBytes() {
        long byteCount = 0;
        for (Lane snapshot : snapshots) {
            byteCount += snapshot.getExclusiveBytes();
        }
        return byteCount;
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
