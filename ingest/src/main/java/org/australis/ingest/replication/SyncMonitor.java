package org.australis.ingest.replication;

import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.australis.core.time.Timestamps;

/**
 * Tells whether the synced index of this copy has stopped while that of another member advances. A copy is
 * <em>lagging</em> while its pending sync is much older than the syncs of the fastest other member take. So no copy lags
 * while all disks are slow or hung, and the network has no influence. See journal/ingest-eviction.md.
 */
final class SyncMonitor {
    /** Equally loaded disks differ by less than this factor in the duration of a sync. */
    static final int LAG_FACTOR = 8;
    /** A member that catches up syncs many entries at once, and gets the time that they take at this rate. */
    private static final long MIN_BYTES_PER_SECOND = 4 << 20;

    /** After a general slowdown the disks recover at different moments, so a slow sync is remembered for up to this. */
    private final long maxPeakAgeNanos;

    private final LongSupplier localDelaySupplier;

    private int pendingCount;
    private long roundStartNanos;
    private long roundBytes;
    private long waitingBytes;
    private long lastRoundNanos;
    private long peakNanos;
    private long peakExpiryNanos = Long.MIN_VALUE;
    private boolean lagging;
    private long lagStartNanos;

    /**
     * Creates a monitor.
     *
     * @param stallNanos the lag at which a copy does not lead, and is replaced like a member that does not answer
     * @param localDelaySupplier returns the total time for which the event loop has been paused or behind, which is no lag
     */
    SyncMonitor(long stallNanos, LongSupplier localDelaySupplier) {
        this.localDelaySupplier = localDelaySupplier;
        maxPeakAgeNanos = LAG_FACTOR * stallNanos;
    }

    /** Records bytes that the next round of syncs writes. */
    void recordWrite(long byteCount) {
        waitingBytes += byteCount;
    }

    void recordSyncStart(long now) {
        if (pendingCount++ == 0) {
            startRound(now);
        }
    }

    /** Any completion is progress, so the syncs that are still pending count from {@code now}. */
    void recordSyncEnd(long now) {
        pendingCount--;
        lastRoundNanos = now - roundStartNanos;
        if (lastRoundNanos >= getPeakNanos(now)) {
            peakNanos = lastRoundNanos;
            peakExpiryNanos = now + Math.min(maxPeakAgeNanos, LAG_FACTOR * peakNanos);
        }
        lagging = false;
        startRound(now);
    }

    /** Returns how long a sync takes: the longest of the pending one, the last one and a recent slow one. */
    long getSyncNanos(long now) {
        return Math.max(Math.max(lastRoundNanos, getPeakNanos(now)), getPendingNanos(now));
    }

    /** Compares the pending sync with the smallest {@link #getSyncNanos} of the other members that answer. */
    void updateLag(OptionalLong peerSyncNanos, long now) {
        long transferNanos = roundBytes * Timestamps.SECOND / MIN_BYTES_PER_SECOND;

        lagStartNanos = lagging ? lagStartNanos : now - localDelaySupplier.getAsLong();
        lagging = peerSyncNanos.isPresent()
                && getPendingNanos(now) > LAG_FACTOR * peerSyncNanos.getAsLong() + transferNanos;
    }

    /** Returns whether a peer lags behind a measurement from before its lag began, so that a new sync must replace it. */
    boolean isOutdated(long peerLagNanos, long now) {
        return peerLagNanos > 0 && pendingCount == 0 && now - roundStartNanos > peerLagNanos;
    }

    /** Returns for how long this copy has been lagging without interruption, or 0. */
    long getLagNanos(long now) {
        return lagging ? Math.max(0, now - localDelaySupplier.getAsLong() - lagStartNanos) : 0;
    }

    private long getPeakNanos(long now) {
        return now < peakExpiryNanos ? peakNanos : 0;
    }

    private long getPendingNanos(long now) {
        return pendingCount == 0 ? 0 : now - roundStartNanos;
    }

    private void startRound(long now) {
        roundStartNanos = now;

        roundBytes = waitingBytes;
        waitingBytes = 0;
    }
}
