package org.australis.ingest.streams;

import org.australis.core.time.Timestamps;

/**
 * When a primary resolves a fence that its statement has left open. That fence stops the stable output of every query, and resolving it
 * only makes the statement start again. So the timeout is short, but twice as long as the previous fence was open, so that a slow statement ends.
 */
final class FenceTimeout {
    /** Longer than a statement waits for its fences. */
    private static final long MAX_NANOS = PartitionCaller.COMMIT_TIMEOUT_NANOS + 5 * Timestamps.SECOND;

    /** Longer than a set change after the loss of a member. */
    private static final long MIN_NANOS = 3 * Timestamps.SECOND;

    /** The version of the open fence, or 0. */
    private long openVersion;

    private long openedNanos;
    private long resolvedNanos;
    private long timeoutNanos = MIN_NANOS;

    /** Returns when to repair the catalog. {@code version} is that of the open fence, or 0 if there is none. */
    long computeDeadline(long version, long nowNanos) {
        if (version != openVersion) {
            if (openVersion != 0) {
                timeoutNanos = Math.clamp(2 * (nowNanos - openedNanos), MIN_NANOS, MAX_NANOS);
                resolvedNanos = nowNanos;
            } else if (nowNanos - resolvedNanos > 2 * MAX_NANOS) {
                timeoutNanos = MIN_NANOS;
            }
            openVersion = version;
            openedNanos = nowNanos;
        }
        return version == 0 ? nowNanos + MAX_NANOS : openedNanos + timeoutNanos;
    }
}
