package org.australis.cluster.fragment;

import java.util.random.RandomGenerator;
import org.australis.core.time.Timestamps;

/**
 * Makes a replica that was cut off from most of its input wait before it fetches its backlog. Its region's nodes must
 * first commit and recompute the little that the replicas on the other side lack, and those correct the subscribers.
 * There is no wait if the other regions were cut off too.
 */
final class IsolationDetector {
    private static final long MIN_ISOLATION_NANOS = 15 * Timestamps.SECOND;
    private static final long LIMITED_FETCH_NANOS = 30 * Timestamps.SECOND;
    private static final long MAX_DELAY_NANOS = 15 * Timestamps.SECOND;

    /** From 1 to 2, so that the replicas of a node do not fetch at once. */
    private final double delayFactor;

    private boolean wasIsolatedAlone;
    private long lastConnectedNanos;
    private long delayEndNanos;

    IsolationDetector(long now, RandomGenerator random) {
        lastConnectedNanos = now;
        delayFactor = random.nextDouble(1, 2);
    }

    /**
     * Returns whether fetches must wait.
     *
     * @param uncommittedCount the reachable channels whose own stable output is behind
     */
    boolean update(long now, int channelCount, int unreachableCount, int uncommittedCount) {
        if (unreachableCount < 2 || 3 * unreachableCount < 2 * channelCount) {
            lastConnectedNanos = now;
        } else if (now - lastConnectedNanos >= MIN_ISOLATION_NANOS) {
            wasIsolatedAlone = true;
            delayEndNanos = now + (long) (delayFactor * Math.min((now - lastConnectedNanos) / 4, MAX_DELAY_NANOS));
        }
        if (uncommittedCount > 1 && 2 * uncommittedCount >= channelCount) {
            delayEndNanos = now;
            wasIsolatedAlone = false;
        }
        return now < delayEndNanos;
    }

    /** Returns whether the replica should fetch from few channels at a time, so that backlog does not crowd out live input. */
    boolean limitsFetches(long now) {
        return wasIsolatedAlone && now - delayEndNanos < LIMITED_FETCH_NANOS;
    }
}
