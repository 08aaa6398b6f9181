package org.australis.dataflow;

import java.util.List;
import org.australis.catalog.metadata.FailureEntry;
import org.australis.core.io.BootRegisters;
import org.australis.dataflow.deployment.DeployedQuery;
import org.jspecify.annotations.Nullable;

/**
 * Whether a replica's output includes all stable output that was delivered without it being durable here: by an earlier run
 * on this node, by a peer that has since been evicted, or by the version that this one recomputes.
 */
final class FrontierFinality {
    private final DeployedQuery query;
    private final FragmentId id;
    private final String nodeName;
    private List<String> replicas;
    private boolean isFinal;

    /** Has a value while the end of all such output is known, even if this replica has not reached it. */
    private final DeliveryRegister register;

    /** Whether this replica has joined running peers, and may not have reached their output yet. */
    private boolean isJoining;
    /** Input that was sent after this time is beyond all such output. */
    private long sinceNanos;

    /** {@code isFirstRun} is whether this node has certainly not run the replica before. */
    FrontierFinality(
            DeployedQuery query,
            FragmentId id,
            String nodeName,
            BootRegisters registers,
            boolean isFirstRun,
            long recoveredFrontier,
            long nowNanos) {
        this.query = query;
        this.id = id;
        this.nodeName = nodeName;
        replicas = query.getReplicas(id.stage(), id.partition());
        isFinal = isFirstRun
                && query.isRunning()
                && !query.getEntry().dropped()
                && !query.getEntry().span().isRecomputed();
        isJoining = query.isAddedReplica(id.stage(), id.partition(), nodeName);
        sinceNanos = nowNanos;
        register = new DeliveryRegister(registers, id, query.getEntry());
        DeliveryRegister.Value stored = register.findValue();
        // Output beyond the register shows that the disk has been used without it, as on another machine.
        if (isFirstRun || stored == null || stored.frontier() < recoveredFrontier) {
            register.deleteValue();
        } else {
            // The first call of applyCatalog then finds the peers that were evicted meanwhile.
            replicas = stored.replicas();
        }
        recordDelivery(recoveredFrontier);
    }

    /** Returns the time beyond which no stable output was delivered, or null if it is unknown. */
    @Nullable
    Long findDeliveredEnd(long loggedFrontier) {
        if (isFinal(loggedFrontier)) {
            return loggedFrontier;
        }
        DeliveryRegister.Value stored = register.findValue();
        return stored == null ? null : Math.max(stored.frontier(), loggedFrontier);
    }

    /** Must precede the delivery of stable output up to {@code frontier}. */
    void recordDelivery(long frontier) {
        if (isFinal || register.findValue() != null) {
            register.advanceFrontier(frontier, replicas);
        }
    }

    boolean isFinal(long loggedFrontier) {
        return isFinal || loggedFrontier >= query.getEntry().span().to();
    }

    /** As {@link #isFinal}, but also covers what the peers had delivered before this replica was added. */
    boolean includesDeliveredOutput(long loggedFrontier) {
        return (isFinal && !isJoining)
                || loggedFrontier >= query.getEntry().span().to();
    }

    void recordStableOutput(long originNanos) {
        isJoining &= originNanos <= sinceNanos;
        isFinal |= originNanos > sinceNanos;
    }

    void applyCatalog(long loggedFrontier, long nowNanos) {
        if (hasReachedFailure(nodeName, loggedFrontier)
                && query.getFailures().entries().stream()
                        .allMatch(
                                entry -> !entry.isOfFragment(id.stage(), id.partition()) || entry.isFrontierFinal())) {
            isFinal = true;
            isJoining = false;
        }
        List<String> currentReplicas = query.getReplicas(id.stage(), id.partition());
        long deliveredEnd = loggedFrontier;
        for (String node : replicas) {
            if (!currentReplicas.contains(node) && !hasReachedFailure(node, loggedFrontier)) {
                isFinal = false;
                sinceNanos = nowNanos;
                FailureEntry failure = findFinalFailure(node);
                if (failure == null) {
                    register.deleteValue();
                } else {
                    deliveredEnd = Math.max(deliveredEnd, failure.stableFrontier());
                }
            }
        }
        replicas = currentReplicas;
        recordDelivery(deliveredEnd);
    }

    private boolean hasReachedFailure(String node, long loggedFrontier) {
        FailureEntry failure = findFinalFailure(node);
        return failure != null && failure.stableFrontier() <= loggedFrontier;
    }

    private @Nullable FailureEntry findFinalFailure(String node) {
        FailureEntry failure = query.getFailures().findReplicaFailure(id.stage(), id.partition(), node);
        return failure != null && failure.isFrontierFinal() ? failure : null;
    }
}
