package org.australis.dataflow;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.australis.core.AustralisException;
import org.australis.core.io.Environment;
import org.australis.core.io.HeapBudget;
import org.australis.dataflow.step.LaneMemory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops the largest fragments when the state of all fragments together endangers the node. See journal/memory-quotas.md. */
final class MemoryGuard {
    private static final Logger LOG = LoggerFactory.getLogger(MemoryGuard.class);

    /** The programs, lanes, readers and files of a replica without state. */
    private static final long REPLICA_BYTES = 20 << 10;

    /** What the guard needs of a replica. */
    interface Replica {
        long estimateStateBytes();

        boolean isQueryRunning();

        void onFailure(RuntimeException error);

        /** Releases the replica, which its host then restarts from its checkpoint. */
        void close();
    }

    private record Candidate(Replica replica, boolean isQueryRunning, long stateBytes) {}

    private final Collection<? extends Replica> replicas;
    private final LaneMemory lanes;
    private final long maxQuotaBytes;
    private final long minQuotaBytes;

    /** A failure is permanent, and a node beyond its budget is only slow. So stable state yields only near the end of the heap. */
    private final long toleranceBytes;

    private final HeapBudget.Account replicaAccount;
    private final HeapBudget.Account stateAccount;
    private volatile boolean isStateScarce;

    /** {@code replicas} is the host's live collection. */
    MemoryGuard(Environment environment, Collection<? extends Replica> replicas, LaneMemory lanes) {
        this.replicas = replicas;
        this.lanes = lanes;
        maxQuotaBytes = environment.capacities().heapBytes() * 3 / 8;
        minQuotaBytes = environment.capacities().getFragmentQuotaBytes();
        toleranceBytes = environment.capacities().heapBytes() / 6;
        replicaAccount = environment.heap().openAccount(HeapBudget.Holder.REPLICAS);
        stateAccount = environment.heap().openAccount(HeapBudget.Holder.STABLE_STATE);
    }

    /** Enforces the quota of stable state, and then that of tentative state. */
    void enforceQuotas() {
        replicaAccount.setBytes(REPLICA_BYTES * replicas.size());
        stateAccount.setBytes(
                replicas.stream().mapToLong(Replica::estimateStateBytes).sum());
        long quotaBytes = Math.clamp(stateAccount.computeLimitBytes() + toleranceBytes, minQuotaBytes, maxQuotaBytes);
        isStateScarce = stateAccount.getBytes() > quotaBytes / 4 * 3;
        if (stateAccount.getBytes() > quotaBytes) {
            failLargestReplicas(quotaBytes);
        }
        lanes.enforceQuota();
    }

    /** Returns whether the stable state was near its quota at the last check. Any thread may call it. */
    boolean isStateScarce() {
        return isStateScarce;
    }

    private void failLargestReplicas(long quotaBytes) {
        // A failed query holds state only to recompute lost output, and must not make another one fail.
        List<Candidate> candidates = replicas.stream()
                .map(replica -> new Candidate(replica, replica.isQueryRunning(), replica.estimateStateBytes()))
                .filter(candidate -> candidate.stateBytes() > 0)
                .sorted(Comparator.comparing(Candidate::isQueryRunning)
                        .thenComparing(Candidate::stateBytes, Comparator.reverseOrder()))
                .toList();
        for (Candidate candidate : candidates) {
            if (stateAccount.getBytes() <= quotaBytes) {
                return;
            }
            try {
                candidate
                        .replica()
                        .onFailure(new AustralisException(
                                AustralisException.Code.LIMIT_EXCEEDED,
                                "its state of " + candidate.stateBytes()
                                        + " bytes is the largest on a node whose fragments hold "
                                        + stateAccount.getBytes()
                                        + " bytes, which exceeds the node's memory quota of " + quotaBytes + " bytes"));
            } catch (RuntimeException exception) {
                LOG.error("Cannot stop a replica with {} bytes of state", candidate.stateBytes(), exception);
                candidate.replica().close();
            }
            stateAccount.addBytes(-candidate.stateBytes());
        }
    }
}
