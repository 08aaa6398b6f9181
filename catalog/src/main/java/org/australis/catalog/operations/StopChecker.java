package org.australis.catalog.operations;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.catalog.metadata.VersionState;
import org.australis.catalog.placement.PlacedFragment;
import org.australis.core.config.ClusterConfig;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.protocol.feed.FeedState;

/**
 * Decides whether some nodes are safe to stop. A replica is current if its later report has reached what any replica had
 * in the earlier one, so the check needs no clock and no tolerance in event time.
 */
record StopChecker(
        Set<String> stoppedNodes, Map<String, ReplicaReport> earlierReports, Map<String, ReplicaReport> laterReports) {
    /** Returns the nodes whose reports the check needs. */
    static Set<String> listAffectedNodes(ClusterConfig config, CatalogSnapshot snapshot, Set<String> stoppedNodes) {
        List<List<String>> groups = new ArrayList<>(List.of(config.catalogVoters()));
        snapshot.list(PartitionEntry.KIND).forEach(partition -> groups.add(partition.listHolders()));
        PlacedFragment.listFragments(snapshot).forEach(fragment -> groups.add(fragment.listReplicas()));
        Stream<String> producerNodes = PlacedFragment.listFragments(snapshot).stream()
                .filter(fragment -> !Collections.disjoint(fragment.listReplicas(), stoppedNodes))
                .flatMap(fragment -> fragment.listProducers().stream())
                .flatMap(producer -> producer.listReplicas().stream());
        return Stream.concat(
                        groups.stream()
                                .filter(group -> !Collections.disjoint(group, stoppedNodes))
                                .flatMap(List::stream),
                        producerNodes)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns what would be left without a current replica or a majority. */
    List<String> listReasons(ClusterConfig config, CatalogSnapshot snapshot) {
        List<String> reasons = new ArrayList<>();
        List<String> voters = config.catalogVoters();
        long votingCount = streamSurvivors(voters).filter(ReplicaReport::voting).count();
        if (isAffected(voters) && votingCount <= voters.size() / 2) {
            reasons.add(
                    "the catalog would have " + votingCount + " of " + voters.size() + " voters, which is no majority");
        }
        for (PartitionEntry partition : snapshot.list(PartitionEntry.KIND)) {
            if (isAffected(partition.listHolders()) && !keepsCurrentMembers(partition)) {
                reasons.add("ingest partition " + partition.id()
                        + " has no other member, or one that is not current; its members are " + partition.members());
            }
        }
        for (PlacedFragment fragment : PlacedFragment.listFragments(snapshot)) {
            if (isAffected(fragment.listReplicas()) && !keepsCurrentReplica(snapshot, fragment)) {
                reasons.add(fragment.formatName() + " has no other current replica among " + fragment.listReplicas());
            }
        }
        if (!reasons.isEmpty()) {
            laterReports.forEach((node, report) -> {
                if (!report.writable() && !stoppedNodes.contains(node)) {
                    reasons.add("node " + node + " cannot write, because its disk is full or its syncs hang");
                }
            });
        }
        return reasons;
    }

    /** A commit needs every member, so a partition tolerates one interruption at a time. */
    private boolean keepsCurrentMembers(PartitionEntry partition) {
        long survivorCount = partition.members().stream()
                .filter(node -> !stoppedNodes.contains(node))
                .count();
        long currentCount = streamSurvivors(partition.members())
                .flatMap(report -> report.currentPartitions().stream())
                .filter(entry -> entry.id().equals(partition.id()) && entry.epoch() == partition.epoch())
                .count();
        return currentCount > 0 && currentCount == survivorCount;
    }

    private boolean keepsCurrentReplica(CatalogSnapshot snapshot, PlacedFragment fragment) {
        List<FragmentStatus> earlierStatuses = listStatuses(
                fragment,
                fragment.listReplicas().stream().flatMap(node -> Stream.ofNullable(earlierReports.get(node))));
        boolean haveStoppedReplicasAnswered = fragment.listReplicas().stream()
                .filter(stoppedNodes::contains)
                .allMatch(node -> earlierStatuses.stream()
                        .anyMatch(status -> status.node().equals(node)));
        long trimLimit = fragment.query().plan().scans().stream()
                .mapToLong(scan -> TrimLimitEntry.findLimit(snapshot, scan.table()))
                .reduce(Timestamps.BEGINNING, Math::max);
        long inputStart = fragment.computeInputStart(
                table -> TrimLimitEntry.findLimit(snapshot, table),
                producer -> listStatuses(producer, streamSurvivors(producer.listReplicas())));
        return listStatuses(fragment, streamSurvivors(fragment.listReplicas())).stream()
                .filter(survivor -> haveStoppedReplicasAnswered
                        || (fragment.canReplaceSilentReplica(survivor, inputStart) && !lacksInput(survivor)))
                .anyMatch(survivor -> hasWholeOutput(fragment.query(), survivor)
                        || earlierStatuses.stream().allMatch(earlier -> hasReached(survivor, earlier, trimLimit)));
    }

    /** A replica whose syncs hang does not learn of its version's end, and so reports frontiers beyond it. */
    private static boolean hasWholeOutput(QueryEntry version, FragmentStatus survivor) {
        VersionState.Draining drain = version.findDrain();
        long end = Math.min(version.span().to(), drain != null && drain.isEndFinal() ? drain.end() : Timestamps.END);
        return !survivor.hasUnresolvedDamage() && end != Timestamps.END && survivor.checkpointTime() >= end;
    }

    private static boolean lacksInput(FragmentStatus status) {
        return status.failure().equals(FragmentStatus.TRIMMED_INPUT);
    }

    /** A state that was copied from a peer cannot be computed again from trimmed input, so it counts only once it is durable. */
    private static boolean hasReached(FragmentStatus survivor, FragmentStatus earlier, long trimLimit) {
        return !survivor.hasUnresolvedDamage()
                && (!lacksInput(survivor) || lacksInput(earlier))
                && survivor.checkpointTime() >= Math.min(earlier.checkpointTime(), trimLimit)
                && survivor.stableFrontier() >= earlier.stableFrontier()
                && (earlier.state() == FeedState.STALLED
                        || survivor.stableFrontier() == Timestamps.END
                        || (survivor.state() != FeedState.STALLED
                                && survivor.liveFrontier() >= earlier.liveFrontier()));
    }

    private static List<FragmentStatus> listStatuses(PlacedFragment fragment, Stream<ReplicaReport> reports) {
        return reports.flatMap(report -> report.fragments().stream())
                .filter(fragment::matchesStatus)
                .toList();
    }

    private Stream<ReplicaReport> streamSurvivors(List<String> nodes) {
        return nodes.stream()
                .filter(node -> !stoppedNodes.contains(node))
                .flatMap(node -> Stream.ofNullable(laterReports.get(node)))
                .filter(ReplicaReport::writable);
    }

    private boolean isAffected(List<String> nodes) {
        return !Collections.disjoint(nodes, stoppedNodes);
    }
}
