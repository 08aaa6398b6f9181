package org.australis.simulation.overload;

/** A temporary cause of overload. {@link TriggerRun} applies it. */
public enum Trigger {
    /** Every core runs at a quarter of its speed. */
    SLOW_CPU,
    /** Every node is frozen. */
    PAUSE,
    /** No node completes an fsync. */
    DISK_STALL,
    /** Every source holds its input back, and then sends all of it at once. */
    BURST,
    /** All nodes, which share four cores, are restricted to one. */
    AFFINITY,
    /** Rows cost four times as much in one region's scans and in the first partition of each stage. */
    HOT_KEY,
    /** One region is cut off. */
    SPLIT,
    /** A new cluster gets its full load at once, and runs slowly until its code has been compiled. */
    COLD_START,
    /** All nodes are killed, start again together, and run slowly until their code has been compiled. */
    RESTART
}
