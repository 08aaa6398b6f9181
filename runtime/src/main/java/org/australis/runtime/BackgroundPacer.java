package org.australis.runtime;

import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;
import org.australis.core.io.Clock;
import org.australis.core.time.Timestamps;

/**
 * Keeps one thread's background work within the machine's spare capacity. Time that a step spends without a core, in a
 * garbage collection or on a blocked disk is time for which live work would have waited too. Beyond a tolerance, the
 * thread pauses for a multiple of it. See journal/backlog-priority.md.
 */
final class BackgroundPacer {
    /** A step may be stalled for its CPU time divided by this. */
    private static final int TOLERANCE_DIVISOR = 2;

    private static final long MAX_TOLERANCE_NANOS = 30 * Timestamps.MILLISECOND;
    /** Also bounds the pauses to two thirds of the time, so a busy machine does not starve a correction. */
    private static final int PAUSE_FACTOR = 2;

    private static final long MAX_PAUSE_NANOS = 250 * Timestamps.MILLISECOND;

    private final Clock clock;
    private final LongSupplier threadCpuNanos;
    private long toleranceNanos = MAX_TOLERANCE_NANOS;

    BackgroundPacer(Clock clock) {
        this(clock, ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
    }

    BackgroundPacer(Clock clock, LongSupplier threadCpuNanos) {
        this.clock = clock;
        this.threadCpuNanos = threadCpuNanos;
    }

    /** Runs {@code step}, and returns the nanoseconds for which the thread should run no other. */
    long runStep(Runnable step) {
        long startNanos = clock.monotonicNanos();
        long startCpuNanos = threadCpuNanos.getAsLong();
        step.run();
        long cpuNanos = threadCpuNanos.getAsLong() - startCpuNanos;
        long stallNanos = clock.monotonicNanos() - startNanos - cpuNanos;
        long balanceNanos = toleranceNanos + cpuNanos / TOLERANCE_DIVISOR - stallNanos;
        toleranceNanos = Math.clamp(balanceNanos, 0, MAX_TOLERANCE_NANOS);
        return Math.clamp(-balanceNanos * PAUSE_FACTOR, 0, MAX_PAUSE_NANOS);
    }
}
