package org.australis.simulation.random;

import java.util.function.Supplier;
import org.australis.core.io.Scheduler;
import org.australis.testkit.SimulatedWorld;

/** Starts and repairs a fault in turn. */
final class FlappingFault {
    private final SimulatedWorld world;
    private final Supplier<Fault> faultStarter;
    private final long faultNanos;
    private final long repairedNanos;
    private Runnable repair = () -> {};
    private Scheduler.Timer timer = () -> {};

    FlappingFault(SimulatedWorld world, Supplier<Fault> faultStarter, long faultNanos, long repairedNanos) {
        this.world = world;
        this.faultStarter = faultStarter;
        this.faultNanos = faultNanos;
        this.repairedNanos = repairedNanos;
    }

    /** Starts the fault and returns its description. */
    String startCycle() {
        Fault fault = faultStarter.get();
        repair = fault.repair();
        timer = world.schedule(faultNanos, () -> {
            stopCycles();
            timer = world.schedule(repairedNanos, this::startCycle);
        });
        return fault.description();
    }

    void stopCycles() {
        timer.cancel();
        repair.run();
        repair = () -> {};
    }
}
