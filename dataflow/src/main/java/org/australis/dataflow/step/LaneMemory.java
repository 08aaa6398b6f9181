package org.australis.dataflow.step;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.australis.core.io.HeapBudget;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the state of all lanes of a node. Stable state is needed for the record. Tentative lanes and snapshots get the remaining
 * memory. They reserve it when they are forked, and {@link #enforceQuota} replaces the reservations by measurements.
 */
public final class LaneMemory {
    private static final Logger LOG = LoggerFactory.getLogger(LaneMemory.class);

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

        Usage subtract(Usage other) {
            return add(new Usage(-other.foremostBytes, -other.trailingBytes, -other.snapshotBytes));
        }
    }

    /** The lanes of one fragment. */
    public interface Holder {
        long getStableBytes();

        Usage measureTentativeState();

        /** Returns whether its state is discarded before that of any holder for which this is false. */
        default boolean isDiscardedFirst() {
            return false;
        }

        /** Frees a part of {@link Usage#trailingBytes}. */
        void discardTrailingLane();

        void discardTentativeState();

        /** Stops the fragment, because one of the other methods has thrown. */
        void onMemoryFailure(RuntimeException error);
    }

    /** Each fork and each step over backlog needs the size of all stable state, so measuring it takes quadratic time. */
    private static final int MAX_MEASURED_HOLDER_COUNT = 256;

    private record Candidate(Holder holder, long byteCount) {}

    private final Map<Holder, Usage> usageByHolder = new LinkedHashMap<>();

    /** They are stopped by {@link #enforceQuota}, since a measurement may run within another fragment's step. */
    private final SequencedMap<Holder, RuntimeException> failedHolders = new LinkedHashMap<>();

    private final HeapBudget heap;
    private final HeapBudget.Account account;
    private final long quotaBytes;
    private final long snapshotQuotaBytes;
    private final long trailingQuotaBytes;
    private Usage totalUsage = Usage.NONE;
    private Runnable overflowListener = () -> {};

    /** The state of all lanes at the last {@link #enforceQuota}, plus its growth since. */
    private long estimatedBytes;

    private long enforcedTentativeBytes;
    private boolean isOverflowReported;

    LaneMemory(HeapBudget heap) {
        this.heap = heap;
        account = heap.openAccount(HeapBudget.Holder.TENTATIVE_STATE);
        quotaBytes = heap.getHeapBytes() * 7 / 16;
        snapshotQuotaBytes = heap.getHeapBytes() / 16;
        trailingQuotaBytes = heap.getHeapBytes() / 8;
    }

    /** {@code listener} runs once the lanes hold half of the heap, and must arrange that the quotas are enforced before further steps. */
    public void setOverflowListener(Runnable listener) {
        overflowListener = listener;
    }

    /** Records a change of the size of a lane's state. The steps of many queries can fill the heap between two periodic checks. */
    public void recordGrowth(long byteCount) {
        estimatedBytes += byteCount;
        if (estimatedBytes > heap.getHeapBytes() / 2 && !isOverflowReported) {
            isOverflowReported = true;
            overflowListener.run();
        }
    }

    /** Discards the largest trailing lanes and then the largest tentative states, until the rest fits. Call it periodically. */
    public void enforceQuota() {
        measureHolders();
        long stableBytes = measureStableBytes();
        // Lanes that have grown since their admission get some tolerance, because they end soon.
        discardWhile(
                () -> totalUsage.trailingBytes() > (computeFreeBytes(stableBytes) < 0 ? 0 : trailingQuotaBytes * 3 / 2),
                Usage::trailingBytes,
                Holder::discardTrailingLane);
        discardWhile(() -> computeFreeBytes(stableBytes) < 0, Usage::countBytes, Holder::discardTentativeState);
        enforcedTentativeBytes = totalUsage.countBytes();
        estimatedBytes = stableBytes + enforcedTentativeBytes;
        isOverflowReported = false;
        while (!failedHolders.isEmpty()) {
            Map.Entry<Holder, RuntimeException> failure = failedHolders.pollFirstEntry();
            if (usageByHolder.remove(failure.getKey()) != null) {
                failure.getKey().onMemoryFailure(failure.getValue());
            }
        }
    }

    /** Among many fragments, it returns the size at the last {@link #enforceQuota}, plus the growth of all lanes since. */
    public long countStableBytes() {
        return usageByHolder.size() <= MAX_MEASURED_HOLDER_COUNT
                ? measureStableBytes()
                : Math.max(0, estimatedBytes - enforcedTentativeBytes);
    }

    private long measureStableBytes() {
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
        setTotalUsage(hasCapacity ? totalUsage.add(usage) : totalUsage);
        return hasCapacity;
    }

    /** Applies {@code discarder} to the largest holder by {@code measure} while {@code isOverQuota}. It skips one that frees nothing. */
    private void discardWhile(BooleanSupplier isOverQuota, ToLongFunction<Usage> measure, Consumer<Holder> discarder) {
        if (!isOverQuota.getAsBoolean()) {
            return;
        }
        PriorityQueue<Candidate> candidates = new PriorityQueue<>(Comparator.<Candidate, Boolean>comparing(candidate ->
                        candidate.byteCount() > 0 && candidate.holder().isDiscardedFirst())
                .thenComparingLong(Candidate::byteCount)
                .reversed());
        usageByHolder.forEach((holder, usage) -> candidates.add(new Candidate(holder, measure.applyAsLong(usage))));
        while (!candidates.isEmpty() && candidates.element().byteCount() > 0 && isOverQuota.getAsBoolean()) {
            Candidate largest = candidates.remove();
            Holder holder = largest.holder();
            Usage previous = usageByHolder.get(holder);
            if (previous != null) {
                Usage usage = measureAfter(holder, discarder);
                usageByHolder.replace(holder, usage);
                setTotalUsage(totalUsage.add(usage).subtract(previous));
                if (measure.applyAsLong(usage) < largest.byteCount()) {
                    candidates.add(new Candidate(holder, measure.applyAsLong(usage)));
                }
            }
        }
    }

    /** An error of one fragment must not end the node, or the enforcement for the others. */
    private Usage measureAfter(Holder holder, Consumer<Holder> action) {
        try {
            action.accept(holder);
            return holder.measureTentativeState();
        } catch (RuntimeException exception) {
            LOG.error("Cannot measure or discard the tentative state of a fragment", exception);
            failedHolders.putIfAbsent(holder, exception);
            return Usage.NONE;
        }
    }

    private void measureHolders() {
        usageByHolder.replaceAll((holder, _) -> measureAfter(holder, _ -> {}));
        setTotalUsage(usageByHolder.values().stream().reduce(Usage.NONE, Usage::add));
    }

    private void setTotalUsage(Usage usage) {
        totalUsage = usage;
        account.setBytes(usage.countBytes());
    }

    private long computeFreeBytes() {
        return computeFreeBytes(countStableBytes());
    }

    /** The heap budget has the stable state of the last periodic check, so {@code stableBytes} replaces that. Small lanes always get a 32nd. */
    private long computeFreeBytes(long stableBytes) {
        long sharedBytes = account.computeLimitBytes() + heap.getBytes(HeapBudget.Holder.STABLE_STATE);
        return Math.min(quotaBytes, Math.max(sharedBytes, stableBytes + heap.getHeapBytes() / 32))
                - stableBytes
                - totalUsage.countBytes();
    }

    private Map.Entry<Holder, Usage> findLargest(ToLongFunction<Usage> measure) {
        return Collections.max(usageByHolder.entrySet(), Map.Entry.comparingByValue(Comparator.comparingLong(measure)));
    }
}
