package org.australis.catalog.placement;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryEntry.StageAssignment;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.catalog.metadata.ReplicaChange;
import org.australis.catalog.metadata.ReplicaChange.Kind;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;

/**
 * Changes the nodes of a running query. All new replicas join at once. An old one leaves only with the proof that an eviction needs,
 * and after all replicas of the query have joined, so that some chain is current throughout.
 */
public final class Relocation {
    private Relocation() {}

    /** Returns {@code query} with the deadlines and replicas of {@code target}, followed by its other replicas. */
    public static QueryEntry startRelocation(QueryEntry query, QueryPlacer.Assignment target) {
        QueryEntry result = query.withScans(IntStream.range(0, query.scans().size())
                .mapToObj(scan -> new QueryEntry.ScanAssignment(
                        target.scans().get(scan).deadlineNanos(),
                        query.scans().get(scan).lastMembershipVersion()))
                .toList());
        for (int stage = 0; stage < query.stages().size(); stage++) {
            StageAssignment targetStage = target.stages().get(stage);
            List<List<String>> replicasByPartition = new ArrayList<>();
            List<ReplicaChange> changes = new ArrayList<>();
            for (List<String> targetNodes : targetStage.replicasByPartition()) {
                int partition = replicasByPartition.size();
                List<String> currentNodes = query.listReplicas(stage, partition);
                List<String> nodes = Stream.concat(targetNodes.stream(), currentNodes.stream())
                        .distinct()
                        .toList();
                replicasByPartition.add(nodes);
                for (String node : nodes) {
                    if (!currentNodes.contains(node)
                            || query.listChangingReplicas(stage, partition, Kind.JOINING)
                                    .contains(node)) {
                        changes.add(new ReplicaChange(partition, node, Kind.JOINING));
                    }
                    if (!targetNodes.contains(node)) {
                        changes.add(new ReplicaChange(partition, node, Kind.LEAVING));
                    }
                }
            }
            result = result.withStage(
                    stage,
                    query.stages()
                            .get(stage)
                            .withReplicas(replicasByPartition)
                            .withChanges(targetStage.deadlineNanos(), changes));
        }
        return result;
    }

    /** Returns the changes that can proceed. A version that has ended or failed keeps all replicas, since each may have delivered its last rows. */
    static List<ReplicaChange> listChanges(CatalogSnapshot snapshot, PlacedFragment fragment) {
        QueryEntry query = fragment.query();
        return query.stages().get(fragment.stage()).changes().stream()
                .filter(change -> change.partition() == fragment.partition()
                        && !query.dropped()
                        && query.span().to() == Timestamps.END
                        && QueryFailures.read(snapshot, query).findQueryFailure() == null)
                .toList();
    }

    /**
     * Returns whether a joining replica could replace an earlier one, or a remaining one could replace a leaving one.
     *
     * @param previousStatuses the statuses one round ago
     */
    static boolean canFinishChange(
            CatalogSnapshot snapshot,
            PlacedFragment fragment,
            ReplicaChange change,
            Set<String> lostNodes,
            List<FragmentStatus> statuses,
            List<FragmentStatus> previousStatuses) {
        QueryEntry query = fragment.query();
        List<String> runningNodes =
                QueryFailures.read(snapshot, query).listRunningReplicas(fragment.stage(), fragment.partition());
        BiPredicate<String, String> canReplace = (keptNode, oldNode) -> {
            Predicate<FragmentStatus> isOfPair = status -> fragment.matchesStatus(status)
                    && (status.node().equals(keptNode) || status.node().equals(oldNode));
            return runningNodes.contains(keptNode)
                    && new EvictionChecker(
                                    snapshot,
                                    fragment,
                                    List.of(keptNode, oldNode),
                                    keptNode,
                                    statuses.stream().filter(isOfPair).toList(),
                                    previousStatuses.stream().filter(isOfPair).toList())
                            .canEvict(oldNode, lostNodes.contains(oldNode));
        };
        List<String> similarNodes = query.listChangingReplicas(fragment.stage(), fragment.partition(), change.kind());
        Stream<String> peers = fragment.listReplicas().stream().filter(node -> !similarNodes.contains(node));
        return switch (change.kind()) {
            case JOINING ->
                similarNodes.containsAll(fragment.listReplicas())
                        || peers.anyMatch(peer -> canReplace.test(change.node(), peer));
            case LEAVING ->
                query.stages().stream().noneMatch(Relocation::awaitsJoiningReplica)
                        && peers.anyMatch(peer -> canReplace.test(peer, change.node()));
        };
    }

    static QueryEntry finishChange(QueryEntry query, int stage, ReplicaChange change) {
        StageAssignment assignment = query.stages().get(stage);
        return switch (change.kind()) {
            case JOINING ->
                query.withStage(
                        stage,
                        assignment.withChanges(
                                assignment.deadlineNanos(),
                                assignment.changes().stream()
                                        .filter(other -> !other.equals(change))
                                        .toList()));
            case LEAVING ->
                query.replaceReplicas(
                        stage,
                        change.partition(),
                        query.listReplicas(stage, change.partition()).stream()
                                .filter(node -> !node.equals(change.node()))
                                .toList());
        };
    }

    /** A later statement can make a replica leave before it has joined. */
    private static boolean awaitsJoiningReplica(StageAssignment stage) {
        return stage.changes().stream()
                .anyMatch(change ->
                        !stage.changes().contains(new ReplicaChange(change.partition(), change.node(), Kind.LEAVING)));
    }
}
