package org.australis.transport.rpc;

import java.util.concurrent.CompletableFuture;
import org.australis.core.AustralisException;

/**
 * Tests whether the client of a request still waits for its response. A request can be delayed for any time, for example in the
 * socket buffer of a paused node. A handler that reads a state, passes this check, and then changes that state by compare-and-set
 * cannot override anything that happened after its client gave up.
 */
@FunctionalInterface
public interface CallerCheck {
    /** For a request that originates in this process. */
    CallerCheck LOCAL = () -> CompletableFuture.completedFuture(true);

    /** Completes with whether the client was waiting at some time after this call. Fails with UNAVAILABLE if its connection is lost. */
    CompletableFuture<Boolean> isWaiting();

    /** Fails with UNAVAILABLE unless the client was waiting at some time after this call. */
    default CompletableFuture<Void> requireWaiting() {
        return isWaiting().thenAccept(waiting -> {
            if (!waiting) {
                throw new AustralisException(
                        AustralisException.Code.UNAVAILABLE,
                        "the client no longer waits for the response, or its node was paused while other statements ran");
            }
        });
    }
}
