package org.australis.transport;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.australis.core.AustralisException;

/**
 * Bounds the heap that one kind of request holds on a node. The sum of all reservations is at most the capacity, or else
 * a single reservation holds all of it; so a request within its own limits is served by an idle node. Thread-safe.
 */
public final class MemoryBudget {
    private final String subject;
    private final long capacityBytes;
    private long reservedBytes;

    /** {@code subject} names the holders in an error message. */
    public MemoryBudget(String subject, long capacityBytes) {
        this.subject = subject;
        this.capacityBytes = capacityBytes;
    }

    /** Returns a budget of the maximum heap size divided by {@code divisor}. */
    public static MemoryBudget createHeapShare(String subject, int divisor) {
        return new MemoryBudget(subject, Runtime.getRuntime().maxMemory() / divisor);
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

    /** The bytes of one request. Closing it returns them. */
    public final class Reservation implements AutoCloseable {
        private long heldBytes;

        private Reservation() {}

        /** Throws UNAVAILABLE, and changes nothing, if the budget lacks the additional bytes. */
        public void resize(long byteCount) {
            synchronized (MemoryBudget.this) {
                long otherBytes = reservedBytes - heldBytes;
                if (byteCount > heldBytes && otherBytes > 0 && otherBytes + byteCount > capacityBytes) {
                    throw new AustralisException(
                            AustralisException.Code.UNAVAILABLE,
                            subject + " in progress on the node exceed " + capacityBytes
                                    + " bytes; send this one again");
                }
                reservedBytes = otherBytes + byteCount;
                heldBytes = byteCount;
            }
        }

        @Override
        public void close() {
            resize(0);
        }
    }
}
