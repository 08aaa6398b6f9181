package org.australis.catalog.placement;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.DisplacementEntry;
import org.australis.catalog.metadata.FailureEntry;
import org.australis.catalog.metadata.NodeEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.catalog.metadata.ReplacementEntry;
import org.australis.catalog.metadata.VersionState;
import org.australis.catalog.metadata.VersionState.Draining.Phase;
import org.australis.core.config.ClusterConfig;
import org.australis.core.config.NodeRole;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.jspecify.annotations.Nullable;

/**
 * The next step in replacing the fragment replicas of lost nodes. A replica is first added. The old one is evicted only
 * when the new one's durable checkpoint has caught up with another replica's, so the last copy of a record is never given
 * up.
 */
final class ReplacementPlanner {
    /**
     * The nodes as one monitor sees them.
     *
     * @param watched the nodes whose replicas this monitor replaces
     * @param reachable the nodes that answer and can write
     * @param lost the nodes that have been unreachable for long enough to be replaced
     * @param unwritable the nodes that have been unable to write for as long. They may still have the only copy of a record.
     */
    record ProbeResult(Set<String> watched, List<String> reachable, Set<String> lost, Set<String> unwritable) {}

    private final ClusterConfig config;
    private final CatalogSnapshot snapshot;
    private final ProbeResult nodes;
    private final ReplacementSelector selector;
    private final Transaction transaction = Transaction.create();
    private final Map<String, QueryEntry> changedQueries = new TreeMap<>();

    ReplacementPlanner(ClusterConfig config, CatalogSnapshot snapshot, ProbeResult nodes) {
        this.config = config;
        this.snapshot = snapshot;
        this.nodes = nodes;
        selector = new ReplacementSelector(config, snapshot);
    }

    /** Returns the replacements in progress that the monitor of {@code watchedNodes} advances. */
    static List<ReplacementEntry> listReplacements(CatalogSnapshot snapshot, Set<String> watchedNodes) {
        return snapshot.list(ReplacementEntry.KIND).stream()
                .filter(entry -> watchedNodes.contains(entry.move() ? entry.newNode() : entry.oldNode()))
                .toList();
    }

    /** Returns the fragment's replicas, or none if it is no longer hosted. */
    List<String> listReplicas(ReplacementEntry entry) {
        QueryEntry query = findHostedQuery(entry.query(), entry.queryId(), entry.stage());
        return query == null ? List.of() : query.listReplicas(entry.stage(), entry.partition());
    }

    /** Adds a replica to each replicated fragment that has one on a lost node, and to each on a draining or unwritable node. */
    void startReplacements() {
        for (String node : Stream.concat(
                        Stream.concat(nodes.lost().stream(), nodes.unwritable().stream()),
                        snapshot.list(NodeEntry.KIND).stream().map(NodeEntry::name))
                .filter(nodes.watched()::contains)
                .toList()) {
            boolean isMove =
                    !NodeEntry.isActive(snapshot, node) || nodes.unwritable().contains(node);
            for (PlacedFragment fragment : PlacedFragment.listFragments(snapshot)) {
                startReplacement(
                        fragment.query(), fragment.stage(), fragment.partition(), node, nodes.reachable(), isMove);
            }
        }
    }

    /** Adds a replica to each fragment of which one replica has failed, while the query continues on the others. */
    void startFailureReplacements() {
        for (QueryEntry query : snapshot.list(QueryEntry.KIND)) {
            QueryFailures failures = QueryFailures.read(snapshot, query);
            for (FailureEntry failure : failures.listReplicaFailures()) {
                if (nodes.watched().contains(failure.node())
                        && !query.dropped()
                        && failures.findQueryFailure() == null) {
                    startReplacement(
                            Objects.requireNonNull(findQuery(query.name())),
                            failure.stage(),
                            failure.partition(),
                            failure.node(),
                            nodes.reachable(),
                            true);
                }
            }
        }
    }

    /** Begins to move back the replicas that left {@code region} while it was lost. */
    void startReturns(String region) {
        List<String> candidates = config.listNodeNames(region).stream()
                .filter(nodes.reachable()::contains)
                .toList();
        for (DisplacementEntry entry : snapshot.list(DisplacementEntry.KIND)) {
            QueryEntry query = findHostedQuery(entry.query(), entry.queryId(), entry.stage());
            if (query == null) {
                transaction.requireUnchanged(snapshot, DisplacementEntry.KIND, entry.toName());
                transaction.delete(DisplacementEntry.KIND, entry.toName());
            } else if (entry.homeRegion().equals(region)) {
                startReplacement(query, entry.stage(), entry.partition(), entry.node(), candidates, true);
            }
        }
    }

    /** Begins to move a replica, unless {@code newNode} runs a fragment of the same query. Returns whether it did. */
    boolean startMove(MeasuredLoad.Replica replica, String oldNode, String newNode) {
        QueryEntry query = findQuery(replica.query());
        return query != null
                && !query.dropped()
                && config.hasRole(newNode, NodeRole.QUERY)
                && query.stages().stream()
                        .flatMap(stage -> stage.replicasByPartition().stream())
                        .noneMatch(replicas -> replicas.contains(newNode))
                && startReplacement(query, replica.stage(), replica.partition(), oldNode, List.of(newNode), true);
    }

    /** Begins to move a replica of a query with one fragment, and makes the region of {@code newNode} its home. */
    void startPermanentMove(QueryEntry query, String oldNode, String newNode) {
        if (startReplacement(query, 0, 0, oldNode, List.of(newNode), true)) {
            DisplacementEntry home =
                    new DisplacementEntry(query.name(), query.id(), 0, 0, oldNode, config.findRegion(newNode));
            if (!home.homeRegion().equals(config.findRegion(oldNode))
                    || snapshot.find(DisplacementEntry.KIND, home.toName()) != null) {
                transaction.put(DisplacementEntry.KIND, home.toName(), home);
            }
        }
    }

    /** Finishes a replacement or abandons it, if it is time to, given the fragments' statuses now and one round ago. */
    void advanceReplacement(
            ReplacementEntry entry, List<FragmentStatus> statuses, List<FragmentStatus> previousStatuses) {
        List<String> replicas = new ArrayList<>(listReplicas(entry));
        if (!replicas.isEmpty()) {
            QueryEntry query = snapshot.get(QueryEntry.KIND, entry.query());
            boolean abandoned = nodes.lost().contains(entry.newNode())
                    || nodes.unwritable().contains(entry.newNode())
                    || (hasFailed(query, entry.stage(), entry.partition(), entry.newNode())
                            && hasRunningReplica(query, entry.stage(), entry.partition()))
                    || (!entry.move() && nodes.reachable().contains(entry.oldNode()));
            String evictedNode = abandoned ? entry.newNode() : entry.oldNode();
            PlacedFragment fragment = new PlacedFragment(query, entry.stage(), entry.partition());
            EvictionChecker checker = new EvictionChecker(
                    snapshot,
                    fragment,
                    entry.newNode(),
                    entry.move(),
                    statuses.stream().filter(fragment::matchesStatus).toList(),
                    previousStatuses.stream().filter(fragment::matchesStatus).toList());
            if (!checker.canEvict(evictedNode, nodes.lost().contains(evictedNode))) {
                return;
            }
            replicas.remove(entry.newNode());
            if (!abandoned) {
                replicas.set(replicas.indexOf(entry.oldNode()), entry.newNode());
                updateDisplacement(entry);
                recordUnknownFrontier(query, entry);
            }
            setReplicas(entry, replicas);
        }
        transaction.requireUnchanged(snapshot, ReplacementEntry.KIND, entry.toName());
        transaction.delete(ReplacementEntry.KIND, entry.toName());
    }

    /** Returns the changes, or null if there are none. */
    @Nullable
    Transaction createTransaction() {
        changedQueries.forEach((name, query) -> {
            transaction.requireUnchanged(snapshot, QueryEntry.KIND, name);
            transaction.put(QueryEntry.KIND, name, query);
        });
        return transaction.expectedVersions().isEmpty() ? null : transaction;
    }

    /** Returns false if {@code oldNode} is not a replica or is the only one and lost, or if the fragment has another replacement. */
    private boolean startReplacement(
            QueryEntry query, int stage, int partition, String oldNode, List<String> reachableNodes, boolean move) {
        List<String> replicas = new ArrayList<>(query.listReplicas(stage, partition));
        String name = ReplacementEntry.formatName(query.id(), stage, partition);
        if (!replicas.contains(oldNode)) {
            return false;
        }
        List<String> candidates = reachableNodes.stream()
                .filter(node -> NodeEntry.isActive(snapshot, node)
                        && !(hasFailed(query, stage, partition, node) && hasRunningReplica(query, stage, partition)))
                .toList();
        if ((replicas.size() < 2 && !move)
                || replicas.containsAll(candidates)
                || snapshot.getEntryVersion(ReplacementEntry.KIND, name) != 0
                || transaction.puts().containsKey(ReplacementEntry.KIND.toKey(name))) {
            return false;
        }
        String newNode = selector.selectNode(query, stage, partition, oldNode, candidates);
        ReplacementEntry entry =
                new ReplacementEntry(query.name(), query.id(), stage, partition, oldNode, newNode, move);
        replicas.add(newNode);
        setReplicas(entry, replicas);
        transaction.put(ReplacementEntry.KIND, name, entry);
        QueryFailures failures = QueryFailures.read(snapshot, query);
        if (failures.listRunningReplicas(stage, partition).isEmpty()) {
            // A replica without an entry would make the failed query count as running.
            FailureEntry failure = Objects.requireNonNull(failures.findReplicaFailure(stage, partition, oldNode));
            FailureEntry inherited = failure.withNode(newNode, failure.isFrontierFinal());
            transaction.requireUnchanged(snapshot, FailureEntry.KIND, failure.toName());
            transaction.put(FailureEntry.KIND, inherited.toName(), inherited);
        }
        return true;
    }

    private boolean hasRunningReplica(QueryEntry query, int stage, int partition) {
        return !nodes.lost().containsAll(QueryFailures.read(snapshot, query).listRunningReplicas(stage, partition));
    }

    private boolean hasFailed(QueryEntry query, int stage, int partition, String node) {
        return QueryFailures.read(snapshot, query).findReplicaFailure(stage, partition, node) != null;
    }

    /** The evicted replica may have delivered more than the others, which learn of the eviction too late if they have stopped. */
    private void recordUnknownFrontier(QueryEntry query, ReplacementEntry entry) {
        VersionState.Draining drain = query.findDrain();
        if (drain != null && !drain.isEndFinal()) {
            changedQueries.put(
                    query.name(),
                    Objects.requireNonNull(findQuery(query.name()))
                            .withState(drain.withPhase(Phase.FENCING, drain.end())));
        }
        FailureEntry failure = QueryFailures.read(snapshot, query)
                .findReplicaFailure(entry.stage(), entry.partition(), entry.newNode());
        if (failure != null && !hasFailed(query, entry.stage(), entry.partition(), entry.oldNode())) {
            FailureEntry evicted = failure.withNode(entry.oldNode(), false);
            transaction.put(FailureEntry.KIND, evicted.toName(), evicted);
        }
    }

    /** Passes the home region of the evicted replica on to the new one. */
    private void updateDisplacement(ReplacementEntry entry) {
        DisplacementEntry previous =
                snapshot.find(DisplacementEntry.KIND, DisplacementEntry.formatName(entry.toName(), entry.oldNode()));
        String homeRegion = config.findRegion(entry.oldNode());
        if (previous != null) {
            homeRegion = previous.homeRegion();
            transaction.delete(DisplacementEntry.KIND, previous.toName());
        }
        if (!homeRegion.isEmpty() && !config.findRegion(entry.newNode()).equals(homeRegion)) {
            DisplacementEntry next = new DisplacementEntry(
                    entry.query(), entry.queryId(), entry.stage(), entry.partition(), entry.newNode(), homeRegion);
            transaction.put(DisplacementEntry.KIND, next.toName(), next);
        }
    }

    private @Nullable QueryEntry findHostedQuery(String name, long queryId, int stage) {
        QueryEntry query = findQuery(name);
        return query != null && query.id() == queryId && stage >= query.findFirstHostedStage() ? query : null;
    }

    private @Nullable QueryEntry findQuery(String name) {
        return changedQueries.containsKey(name) ? changedQueries.get(name) : snapshot.find(QueryEntry.KIND, name);
    }

    private void setReplicas(ReplacementEntry entry, List<String> replicas) {
        changedQueries.put(
                entry.query(),
                Objects.requireNonNull(findQuery(entry.query()))
                        .replaceReplicas(entry.stage(), entry.partition(), replicas));
    }
}
