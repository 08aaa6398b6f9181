package org.australis.cluster.ingest.replication;

import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * After a long split, connections reopen at different moments, so a member may seem lost while its neighbours answer.
 * This delays decisions for a while after such a split, and not after a fresh failure.
 */
final class RecoveryDelay {
    private static final long MIN_SPLIT_NANOS = 3 * Timestamps.SECOND;
    private static final long DELAY_NANOS = 4 * Timestamps.SECOND;

    private @Nullable Long splitStartNanos;
    private long delayEndNanos = Long.MIN_VALUE;

    /** Records that a round of probes reached too few nodes. */
    void recordSplit(long now) {
        if (splitStartNanos == null) {
            splitStartNanos = now;
        } else if (now - splitStartNanos >= MIN_SPLIT_NANOS) {
            delayEndNanos = now + DELAY_NANOS;
        }
    }

    boolean isSplit() {
        return splitStartNanos != null;
    }

    boolean isDelayed(long now) {
        return now < delayEndNanos;
    }

    void reset() {
        splitStartNanos = null;
        delayEndNanos = Long.MIN_VALUE;
    }
}
