package org.australis.lab.history;

/** The faults that a run draws from. Killed nodes are restarted at the end of the fault. */
public enum FaultKind {
    KILL,
    /** Kills a node and deletes its data. */
    ERASE,
    PAUSE,
    /** Cuts one region off in both directions. */
    SPLIT,
    /** Drops what one region sends, or what it receives. */
    ONE_WAY_SPLIT,
    /** Cuts the link between two regions, which both reach the others. */
    PARTIAL_SPLIT,
    /** Cuts one region off, and kills a node anywhere halfway through the split. */
    SPLIT_AND_KILL,
    KILL_REGION,
    /** Kills every node of a region and deletes their data. */
    ERASE_REGION,
    KILL_ALL
}
