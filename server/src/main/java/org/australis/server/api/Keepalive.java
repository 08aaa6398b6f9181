package org.australis.server.api;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.australis.core.io.Futures;

/** Keeps a client from taking a long computation between two events for a failure of the node. */
final class Keepalive {
    private static final long PERIOD_MILLIS = 500;

    private Keepalive() {}

    /** Runs {@code task} on another thread, and writes {@code padding} periodically. The task has ended even if a write throws. */
    static <T> T runTask(Supplier<T> task, JsonGenerator generator, String padding) throws IOException {
        CompletableFuture<T> result =
                CompletableFuture.supplyAsync(task, Thread.ofPlatform().daemon().name("event-sorter")::start);
        CompletableFuture<Boolean> completion = result.handle((_, _) -> true);
        try {
            generator.flush();
            while (!completion
                    .copy()
                    .completeOnTimeout(false, PERIOD_MILLIS, TimeUnit.MILLISECONDS)
                    .join()) {
                generator.writeRaw(padding);
                generator.flush();
            }
        } finally {
            completion.join();
        }
        if (result.isCompletedExceptionally()) {
            throw Futures.unwrapError(result.exceptionNow());
        }
        return result.join();
    }
}
