package org.australis.server.select;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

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

    private synchronized void updateRequests(Runnable change) {
        change.run();
        requests.stream().limit(slotCount).forEach(request -> request.grant.complete(true));
    }

    /** One thread's claim on a slot. Closing it releases the slot, or withdraws the request. */
    final class Ticket implements AutoCloseable {
        private final CompletableFuture<Boolean> grant = new CompletableFuture<>();

        /** Completes with whether the slot was granted within the timeout. Call it once. */
        CompletableFuture<Boolean> requestSlot(long timeoutSeconds) {
            updateRequests(() -> requests.add(this));
            return grant.completeOnTimeout(false, timeoutSeconds, TimeUnit.SECONDS);
        }

        @Override
        public void close() {
            grant.complete(false);
            updateRequests(() -> requests.remove(this));
        }
    }
}
