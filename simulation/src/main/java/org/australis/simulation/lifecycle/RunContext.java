package org.australis.simulation.lifecycle;

import java.time.Instant;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.australis.core.time.Timestamps;
import org.australis.simulation.SimulatedCluster;
import org.australis.simulation.invariant.Violation;
import org.australis.simulation.invariant.ViolationError;
import org.australis.simulation.membership.StatementRunner;
import org.australis.simulation.random.Fault;
import org.australis.simulation.random.RandomQueries;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;

/**
 * What the actors of one seed share.
 *
 * @param eventTimeOrigin the event time at the world's time 0
 * @param maxClockLeadNanos how far a source's clock may be ahead
 * @param changesSchema whether the run also alters, reloads and drops tables, drops streams, and replaces views
 */
record RunContext(
        SimulatedWorld world,
        Profile profile,
        Topology topology,
        SimulatedCluster cluster,
        StatementRunner statements,
        RandomGenerator random,
        long eventTimeOrigin,
        long maxClockLeadNanos,
        boolean changesSchema) {
    /** Longer than the longest backoff of the product. */
    private static final long STALL_TIMEOUT_NANOS = 700 * Timestamps.SECOND;

    long getEventTime() {
        return eventTimeOrigin + world.getTime();
    }

    /** Returns the latest event time that a source can have sent at {@code worldTime}. */
    long computeMaxEventTime(long worldTime) {
        return eventTimeOrigin + worldTime + maxClockLeadNanos;
    }

    <T> T drawElement(List<T> elements) {
        return RandomQueries.pickElement(random, elements);
    }

    String drawRegion() {
        return drawElement(topology.listRegions());
    }

    /** Draws 0.2 to 100 s, mostly less than 12 s. The longest faults outlast the replacement of a replica. */
    long drawDurationNanos() {
        return random.nextInt(200, drawElement(List.of(3000, 3000, 12_000, 12_000, 12_000, 40_000, 40_000, 100_000)))
                * Timestamps.MILLISECOND;
    }

    List<SimulatedProcess> listNodes() {
        return cluster.getConfig().nodes().stream()
                .map(node -> world.getProcess(node.name()))
                .toList();
    }

    void logEvent(String event) {
        statements.logEvent(event);
    }

    /** Logs a fault that has started, schedules its end, and returns the time of that. */
    long scheduleRepair(String kind, Fault fault, long durationNanos) {
        long endTime = world.getTime() + durationNanos;
        logEvent(kind + " " + fault.description() + " until " + endTime / Timestamps.MILLISECOND + " ms");
        world.schedule(durationNanos, fault.repair());
        return endTime;
    }

    /** Runs the world until {@code condition} holds, and throws a permanent stall with {@code description} if it does not. */
    void waitUntil(BooleanSupplier condition, Supplier<String> description) {
        long deadline = world.getTime() + STALL_TIMEOUT_NANOS;
        while (!condition.getAsBoolean()) {
            if (world.getTime() >= deadline) {
                throw new ViolationError(Violation.Severity.PERMANENT_STALL, world.describe(description.get()));
            }
            world.runFor(Timestamps.SECOND);
        }
    }

    /** Returns the timestamp with which the {@code message} of a statement ends. */
    static long parseFinalTimestamp(String message) {
        String text = message.substring(message.lastIndexOf(' ') + 1);
        return switch (text) {
            case "beginning" -> Timestamps.BEGINNING;
            case "end" -> Timestamps.END;
            default -> Timestamps.fromInstant(Instant.parse(text));
        };
    }
}
