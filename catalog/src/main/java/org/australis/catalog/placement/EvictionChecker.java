package org.australis.catalog.placement;

import java.util.List;
import java.util.function.Predicate;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.NodeEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.catalog.metadata.VersionState;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.protocol.admin.NodeMethods;
import org.australis.protocol.feed.FeedState;

/**
 * Decides whether a replica can be evicted without losing output or state. The others may have empty or outdated disks, so
 * agreement among those that answer proves nothing about one that does not. See journal/bugs/N112-eviction-proof.md.
 *
 * @param newNode the replica that the fragment's replacement has added
 * @param isMove see {@link org.australis.catalog.metadata.ReplacementEntry#move}
 * @param statuses those of the fragment's replicas that answer
 * @param previousStatuses the same one round ago
 */
record EvictionChecker(
        CatalogSnapshot snapshot,
        PlacedFragment fragment,
        String newNode,
        boolean isMove,
        List<FragmentStatus> statuses,
        List<FragmentStatus> previousStatuses) {
    /** {@code isLost} is whether {@code node} has been unreachable for long enough to be replaced. */
    boolean canEvict(String node, boolean isLost) {
        if (NodeEntry.findState(snapshot, node) == NodeMethods.NodeState.REMOVED) {
            return true;
        }
        boolean isAbandoned = node.equals(newNode);
        Predicate<FragmentStatus> isKept = status -> status.node().equals(newNode) != isAbandoned;
        long start = fragment.query().computeInputStart(new QueryPlan.StageInput(false, fragment.stage()));
        if (statuses.stream().filter(isKept).anyMatch(FragmentStatus::hasUnresolvedDamage) && !retainsAllInput(start)) {
            return false;
        }
        long keptCheckpoint = findCheckpointTime(statuses, isKept);
        long requiredCheckpoint = Math.max(
                findCheckpointTime(previousStatuses, isKept.negate()),
                findCheckpointTime(
                        statuses, isKept.negate().and(status -> !hasStatus(previousStatuses, status.node()))));
        if (keptCheckpoint > start) {
            return keptCheckpoint >= requiredCheckpoint
                    && (isAbandoned || isLost || requiredCheckpoint > start)
                    && (hasStatus(previousStatuses, node)
                            || needsNoOtherCopy(node, start, keptCheckpoint)
                            || (isReadingAllInput(statuses, isKept) && isReadingAllInput(previousStatuses, isKept)));
        }
        // A fragment that has had no input writes no checkpoint, so its move or drain would never end.
        return (!fragment.listReplicas().stream().allMatch(replica -> NodeEntry.isActive(snapshot, replica))
                        || (isMove
                                && QueryFailures.read(snapshot, fragment.query())
                                        .entries()
                                        .isEmpty()))
                && statuses.stream().allMatch(status -> status.stableFrontier() <= start)
                && fragment.listReplicas().stream()
                        .allMatch(replica -> hasStatus(statuses, replica)
                                || (replica.equals(node) && needsNoOtherCopy(node, start, start)));
    }

    /** Returns whether a replica at {@code checkpointTime} has the complete output, or its remaining input is certainly retained. */
    private boolean needsNoOtherCopy(String evictedNode, long start, long checkpointTime) {
        QueryEntry query = fragment.query();
        QueryFailures failures = QueryFailures.read(snapshot, query);
        VersionState.Ended recordEnd = query.findRecordEnd();
        long outputEnd =
                recordEnd != null ? recordEnd.end() : Math.min(query.span().to(), failures.findFailedFrontier());
        return Math.max(checkpointTime, query.computeRecordStart()) >= outputEnd
                || retainsAllInput(start)
                // A peer that has lost nothing has held the input after its checkpoint all along.
                || statuses.stream()
                        .anyMatch(status -> status.frontierFinal()
                                && !status.node().equals(newNode)
                                && !status.node().equals(evictedNode)
                                && failures.findReplicaFailure(fragment.stage(), fragment.partition(), status.node())
                                        == null);
    }

    private boolean retainsAllInput(long start) {
        return fragment.query().holdsInput()
                && fragment.query().plan().scans().stream()
                        .allMatch(scan -> TrimLimitEntry.findLimit(snapshot, scan.table()) <= start);
    }

    private static boolean isReadingAllInput(List<FragmentStatus> candidates, Predicate<FragmentStatus> filter) {
        return candidates.stream()
                .filter(filter)
                .anyMatch(status ->
                        status.state() == FeedState.STABLE && status.failure().isEmpty());
    }

    private static boolean hasStatus(List<FragmentStatus> candidates, String node) {
        return candidates.stream().anyMatch(status -> status.node().equals(node));
    }

    private static long findCheckpointTime(List<FragmentStatus> candidates, Predicate<FragmentStatus> filter) {
        return candidates.stream()
                .filter(filter)
                .mapToLong(FragmentStatus::checkpointTime)
                .reduce(Timestamps.BEGINNING, Math::max);
    }
}
