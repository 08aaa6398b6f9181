package org.australis.dataflow.chain;

/** Measures for how long a condition has held. */
final class Stopwatch {
    private final ChainContext context;
    private long startNanos = Long.MAX_VALUE;

    Stopwatch(ChainContext context) {
        this.context = context;
    }

    boolean checkDuration(boolean holds, long minNanos) {
        long now = context.getNowNanos();
        startNanos = holds ? Math.min(startNanos, now) : Long.MAX_VALUE;
        return now - minNanos > startNanos;
    }
}
