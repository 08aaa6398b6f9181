package org.australis.simulation.random;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.slf4j.LoggerFactory;

/** Runs a range of random simulations on all cores: {@code Soak FIRST_SEED SEED_COUNT [FAULT_KIND ...]}. */
public final class Soak {
    private Soak() {}

    public static void main(String[] arguments) {
        if (arguments.length < 2) {
            System.err.println("usage: Soak FIRST_SEED SEED_COUNT [FAULT_KIND ...], with kinds from "
                    + List.of(FaultKind.values()));
            System.exit(2);
        }
        long firstSeed = Long.parseLong(arguments[0]);
        long seedCount = Long.parseLong(arguments[1]);
        List<FaultKind> faultKinds = arguments.length == 2
                ? List.of(FaultKind.values())
                : Arrays.stream(arguments).skip(2).map(FaultKind::valueOf).toList();
        String retention = System.getProperty("australis.simulation.retention");
        long retentionNanos = retention == null ? Timestamps.END : Durations.parseDuration(retention);
        AtomicInteger failureCount = new AtomicInteger();
        AtomicLong traceHash = new AtomicLong();
        LongStream.range(firstSeed, firstSeed + seedCount).parallel().forEach(seed -> {
            RandomSimulation simulation = new RandomSimulation(seed, faultKinds, retentionNanos);
            try {
                simulation.run();
            } catch (AssertionError failure) {
                failureCount.incrementAndGet();
                System.out.println("FAILED " + failure.getMessage());
                if (seedCount == 1) {
                    LoggerFactory.getLogger(Soak.class).error("The failure of seed {}", seed, failure);
                }
            }
            traceHash.addAndGet(simulation.getWorld().getNetwork().getTraceHash());
        });
        System.out.println(
                failureCount + " of " + seedCount + " seeds failed; trace hash " + Long.toHexString(traceHash.get()));
        System.exit(failureCount.get() == 0 ? 0 : 1);
    }
}
