package org.australis.simulation.random;

import java.util.EnumSet;
import java.util.List;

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
    QUERY_DROP,
    /** The node's event loop runs no background task and reads no backlog. */
    BUSY_LOOP,
    /** Background work takes 2 to 30 times as long on every node. */
    SLOW_WORKERS,
    HUNG_FSYNC,
    /** One fsync fails, which ends the process. It restarts at once, and loses power at the end of the fault. */
    FAILED_FSYNC,
    /** The node loses power, and bits flip in the synced data of some files. */
    DAMAGE_AFTER_POWER_LOSS,
    /** Bits flip in the synced data of a running node. */
    SILENT_DAMAGE,
    /** Different blocks are damaged in the two running replicas of a query's record. */
    DAMAGE_IN_TWO_REPLICAS,
    /** Like {@link #ROLLED_BACK_DISK}, and the machine reboots. */
    ROLLBACK_WITH_REBOOT,
    /** A changing minority of the catalog's voters is unavailable, while nodes change and read the catalog. */
    VOTER_CHURN,
    /** During a {@link #VOTER_CHURN}, a voter reboots with its disk as it was at the start. */
    VOTER_ROLLBACK,
    /** During a {@link #VOTER_CHURN}, a voter loses power, and bits flip in its catalog files. */
    VOTER_DAMAGE,
    /** A source stays connected and holds its input back. */
    SILENT_SOURCE,
    ALL_SOURCES_SILENT,
    /** One source is silent, others are in turn, and random nodes crash and restart every few seconds, in half of the cases with slow workers. */
    CRASHES_DURING_SILENCE,
    /** A source's clock is ahead, within {@code max_clock_skew}. */
    CLOCK_AHEAD,
    CLOCK_BEHIND,
    /** A source also sends a segment that is dated a day to five years ahead. */
    FUTURE_SEGMENT,
    /** The syncs of one node take 0.4 to 2 s at most. */
    SLOW_DISK,
    /** Some or all disks are just above the level at which they become low or full. */
    LOW_DISKS,
    /** A region is cut off, and the ingest members of its partitions there crash. */
    MEMBERS_LOST_IN_SPLIT;

    /** The default of the soak. Known failures are recorded by their seeds, which another list would change. */
    public static final List<FaultKind> ALL = List.copyOf(EnumSet.range(CRASH, FUTURE_SEGMENT));

    /** The faults of processes, links and whole disks, and the statements. */
    public static final List<FaultKind> BASIC = List.copyOf(EnumSet.range(CRASH, QUERY_DROP));

    /** Returns the relative frequency of the draw. A fault that aims at a narrow race needs more attempts. */
    int getWeight() {
        return this == CRASHES_DURING_SILENCE ? 3 : 1;
    }

    /** Returns whether the fault destroys synced data. */
    public boolean losesData() {
        return switch (this) {
            case EMPTY_DISK, ROLLED_BACK_DISK, CORRUPT_DISK, ROLLBACK_WITH_REBOOT, VOTER_ROLLBACK, VOTER_DAMAGE -> true;
            default -> leavesLatentDamage();
        };
    }

    /** Returns whether the damage may stay undetected for the rest of the run, so that no other copy may be destroyed. */
    public boolean leavesLatentDamage() {
        return this == DAMAGE_AFTER_POWER_LOSS || this == SILENT_DAMAGE || this == DAMAGE_IN_TWO_REPLICAS;
    }

    /** Returns whether the fault takes effect only after elections, checkpoints or a bound of the invariants. */
    public boolean isSlowActing() {
        return switch (this) {
            case HUNG_FSYNC,
                    SLOW_DISK,
                    LOW_DISKS,
                    CRASHES_DURING_SILENCE,
                    DAMAGE_IN_TWO_REPLICAS,
                    VOTER_CHURN,
                    VOTER_ROLLBACK,
                    VOTER_DAMAGE -> true;
            default -> false;
        };
    }
}
