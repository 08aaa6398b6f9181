package org.australis.dataflow;

import org.australis.core.time.Timestamps;

/**
 * How often a replica works. A step or a checkpoint has a fixed cost, so a node with many replicas makes them less often and larger.
 * That changes no row. See journal/many-queries.md.
 *
 * @param isObserved whether a subscriber or another stage waits for the replica's output
 * @param observedCount the observed replicas of the node
 * @param replicaCount all replicas of the node
 */
record ReplicaPace(boolean isObserved, int observedCount, int replicaCount) {
    /** Up to this many replicas, each steps at every boundary, which takes under a tenth of the event loop. */
    static final int MAX_UNPACED_COUNT = 256;

    static final ReplicaPace UNPACED = new ReplicaPace(true, 0, 0);

    private static final long MIN_INPUT_INTERVAL_NANOS = 200 * Timestamps.MILLISECOND;

    /** A longer interval would keep more rows in the input buffers, and outlast the origins that a head remembers. */
    private static final long MAX_INPUT_INTERVAL_NANOS = 2 * Timestamps.SECOND;

    private static final long NANOS_PER_CHECKPOINT = 10 * Timestamps.MILLISECOND;
    private static final long NANOS_PER_IDLE_CHECKPOINT = 250 * Timestamps.MILLISECOND;
    private static final long MAX_CHECKPOINT_PERIOD_NANOS = 600 * Timestamps.SECOND;

    /**
     * Returns the interval at which a head learns of input, or 0 for every boundary. Input can wait for two intervals, so both must
     * end before {@code deadlineNanos}. Subscribers also wait for empty segments that their producer joins.
     */
    long computeInputIntervalNanos(long deadlineNanos) {
        long intervalNanos = isObserved
                ? Math.min(
                        deadlineNanos / 5,
                        MIN_INPUT_INTERVAL_NANOS * Math.min(2, (observedCount - 1) / MAX_UNPACED_COUNT))
                : Math.min(deadlineNanos / 20 * 9, MAX_INPUT_INTERVAL_NANOS);
        return intervalNanos < MIN_INPUT_INTERVAL_NANOS ? 0 : intervalNanos;
    }

    /** Returns the least time between two checkpoints. Without new input rows, a checkpoint only lets the ingest log be trimmed. */
    long computeCheckpointPeriodNanos(boolean hasNewRows) {
        return Math.min(
                MAX_CHECKPOINT_PERIOD_NANOS,
                replicaCount * (hasNewRows ? NANOS_PER_CHECKPOINT : NANOS_PER_IDLE_CHECKPOINT));
    }
}
