package org.australis.simulation.lifecycle;

import java.util.List;

/** The faults of a seed. */
enum Profile {
    /** One copy of everything survives. */
    MIXED,
    /** Only {@link HistoryCopyFaults}. */
    HISTORY_COPY,
    /** Only {@link HistoryCopyFaults#runHandoverEpisode}. */
    HISTORY_HANDOVER,
    /** As {@link #MIXED}, and all replicas of the fragments are destroyed. A record may then get a gap, but no other row. */
    LOST_REPLICAS;

    static Profile selectProfile(long seed) {
        return Math.floorMod(seed, 32) == 12
                ? HISTORY_HANDOVER
                : List.of(HISTORY_COPY, MIXED, LOST_REPLICAS, MIXED).get(Math.floorMod(seed, 4));
    }
}
