package org.australis.cluster.fragment;

import java.util.List;
import org.australis.core.time.Timestamps;
import org.australis.protocol.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a replica copies a peer: when it has no checkpoint, or when it cannot compute what a peer may have,
 * because its input has been trimmed or its query dropped.
 */
final class ReplicaRecovery {
    private static final long RETRY_NANOS = 500 * Timestamps.MILLISECOND;

    private static final long DROPPED_RETRY_NANOS = 10 * Timestamps.SECOND;

    private final Endpoint endpoint;
    private final DeployedQuery query;
    private final FragmentId id;
    private final long generation;
    /** How many more peers must say that they are not ahead before an empty replica stops asking. */
    private int remainingPeerCount;

    private int attemptCount;
    private long nextAttemptNanos;
    private @Nullable ReplicaDownload download;

    /** Creates the recovery of a replica whose store is at {@code generation}. */
    ReplicaRecovery(Endpoint endpoint, DeployedQuery query, FragmentId id, long generation, boolean hasCheckpoint) {
        this.endpoint = endpoint;
        this.query = query;
        this.id = id;
        this.generation = generation;
        remainingPeerCount = hasCheckpoint ? 0 : listPeers().size();
    }

    /** Advances the recovery. Returns true once a newer generation is on disk, from which the replica must restart. */
    boolean poll(long cursor, boolean isInputTrimmed) {
        if (download != null) {
            ReplicaDownload.State state = download.pollState();
            if (state == ReplicaDownload.State.PEER_NOT_AHEAD || state == ReplicaDownload.State.FAILED) {
                remainingPeerCount -= state == ReplicaDownload.State.PEER_NOT_AHEAD ? 1 : 0;
                download = null;
                nextAttemptNanos = endpoint.monotonicNanos()
                        + (remainingPeerCount <= 0 && query.getEntry().dropped() ? DROPPED_RETRY_NANOS : RETRY_NANOS);
            }
            return state == ReplicaDownload.State.SAVED;
        }
        if ((remainingPeerCount > 0 || isInputTrimmed || query.getEntry().dropped())
                && endpoint.monotonicNanos() >= nextAttemptNanos) {
            List<String> peers = listPeers();
            if (!peers.isEmpty()) {
                download = new ReplicaDownload(
                        endpoint, id, peers.get(attemptCount++ % peers.size()), cursor, generation + 1);
            }
        }
        return false;
    }

    void close() {
        if (download != null) {
            download.abort();
        }
    }

    List<String> listPeers() {
        return query.getReplicas(id.stage(), id.partition()).stream()
                .filter(node -> !node.equals(endpoint.name()))
                .toList();
    }
}
