package org.australis.transport;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory that the subscribers of one process take for large results. While they hold more than the capacity, none
 * receives or decodes another, so they take turns. It is thread-safe.
 */
public final class SubscriberMemory {
    /** The limit on subscribers bounds the smaller messages and events, which never wait. */
    private static final int MAX_UNRESERVED_BYTES = 256 << 10;

    private final long capacityBytes;
    private final AtomicLong heldBytes = new AtomicLong();

    public SubscriberMemory(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    public static SubscriberMemory createUnlimited() {
        return new SubscriberMemory(Long.MAX_VALUE);
    }

    public boolean hasCapacityFor(long byteCount) {
        return byteCount <= MAX_UNRESERVED_BYTES || heldBytes.get() <= capacityBytes;
    }

    /** A negative {@code byteCount} releases memory. */
    public void addHeldBytes(long byteCount) {
        heldBytes.addAndGet(byteCount);
    }
}
