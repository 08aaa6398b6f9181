package org.australis.core.io;

import java.util.random.RandomGenerator;

/** Everything that one node or client can do to the outside world. */
public record Environment(
        Clock clock,
        Scheduler scheduler,
        Transport transport,
        Storage storage,
        BootMemory bootMemory,
        BootRegisters bootRegisters,
        RandomGenerator random,
        Capacities capacities,
        Timeouts timeouts,
        HeapBudget heap) {
    /** Creates the environment of a process that has just started, and so has an empty heap budget. */
    public Environment(
            Clock clock,
            Scheduler scheduler,
            Transport transport,
            Storage storage,
            BootMemory bootMemory,
            BootRegisters bootRegisters,
            RandomGenerator random,
            Capacities capacities,
            Timeouts timeouts) {
        this(
                clock,
                scheduler,
                transport,
                storage,
                bootMemory,
                bootRegisters,
                random,
                capacities,
                timeouts,
                new HeapBudget(capacities.heapBytes()));
    }
}
