package org.australis.simulation.random;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.invariant.ViolationError;

/** Runs a range of random simulations on several threads. */
public final class Soak {
    /**
     * The outcome of a soak.
     *
     * @param failureCounts the number of failed seeds by their worst violation, for every severity
     * @param traceHash covers every frame sent, and is equal for equal seeds and options
     */
    public record Result(long seedCount, Map<Severity, Long> failureCounts, long traceHash) {
        public long getFailureCount() {
            return failureCounts.values().stream().mapToLong(Long::longValue).sum();
        }
    }

    private Soak() {}

    /** Runs {@code seedCount} seeds, or those that start within {@code timeLimit}. {@code failureListener} is called on the worker threads. */
    public static Result runSeeds(
            long firstSeed,
            long seedCount,
            LongFunction<? extends SeededSimulation> simulationFactory,
            int threadCount,
            Duration timeLimit,
            Consumer<AssertionError> failureListener) {
        AtomicLong nextOffset = new AtomicLong();
        Map<Severity, Long> failureCounts = new ConcurrentSkipListMap<>();
        Stream.of(Severity.values()).forEach(severity -> failureCounts.put(severity, 0L));
        AtomicLong traceHash = new AtomicLong();
        long startNanos = System.nanoTime();
        Runnable worker = () -> {
            while (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeLimit) < 0) {
                long offset = nextOffset.getAndIncrement();
                if (offset >= seedCount) {
                    return;
                }
                SeededSimulation simulation = simulationFactory.apply(firstSeed + offset);
                try {
                    simulation.run();
                } catch (AssertionError failure) {
                    failureCounts.merge(ViolationError.findSeverity(failure), 1L, Long::sum);
                    failureListener.accept(failure);
                }
                traceHash.addAndGet(simulation.getWorld().getNetwork().getTraceHash());
            }
        };
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            Stream.generate(() -> CompletableFuture.runAsync(worker, executor))
                    .limit(threadCount)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        return new Result(Math.min(seedCount, nextOffset.get()), failureCounts, traceHash.get());
    }
}
