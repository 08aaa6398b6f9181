package org.australis.core.io;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.australis.core.AustralisException;

/** Helpers for futures that complete on the event loop. */
public final class Futures {
    private Futures() {}

    /** Returns the cause of a failed future as an {@code AustralisException}; INTERNAL if it is another exception. */
    public static AustralisException unwrapError(Throwable error) {
        Throwable cause = error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
        return cause instanceof AustralisException exception
                ? exception
                : new AustralisException(AustralisException.Code.INTERNAL, cause.toString(), cause);
    }

    /** Ends a chain. What a callback throws is fatal, as in any task; {@code whenComplete} would swallow it. */
    public static <T> void addCallbacks(
            CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<AustralisException> onFailure) {
        future.whenComplete((value, error) -> {
                    try {
                        if (error == null) {
                            onSuccess.accept(value);
                        } else {
                            onFailure.accept(unwrapError(error));
                        }
                    } catch (RuntimeException | Error fatalError) {
                        FatalErrors.reportError(fatalError);
                    }
                })
                .isDone();
    }

    /** Puts {@code prefix} and a colon before the message of the future's error. */
    public static <T> CompletableFuture<T> prefixError(CompletableFuture<T> future, String prefix) {
        return future.exceptionally(error -> {
            AustralisException cause = unwrapError(error);
            throw new AustralisException(cause.code(), prefix + ": " + cause.getMessage(), cause);
        });
    }

    /** Completes with the values in order, or with an error once every future has completed. */
    public static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        ignored -> futures.stream().map(CompletableFuture::join).toList());
    }

    /** Fails {@code future} with UNAVAILABLE and {@code message} unless it completes within the timeout. */
    public static <T> CompletableFuture<T> setTimeout(
            CompletableFuture<T> future, Scheduler scheduler, long timeoutNanos, String message) {
        Scheduler.Timer timer = scheduler.schedule(
                timeoutNanos,
                () -> future.completeExceptionally(
                        new AustralisException(AustralisException.Code.UNAVAILABLE, message)));
        addCallbacks(future, value -> timer.cancel(), error -> timer.cancel());
        return future;
    }

    /** Returns a future that succeeds also if {@code future} fails with {@code code}, after {@code handler} has the error. */
    public static CompletableFuture<Void> recoverError(
            CompletableFuture<Void> future, AustralisException.Code code, Consumer<AustralisException> handler) {
        return future.exceptionallyCompose(thrown -> {
            AustralisException error = unwrapError(thrown);
            if (error.code() != code) {
                return CompletableFuture.failedFuture(thrown);
            }
            handler.accept(error);
            return CompletableFuture.completedFuture(null);
        });
    }
}
