package org.australis.client;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.australis.client.subscriber.QueryDroppedException;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.runtime.ProcessEnvironment;

/** Lets other threads wait for a client's event loop. */
record ClientLoop(ProcessEnvironment process) {
    /** Runs an operation on the loop and waits for its result. */
    <T> T call(Supplier<CompletableFuture<T>> operation) {
        requireOtherThread();
        return await(process.submit(operation));
    }

    <T> T await(CompletableFuture<T> future) {
        requireOtherThread();
        try {
            return future.get();
        } catch (ExecutionException exception) {
            throw copyError(Futures.unwrapError(Objects.requireNonNull(exception.getCause())));
        } catch (InterruptedException exception) {
            throw convertInterrupt(exception);
        }
    }

    /** Waits until {@code condition} holds. The caller holds {@code monitor}. */
    void waitUntil(Object monitor, BooleanSupplier condition) {
        try {
            while (!condition.getAsBoolean()) {
                requireOtherThread();
                monitor.wait();
            }
        } catch (InterruptedException exception) {
            throw convertInterrupt(exception);
        }
    }

    /** Returns the same error with the calling thread's stack trace. */
    static AustralisException copyError(AustralisException error) {
        if (error instanceof QueryDroppedException drop) {
            return new QueryDroppedException(String.valueOf(drop.getMessage()), drop.isRecordComplete());
        }
        return new AustralisException(error.code(), String.valueOf(error.getMessage()), error);
    }

    private void requireOtherThread() {
        if (process.isLoopThread()) {
            throw new IllegalStateException("a blocking method was called on the client's event loop");
        }
    }

    private static AustralisException convertInterrupt(InterruptedException exception) {
        Thread.currentThread().interrupt();
        return new AustralisException(AustralisException.Code.UNAVAILABLE, "the thread was interrupted", exception);
    }
}
