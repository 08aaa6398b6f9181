package org.australis.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.jspecify.annotations.Nullable;

/**
 * Delays the acknowledgement of a segment until the earlier segments of its streams have an outcome. After an outage,
 * live segments commit before the backlog, and a restart from their boundary would leave a hole. Call it on the event loop.
 */
final class AcknowledgementOrder {
    /** The caller's future, and the callback of the outcome. It is one object, since a split leaves many of them. */
    private final class Acknowledgement extends CompletableFuture<Void>
            implements BiConsumer<Void, @Nullable Throwable> {
        private final CompletableFuture<Void> outcome;

        /** Counts its own outcome, and the predecessors whose count is not 0. */
        private int pendingCount = 1;

        private List<Acknowledgement> successors = List.of();
        private @Nullable AustralisException trimmedOutcome;

        Acknowledgement(CompletableFuture<Void> outcome) {
            this.outcome = outcome;
        }

        @SuppressWarnings("ReferenceEquality")
        void addSuccessor(Acknowledgement successor) {
            if (pendingCount == 0
                    || successor == this
                    || (!successors.isEmpty() && successors.getLast() == successor)) {
                return;
            }
            successor.pendingCount++;
            if (successors.isEmpty()) {
                successors = List.of(successor);
            } else {
                successors = successors.size() == 1 ? new ArrayList<>(successors) : successors;
                successors.add(successor);
            }
        }

        @Override
        public void accept(Void value, @Nullable Throwable error) {
            AustralisException failure = error == null ? null : Futures.unwrapError(error);
            if (failure != null && failure.code() == AustralisException.Code.TRIMMED) {
                trimmedOutcome = failure;
            } else if (failure != null) {
                completeExceptionally(failure);
            }
            if (--pendingCount == 0) {
                completeInOrder(this);
            }
        }

        @Override
        public boolean cancel(boolean mayInterruptIfRunning) {
            boolean isCancelled = super.cancel(mayInterruptIfRunning);
            outcome.cancel(false);
            return isCancelled;
        }
    }

    private final Map<String, Acknowledgement> lastByStream = new HashMap<>();

    private @Nullable AustralisException closeError;

    /** Returns the future for the caller. A refusal is not delayed, and a cancellation is passed on to {@code outcome}. */
    CompletableFuture<Void> addSegment(List<String> streams, CompletableFuture<Void> outcome) {
        Acknowledgement acknowledgement = new Acknowledgement(outcome);
        for (String stream : streams) {
            Acknowledgement predecessor = lastByStream.put(stream, acknowledgement);
            if (predecessor != null) {
                predecessor.addSuccessor(acknowledgement);
            }
        }
        var _ = outcome.whenComplete(acknowledgement);
        return acknowledgement;
    }

    /** Makes the delayed acknowledgements fail with {@code error}. Call it before the earlier segments are abandoned. */
    void failDelayedSegments(AustralisException error) {
        closeError = error;
    }

    /** Completes {@code first}, and then the successors that waited only for it. */
    private void completeInOrder(Acknowledgement first) {
        ArrayDeque<Acknowledgement> ready = new ArrayDeque<>(List.of(first));
        for (Acknowledgement next = ready.poll(); next != null; next = ready.poll()) {
            List<Acknowledgement> successors = next.successors;
            next.successors = List.of();
            AustralisException error = closeError != null ? closeError : next.trimmedOutcome;
            if (error == null) {
                next.complete(null);
            } else {
                next.completeExceptionally(error);
            }
            for (Acknowledgement successor : successors) {
                if (--successor.pendingCount == 0) {
                    ready.add(successor);
                }
            }
        }
    }
}
