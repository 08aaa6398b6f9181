package org.australis.dataflow.step;

/** Divides the life of one lane among the {@link WaitReason}s. */
public final class WaitTimer {
    private final long[] nanosByReason = new long[WaitReason.values().length];
    private WaitReason reason = WaitReason.INPUT;
    private long lastRecordNanos = Long.MIN_VALUE;
    private long reasonStartNanos = Long.MIN_VALUE;

    public WaitReason getReason() {
        return reason;
    }

    /** Returns since when the reason has been {@link #getReason}, or {@code Long.MIN_VALUE} before the first change. */
    public long getReasonStartNanos() {
        return reasonStartNanos;
    }

    /** Returns the total time of {@code totalReason} up to the last {@link #recordReason}. */
    public long getTotalNanos(WaitReason totalReason) {
        return nanosByReason[totalReason.ordinal()];
    }

    /** Records that {@code newReason} holds from {@code nowNanos} on, and returns the time that it has added to the previous reason. */
    public long recordReason(WaitReason newReason, long nowNanos) {
        long durationNanos = lastRecordNanos == Long.MIN_VALUE ? 0 : nowNanos - lastRecordNanos;
        nanosByReason[reason.ordinal()] += durationNanos;
        reasonStartNanos = newReason == reason ? reasonStartNanos : nowNanos;
        reason = newReason;
        lastRecordNanos = nowNanos;
        return durationNanos;
    }
}
