package org.australis.testkit;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.australis.core.io.Capacities;
import org.australis.core.io.FatalErrors;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Timeouts;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * Processes, their network and their disks in virtual time on the calling thread. One seed gives one execution.
 *
 * <pre>{@code
 * SimulatedWorld world = new SimulatedWorld(seed);
 * SimulatedProcess node = world.addProcess("a-1", "a");
 * node.start(environment -> new Server(environment).start());
 * world.getNetwork().isolate("a");
 * world.runFor(5 * SECOND);
 * node.crash();
 * node.restart();
 * }</pre>
 */
public final class SimulatedWorld {
    /** The wall clock at time 0: 2027-01-01T00:00:00Z. */
    public static final long WALL_CLOCK_ORIGIN = 1_798_761_600L * Timestamps.SECOND;

    private static final int MAX_EVENTS_PER_INSTANT = 5_000_000;

    /** Whether each event renames the thread, so that log lines show the virtual time and the process. */
    private static final boolean TRACE = Boolean.getBoolean("australis.simulation.trace");

    private final long seed;
    private final SplittableRandom random;
    private final EventQueue events = new EventQueue();
    private final Map<String, SimulatedProcess> processes = new LinkedHashMap<>();
    private final SimulatedNetwork network;
    private @Nullable Throwable reportedFailure;
    private Capacities capacities = Capacities.DEFAULT;
    private LongSupplier compilationClock = () -> Scheduler.NO_COMPILER;
    private Timeouts timeouts = Timeouts.DEFAULT;
    private long eventCount;
    private long eventCountAtInstant;

    public SimulatedWorld(long seed) {
        this.seed = seed;
        random = new SplittableRandom(seed);
        network = new SimulatedNetwork(events, processes, random.split());
    }

    public long getSeed() {
        return seed;
    }

    /** Returns the virtual nanoseconds since the world was created. */
    public long getTime() {
        return events.getTime();
    }

    public long getEventCount() {
        return eventCount;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public Capacities getCapacities() {
        return capacities;
    }

    /** Sets the capacities of the processes that are added from now on. */
    public void setCapacities(Capacities capacities) {
        this.capacities = capacities;
    }

    /** Sets the source of {@link Scheduler#getCompilationNanos} for the processes that are added from now on. */
    public void setCompilationClock(LongSupplier clock) {
        compilationClock = clock;
    }

    /** Sets the timeouts of the processes that are added from now on. */
    public void setTimeouts(Timeouts timeouts) {
        this.timeouts = timeouts;
    }

    /** Returns a new random source that is derived from the seed. */
    public SplittableRandom createRandom() {
        return random.split();
    }

    /** Adds a machine with an empty disk. Its process does not run until it is started. */
    public SimulatedProcess addProcess(String name, String region) {
        SimulatedProcess process =
                new SimulatedProcess(name, region, events, network, random.split(), capacities, timeouts);
        process.setCompilationClock(compilationClock);
        if (processes.putIfAbsent(name, process) != null) {
            throw new IllegalArgumentException("process '" + name + "' already exists");
        }
        return process;
    }

    /** Creates cores for {@link SimulatedProcess#assignHost}. */
    public SimulatedHost createHost(int coreCount) {
        return new SimulatedHost(events, coreCount);
    }

    public SimulatedProcess getProcess(String name) {
        return Objects.requireNonNull(processes.get(name), () -> "no process '" + name + "'");
    }

    public List<SimulatedProcess> listProcesses() {
        return List.copyOf(processes.values());
    }

    /** Schedules an action of the test itself, which no fault affects. */
    public Scheduler.Timer schedule(long delayNanos, Runnable action) {
        return events.add(delayNanos, action);
    }

    /** Fails the run after the current event. It is for code that would swallow a thrown exception. */
    public void fail(Throwable cause) {
        if (reportedFailure == null) {
            reportedFailure = cause;
        }
    }

    public void runFor(long durationNanos) {
        tryRunUntil(() -> false, durationNanos);
    }

    /** Runs until {@code condition} holds, and fails if it does not within the timeout. */
    public void runUntil(BooleanSupplier condition, long timeoutNanos) {
        if (!tryRunUntil(condition, timeoutNanos)) {
            throw new AssertionError(
                    describe("the condition did not hold within " + timeoutNanos / Timestamps.MILLISECOND + " ms"));
        }
    }

    /** Runs until {@code condition}, which is evaluated after each event, holds. Returns false on timeout. */
    public boolean tryRunUntil(BooleanSupplier condition, long timeoutNanos) {
        long deadline = Timestamps.add(getTime(), timeoutNanos);
        while (!condition.getAsBoolean()) {
            if (!runNextEvent(deadline)) {
                return condition.getAsBoolean();
            }
        }
        return true;
    }

    /** Runs until {@code future} completes, and returns its value or throws its exception. */
    public <T> T await(CompletableFuture<T> future, long timeoutNanos) {
        runUntil(future::isDone, timeoutNanos);
        try {
            return future.join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        }
    }

    /** Prefixes a message with the seed and the virtual time. */
    public String describe(String message) {
        return String.format(Locale.ROOT, "seed %d at %.3f s: %s", seed, getTime() / 1e9, message);
    }

    private boolean runNextEvent(long deadline) {
        long previousTime = getTime();
        EventQueue.Event event = events.poll(deadline);
        if (event == null) {
            return false;
        }
        eventCount++;
        eventCountAtInstant = getTime() == previousTime ? eventCountAtInstant + 1 : 0;
        SimulatedScheduler owner = event.getOwner();
        if (TRACE) {
            String processName = owner == null ? "test" : owner.getProcessName();
            Thread.currentThread().setName(String.format(Locale.ROOT, "%.4f %s", getTime() / 1e9, processName));
        }
        try {
            // What would stop a real process fails the run.
            FatalErrors.runWithHandler(this::fail, owner == null ? event::run : () -> owner.dispatch(event));
        } catch (RuntimeException | AssertionError exception) {
            fail(exception);
        }
        if (eventCountAtInstant > MAX_EVENTS_PER_INSTANT) {
            fail(new IllegalStateException("livelock: " + eventCountAtInstant + " events ran in one instant"));
        }
        Throwable failure = reportedFailure;
        if (failure != null) {
            reportedFailure = null;
            String location = owner == null ? "the test" : owner.getProcessName();
            throw new AssertionError(describe("in " + location + ": " + failure), failure);
        }
        return true;
    }
}
