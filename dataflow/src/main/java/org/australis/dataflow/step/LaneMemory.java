package org.australis.dataflow.step;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.australis.core.AustralisException;

/**
 * Bounds the state of all lanes of a node's scans and stage replicas. Stable state is needed for the record. Tentative lanes,
 * revisions and snapshots hold copies of it, which get the remaining memory.
 */
public final class LaneMemory {
    /** The lanes of one fragment. */
    public interface Holder {
        /** The stable state of the other fragments has a lower quota of its own. */
        boolean isScan();

        long getStableBytes();

        /** Returns the memory of the other lanes, which includes {@link #getSnapshotBytes}. */
        long getTentativeBytes();

        long getSnapshotBytes();

        /** Returns the memory that the tentative lanes behind the foremost one have or will soon have. */
        default long getTrailingBytes() {
            return 0;
        }

        /** Frees a part of {@link #getTrailingBytes}. */
        default void discardTrailingLane() {}

        /** Frees {@link #getTentativeBytes}. */
        void discardTentativeState();

        /** Stops the fragment, which removes it from the holders. */
        void failFragment(AustralisException error);
    }

    private final Set<Holder> holders = new LinkedHashSet<>();
    private final long quotaBytes;
    private final long snapshotQuotaBytes;
    private final long trailingQuotaBytes;

    LaneMemory(long heapBytes) {
        quotaBytes = heapBytes * 7 / 16;
        snapshotQuotaBytes = heapBytes / 16;
        trailingQuotaBytes = heapBytes / 8;
    }

    /** Stops the largest scans while stable state alone exceeds the quota, and then discards the largest tentative states. */
    public void enforceQuota() {
        ToLongFunction<Holder> scanBytes = holder -> holder.isScan() ? holder.getStableBytes() : 0;
        while (sumBytes(Holder::getStableBytes) > quotaBytes && sumBytes(scanBytes) > 0) {
            Holder largest = findLargest(scanBytes);
            largest.failFragment(new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "its state of " + largest.getStableBytes()
                            + " bytes is the largest of the scans on a node whose scans and fragments hold "
                            + sumBytes(Holder::getStableBytes) + " bytes, which exceeds their memory quota of "
                            + quotaBytes + " bytes"));
        }
        while (sumBytes(Holder::getTrailingBytes) > (computeFreeBytes() < 0 ? 0 : trailingQuotaBytes * 3 / 2)) {
            findLargest(Holder::getTrailingBytes).discardTrailingLane();
        }
        while (computeFreeBytes() < 0 && sumBytes(Holder::getTentativeBytes) > 0) {
            findLargest(Holder::getTentativeBytes).discardTentativeState();
        }
    }

    public long countStableBytes() {
        return sumBytes(Holder::getStableBytes);
    }

    public void addHolder(Holder holder) {
        holders.add(holder);
    }

    public void removeHolder(Holder holder) {
        holders.remove(holder);
    }

    /** A lane that is much smaller than the largest is always admitted, so that large queries do not stall small ones. */
    public boolean hasCapacityForLane(long byteCount) {
        return byteCount <= computeFreeBytes()
                || byteCount <= findLargest(Holder::getTentativeBytes).getTentativeBytes() / 8;
    }

    /** A healing gives every query of a node trailing lanes at once. They only improve on earlier output, so they get little memory. */
    public boolean hasCapacityForTrailingLane(long byteCount) {
        return byteCount <= Math.min(computeFreeBytes(), trailingQuotaBytes - sumBytes(Holder::getTrailingBytes));
    }

    /** Snapshots only save time, so they get little memory. */
    public boolean hasCapacityForSnapshot(long byteCount) {
        return byteCount <= Math.min(computeFreeBytes(), snapshotQuotaBytes - sumBytes(Holder::getSnapshotBytes));
    }

    private long computeFreeBytes() {
        return quotaBytes - sumBytes(Holder::getStableBytes) - sumBytes(Holder::getTentativeBytes);
    }

    private long sumBytes(ToLongFunction<Holder> measure) {
        return holders.stream().mapToLong(measure).sum();
    }

    private Holder findLargest(ToLongFunction<Holder> measure) {
        return Collections.max(holders, Comparator.comparingLong(measure));
    }
}
