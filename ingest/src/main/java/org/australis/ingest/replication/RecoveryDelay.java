package org.australis.ingest.replication;

import org.jspecify.annotations.Nullable;

/**
 * After a long split, connections reopen at different moments, so a member may seem lost while its neighbours answer.
 * This delays decisions for a while after such a split, and not after a fresh failure.
 */
final class RecoveryDelay {

    private final MemberTimeouts timeouts;
    private @Nullable Long splitStartNanos;
    private long delayEndNanos = Long.MIN_VALUE;

    RecoveryDelay(MemberTimeouts timeouts) {
        this.timeouts = timeouts;
    }

    /** Records that a round of probes reached too few nodes. */
    void recordSplit(long now) {
        if (splitStartNanos == null) {
            splitStartNanos = now;
        } else if (now - splitStartNanos >= timeouts.base().sessionTimeoutNanos()) {
            delayEndNanos = now + 2 * timeouts.getStallNanos();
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
