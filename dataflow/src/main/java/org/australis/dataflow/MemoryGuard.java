package org.australis.dataflow;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import org.australis.core.AustralisException;
import org.australis.core.io.Capacities;

/** Stops the largest fragment when the state of all fragments together endangers the node. See journal/memory-quotas.md. */
final class MemoryGuard {

    private MemoryGuard() {}

    static void enforceNodeQuota(Collection<StageReplica> replicas, Capacities capacities) {
        long quotaBytes = capacities.heapBytes() * 3 / 8;
        long totalBytes =
                replicas.stream().mapToLong(StageReplica::estimateStateBytes).sum();
        if (totalBytes > quotaBytes) {
            // A failed query holds state only to recompute lost output, and must not make another one fail.
            StageReplica largest = Collections.max(
                    replicas,
                    Comparator.comparing((StageReplica replica) ->
                                    !replica.isQueryRunning() && replica.estimateStateBytes() > 0)
                            .thenComparingLong(StageReplica::estimateStateBytes));
            largest.onFailure(new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "its state of " + largest.estimateStateBytes()
                            + " bytes is the largest on a node whose fragments hold " + totalBytes
                            + " bytes, which exceeds the node's memory quota of " + quotaBytes + " bytes"));
            enforceNodeQuota(replicas, capacities);
        }
    }
}
