package org.australis.dataflow.step;

import org.australis.dataflow.feed.OriginTimeline;
import org.australis.protocol.admin.ClusterStatus;

/** Sums the work of one replica's lanes since it started. Only the event loop may call it. */
public final class CostMeter {
    private long inputRowCount;
    private long computeNanos;
    private long latencyNanos = -1;

    public void recordChunk(int rowCount, long durationNanos) {
        inputRowCount += rowCount;
        computeNanos += durationNanos;
    }

    /** Records output whose oldest input was sent at {@code originNanos}. Backlog has no origin, and no latency. */
    public void recordOutput(long originNanos, long nowNanos) {
        if (originNanos != OriginTimeline.NO_ORIGIN) {
            latencyNanos = Math.max(0, nowNanos - originNanos);
        }
    }

    public long getInputRowCount() {
        return inputRowCount;
    }

    public ClusterStatus.Cost getCost() {
        return new ClusterStatus.Cost(inputRowCount, computeNanos, latencyNanos < 0 ? null : latencyNanos);
    }
}
