package org.australis.dataflow;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.exchange.TransferTimeout;
import org.australis.dataflow.feed.Feed;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a replica copies a peer: when it has no checkpoint, when the peer has redone a backlog for both, or when it
 * cannot compute what a peer may have, because its input has been trimmed, it has failed, or its query has failed or been dropped.
 */
final class ReplicaRecovery {

    private final Endpoint endpoint;
    private final StateCopyQueue stateCopies;
    private final StateFileFetcher fileFetcher;
    private final DeployedQuery query;
    private final FragmentId id;
    private final TransferTimeout timeout;
    /** How many more peers must answer before an empty replica stops asking. */
    private int remainingPeerCount;

    /** The peers that have had no later state since the input was found to be trimmed. */
    private final Set<String> peersWithoutLaterState = new HashSet<>();

    private String downloadPeer = "";
    private int attemptCount;
    private long nextAttemptNanos;
    private @Nullable ReplicaDownload download;

    ReplicaRecovery(
            Endpoint endpoint,
            StateCopyQueue stateCopies,
            StateFileFetcher fileFetcher,
            DeployedQuery query,
            FragmentId id,
            boolean hasCheckpoint) {
        this.endpoint = endpoint;
        this.stateCopies = stateCopies;
        this.fileFetcher = fileFetcher;
        this.query = query;
        this.id = id;
        timeout = new TransferTimeout(endpoint);
        remainingPeerCount = hasCheckpoint ? 0 : listPeers().size();
        DownloadBuffer.deleteFile(endpoint.storage(), id);
    }

    /** Advances the recovery. {@code redoPeer} is the result of {@code StageRun.findCopySource}. */
    void poll(
            StageReplica replica, long cursor, boolean hasStopped, boolean isInputTrimmed, @Nullable String redoPeer) {
        long now = endpoint.monotonicNanos();
        boolean copiesPeriodically = hasStopped || query.getEntry().dropped() || !query.isRunning();
        if (!isInputTrimmed) {
            peersWithoutLaterState.clear();
        }
        if (download != null) {
            ReplicaDownload.State state = download.pollState();
            if (state != ReplicaDownload.State.RUNNING) {
                remainingPeerCount -= state == ReplicaDownload.State.DONE && remainingPeerCount > 0 ? 1 : 0;
                if (state == ReplicaDownload.State.DONE && isInputTrimmed && !download.hasCopiedState()) {
                    peersWithoutLaterState.add(downloadPeer);
                }
                download = null;
                nextAttemptNanos = now
                        + (remainingPeerCount == 0 && copiesPeriodically
                                ? CheckpointWriter.PERIOD_NANOS
                                : endpoint.timeouts().retryIntervalNanos());
            }
        } else if ((remainingPeerCount > 0 || isInputTrimmed || copiesPeriodically || redoPeer != null)
                && now >= nextAttemptNanos) {
            List<String> peers = redoPeer != null ? List.of(redoPeer) : listPeers();
            if (!peers.isEmpty()) {
                List<Long> outputEnds = replica.getOutput().getFeeds().stream()
                        .map(Feed::getStableFrontier)
                        .toList();
                downloadPeer = peers.get(attemptCount++ % peers.size());
                download = new ReplicaDownload(
                        endpoint,
                        stateCopies,
                        fileFetcher,
                        replica,
                        downloadPeer,
                        new ReplicaUpload.Request(id, cursor, redoPeer == null, outputEnds),
                        timeout);
            }
        }
    }

    boolean hasNoPeerWithLaterState() {
        return peersWithoutLaterState.containsAll(listPeers());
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
