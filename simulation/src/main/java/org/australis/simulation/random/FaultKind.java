package org.australis.simulation.random;

/** The faults of a random simulation. */
public enum FaultKind {
    CRASH,
    POWER_LOSS,
    /** All nodes of one region lose power together. */
    REGION_POWER_LOSS,
    PAUSE,
    EMPTY_DISK,
    FULL_DISK,
    NODE_SPLIT,
    REGION_SPLIT,
    HALF_SPLIT,
    /** Every region is cut off from every other. */
    STORM,
    /** A source is cut off from every node. */
    UPLINK_SPLIT,
    /** Two regions are cut off from each other, but not from the rest. */
    PARTIAL_SPLIT,
    ONE_WAY_SPLIT,
    SLOW_PROCESS,
    WALL_CLOCK_STEP
}
