package org.australis.lab.wan;

import org.australis.core.time.Timestamps;

/** The initial conditions of every link. */
public enum WanProfile {
    /** No emulator: nodes connect directly, and the network cannot be split. */
    OFF,
    /** The emulator adds no delay, loss or limit until a command sets one. */
    IDEAL,
    /** The regions form a ring. Round trips grow with ring distance, with 10% jitter and 0.01% loss. */
    RING;

    private static final long LOCAL_ROUND_TRIP_MILLIS = 1;
    private static final long NEIGHBOR_ROUND_TRIP_MILLIS = 20;
    private static final long ROUND_TRIP_MILLIS_PER_HOP = 46;

    public LinkConditions createConditions(int firstRegionIndex, int secondRegionIndex, int regionCount) {
        if (this != RING) {
            return LinkConditions.IDEAL;
        }
        int difference = Math.abs(firstRegionIndex - secondRegionIndex);
        int distance = Math.min(difference, regionCount - difference);
        long roundTripMillis = distance == 0
                ? LOCAL_ROUND_TRIP_MILLIS
                : NEIGHBOR_ROUND_TRIP_MILLIS + (distance - 1) * ROUND_TRIP_MILLIS_PER_HOP;
        long roundTripNanos = roundTripMillis * Timestamps.MILLISECOND;
        return new LinkConditions(roundTripNanos, roundTripNanos / 10, 0.0001, LinkConditions.UNLIMITED);
    }
}
