package org.australis.transport;

import org.australis.core.io.HeapBudget;

/**
 * Bounds the memory that the subscribers of one process take for large results. While they hold more than the capacity, none
 * receives or decodes another, so they take turns. It is thread-safe.
 */
public final class SubscriberMemory {
    /** The most subscribers that share an instance. */
    public static final int MAX_SUBSCRIBER_COUNT = 2048;

    /** Messages and events up to this size never wait. A subscriber may also queue this much while there is capacity. */
    private static final int MAX_UNRESERVED_BYTES = 256 << 10;

    /** What a subscriber may keep in the heap while the capacity is exceeded. */
    private static final int MIN_QUEUE_BYTES = 8 << 10;

    /** With a lower capacity, idle subscribers could block the others for good. */
    private static final long MIN_CAPACITY_BYTES = (long) MAX_SUBSCRIBER_COUNT * MIN_QUEUE_BYTES;

    private final long quotaBytes;
    private final HeapBudget.Account account;

    public SubscriberMemory(HeapBudget heap) {
        quotaBytes = heap.getHeapBytes() / 8;
        account = heap.openAccount(HeapBudget.Holder.SUBSCRIBERS);
    }

    public static SubscriberMemory createUnlimited() {
        return new SubscriberMemory(new HeapBudget(Long.MAX_VALUE));
    }

    public boolean hasCapacityFor(long byteCount) {
        return byteCount <= MAX_UNRESERVED_BYTES
                || account.getBytes()
                        <= Math.min(quotaBytes, Math.max(MIN_CAPACITY_BYTES, account.computeLimitBytes()));
    }

    /** Returns the size of the unread events at which a subscriber pauses, and which it may hold without spooling them. */
    public long computeQueueLimitBytes() {
        return hasCapacityFor(Long.MAX_VALUE) ? MAX_UNRESERVED_BYTES : MIN_QUEUE_BYTES;
    }

    /** A negative {@code byteCount} releases memory. */
    public void addHeldBytes(long byteCount) {
        account.addBytes(byteCount);
    }
}
