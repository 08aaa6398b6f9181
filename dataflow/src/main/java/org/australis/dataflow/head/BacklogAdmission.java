package org.australis.dataflow.head;

import java.util.LinkedHashMap;
import org.australis.core.io.Clock;
import org.australis.core.io.Environment;
import org.australis.dataflow.step.LaneMemory;

/**
 * Keeps the replays of a node from exhausting its memory together. They normally advance side by side, and so would all reach their
 * largest windows at once. While memory is scarce, only the one with the largest state continues.
 */
final class BacklogAdmission {
    private record Request(long stateBytes, long timeNanos) {}

    private final Clock clock;
    private final LaneMemory memory;
    private final long maxSharedBytes;

    /** Replays up to this size keep advancing together, since only then do they share their fetches. */
    private final long maxSmallStateBytes;

    private final long requestTimeoutNanos;
    /** Oldest first. */
    private final LinkedHashMap<Lane, Request> requestsByLane = new LinkedHashMap<>();

    BacklogAdmission(Environment environment, LaneMemory memory) {
        this.memory = memory;
        clock = environment.clock();
        maxSharedBytes = environment.capacities().heapBytes() * 3 / 16;
        maxSmallStateBytes = environment.capacities().heapBytes() / 32;
        requestTimeoutNanos = environment.timeouts().sessionTimeoutNanos();
    }

    /** Returns whether the lane of {@code state} may run a step over backlog now. */
    boolean tryAdmitStep(LaneState state) {
        long now = clock.monotonicNanos();
        while (!requestsByLane.isEmpty()
                && now - requestsByLane.firstEntry().getValue().timeNanos() > requestTimeoutNanos) {
            requestsByLane.pollFirstEntry();
        }
        recordProgress(state);
        return memory.countStableBytes() <= maxSharedBytes
                || requestsByLane.values().stream()
                        .allMatch(
                                request -> request.stateBytes() <= Math.max(maxSmallStateBytes, state.getStateBytes()));
    }

    /** Records the size of a lane's state after a step over backlog. */
    void recordProgress(LaneState state) {
        requestsByLane.putLast(state.getLane(), new Request(state.getStateBytes(), clock.monotonicNanos()));
    }
}
