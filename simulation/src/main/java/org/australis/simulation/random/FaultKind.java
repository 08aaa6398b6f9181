package org.australis.simulation.random;

/** The faults of a random simulation. */
public enum FaultKind {
    CRASH,
    POWER_LOSS,
    /** All nodes of one region lose power together. */
    REGION_POWER_LOSS,
    PAUSE,
    EMPTY_DISK,
    /** The node restarts at the end of the fault, with its disk as it was at the start. */
    ROLLED_BACK_DISK,
    /** The node crashes, and bits flip in some of its files. */
    CORRUPT_DISK,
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
    /** Two groups of regions are cut off from each other, and one region reaches both. */
    BRIDGED_SPLIT,
    /** A node is cut off from one region, which may be its own. */
    NODE_PARTIAL_SPLIT,
    /** A split begins and heals repeatedly. */
    FLAPPING,
    SLOW_PROCESS,
    WALL_CLOCK_STEP,
    /** A source loses power, and resends some acknowledged input after its restart. */
    SOURCE_RESTART,
    SITE_PAUSE,
    SITE_CLOSE,
    QUERY_CREATION,
    /** A query is created at the start of the fault and dropped at its end. */
    QUERY_DROP;

    /** Returns whether the fault destroys synced data. */
    boolean losesData() {
        return this == EMPTY_DISK || this == ROLLED_BACK_DISK || this == CORRUPT_DISK;
    }
}
