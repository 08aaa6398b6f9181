package org.australis.dataflow;

import java.util.List;
import java.util.function.Consumer;
import org.australis.catalog.metadata.FailureEntry;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentId;
import org.jspecify.annotations.Nullable;

/**
 * Maintains the {@link DeliveredFrontier} of a replica. That of a last stage is durable. That of an earlier stage is only in memory,
 * so it is incomplete after a restart. An incomplete frontier becomes complete with the stable output of input that was sent later.
 */
final class FrontierFinality {
    private final DeployedQuery query;
    private final FragmentId id;
    private final String nodeName;
    private final Consumer<DeliveredFrontier> changeListener;
    private final long recoveredTime;
    private DeliveredFrontier delivered;
    /** Whether this replica has joined running peers, and may not have reached their output yet. */
    private boolean isJoining;
    /** Input that was sent after this time is beyond all output that {@link #delivered} may not cover. */
    private long sinceNanos;

    /** {@code recovered} is the result of {@link FrontierCommitter#recordStart}. {@code changeListener} also gets the initial value. */
    FrontierFinality(
            DeployedQuery query,
            FragmentId id,
            String nodeName,
            @Nullable DeliveredFrontier recovered,
            Consumer<DeliveredFrontier> changeListener,
            long nowNanos) {
        this.query = query;
        this.id = id;
        this.nodeName = nodeName;
        this.changeListener = changeListener;
        delivered = recovered != null
                ? recovered
                : new DeliveredFrontier(
                        Timestamps.BEGINNING,
                        query.isRunning()
                                && !query.getEntry().dropped()
                                && !query.getEntry().span().isRecomputed(),
                        query.getReplicas(id.stage(), id.partition()));
        recoveredTime = delivered.time();
        isJoining = query.isAddedReplica(id.stage(), id.partition(), nodeName);
        sinceNanos = nowNanos;
        changeListener.accept(delivered);
    }

    /** Returns the end of the stable output that is known to have been delivered. */
    DeliveredFrontier computeDeliveredEnd(long loggedFrontier) {
        return new DeliveredFrontier(
                Math.max(delivered.time(), loggedFrontier),
                delivered.isComplete() || isFinal(loggedFrontier),
                delivered.replicas());
    }

    /** Returns whether the output up to {@code loggedFrontier} includes all that this node and its evicted peers have delivered. */
    boolean isFinal(long loggedFrontier) {
        return (delivered.isComplete() && loggedFrontier >= delivered.time())
                || loggedFrontier >= query.getEntry().span().to();
    }

    /**
     * As {@link #isFinal}, but also covers what the peers had delivered before this replica was added. {@code stateFrontier} must have
     * reached the output of the earlier runs, since a replica that has lost only its checkpoint still has their logs.
     */
    boolean includesDeliveredOutput(long loggedFrontier, long stateFrontier) {
        return (isFinal(loggedFrontier) && !isJoining && stateFrontier >= recoveredTime)
                || loggedFrontier >= query.getEntry().span().to();
    }

    /** Must precede the delivery of stable output up to {@code frontier}, whose input was sent at {@code originNanos}. */
    void recordStableOutput(long frontier, long originNanos) {
        isJoining &= originNanos <= sinceNanos;
        updateFrontier(frontier, delivered.isComplete() || originNanos > sinceNanos, delivered.replicas());
    }

    void applyCatalog(long loggedFrontier, long nowNanos) {
        boolean isComplete = delivered.isComplete();
        FailureEntry ownFailure = findFinalFailure(nodeName);
        if (ownFailure != null
                && ownFailure.stableFrontier() <= loggedFrontier
                && query.getFailures().entries().stream()
                        .allMatch(
                                entry -> !entry.isOfFragment(id.stage(), id.partition()) || entry.isFrontierFinal())) {
            isComplete = true;
            isJoining = false;
        }
        List<String> currentReplicas = query.getReplicas(id.stage(), id.partition());
        long time = loggedFrontier;
        for (String node : delivered.replicas()) {
            if (currentReplicas.contains(node)) {
                continue;
            }
            FailureEntry failure = findFinalFailure(node);
            if (failure == null) {
                isComplete = false;
                sinceNanos = nowNanos;
            } else {
                time = Math.max(time, failure.stableFrontier());
            }
        }
        updateFrontier(time, isComplete, currentReplicas);
    }

    private void updateFrontier(long time, boolean isComplete, List<String> replicas) {
        DeliveredFrontier next = new DeliveredFrontier(Math.max(time, delivered.time()), isComplete, replicas);
        if (!next.equals(delivered)) {
            delivered = next;
            changeListener.accept(next);
        }
    }

    private @Nullable FailureEntry findFinalFailure(String node) {
        FailureEntry failure = query.getFailures().findReplicaFailure(id.stage(), id.partition(), node);
        return failure != null && failure.isFrontierFinal() ? failure : null;
    }
}
