package org.australis.dpc;

import org.australis.core.time.Timestamps;

/** Coalesces changes of input into few revisions, and bounds the share of a busy node that revisions take. */
final class RevisionPacer {
    static final long CHECK_INTERVAL_NANOS = 50 * Timestamps.MILLISECOND;

    /** After a revision, the next waits this many times as long as it took. */
    private static final int PAUSE_FACTOR = 4;

    private final long deadlineNanos;
    private boolean hasChanges;
    private long burstEndNanos;
    private long lastChangeNanos;
    private long startNanos;
    private long pauseEndNanos;

    RevisionPacer(long deadlineNanos) {
        this.deadlineNanos = deadlineNanos;
    }

    /** Records a change of input that was sent at {@code originNanos}, or long ago if that is {@code NO_ORIGIN}. */
    void recordLiveChange(long now, long originNanos) {
        burstEndNanos = hasChanges ? burstEndNanos : now + deadlineNanos / 6;
        // Input that can still meet the bound waits no longer than its deadline.
        if (originNanos > now - 3 * deadlineNanos) {
            burstEndNanos = Math.min(burstEndNanos, originNanos + deadlineNanos);
        }
        lastChangeNanos = now;
        hasChanges = true;
    }

    /** An input that has just returned sends its recent segments in a burst, and one revision after it is enough. */
    boolean allowsRevision(long now) {
        return now >= pauseEndNanos
                && (!hasChanges || now - lastChangeNanos >= CHECK_INTERVAL_NANOS || now >= burstEndNanos);
    }

    void recordStart(long now) {
        startNanos = now;
        hasChanges = false;
    }

    /** Returns whether the running revision may still meet the bound. Otherwise it should use only spare capacity. */
    boolean isUrgent(long now) {
        return now - startNanos < deadlineNanos / 2;
    }

    void recordLiveRevisionEnd(long now) {
        pauseEndNanos = now + Math.min(PAUSE_FACTOR * (now - startNanos), deadlineNanos / 2);
    }
}
