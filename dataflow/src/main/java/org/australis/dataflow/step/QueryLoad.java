package org.australis.dataflow.step;

/** The recent time of one query's live steps on one node, over all of its replicas and on all threads. Only the event loop may call it. */
public final class QueryLoad {
    private final long maxDelayNanos;
    private final DecayingRate cores = new DecayingRate();

    /** The last period of {@link CpuShares} in which the query had a step. */
    long lastPeriod = Long.MIN_VALUE;

    boolean isAboveShare;

    public QueryLoad(long maxDelayNanos) {
        this.maxDelayNanos = maxDelayNanos;
    }

    long getMaxDelayNanos() {
        return maxDelayNanos;
    }

    DecayingRate getCores() {
        return cores;
    }
}
