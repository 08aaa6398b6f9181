package org.australis.dataflow.replay;

/** Measures how fast the frontier of one replica advances while it replays committed input. */
final class ReplaySpeed {
    private long startNanos;
    private long startFrontier;
    private long elapsedNanos;
    private double advance;

    /** Begins a new measurement at {@code frontier}. */
    void restart(long frontier, long nowNanos) {
        startFrontier = frontier;
        startNanos = nowNanos;
        recordFrontier(frontier, nowNanos);
    }

    void recordFrontier(long frontier, long nowNanos) {
        elapsedNanos = nowNanos - startNanos;
        advance = (double) frontier - (double) startFrontier;
    }

    long getElapsedNanos() {
        return elapsedNanos;
    }

    /** Returns the advance in event time divided by the elapsed time. */
    double computeSpeed() {
        return advance / (double) Math.max(1, elapsedNanos);
    }
}
