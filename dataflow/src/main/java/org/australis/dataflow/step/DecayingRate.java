package org.australis.dataflow.step;

import org.australis.core.time.Timestamps;

/** The mean number of threads that were recently busy with some work. Older work has exponentially less weight. */
final class DecayingRate {
    private static final double TIME_CONSTANT_NANOS = 2.0 * Timestamps.SECOND;

    private double rate;
    private long updateNanos;

    static double computeIncrease(long durationNanos) {
        return durationNanos / TIME_CONSTANT_NANOS;
    }

    /** Returns how long the rate takes to decay to {@code maxRate} without further work. */
    long computeDecayNanos(double maxRate, long nowNanos) {
        double currentRate = computeRate(nowNanos);
        return currentRate <= maxRate ? 0 : (long) Math.ceil(TIME_CONSTANT_NANOS * Math.log(currentRate / maxRate));
    }

    void addWork(long durationNanos, long nowNanos) {
        rate = computeRate(nowNanos) + computeIncrease(durationNanos);
        updateNanos = nowNanos;
    }

    double computeRate(long nowNanos) {
        return rate == 0 ? 0 : rate * Math.exp((updateNanos - nowNanos) / TIME_CONSTANT_NANOS);
    }
}
