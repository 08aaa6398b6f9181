package org.australis.simulation.random;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs a range of random simulations on several threads. */
public final class Soak {
    /** {@code traceHash} covers every frame sent, and is equal for equal seeds and fault kinds. */
    public record Result(long seedCount, long failureCount, long traceHash) {}

    private Soak() {}

    /** Runs {@code seedCount} seeds, or those that start within {@code timeLimit}. {@code failureListener} is called on the worker threads. */
    public static Result runSeeds(
            long firstSeed,
            long seedCount,
            List<FaultKind> faultKinds,
            int threadCount,
            Duration timeLimit,
            Consumer<AssertionError> failureListener) {
        AtomicLong nextOffset = new AtomicLong();
        AtomicLong failureCount = new AtomicLong();
        AtomicLong traceHash = new AtomicLong();
        long startNanos = System.nanoTime();
        Runnable worker = () -> {
            while (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeLimit) < 0) {
                long offset = nextOffset.getAndIncrement();
                if (offset >= seedCount) {
                    return;
                }
                RandomSimulation simulation = new RandomSimulation(firstSeed + offset, faultKinds);
                try {
                    simulation.run();
                } catch (AssertionError failure) {
                    failureCount.incrementAndGet();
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
        return new Result(Math.min(seedCount, nextOffset.get()), failureCount.get(), traceHash.get());
    }
}
