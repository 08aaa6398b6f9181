package org.australis.ingest.replication;

import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.australis.core.io.Futures;
import org.australis.protocol.source.Term;

/**
 * Detects the return of the home region while the set has no member there. Until one is back, a split of that region
 * leaves its sources without a member. These probes write nothing, unlike those of a set change.
 */
final class HomeMonitor {
    private final Replica replica;
    private final Runnable returnListener;
    private Set<String> answeringNodes = Set.of();
    private long nextProbeNanos = Long.MIN_VALUE;

    /** {@code returnListener} runs when a home node answers that did not answer the previous probe. */
    HomeMonitor(Replica replica, Runnable returnListener) {
        this.replica = replica;
        this.returnListener = returnListener;
    }

    /** Probes the home nodes among the candidates for a set, if that is needed and due. */
    void poll(Supplier<List<String>> candidateSupplier) {
        long now = replica.endpoint.monotonicNanos();
        if (replica.getEntry().members().stream().anyMatch(replica::isInHomeRegion)) {
            answeringNodes = Set.of();
        } else if (now >= nextProbeNanos) {
            nextProbeNanos = now + replica.timeouts.getProbeNanos();
            List<String> nodes = candidateSupplier.get().stream()
                    .filter(replica::isInHomeRegion)
                    .toList();
            Futures.addCallbacks(
                    replica.probeNodes(nodes, Term.NONE), statuses -> recordAnswers(statuses.keySet()), _ -> {});
        }
    }

    /** Returns whether a home node answers while the set has no member there. */
    boolean hasReturned() {
        return !answeringNodes.isEmpty();
    }

    private void recordAnswers(Set<String> nodes) {
        if (!answeringNodes.containsAll(nodes)) {
            returnListener.run();
        }
        answeringNodes = nodes;
    }
}
