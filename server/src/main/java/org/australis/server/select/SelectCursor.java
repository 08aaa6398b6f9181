package org.australis.server.select;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.io.Futures;
import org.jspecify.annotations.Nullable;

/**
 * A running SELECT, between the thread that computes it and one reader. The computation stays at most one batch ahead of the reader. Closing
 * the cursor cancels it. Any thread may call it.
 */
public final class SelectCursor implements AutoCloseable {
    private static final long READER_TIMEOUT_MINUTES = 10;

    private final Object lock = new Object();
    private final CompletableFuture<AustralisException> cancellation = new CompletableFuture<>();
    private @Nullable CompletableFuture<Batch> pendingRead;
    private CompletableFuture<Boolean> readSignal = new CompletableFuture<>();
    private @Nullable AustralisException failure;
    private volatile long rowCount;
    private volatile String completeness = "";

    SelectCursor() {}

    /** Completes with the next rows, or with an empty batch after the last ones. Call it again only after it has completed with rows. */
    public CompletableFuture<Batch> readBatch() {
        synchronized (lock) {
            if (failure != null) {
                return CompletableFuture.failedFuture(failure);
            }
            pendingRead = new CompletableFuture<>();
            readSignal.complete(true);
            return pendingRead;
        }
    }

    /** After the last batch, returns the span in which the input was complete, or empty if the statement read no stream. */
    public String getCompleteness() {
        return completeness;
    }

    /** After the last batch, returns the row count and {@link #getCompleteness}. */
    public String getMessage() {
        return rowCount + (rowCount == 1 ? " row" : " rows") + (completeness.isEmpty() ? "" : "; " + completeness);
    }

    /** Throws the cause if the cursor has failed or is closed. */
    public void throwIfFailed() {
        if (cancellation.isDone()) {
            throw cancellation.join();
        }
    }

    /** Fails the reads with {@code cause}, and stops the computation. */
    public void cancel(AustralisException cause) {
        CompletableFuture<Batch> read;
        synchronized (lock) {
            if (failure != null) {
                return;
            }
            failure = cause;
            read = pendingRead;
        }
        cancellation.complete(cause);
        if (read != null) {
            read.completeExceptionally(cause);
        }
    }

    @Override
    public void close() {
        cancel(new AustralisException(AustralisException.Code.UNAVAILABLE, "the client of the SELECT has left"));
    }

    /** {@code listener} runs on any thread once the cursor has failed or is closed. */
    public void addCancellationListener(Consumer<AustralisException> listener) {
        Futures.addCallbacks(cancellation, listener, listener);
    }

    /** Blocks the computing thread until {@code future} completes or the cursor is cancelled. */
    <T> T await(CompletableFuture<T> future) {
        try {
            CompletableFuture.anyOf(cancellation, future).join();
            throwIfFailed();
            return future.join();
        } catch (CompletionException exception) {
            throw Futures.unwrapError(exception);
        }
    }

    /** Blocks until the reader asks for the next batch, and meanwhile runs {@code idleListener} each second. */
    void awaitReader(Runnable idleListener) {
        CompletableFuture<Boolean> signal;
        synchronized (lock) {
            signal = readSignal;
        }
        for (int idleSeconds = 1; !await(signal.copy().completeOnTimeout(false, 1, TimeUnit.SECONDS)); idleSeconds++) {
            if (idleSeconds >= TimeUnit.MINUTES.toSeconds(READER_TIMEOUT_MINUTES)) {
                throw new AustralisException(
                        AustralisException.Code.UNAVAILABLE,
                        "the client has read no row of the SELECT for " + READER_TIMEOUT_MINUTES + " minutes");
            }
            idleListener.run();
        }
    }

    /** Call it after {@link #awaitReader}. */
    void emitRows(Batch rows) {
        CompletableFuture<Batch> read;
        synchronized (lock) {
            read = Objects.requireNonNull(pendingRead);
            pendingRead = null;
            readSignal = new CompletableFuture<>();
            rowCount += rows.rowCount();
        }
        read.complete(rows);
    }

    /** Call it after {@link #awaitReader}. */
    void emitEnd(String description) {
        completeness = description;
        emitRows(Batch.EMPTY);
    }
}
