package org.australis.simulation.overload;

/** A temporary cause of overload. */
public enum Trigger {
    /** Every core runs at a quarter of its speed. */
    SLOW_CPU,
    /** Every node is frozen. */
    PAUSE,
    /** No node completes an fsync. */
    DISK_STALL,
    /** Every source holds its input back, and then sends all of it at once. */
    BURST
}
