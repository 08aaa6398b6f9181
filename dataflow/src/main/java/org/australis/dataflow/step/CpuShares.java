package org.australis.dataflow.step;

import org.australis.core.io.Clock;
import org.australis.core.time.Timestamps;

/**
 * Shares the cores of a saturated node among its queries. Steps normally run in the order of their deadlines, which gives all time to
 * the query that is furthest behind. While steps wait for cores, they run in the order of their queries' recent use instead. A query
 * that needs less than an equal share then gets all of that. See journal/isolation.md.
 */
public final class CpuShares {
    /** A step that has waited this long shows saturation, for {@link #SATURATION_NANOS}. */
    private static final long MAX_WAIT_NANOS = 250 * Timestamps.MILLISECOND;

    private static final long SATURATION_NANOS = 5 * Timestamps.SECOND;

    /** With less use, steps wait for something else than each other, and their order matters little. */
    private static final double MIN_SATURATED_CORES = 0.5;

    /** Each 1% of a core postpones a query's steps by 1 s in the order. */
    private static final double PENALTY_NANOS_PER_CORE = 100.0 * Timestamps.SECOND;

    private static final long MAX_PENALTY_NANOS = 10 * Timestamps.SECOND;

    /** A query is above its share beyond this multiple of the mean use, so that equal queries are not. */
    private static final double SHARE_TOLERANCE = 1.25;

    /** A shorter step takes less time than handing it to a thread of its own. */
    private static final long MIN_DEPRIORITIZED_NANOS = 2 * Timestamps.MILLISECOND;

    /** A query counts for the mean if it has had a step in the last whole period. */
    private static final long PERIOD_NANOS = 2 * Timestamps.SECOND;

    private final Clock clock;
    private final DecayingRate totalCores = new DecayingRate();
    private long saturationEndNanos = Long.MIN_VALUE;
    private long period = Long.MIN_VALUE;
    private int queryCount;
    private int previousQueryCount;

    CpuShares(Clock clock) {
        this.clock = clock;
    }

    /** Records a live step that has taken {@code durationNanos} on a thread, and was requested at {@code requestNanos}. */
    public void recordStep(QueryLoad load, long requestNanos, long durationNanos) {
        long nowNanos = clock.monotonicNanos();
        load.getCores().addWork(durationNanos, nowNanos);
        totalCores.addWork(durationNanos, nowNanos);
        if (nowNanos - requestNanos - durationNanos > MAX_WAIT_NANOS
                && totalCores.computeRate(nowNanos) >= MIN_SATURATED_CORES) {
            saturationEndNanos = nowNanos + SATURATION_NANOS;
        }
        long currentPeriod = Math.floorDiv(nowNanos, PERIOD_NANOS);
        if (currentPeriod != period) {
            period = currentPeriod;
            previousQueryCount = queryCount;
            queryCount = 0;
        }
        if (load.lastPeriod != period) {
            load.lastPeriod = period;
            queryCount++;
        }
    }

    /** Returns the order of a live step whose deadline is {@code deadlineNanos}. Being late gives no precedence on a saturated node. */
    public long computeOrder(QueryLoad load, long deadlineNanos) {
        if (!isSaturated()) {
            return deadlineNanos;
        }
        long penaltyNanos = (long) Math.min(MAX_PENALTY_NANOS, PENALTY_NANOS_PER_CORE * computeCores(load));
        return Timestamps.add(
                Math.max(deadlineNanos, Timestamps.add(clock.monotonicNanos(), load.getMaxDelayNanos())), penaltyNanos);
    }

    /**
     * Returns whether the node is saturated, and a step of {@code estimatedNanos} would take the query's use beyond the mean. Such a step
     * runs on a thread of low priority. The estimate matters because the use of a query decays while its long steps wait.
     */
    public boolean checkAboveShare(QueryLoad load, long estimatedNanos) {
        load.isAboveShare = isSaturated()
                && estimatedNanos >= MIN_DEPRIORITIZED_NANOS
                && (computeCores(load) + DecayingRate.computeIncrease(estimatedNanos))
                                * Math.max(queryCount, previousQueryCount)
                        > SHARE_TOLERANCE * totalCores.computeRate(clock.monotonicNanos());
        return load.isAboveShare;
    }

    /** Returns the last result of {@link #checkAboveShare}, while the node is saturated. */
    boolean isDeprioritized(QueryLoad load) {
        return load.isAboveShare && isSaturated();
    }

    public double computeCores(QueryLoad load) {
        return load.getCores().computeRate(clock.monotonicNanos());
    }

    private boolean isSaturated() {
        return clock.monotonicNanos() < saturationEndNanos;
    }
}
