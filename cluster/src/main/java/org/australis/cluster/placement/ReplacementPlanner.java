package org.australis.cluster.placement;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.australis.cluster.catalog.CatalogSnapshot;
import org.australis.cluster.catalog.Transaction;
import org.australis.cluster.metadata.QueryEntry;
import org.australis.cluster.metadata.ReplacementEntry;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.jspecify.annotations.Nullable;

/**
 * The next step in replacing the fragment replicas of one region's lost nodes. A replica is first added in the same
 * region, which keeps the delay budget valid. The old one is evicted only when the new one's durable checkpoint has caught up
 * with another replica's, so the last copy of a record is never given up.
 */
final class ReplacementPlanner {
    private final CatalogSnapshot snapshot;
    private final List<String> regionNodes;
    private final Set<String> unreachableNodes;
    private final Set<String> lostNodes;
    private final Transaction transaction = Transaction.create();
    private final Map<String, QueryEntry> changedQueries = new TreeMap<>();

    /** {@code lostNodes} are the {@code unreachableNodes} that have been so for long enough to be replaced. */
    ReplacementPlanner(
            CatalogSnapshot snapshot, List<String> regionNodes, Set<String> unreachableNodes, Set<String> lostNodes) {
        this.snapshot = snapshot;
        this.regionNodes = regionNodes;
        this.unreachableNodes = unreachableNodes;
        this.lostNodes = lostNodes;
    }

    /** Returns the replacements in progress in this region. */
    List<ReplacementEntry> listReplacements() {
        return snapshot.list(ReplacementEntry.KIND).stream()
                .filter(entry -> regionNodes.contains(entry.oldNode()))
                .toList();
    }

    /** Returns the fragment's replicas, or none if its query has been purged. */
    List<String> listReplicas(ReplacementEntry entry) {
        QueryEntry query = findQuery(entry.query());
        return query == null || query.id() != entry.queryId()
                ? List.of()
                : query.listReplicas(entry.stage(), entry.partition());
    }

    /** Adds a replica to each replicated fragment that has one on a lost node. */
    void startReplacements(NodeLoads loads) {
        for (QueryEntry query : snapshot.list(QueryEntry.KIND)) {
            for (int stage = query.findFirstHostedStage();
                    stage < query.stages().size();
                    stage++) {
                for (int partition = 0;
                        partition < query.plan().stages().get(stage).partitionCount();
                        partition++) {
                    startReplacement(query, stage, partition, loads);
                }
            }
        }
    }

    /** Finishes a replacement or abandons it, if it is time to, given the fragments' statuses now and one round ago. */
    void advanceReplacement(
            ReplacementEntry entry, List<FragmentStatus> statuses, List<FragmentStatus> previousStatuses) {
        List<String> replicas = new ArrayList<>(listReplicas(entry));
        if (!replicas.isEmpty()) {
            boolean abandoned = lostNodes.contains(entry.newNode()) || !unreachableNodes.contains(entry.oldNode());
            long start = snapshot.get(QueryEntry.KIND, entry.query()).computeInputStart();
            Predicate<String> isNewNode = entry.newNode()::equals;
            Predicate<String> isKept = abandoned ? isNewNode.negate() : isNewNode;
            long keptCheckpoint = findCheckpointTime(entry, statuses, isKept);
            long requiredCheckpoint = findCheckpointTime(entry, previousStatuses, isKept.negate());
            // A replica with no checkpoint may have an empty disk, so it proves nothing.
            if (keptCheckpoint <= start
                    || keptCheckpoint < requiredCheckpoint
                    || (!abandoned && requiredCheckpoint <= start)) {
                return;
            }
            replicas.remove(entry.newNode());
            if (!abandoned) {
                replicas.set(replicas.indexOf(entry.oldNode()), entry.newNode());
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

    private void startReplacement(QueryEntry query, int stage, int partition, NodeLoads loads) {
        List<String> replicas = new ArrayList<>(query.listReplicas(stage, partition));
        Optional<String> oldNode = replicas.stream().filter(lostNodes::contains).findFirst();
        List<String> candidates = regionNodes.stream()
                .filter(node -> !unreachableNodes.contains(node) && !replicas.contains(node))
                .toList();
        String name = ReplacementEntry.formatName(query.id(), stage, partition);
        if (oldNode.isEmpty()
                || replicas.size() < 2
                || candidates.isEmpty()
                || snapshot.getEntryVersion(ReplacementEntry.KIND, name) != 0) {
            return;
        }
        String newNode = new Candidates<>(candidates)
                .preferMatching(node -> query.stages().stream()
                        .flatMap(other -> other.replicasByPartition().stream())
                        .noneMatch(nodes -> nodes.contains(node)))
                .preferLowest(loads::getLoad)
                .getFirst();
        loads.addLoad(
                newNode,
                NodeLoads.estimateFragmentLoad(
                        query.plan(), query.plan().stages().get(stage)));
        ReplacementEntry entry =
                new ReplacementEntry(query.name(), query.id(), stage, partition, oldNode.get(), newNode);
        replicas.add(newNode);
        setReplicas(entry, replicas);
        transaction.put(ReplacementEntry.KIND, name, entry);
    }

    private static long findCheckpointTime(
            ReplacementEntry entry, List<FragmentStatus> statuses, Predicate<String> nodeFilter) {
        return statuses.stream()
                .filter(status -> status.queryId() == entry.queryId()
                        && status.stage() == entry.stage()
                        && status.partition() == entry.partition())
                .filter(status -> nodeFilter.test(status.node()))
                .mapToLong(FragmentStatus::checkpointTime)
                .max()
                .orElse(Timestamps.BEGINNING);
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
