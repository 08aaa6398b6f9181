package org.australis.transport;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.australis.core.AustralisException;
import org.australis.core.io.HeapBudget;

/**
 * Bounds the heap that one kind of request holds on a node. The sum of all reservations is at most the capacity, or else
 * a single reservation holds all of it; so a request within its own limits is served by an idle node. Large reservations must also fit the
 * node's {@link HeapBudget}. Thread-safe.
 */
public final class MemoryBudget {
    /** Reservations up to this size need no share of the heap budget, so that a full node still takes input and statements. */
    private static final long MAX_SMALL_BYTES = 256 << 10;

    private final String subject;
    private final long capacityBytes;
    private final HeapBudget heap;
    private final HeapBudget.Holder holder;
    private final HeapBudget.Account account;
    private long reservedBytes;

    /** {@code subject} names the holders in an error message. */
    public MemoryBudget(String subject, long capacityBytes, HeapBudget heap, HeapBudget.Holder holder) {
        this.subject = subject;
        this.capacityBytes = capacityBytes;
        this.heap = heap;
        this.holder = holder;
        account = heap.openAccount(holder);
    }

    /** Returns a budget of the heap size divided by {@code divisor}, for requests that end by themselves. */
    public static MemoryBudget createHeapShare(String subject, HeapBudget heap, int divisor) {
        return new MemoryBudget(subject, heap.getHeapBytes() / divisor, heap, HeapBudget.Holder.REQUESTS);
    }

    /** Throws UNAVAILABLE if the budget lacks {@code byteCount} bytes. */
    public Reservation reserveBytes(long byteCount) {
        Reservation reservation = new Reservation();
        reservation.resize(byteCount);
        return reservation;
    }

    /** Holds {@code byteCount} bytes until the future of {@code operation} completes, or fails with UNAVAILABLE. */
    public <T> CompletableFuture<T> runWithBytes(long byteCount, Supplier<CompletableFuture<T>> operation) {
        return CompletableFuture.completedFuture(byteCount)
                .thenApply(this::reserveBytes)
                .thenCompose(reservation -> CompletableFuture.completedFuture(operation)
                        .thenCompose(Supplier::get)
                        .whenComplete((_, _) -> reservation.close()));
    }

    /** The estimate of one large request can exceed the heap, although its own limits keep it within a quarter of that. */
    private long limitEstimate(long byteCount) {
        return Math.min(byteCount, Math.max(capacityBytes, heap.getHeapBytes() / 4));
    }

    /** Returns what the heap budget has for all reservations. */
    private long computeSharedBytes() {
        return account.computeLimitBytes() - (account.getHolderBytes() - account.getBytes());
    }

    /**
     * One request at a time may exceed the heap budget, since input of any legal size must pass. The tolerance is for the same request's
     * reservations in other budgets, such as that of its body.
     */
    private boolean allowsOverdraft() {
        return holder == HeapBudget.Holder.REQUESTS
                && account.getHolderBytes() - account.getBytes()
                        <= Math.max(0, account.computeLimitBytes()) + heap.getHeapBytes() / 16;
    }

    private AustralisException createFullNodeError(long byteCount) {
        return new AustralisException(
                AustralisException.Code.UNAVAILABLE,
                "the node's memory budget of " + heap.getCapacityBytes() + " bytes has no " + byteCount
                        + " bytes left for " + subject + " in progress; send this one again, or use another node");
    }

    /** The bytes of one request. Closing it returns them. */
    public final class Reservation implements AutoCloseable {
        private long heldBytes;

        private Reservation() {}

        /** Throws UNAVAILABLE, and changes nothing, if the budget lacks the additional bytes. */
        public void resize(long byteCount) {
            synchronized (heap) {
                long otherBytes = reservedBytes - heldBytes;
                if (byteCount > heldBytes && otherBytes > 0 && otherBytes + byteCount > capacityBytes) {
                    throw new AustralisException(
                            AustralisException.Code.UNAVAILABLE,
                            subject + " in progress on the node exceed " + capacityBytes
                                    + " bytes; send this one again");
                }
                long countedBytes = limitEstimate(otherBytes + byteCount);
                if (byteCount > Math.max(heldBytes, MAX_SMALL_BYTES)
                        && countedBytes > computeSharedBytes()
                        && !(otherBytes <= MAX_SMALL_BYTES && allowsOverdraft())) {
                    throw createFullNodeError(byteCount);
                }
                reservedBytes = otherBytes + byteCount;
                heldBytes = byteCount;
                account.setBytes(countedBytes);
            }
        }

        /** Throws UNAVAILABLE if this reservation is large, and holders of a higher priority have since come to need its memory. */
        public void requireCapacity() {
            synchronized (heap) {
                if (heldBytes > MAX_SMALL_BYTES && account.getBytes() > computeSharedBytes()) {
                    throw createFullNodeError(heldBytes);
                }
            }
        }

        @Override
        public void close() {
            resize(0);
        }
    }
}
