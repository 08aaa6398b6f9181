package org.australis.ingest.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Futures;
import org.australis.protocol.source.Term;

/**
 * Confirms the epoch after a reboot while the catalog has no leader. A later epoch that has an entry is known to each of
 * its members, so a copy that has learned the epoch of every node has missed none.
 */
final class EpochSurvey {

    private static final int MAX_CONCURRENT_PROBES = 8;

    private final Replica replica;
    private final long startNanos;
    /** The voters come first: if a split hides them, no connection to any other node is opened. */
    private final List<String> remainingNodes;

    private boolean probing;

    EpochSurvey(Replica replica) {
        this.replica = replica;
        // The catalog usually answers within this delay, and then no node is probed.
        startNanos =
                replica.endpoint.monotonicNanos() + replica.endpoint.timeouts().failureTimeoutNanos();
        ClusterConfig config = replica.endpoint.config();
        remainingNodes = new ArrayList<>(Stream.concat(
                        config.catalogVoters().stream(), config.nodes().stream().map(ClusterConfig.Node::name))
                .distinct()
                .filter(node -> !node.equals(replica.endpoint.name()))
                .toList());
    }

    /** Probes the next nodes, if the epoch is still unconfirmed. */
    void poll() {
        if (probing || replica.isEpochConfirmed() || replica.endpoint.monotonicNanos() < startNanos) {
            return;
        }
        probing = true;
        List<String> nodes =
                remainingNodes.stream().limit(MAX_CONCURRENT_PROBES).toList();
        Futures.addCallbacks(
                replica.probeNodes(nodes, Term.NONE),
                statuses -> {
                    probing = false;
                    if (statuses.keySet().containsAll(nodes)) {
                        remainingNodes.removeAll(nodes);
                    }
                    if (remainingNodes.isEmpty()) {
                        replica.markSurveyComplete();
                    }
                },
                _ -> probing = false);
    }
}
