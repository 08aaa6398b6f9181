package org.australis.node.admin;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.FailureEntry;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.admin.Blocker;
import org.australis.protocol.admin.Blocker.Cause;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.protocol.admin.ClusterStatus.NodeStatus;
import org.australis.protocol.admin.ClusterStatus.StreamStatus;
import org.australis.protocol.feed.MissingInput;

/** Infers why input is missing from the statuses of the nodes and streams that one node has collected. */
final class BlockerDiagnosis {
    private final CatalogSnapshot snapshot;
    private final List<NodeStatus> nodes;
    private final Map<Long, List<FragmentStatus>> fragmentsByQuery;
    private final Set<String> reachableRegions;
    private final StreamSummary activeStreams;
    private final List<StreamStatus> restoredPausedStreams;
    private final Map<PartitionId, Set<String>> unrepairedHolders;

    BlockerDiagnosis(
            CatalogSnapshot snapshot,
            List<NodeStatus> nodes,
            List<StreamStatus> streams,
            List<FragmentStatus> fragments,
            Map<PartitionId, Set<String>> unrepairedHolders) {
        this.unrepairedHolders = unrepairedHolders;
        fragmentsByQuery = fragments.stream().collect(Collectors.groupingBy(FragmentStatus::queryId));
        this.snapshot = snapshot;
        this.nodes = nodes;
        reachableRegions = nodes.stream()
                .filter(NodeStatus::reachable)
                .map(NodeStatus::region)
                .collect(Collectors.toSet());
        restoredPausedStreams = streams.stream()
                .filter(stream -> stream.state().equals("paused") && stream.restoreTime() != Timestamps.BEGINNING)
                .toList();
        activeStreams = new StreamSummary(streams.stream()
                .filter(stream -> stream.state().equals("active"))
                .toList());
    }

    /** {@code liveFrontier} is that of the query's output. */
    List<Blocker> listBlockers(QueryEntry query, List<MissingInput> missing, long liveFrontier) {
        FailureEntry failure = QueryFailures.read(snapshot, query).findQueryFailure();
        if (failure != null) {
            return List.of(new Blocker(
                    MissingInput.ofFragment(
                            MissingInput.Cause.ABSENT,
                            query.name(),
                            failure.stage(),
                            failure.partition(),
                            failure.stableFrontier()),
                    failure.cause() == FailureEntry.Cause.STATE_LOST ? Cause.RECOVERY : Cause.QUERY_FAILED,
                    failure.reason() + describeHeldInput(query)));
        }
        ClockDiagnosis clocks = new ClockDiagnosis(query, activeStreams, liveFrontier);
        List<Blocker> blockers = new ArrayList<>(clocks.listBlockers(missing));
        for (MissingInput input : missing) {
            Optional<Blocker> damageBlocker = diagnoseDamage(input);
            if (damageBlocker.isPresent()) {
                blockers.add(damageBlocker.get());
                continue;
            }
            Optional<Blocker> pauseBlocker = HoleDiagnosis.findPauseBlocker(input, restoredPausedStreams);
            pauseBlocker.ifPresent(blockers::add);
            if (clocks.explainsInput(input)) {
                continue;
            }
            List<Blocker> sourceBlockers = diagnoseSources(
                    input, Math.max(liveFrontier, Timestamps.add(input.since(), query.maxDelayNanos() / 2)), clocks);
            Optional<Blocker> producerBlocker = diagnoseNodes(input, listProducers(query, input));
            // A source fails over to another member, so a member that does not answer cannot explain its silence.
            boolean isCausedBySource = !sourceBlockers.isEmpty()
                    && producerBlocker
                            .filter(blocker -> blocker.cause() == Cause.DISK || blocker.cause() == Cause.OVERLOAD)
                            .isEmpty();
            if (isCausedBySource) {
                blockers.addAll(sourceBlockers);
            } else if (input.cause() != MissingInput.Cause.PAUSED && pauseBlocker.isEmpty()) {
                blockers.add(producerBlocker
                        .map(blocker -> addSyncDuration(blocker, query))
                        .or(() -> diagnoseSyncs(input, query))
                        .or(() -> diagnoseNodes(input, listReplicas(query, _ -> true)))
                        .or(() -> HoleDiagnosis.findBlocker(input, activeStreams.getHoledStreamsByPartition()))
                        .or(() -> diagnoseSuspendedOutput(input, query))
                        .orElseGet(() -> createDefaultBlocker(input)));
            }
        }
        return blockers;
    }

    private Blocker addSyncDuration(Blocker blocker, QueryEntry query) {
        return diagnoseSyncs(blocker.input(), query)
                .filter(_ -> blocker.cause() == Cause.DISK)
                .map(syncs -> new Blocker(blocker.input(), Cause.DISK, syncs.detail() + "; " + blocker.detail()))
                .orElse(blocker);
    }

    /** Groups the absent sites whose streams are behind {@code expectedFrontier} by the state of their sources. */
    private List<Blocker> diagnoseSources(MissingInput input, long expectedFrontier, ClockDiagnosis clocks) {
        if (input.cause() != MissingInput.Cause.ABSENT || !reachableRegions.contains(input.region())) {
            return List.of();
        }
        Map<Cause, Set<String>> sitesByCause = new EnumMap<>(Cause.class);
        SiteMatcher sites = new SiteMatcher(input);
        for (StreamStatus stream : activeStreams.listSlowestStreams(new PartitionId(input.table(), input.region()))) {
            if ((stream.liveFrontier() < expectedFrontier
                            || (!stream.sourceConnected() && stream.liveFrontier() != Timestamps.END))
                    && sites.namesStream(stream)
                    && !clocks.explainsStream(stream)) {
                sitesByCause
                        .computeIfAbsent(
                                stream.sourceConnected() ? Cause.PIPELINE_SILENT : Cause.SOURCE_DOWN,
                                _ -> new LinkedHashSet<>())
                        .add(SiteMatcher.getSite(stream));
            }
        }
        return sitesByCause.entrySet().stream()
                .map(group -> new Blocker(
                        new MissingInput(
                                input.cause(),
                                input.table(),
                                input.region(),
                                List.copyOf(group.getValue()),
                                "",
                                input.since()),
                        group.getKey(),
                        group.getKey() == Cause.SOURCE_DOWN
                                ? "no source is connected; the source or its uplink is down"
                                : "the source is connected, but its boundary is behind"))
                .toList();
    }

    private Optional<Blocker> diagnoseDamage(MissingInput input) {
        return Optional.ofNullable(unrepairedHolders.get(new PartitionId(input.table(), input.region())))
                .map(holders -> new Blocker(
                        input,
                        Cause.RECOVERY,
                        "the ingest log is damaged on " + String.join(", ", holders)
                                + ", and waits for an intact member. If none can return, accept the loss with ALTER TABLE "
                                + input.table() + " FORCE RECOVERY IN REGION '" + input.region() + "'"));
    }

    /** A sync that takes a quarter of {@code max_delay} is about as long as the scan waits for a commit. */
    private Optional<Blocker> diagnoseSyncs(MissingInput input, QueryEntry query) {
        return activeStreams.listSlowestStreams(new PartitionId(input.table(), input.region())).stream()
                .map(StreamStatus::syncNanos)
                .filter(syncNanos ->
                        input.cause() == MissingInput.Cause.UNCOMMITTED && syncNanos > query.maxDelayNanos() / 4)
                .findFirst()
                .map(syncNanos -> new Blocker(
                        input,
                        Cause.DISK,
                        "a sync takes " + syncNanos / Timestamps.MILLISECOND + " ms on an ingest member"));
    }

    /** A replica that names its own fragment as absent receives input, but withholds its output. */
    private Optional<Blocker> diagnoseSuspendedOutput(MissingInput input, QueryEntry query) {
        return fragmentsByQuery.getOrDefault(query.id(), List.of()).stream()
                .filter(fragment ->
                        MissingInput.ofFragment(input.cause(), query.name(), fragment.stage(), fragment.partition(), 0)
                                        .fragment()
                                        .equals(input.fragment())
                                && fragment.missing().stream()
                                        .anyMatch(entry -> entry.fragment().equals(input.fragment())))
                .filter(_ -> input.cause() == MissingInput.Cause.ABSENT)
                .findFirst()
                .map(_ -> new Blocker(
                        input, Cause.RECOVERY, "the fragment has no output until it has rebuilt its state"));
    }

    private Optional<Blocker> diagnoseNodes(MissingInput input, List<String> nodeNames) {
        List<NodeStatus> suspects =
                nodes.stream().filter(node -> nodeNames.contains(node.name())).toList();
        return findBlocker(input, suspects, NodeStatus::diskLow, Cause.DISK, "the disk is nearly full on ")
                .or(() -> findBlocker(
                        input,
                        suspects,
                        node -> !node.diskProblem().isEmpty(),
                        Cause.DISK,
                        "the disk cannot be written on "))
                .or(() -> findBlocker(
                        input,
                        suspects,
                        node -> !reachableRegions.contains(node.region()),
                        Cause.LINK,
                        "no node answers in the region of "))
                .or(() -> findBlocker(input, suspects, node -> !node.reachable(), Cause.NODE_DOWN, "no answer from "))
                .or(() -> findBlocker(
                        input, suspects, NodeStatus::overloaded, Cause.OVERLOAD, "live work is queued on "));
    }

    private static Optional<Blocker> findBlocker(
            MissingInput input,
            List<NodeStatus> suspects,
            Predicate<NodeStatus> isFaulty,
            Cause cause,
            String detailPrefix) {
        List<String> names =
                suspects.stream().filter(isFaulty).map(NodeStatus::name).toList();
        return names.isEmpty()
                ? Optional.empty()
                : Optional.of(new Blocker(input, cause, detailPrefix + String.join(", ", names)));
    }

    private static Blocker createDefaultBlocker(MissingInput input) {
        if (input.region().isEmpty() && input.fragment().isEmpty()) {
            return new Blocker(input, Cause.SOURCE_DOWN, "the table has no stream that the query reads");
        }
        return switch (input.cause()) {
            case BACKLOG -> new Blocker(input, Cause.RECOVERY, "the backlog is being transferred or processed");
            case UNCOMMITTED ->
                input.fragment().isEmpty()
                        ? new Blocker(input, Cause.RECOVERY, "the ingest members have not committed it yet")
                        : new Blocker(
                                input, Cause.DISK, "the replicas have not synced the end of their stable output yet");
            case ABSENT, PAUSED, SILENT ->
                new Blocker(input, Cause.LINK, "all nodes answer, but the input does not reach the query's replicas");
        };
    }

    private List<String> listProducers(QueryEntry query, MissingInput input) {
        if (!input.fragment().isEmpty()) {
            return listReplicas(query, input.fragment()::equals);
        }
        PartitionEntry partition =
                snapshot.find(PartitionEntry.KIND, new PartitionId(input.table(), input.region()).toString());
        return partition == null ? List.of() : partition.members();
    }

    private static List<String> listReplicas(QueryEntry query, Predicate<String> matchesFragmentName) {
        List<String> replicas = new ArrayList<>();
        for (int stage = 0; stage < query.stages().size(); stage++) {
            for (int partition = 0;
                    partition < query.stages().get(stage).replicasByPartition().size();
                    partition++) {
                if (matchesFragmentName.test(
                        MissingInput.ofFragment(MissingInput.Cause.ABSENT, query.name(), stage, partition, 0)
                                .fragment())) {
                    replicas.addAll(query.listReplicas(stage, partition));
                }
            }
        }
        return replicas;
    }

    private static String describeHeldInput(QueryEntry query) {
        return "; until the query is resumed, replaced or dropped, the retention of "
                + query.plan().scans().stream()
                        .map(QueryPlan.Scan::table)
                        .distinct()
                        .collect(Collectors.joining(", "))
                + " is suspended";
    }
}
