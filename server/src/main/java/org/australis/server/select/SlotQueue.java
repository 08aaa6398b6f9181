package org.australis.server.select;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Grants a fixed number of slots in order of request. It is thread-safe. */
final class SlotQueue {
    private final int slotCount;
    /** The first {@link #slotCount} hold a slot. */
    private final List<Ticket> requests = new ArrayList<>();

    SlotQueue(int slotCount) {
        this.slotCount = slotCount;
    }

    Ticket createTicket() {
        return new Ticket();
    }

    synchronized boolean hasWaitingRequest() {
        return requests.size() > slotCount;
    }

    /** Lets the next request run if the first has held its slot for {@code sliceNanos}, and {@code target} has a free one for it. */
    synchronized void tryMoveSlowHolder(SlotQueue target, long sliceNanos) {
        if (hasWaitingRequest() && System.nanoTime() - requests.getFirst().grantNanos >= sliceNanos) {
            Ticket substitute = target.tryAcquireSlot();
            if (substitute != null) {
                updateRequests(() -> requests.removeFirst().substitute = substitute);
            }
        }
    }

    private synchronized @Nullable Ticket tryAcquireSlot() {
        if (requests.size() >= slotCount) {
            return null;
        }
        Ticket ticket = new Ticket();
        updateRequests(() -> requests.add(ticket));
        return ticket;
    }

    private synchronized void updateRequests(Runnable change) {
        change.run();
        requests.stream().limit(slotCount).forEach(Ticket::grantSlot);
    }

    /** One thread's claim on a slot. Closing it releases the slot, or withdraws the request. */
    final class Ticket implements AutoCloseable {
        private final CompletableFuture<Boolean> grant = new CompletableFuture<>();
        private long grantNanos;
        /** The slot of another queue that has replaced this one. */
        private @Nullable Ticket substitute;

        /** Completes with whether the slot was granted within the timeout. Call it once. */
        CompletableFuture<Boolean> requestSlot(long timeoutSeconds) {
            updateRequests(() -> requests.add(this));
            return grant.completeOnTimeout(false, timeoutSeconds, TimeUnit.SECONDS);
        }

        @Override
        public void close() {
            grant.complete(false);
            updateRequests(() -> {
                requests.remove(this);
                if (substitute != null) {
                    substitute.close();
                }
            });
        }

        private void grantSlot() {
            if (grant.complete(true)) {
                grantNanos = System.nanoTime();
            }
        }
    }
}
