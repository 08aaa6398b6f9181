package org.australis.dataflow;

import java.util.List;
import org.australis.catalog.metadata.FailureEntry;
import org.australis.dataflow.deployment.DeployedQuery;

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

    /** Whether this replica has joined running peers, and may not have reached their output yet. */
    private boolean isJoining;
    /** Input that was sent after this time is beyond all such output. */
    private long sinceNanos;

    /** {@code isFirstRun} is whether this node has certainly not run the replica before. */
    FrontierFinality(DeployedQuery query, FragmentId id, String nodeName, boolean isFirstRun, long nowNanos) {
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
        for (String node : replicas) {
            if (!currentReplicas.contains(node) && !hasReachedFailure(node, loggedFrontier)) {
                isFinal = false;
                sinceNanos = nowNanos;
            }
        }
        replicas = currentReplicas;
    }

    private boolean hasReachedFailure(String node, long loggedFrontier) {
        FailureEntry failure = query.getFailures().findReplicaFailure(id.stage(), id.partition(), node);
        return failure != null && failure.isFrontierFinal() && failure.stableFrontier() <= loggedFrontier;
    }
}
