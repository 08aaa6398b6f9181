package org.australis.simulation.random;

import java.util.random.RandomGenerator;
import org.australis.core.io.Capacities;
import org.australis.core.io.Timeouts;

/** Draws capacities that the simulation's load of a few kilobytes per second reaches. */
public final class RandomCapacities {
    /** The JVM's own heap would make a seed depend on the machine. */
    private static final long LARGE_HEAP_BYTES = 1L << 30;

    private RandomCapacities() {}

    public static Capacities drawCapacities(RandomGenerator random) {
        Capacities defaults = Capacities.DEFAULT;
        Capacities capacities = new Capacities(
                (int) drawSize(random, 1, 32, defaults.stepRowCount()),
                (int) drawSize(random, 2 << 10, 64 << 10, defaults.creditBytes()),
                (int) drawSize(random, 256, 16 << 10, defaults.blockBytes()),
                drawSize(random, 2 << 10, 64 << 10, defaults.chunkBytes()),
                drawSize(random, 1 << 10, 32 << 10, defaults.spoolQuotaBytes()),
                drawSize(random, 8 << 20, 64 << 20, LARGE_HEAP_BYTES));
        return capacities.withMaxHeapStateBytes(capacities.spoolQuotaBytes() / 16);
    }

    /** Draws timeouts of 75 to 100% of the defaults. The promises' bounds allow no longer ones. */
    static Timeouts drawTimeouts(RandomGenerator random) {
        Timeouts defaults = Timeouts.DEFAULT;
        // The failure timeout keeps its ratio to the heartbeat interval, which covers the jitter of the links.
        int heartbeatPercent = random.nextInt(75, 101);
        return new Timeouts(
                defaults.heartbeatIntervalNanos() / 100 * heartbeatPercent,
                defaults.failureTimeoutNanos() / 100 * heartbeatPercent,
                defaults.sessionTimeoutNanos() / 100 * random.nextInt(75, 101),
                defaults.retryIntervalNanos() / 100 * random.nextInt(75, 101));
    }

    /** Returns {@code largeSize} in a quarter of the draws, and otherwise a log-uniform size in {@code [min, max]}. */
    private static long drawSize(RandomGenerator random, long min, long max, long largeSize) {
        long size = Math.round(min * StrictMath.pow((double) max / min, random.nextDouble()));
        return random.nextInt(4) == 0 ? largeSize : size;
    }
}
