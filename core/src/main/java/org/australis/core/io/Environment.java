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
        Timeouts timeouts) {}
