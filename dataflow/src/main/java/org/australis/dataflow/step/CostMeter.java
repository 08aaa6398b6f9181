package org.australis.dataflow.step;

import org.australis.dataflow.feed.OriginTimeline;
import org.australis.protocol.admin.ClusterStatus;

/** Sums the work of one replica's lanes since it started. Only the event loop may call it. */
public final class CostMeter {
    private final QueryLoad queryLoad;
    private long inputRowCount;
    private long computeNanos;
    private long latencyNanos = -1;

    public CostMeter(QueryLoad queryLoad) {
        this.queryLoad = queryLoad;
    }

    public QueryLoad getQueryLoad() {
        return queryLoad;
    }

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

    public ClusterStatus.Cost getCost(CpuShares shares) {
        return new ClusterStatus.Cost(
                inputRowCount,
                computeNanos,
                latencyNanos < 0 ? null : latencyNanos,
                Math.rint(1000 * shares.computeCores(queryLoad)) / 1000,
                shares.isDeprioritized(queryLoad));
    }
}
