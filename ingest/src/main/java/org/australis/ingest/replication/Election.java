package org.australis.ingest.replication;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.core.io.Futures;
import org.australis.protocol.source.Term;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether a copy that has no primary takes over. Within an epoch this needs no catalog. */
final class Election {
    private static final Logger LOG = LoggerFactory.getLogger(Election.class);
    private static final int HOME_WITNESS_COUNT = 4;

    private final Replica replica;
    private final SetChanger setChanger;
    private final String self;
    private final PeerGroup peers;
    private final RecoveryDelay recoveryDelay;
    /** Identifies the attempt in progress, so that the responses of a cancelled one are ignored. */
    private long attemptNumber;

    private boolean running;
    private long nextAttemptNanos;
    /** Doubles while a connected member answers too late, since no retry with the same timeout would succeed. */
    private long probeTimeoutNanos;

    Election(Replica replica, PeerGroup peers, SetChanger setChanger) {
        this.peers = peers;
        recoveryDelay = new RecoveryDelay(replica.timeouts);
        probeTimeoutNanos = replica.timeouts.getProbeNanos();
        this.replica = replica;
        this.setChanger = setChanger;
        self = replica.endpoint.name();
    }

    /** Abandons the attempt in progress, and starts none for {@code delayNanos}. */
    void postpone(long delayNanos) {
        attemptNumber++;
        running = false;
        nextAttemptNanos = replica.endpoint.monotonicNanos() + delayNanos;
    }

    void recordPrimaryContact() {
        postpone(replica.timeouts.getRetryNanos());
        recoveryDelay.reset();
        probeTimeoutNanos = replica.timeouts.getProbeNanos();
    }

    /** Starts an attempt if one is due. */
    void poll() {
        if (running || replica.isDiskStalled() || replica.endpoint.monotonicNanos() < nextAttemptNanos) {
            return;
        }
        List<String> nodes = new ArrayList<>(replica.getEntry().listHolders());
        if (!replica.isInHomeRegion(self)) {
            // Their answers distinguish lost members from a region that is cut off.
            replica.endpoint.config().listNodeNames(replica.getEntry().id().region()).stream()
                    .limit(HOME_WITNESS_COUNT)
                    .forEach(nodes::add);
        }
        probeNodes(nodes, Term.NONE, this::evaluateStatuses);
    }

    private void probeNodes(Collection<String> nodes, Term promise, Consumer<Map<String, Probes.Status>> callback) {
        running = true;
        long number = attemptNumber;
        List<String> others = nodes.stream().filter(node -> !node.equals(self)).toList();
        Futures.addCallbacks(
                replica.probeNodes(others, promise, probeTimeoutNanos),
                statuses -> {
                    if (number == attemptNumber) {
                        postpone(
                                replica.isMember()
                                        ? replica.timeouts.getRetryNanos()
                                        : replica.timeouts.base().sessionTimeoutNanos());
                        statuses.put(self, replica.createStatus(false));
                        boolean isAnswerLate = others.stream()
                                .anyMatch(node -> !statuses.containsKey(node) && peers.isConnected(node));
                        long maxTimeoutNanos = replica.timeouts.getRepairNanos();
                        // A late member may be the primary. A late promise counts as a refusal, which is safe.
                        boolean isRetried =
                                isAnswerLate && promise.equals(Term.NONE) && probeTimeoutNanos < maxTimeoutNanos;
                        if (isAnswerLate) {
                            probeTimeoutNanos = Math.min(2 * probeTimeoutNanos, maxTimeoutNanos);
                        }
                        if (!isRetried) {
                            callback.accept(statuses);
                        }
                    }
                },
                error -> {
                    LOG.error(
                            "Cannot probe the holders of {}", replica.getEntry().id(), error);
                    postpone(replica.timeouts.getRetryNanos());
                });
    }

    private void evaluateStatuses(Map<String, Probes.Status> statuses) {
        long now = replica.endpoint.monotonicNanos();
        if (statuses.values().stream().anyMatch(Probes.Status::hasPrimary)) {
            return;
        }
        boolean reachesHome = statuses.keySet().stream().anyMatch(replica::isInHomeRegion);
        if (!reachesHome && !replica.hasDemand()) {
            recoveryDelay.recordSplit(now);
            return;
        }
        // A node that cannot sync can neither lead nor seal its copy.
        statuses.values().removeIf(Probes.Status::diskStalled);
        if (recoveryDelay.isDelayed(now) || !self.equals(findBestCandidate(statuses, reachesHome))) {
            return;
        }
        if (!replica.isMember()) {
            setChanger.proposeChange(List.of());
            return;
        }
        Term term = replica.createTermAfter(
                statuses.values().stream().map(Probes.Status::promisedTerm).reduce(Term.NONE, Term::max));
        replica.owner.promiseTerm(term);
        if (replica.isTrusted()
                && TakeoverRule.isLogComplete(replica.getEntry(), self, Map.of(self, replica.createStatus(false)))) {
            startTerm(term, statuses);
        } else {
            probeNodes(statuses.keySet(), term, sealedStatuses -> finishSealing(term, sealedStatuses));
        }
    }

    private void finishSealing(Term term, Map<String, Probes.Status> statuses) {
        if (statuses.values().stream().noneMatch(status -> status.promisedTerm().isAfter(term))
                && TakeoverRule.isLogComplete(replica.getEntry(), self, statuses)) {
            startTerm(term, statuses);
        }
    }

    private void startTerm(Term term, Map<String, Probes.Status> statuses) {
        if (TakeoverRule.hasCurrentWitnesses(
                replica.getEntry(), replica.store.getLogged().getOutline(), statuses)) {
            replica.markCurrent();
        } else {
            replica.markUnverified();
        }
        replica.owner.startTerm(term);
    }

    /** Prefers members to evicted holders, then free disk space, then the home region, then the longest log. */
    private @Nullable String findBestCandidate(Map<String, Probes.Status> statuses, boolean reachesHome) {
        PartitionEntry entry = replica.getEntry();
        Function<String, Probes.Status> getStatus = node -> Objects.requireNonNull(statuses.get(node));
        return entry.listHolders().stream()
                .filter(node -> TakeoverRule.isLogComplete(entry, node, statuses))
                .filter(node -> reachesHome || getStatus.apply(node).hasDemand())
                .min(Comparator.<String, Boolean>comparing(
                                node -> !entry.members().contains(node))
                        .thenComparing(node -> getStatus.apply(node).diskFull())
                        .thenComparing(node -> !replica.isInHomeRegion(node))
                        .thenComparing(node -> getStatus.apply(node).lastPosition(), Comparator.reverseOrder()))
                .orElse(null);
    }
}
