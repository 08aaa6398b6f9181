package org.australis.dataflow.step;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Bounds the state of all lanes of a node. Stable state is needed for the record. Tentative lanes and snapshots get the remaining
 * memory. They reserve it when they are forked, and {@link #enforceQuota} replaces the reservations by measurements.
 */
public final class LaneMemory {
    /** The memory of a fragment beyond its stable state: that of its foremost lane, of the lanes behind that, and of its snapshots. */
    public record Usage(long foremostBytes, long trailingBytes, long snapshotBytes) {
        public static final Usage NONE = new Usage(0, 0, 0);

        public long countBytes() {
            return foremostBytes + trailingBytes + snapshotBytes;
        }

        public Usage add(Usage other) {
            return new Usage(
                    foremostBytes + other.foremostBytes,
                    trailingBytes + other.trailingBytes,
                    snapshotBytes + other.snapshotBytes);
        }
    }

    /** The lanes of one fragment. */
    public interface Holder {
        long getStableBytes();

        Usage measureTentativeState();

        /** Frees a part of {@link Usage#trailingBytes}. */
        void discardTrailingLane();

        void discardTentativeState();
    }

    private final Map<Holder, Usage> usageByHolder = new LinkedHashMap<>();
    private final long quotaBytes;
    private final long snapshotQuotaBytes;
    private final long trailingQuotaBytes;
    private Usage totalUsage = Usage.NONE;

    LaneMemory(long heapBytes) {
        quotaBytes = heapBytes * 7 / 16;
        snapshotQuotaBytes = heapBytes / 16;
        trailingQuotaBytes = heapBytes / 8;
    }

    /** Discards the largest trailing lanes and then the largest tentative states, until the rest fits. Call it periodically. */
    public void enforceQuota() {
        measureHolders();
        // Lanes that have grown since their admission get some tolerance, because they end soon.
        while (totalUsage.trailingBytes() > (computeFreeBytes() < 0 ? 0 : trailingQuotaBytes * 3 / 2)) {
            findLargest(Usage::trailingBytes).getKey().discardTrailingLane();
            measureHolders();
        }
        while (computeFreeBytes() < 0 && totalUsage.countBytes() > 0) {
            findLargest(Usage::countBytes).getKey().discardTentativeState();
            measureHolders();
        }
    }

    public long countStableBytes() {
        return usageByHolder.keySet().stream().mapToLong(Holder::getStableBytes).sum();
    }

    public void addHolder(Holder holder) {
        usageByHolder.put(holder, Usage.NONE);
    }

    public void removeHolder(Holder holder) {
        usageByHolder.remove(holder);
    }

    /** A lane that is much smaller than the largest is always admitted, so that large queries do not stall small ones. */
    public boolean tryReserveForemostLane(long byteCount) {
        if (byteCount > computeFreeBytes()) {
            measureHolders();
        }
        return reserveIf(
                byteCount <= computeFreeBytes()
                        || byteCount
                                <= findLargest(Usage::countBytes).getValue().countBytes() / 8,
                new Usage(byteCount, 0, 0));
    }

    /** A healing gives every query of a node a trailing lane at once. Those that do not fit wait for the others to end. */
    public boolean tryReserveTrailingLane(long byteCount) {
        return reserveIf(
                byteCount <= trailingQuotaBytes - totalUsage.trailingBytes() && byteCount <= computeFreeBytes(),
                new Usage(0, byteCount, 0));
    }

    /** Snapshots only save time, so they get little memory. */
    public boolean tryReserveSnapshot(long byteCount) {
        return reserveIf(
                byteCount <= snapshotQuotaBytes - totalUsage.snapshotBytes() && byteCount <= computeFreeBytes(),
                new Usage(0, 0, byteCount));
    }

    private boolean reserveIf(boolean hasCapacity, Usage usage) {
        totalUsage = hasCapacity ? totalUsage.add(usage) : totalUsage;
        return hasCapacity;
    }

    private void measureHolders() {
        usageByHolder.replaceAll((holder, _) -> holder.measureTentativeState());
        totalUsage = usageByHolder.values().stream().reduce(Usage.NONE, Usage::add);
    }

    private long computeFreeBytes() {
        return quotaBytes - countStableBytes() - totalUsage.countBytes();
    }

    private Map.Entry<Holder, Usage> findLargest(ToLongFunction<Usage> measure) {
        return Collections.max(usageByHolder.entrySet(), Map.Entry.comparingByValue(Comparator.comparingLong(measure)));
    }
}
