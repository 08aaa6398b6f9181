package org.australis.cluster.fragment;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;

/** Stops the largest fragment when the state of all fragments together endangers the node. See journal/memory-quotas.md. */
final class MemoryGuard {
    static final long PERIOD_NANOS = 200 * Timestamps.MILLISECOND;

    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    /** A checkpoint must fit in one message, and encoding it or a step's output makes several copies. */
    static final long FRAGMENT_QUOTA_BYTES = Math.min(60L << 20, HEAP_BYTES / 8);

    private static final long NODE_QUOTA_BYTES = HEAP_BYTES * 3 / 8;

    private MemoryGuard() {}

    static void enforceNodeQuota(Collection<StageReplica> replicas) {
        long totalBytes =
                replicas.stream().mapToLong(StageReplica::estimateStateBytes).sum();
        if (totalBytes > NODE_QUOTA_BYTES) {
            StageReplica largest =
                    Collections.max(replicas, Comparator.comparingLong(StageReplica::estimateStateBytes));
            largest.onFailure(new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "its state of " + largest.estimateStateBytes()
                            + " bytes is the largest on a node whose fragments hold " + totalBytes
                            + " bytes, which exceeds the node's memory quota of " + NODE_QUOTA_BYTES + " bytes"));
            enforceNodeQuota(replicas);
        }
    }
}
