package org.australis.simulation.random;

import org.australis.testkit.SimulatedWorld;

/** One seed of a {@link Soak}. */
public interface SeededSimulation {
    SimulatedWorld getWorld();

    /** Runs the seed and returns what it recorded. It throws an {@link AssertionError} if a check fails. */
    Object run();
}
