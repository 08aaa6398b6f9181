package org.australis.server.backup;

import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Runs blocking tasks on virtual threads. A failure interrupts the other tasks, and is thrown once they have ended. */
final class ConcurrentTasks {
    private ConcurrentTasks() {}

    static <T, R> List<R> mapAll(Collection<T> inputs, int maxTaskCount, Function<T, R> task) {
        return inputs.stream()
                .gather(Gatherers.mapConcurrent(maxTaskCount, task))
                .toList();
    }

    static <T, R> List<R> mapAll(Collection<T> inputs, Function<T, R> task) {
        return mapAll(inputs, Math.max(1, inputs.size()), task);
    }

    static <T> void runAll(Collection<T> inputs, Consumer<T> task) {
        var _ = mapAll(inputs, input -> {
            task.accept(input);
            return true;
        });
    }
}
