package org.australis.server.backup;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.placement.PlacedFragment;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.ingest.RetainedCopy;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.server.backup.BackupMethods.CaptureRequest;
import org.australis.server.backup.BackupMethods.NodeReport;

/**
 * Selects one copy of each fragment and partition, and the order of their captures.
 *
 * <p>Stages are captured from the first to the last, so a producer still has the output that its consumer's checkpoint needs, or computes
 * it again. Partitions come last, so that they have the input of all captured output. They are not trimmed meanwhile.
 */
final class CapturePlanner {
    private final CatalogSnapshot catalog;
    private final Map<String, NodeReport> reportsByNode;
    private final long sessionId;
    private final CopyFaults faults;
    private final Map<FragmentId, Long> outputLimits = new HashMap<>();

    CapturePlanner(CatalogSnapshot catalog, Map<String, NodeReport> reportsByNode, long sessionId, CopyFaults faults) {
        this.faults = faults;
        this.catalog = catalog;
        this.reportsByNode = reportsByNode;
        this.sessionId = sessionId;
    }

    static FragmentId createFragmentId(PlacedFragment fragment) {
        return new FragmentId(fragment.query().id(), fragment.stage(), fragment.partition());
    }

    /** Returns the requests of each round, by node. Throws UNAVAILABLE if a fragment or a partition has no usable copy. */
    List<Map<String, CaptureRequest>> planRounds() {
        Map<Integer, Map<String, CaptureRequest>> roundsByStage = new TreeMap<>();
        for (PlacedFragment fragment : PlacedFragment.listFragments(catalog)) {
            getRequest(roundsByStage.computeIfAbsent(fragment.stage(), _ -> new TreeMap<>()), selectReplica(fragment))
                    .fragments()
                    .add(createFragmentId(fragment));
        }
        Map<String, CaptureRequest> lastRound = new TreeMap<>();
        for (PartitionEntry partition : catalog.list(PartitionEntry.KIND)) {
            getRequest(lastRound, selectMember(partition)).partitions().add(partition);
        }
        return Stream.concat(roundsByStage.values().stream(), Stream.of(lastRound))
                .toList();
    }

    /**
     * Returns the fragments whose selected replica may be unable to compute more output: its input or that of a producer is trimmed after the
     * checkpoint, or its version is released. The value is the latest time at which the version's output can end. Call it after {@link #planRounds}.
     */
    Map<FragmentId, Long> getOutputLimits() {
        return outputLimits;
    }

    /** Returns the time from which subscribers read each fragment of a last stage. Its log begins one lookback earlier. */
    Map<FragmentId, Long> computeRecordStarts() {
        return PlacedFragment.listFragments(catalog).stream()
                .filter(fragment ->
                        fragment.stage() == fragment.query().stages().size() - 1)
                .collect(Collectors.toMap(
                        CapturePlanner::createFragmentId,
                        fragment -> fragment.query().computeRecordStart()));
    }

    private CaptureRequest getRequest(Map<String, CaptureRequest> round, String node) {
        return round.computeIfAbsent(node, _ -> new CaptureRequest(sessionId, new ArrayList<>(), new ArrayList<>()));
    }

    private String selectMember(PartitionEntry partition) {
        return partition.members().stream()
                .filter(node ->
                        findReport(node).anyMatch(report -> report.partitions().contains(partition)))
                .min(faults.createNodeOrder(RetainedCopy.formatRestoredDirectory(partition.id())))
                .orElseThrow(() -> createMissingCopyError("ingest partition " + partition.id(), partition.members()));
    }

    /** The files of two replicas differ, so the first usable one keeps successive backups incremental. */
    private String selectReplica(PlacedFragment fragment) {
        List<FragmentStatus> statuses = listStatuses(fragment);
        long inputStart = fragment.computeInputStart(this::findRetainedFrom, this::listStatuses);
        boolean haveAllAnswered = statuses.size() == fragment.listReplicas().size();
        String directory = createFragmentId(fragment).toDirectory();
        boolean mayHaveIntactCopy =
                fragment.listReplicas().stream().anyMatch(node -> !faults.hasDamage(node, directory));
        // A gap may be permanent, so a silent replica is not awaited because of one.
        boolean mayHaveCopyWithoutGap =
                statuses.stream().anyMatch(status -> !faults.hasGapOrDamage(status.node(), directory));
        long durableEnd =
                statuses.stream().mapToLong(FragmentStatus::checkpointTime).reduce(Timestamps.BEGINNING, Math::max);
        FragmentStatus selected = statuses.stream()
                .filter(status -> haveAllAnswered || fragment.canReplaceSilentReplica(status, inputStart))
                .filter(status -> status.stableFrontier() >= durableEnd
                        && !status.hasUnresolvedDamage()
                        && !status.failure().equals(FragmentStatus.TRIMMED_INPUT))

                // Such a replica may also have copied a peer's state, and not have saved it yet.
                .filter(status -> status.checkpointTime() >= Math.min(durableEnd, inputStart))
                .filter(status -> !mayHaveIntactCopy || !faults.hasDamage(status.node(), directory))
                .filter(status -> !mayHaveCopyWithoutGap || !faults.hasGapOrDamage(status.node(), directory))
                .min(Comparator.comparing(FragmentStatus::node, faults.createNodeOrder(directory)))
                .orElseThrow(() -> createMissingCopyError(fragment.formatName(), fragment.listReplicas()));
        if (selected.checkpointTime() < inputStart
                || !fragment.query().holdsInput()
                || fragment.listProducers().stream()
                        .map(CapturePlanner::createFragmentId)
                        .anyMatch(outputLimits::containsKey)) {
            // The stored end of a dropped record may be that of replicas which had lost their output.
            outputLimits.put(createFragmentId(fragment), fragment.query().span().to());
        }
        return selected.node();
    }

    private long findRetainedFrom(String table) {
        return reportsByNode.values().stream()
                .mapToLong(report -> report.retainedFromByTable().getOrDefault(table, Timestamps.BEGINNING))
                .reduce(Timestamps.BEGINNING, Math::max);
    }

    private List<FragmentStatus> listStatuses(PlacedFragment fragment) {
        return fragment.listReplicas().stream()
                .flatMap(this::findReport)
                .flatMap(report -> report.fragments().stream())
                .filter(fragment::matchesStatus)
                .toList();
    }

    private Stream<NodeReport> findReport(String node) {
        return Stream.ofNullable(reportsByNode.get(node));
    }

    private static AustralisException createMissingCopyError(String subject, List<String> nodes) {
        return BackupMethods.createRetryError("no node that answers has a complete copy of " + subject
                + "; its nodes are " + String.join(", ", nodes));
    }
}
