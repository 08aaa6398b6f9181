package org.australis.lab.skywatch.reference;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs tasks of very different lengths on all cores. A parallel stream would assign neighbors to one thread. */
final class ParallelTasks {
    private ParallelTasks() {}

    static <T> void runInParallel(List<T> items, Consumer<T> action) {
        mapInParallel(items, item -> {
            action.accept(item);
            return item;
        });
    }

    static <T, R> List<R> mapInParallel(List<T> items, Function<T, R> function) {
        try (ExecutorService executor =
                Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
            List<CompletableFuture<R>> results = items.stream()
                    .map(item -> CompletableFuture.supplyAsync(() -> function.apply(item), executor))
                    .toList();
            return results.stream().map(CompletableFuture::join).toList();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        }
    }
}
