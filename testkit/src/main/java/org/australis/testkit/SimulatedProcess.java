package org.australis.testkit;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.australis.core.io.BootMemory;
import org.australis.core.io.BootRegisters;
import org.australis.core.io.Capacities;
import org.australis.core.io.Clock;
import org.australis.core.io.Environment;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Timeouts;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** A machine with one disk and one process, and the faults that can affect it. Each run gets a new environment. */
public final class SimulatedProcess {
    private final String name;
    private final String region;
    private final EventQueue events;
    private final SimulatedNetwork network;
    private final SplittableRandom random;
    private final Timeouts timeouts;
    private final WorkAccount workAccount = new WorkAccount();
    private Capacities capacities;
    private SimulatedDisk disk;
    private Consumer<Environment> main = environment -> {};
    private @Nullable Run run;
    private @Nullable Supplier<MeteredLoop> loopFactory;
    private boolean poweredOn = true;
    private int workerSlowdown = 1;
    private LongSupplier compilationClock = () -> Scheduler.NO_COMPILER;
    private long wallClockOffset;
    private byte @Nullable [] bootMemoryValue;
    private final Map<String, byte[]> bootRegisterValues = new HashMap<>();

    private record Run(Environment environment, SimulatedScheduler scheduler, SimulatedTransport transport) {}

    SimulatedProcess(
            String name,
            String region,
            EventQueue events,
            SimulatedNetwork network,
            SplittableRandom random,
            Capacities capacities,
            Timeouts timeouts) {
        this.timeouts = timeouts;
        this.name = name;
        this.region = region;
        this.events = events;
        this.network = network;
        this.random = random;
        this.capacities = capacities;
        disk = new SimulatedDisk(events, random.split());
    }

    public String getName() {
        return name;
    }

    public String getRegion() {
        return region;
    }

    /** Takes effect at the next start. */
    public void setCapacities(Capacities capacities) {
        this.capacities = capacities;
    }

    /** Makes the work of this process take virtual time on the cores of {@code host}, from now on and after each restart. */
    public void assignHost(SimulatedHost host) {
        if (loopFactory != null) {
            throw new IllegalStateException("process '" + name + "' already has a host");
        }
        loopFactory = () -> new MeteredLoop(events, host, workAccount);
        if (run != null) {
            run.scheduler().setMeteredLoop(loopFactory.get());
        }
    }

    /** Charges a step that the running task has prepared, and returns its CPU time. Call it before the step is given a thread. */
    public long chargeStep(int rowCount) {
        return requireRun().scheduler().chargeStep(rowCount);
    }

    public WorkAccount getWorkAccount() {
        return workAccount;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    /** Returns whether the process has started and has not crashed or lost power since. It may be paused. */
    public boolean isRunning() {
        return run != null;
    }

    public boolean isPaused() {
        return run != null && run.scheduler().isPaused();
    }

    public Environment getEnvironment() {
        return requireRun().environment();
    }

    /** Starts the process and calls {@code main} at once. Each {@link #restart} calls it again. */
    public void start(Consumer<Environment> main) {
        this.main = main;
        restart();
    }

    /** Starts the process with no main function, and returns its environment. */
    public Environment start() {
        start(environment -> {});
        return getEnvironment();
    }

    /** Starts the process again on the same disk. A running process crashes first. */
    public void restart() {
        crash();
        poweredOn = true;
        SimulatedScheduler scheduler = new SimulatedScheduler(name, events, random.split());
        scheduler.setWorkerSlowdown(workerSlowdown);
        scheduler.setCompilationClock(compilationClock);
        if (loopFactory != null) {
            scheduler.setMeteredLoop(loopFactory.get());
        }
        SimulatedTransport transport = new SimulatedTransport(this, scheduler, network, events);
        Clock clock = new ProcessClock(scheduler, random.nextLong(1_000_000 * Timestamps.SECOND));
        Environment environment = new Environment(
                clock,
                scheduler,
                transport,
                disk.mount(scheduler, this::crash),
                new MachineMemory(),
                new MachineRegisters(),
                random.split(),
                capacities,
                timeouts);
        run = new Run(environment, scheduler, transport);
        network.retransmitStalledFrames();
        main.accept(environment);
    }

    /** Like {@link #crash}, but any suffix of the changes of the last 100 ms is lost, back to the last sync, rename or truncation. */
    public void kill() {
        if (run != null) {
            crash();
            disk.loseQueuedWrites();
        }
    }

    /** Ends the process. Its connections are reset, and all its unsynced writes stay in the page cache. */
    public void crash() {
        if (run != null) {
            run.scheduler().stop();
            run.transport().closeConnections();
            run = null;
        }
    }

    /** Stops the machine. Its connections go silent, and its unsynced writes and renames are kept, lost or torn. */
    public void powerOff() {
        if (run != null) {
            run.scheduler().stop();
            run = null;
        }
        poweredOn = false;
        bootMemoryValue = null;
        bootRegisterValues.clear();
        disk.losePower();
    }

    /** Starts no background task and reads no background frame for {@code durationNanos}, like a saturated event loop. */
    public void delayBackground(long durationNanos) {
        requireRun().scheduler().delayBackground(durationNanos);
    }

    /** Multiplies the time that offloaded background work takes, also after a restart, like a machine without idle cores. */
    public void setWorkerSlowdown(int factor) {
        workerSlowdown = factor;
        if (run != null) {
            run.scheduler().setWorkerSlowdown(factor);
        }
    }

    void setCompilationClock(LongSupplier clock) {
        compilationClock = clock;
    }

    /** Makes every step of this run take a random time of up to {@code nanos} on a worker. 0 restores the normal speed. */
    public void setMaxStepNanos(long nanos) {
        setStepNanos(0, nanos);
    }

    /** As {@link #setMaxStepNanos}, with a lower bound. */
    public void setStepNanos(long minNanos, long maxNanos) {
        if (run != null) {
            run.scheduler().setStepNanos(minNanos, maxNanos);
        }
    }

    public boolean isBackgroundDelayed() {
        return workerSlowdown > 1 || (run != null && run.scheduler().getBackgroundDelayNanos() > 0);
    }

    /** Freezes the process, as SIGSTOP does. The kernel still accepts connections and frames. */
    public void pause() {
        requireRun().scheduler().pause();
    }

    public void resume() {
        if (isPaused()) {
            requireRun().scheduler().resume();
        }
    }

    /** Replaces the disk with an empty one. A running process crashes first. */
    public void eraseDisk() {
        crash();
        disk = new SimulatedDisk(events, random.split());
    }

    /** Replaces the disk with an earlier {@link SimulatedDisk#copy}. A running process crashes first. */
    public void restoreDisk(SimulatedDisk backup) {
        crash();
        disk = backup.copy();
    }

    public void stepWallClock(long deltaNanos) {
        wallClockOffset += deltaNanos;
    }

    boolean isPoweredOn() {
        return poweredOn;
    }

    @Nullable
    SimulatedTransport findTransport() {
        return run == null ? null : run.transport();
    }

    private Run requireRun() {
        return Objects.requireNonNull(run, () -> "process '" + name + "' is not running");
    }

    private final class MachineMemory implements BootMemory {
        @Override
        public byte @Nullable [] read() {
            return bootMemoryValue;
        }

        @Override
        public void write(byte[] value) {
            bootMemoryValue = value;
        }
    }

    private final class MachineRegisters implements BootRegisters {
        @Override
        public byte @Nullable [] readValue(String registerName) {
            return bootRegisterValues.get(registerName);
        }

        @Override
        public void writeValue(String registerName, byte[] value) {
            bootRegisterValues.put(registerName, value);
        }

        @Override
        public void deleteValue(String registerName) {
            bootRegisterValues.remove(registerName);
        }
    }

    private final class ProcessClock implements Clock {
        private final SimulatedScheduler scheduler;
        private final long monotonicOrigin;

        ProcessClock(SimulatedScheduler scheduler, long monotonicOrigin) {
            this.scheduler = scheduler;
            this.monotonicOrigin = monotonicOrigin;
        }

        @Override
        public long monotonicNanos() {
            return monotonicOrigin + events.getTime() + scheduler.getClockLeadNanos();
        }

        @Override
        public long wallNanos() {
            return SimulatedWorld.WALL_CLOCK_ORIGIN
                    + events.getTime()
                    + scheduler.getClockLeadNanos()
                    + wallClockOffset;
        }
    }
}
