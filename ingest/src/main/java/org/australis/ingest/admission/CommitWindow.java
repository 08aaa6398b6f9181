package org.australis.ingest.admission;

import org.australis.core.time.Timestamps;

/**
 * The backlog that a primary may have logged but not committed. A live segment is replicated behind it, so the window
 * follows the queuing delay of the replication streams, as in LEDBAT (RFC 6817): it grows below a target and shrinks above
 * it. A slow link narrows the window, but a slow disk or a busy node does not. See journal/commit-path.md.
 */
final class CommitWindow {
    static final long MIN_BYTES = 8 << 10;
    static final long MAX_BYTES = 32 << 20;
    /** The measurement is short by up to one heartbeat period, which is three times this. */
    static final long TARGET_QUEUE_NANOS = 33 * Timestamps.MILLISECOND;
    /** A queue is measured a round trip and a heartbeat period after it forms, and the window grows for that long. */
    private static final double MAX_GAIN = 0.25;

    private long windowBytes = MIN_BYTES;
    private long uncommittedBytes;

    /** Returns how many more bytes may be logged. Without replication no stream has a queue, so only the maximum applies. */
    long getAvailableBytes(boolean isReplicating) {
        return (isReplicating ? windowBytes : MAX_BYTES) - uncommittedBytes;
    }

    void recordAdmission(long byteCount) {
        uncommittedBytes += byteCount;
    }

    /**
     * Per round trip, the bytes in flight grow by a quarter at most, and the window halves at most. Live bytes count, so
     * that the growth on a busy partition does not start from {@link #MIN_BYTES} with each of its long round trips.
     *
     * @param liveByteCount the live bytes that were logged during the commit, and that no earlier call has counted
     * @param isLimiting whether backlog waits for the window; an unused window does not grow
     */
    void recordCommit(long byteCount, long liveByteCount, long queueNanos, boolean isLimiting) {
        uncommittedBytes -= byteCount;
        double gain = Math.clamp(1 - (double) queueNanos / TARGET_QUEUE_NANOS, -0.5, isLimiting ? MAX_GAIN : 0);
        long changeBytes = (long) (gain * (gain > 0 ? byteCount + liveByteCount : byteCount));
        windowBytes = Math.clamp(windowBytes + changeBytes, MIN_BYTES, MAX_BYTES);
    }

    /** Returns the credit of bytes whose term has ended. The next term may have other links. */
    void recordAbort(long byteCount) {
        uncommittedBytes -= byteCount;
        reset();
    }

    void reset() {
        windowBytes = MIN_BYTES;
    }
}
