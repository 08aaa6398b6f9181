package org.australis.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.jspecify.annotations.Nullable;

/**
 * Delays the acknowledgement of a segment until the earlier segments of its streams have an outcome. After an outage,
 * live segments commit before the backlog, and a restart from their boundary would leave a hole. Call it on the event loop.
 */
final class AcknowledgementOrder {
    /** For each stream, completes once all of its segments have an outcome.  */
    private final Map<String, CompletableFuture<Void>> prefixesByStream = new HashMap<>();

    private @Nullable AustralisException closeError;

    /** Returns the future for the caller. A refusal is not delayed, and a cancellation is passed on to {@code outcome}. */
    CompletableFuture<Void> addSegment(List<String> streams, CompletableFuture<Void> outcome) {
        CompletableFuture<Void> predecessors = CompletableFuture.allOf(streams.stream()
                .map(prefixesByStream::get)
                .filter(Objects::nonNull)
                .distinct()
                .toArray(CompletableFuture<?>[]::new));
        CompletableFuture<Void> prefix = CompletableFuture.allOf(predecessors, outcome.handle((_, _) -> true));
        streams.forEach(stream -> prefixesByStream.put(stream, prefix));
        CompletableFuture<Void> result = new CompletableFuture<>();
        Futures.addCallbacks(result, _ -> {}, _ -> outcome.cancel(false));
        Futures.addCallbacks(outcome, _ -> completeAfter(predecessors, result, null), error -> {
            if (error.code() == AustralisException.Code.TRIMMED) {
                completeAfter(predecessors, result, error);
            } else {
                result.completeExceptionally(error);
            }
        });
        return result;
    }

    /** Makes the delayed acknowledgements fail with {@code error}. Call it before the earlier segments are abandoned. */
    void failDelayedSegments(AustralisException error) {
        closeError = error;
    }

    private void completeAfter(
            CompletableFuture<Void> predecessors,
            CompletableFuture<Void> result,
            @Nullable AustralisException trimmedOutcome) {
        Futures.addCallbacks(
                predecessors,
                _ -> {
                    AustralisException error = closeError != null ? closeError : trimmedOutcome;
                    if (error == null) {
                        result.complete(null);
                    } else {
                        result.completeExceptionally(error);
                    }
                },
                result::completeExceptionally);
    }
}
