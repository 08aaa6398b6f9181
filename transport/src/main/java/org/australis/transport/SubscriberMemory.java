package org.australis.transport;

import org.australis.core.io.HeapBudget;

/**
 * Bounds the memory that the subscribers of one process take for large results. While they hold more than the capacity, none
 * receives or decodes another, so they take turns. It is thread-safe.
 */
public final class SubscriberMemory {
    /** The limit on subscribers bounds the smaller messages and events, which never wait. */
    private static final int MAX_UNRESERVED_BYTES = 256 << 10;

    /** What 64 event streams hold without spooling it. With a lower capacity, idle ones could block the others for good. */
    private static final long MIN_CAPACITY_BYTES = 64L * MAX_UNRESERVED_BYTES;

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

    /** A negative {@code byteCount} releases memory. */
    public void addHeldBytes(long byteCount) {
        account.addBytes(byteCount);
    }
}
