package org.australis.dataflow.step;

/** The recent time of one query's live steps on one node, over all of its replicas and on all threads. Only the event loop may call it. */
public final class QueryLoad {
    private final long maxDelayNanos;
    private final double maxCores;
    private final DecayingRate cores = new DecayingRate();
    private final DecayingRate chargedCores = new DecayingRate();

    /** The last period of {@link CpuShares} in which the query had a step. */
    long lastPeriod = Long.MIN_VALUE;

    boolean isAboveShare;

    /** {@code maxCores} limits the mean time of all steps, and is infinite unless the query has an owner. */
    public QueryLoad(long maxDelayNanos, double maxCores) {
        this.maxDelayNanos = maxDelayNanos;
        this.maxCores = maxCores;
    }

    /** Counts a step over live input or backlog against {@code maxCores}. */
    public void chargeStep(long durationNanos, long nowNanos) {
        if (Double.isFinite(maxCores)) {
            chargedCores.addWork(durationNanos, nowNanos);
        }
    }

    /** Returns how long the next step must wait for the query to be within {@code maxCores}. */
    public long computeThrottleNanos(long nowNanos) {
        return chargedCores.computeDecayNanos(maxCores, nowNanos);
    }

    long getMaxDelayNanos() {
        return maxDelayNanos;
    }

    DecayingRate getCores() {
        return cores;
    }
}
