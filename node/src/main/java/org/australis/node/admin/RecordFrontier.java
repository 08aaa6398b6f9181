package org.australis.node.admin;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.DrainEntry;
import org.australis.catalog.metadata.FailureEntry;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.catalog.metadata.RecordEndEntry;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.StopReason;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.protocol.admin.ClusterStatus.StreamStatus;

/**
 * The end of the contiguous stable record of a query. It passes a permanent gap, which is an error for a reader.
 *
 * @param isKnown false if output after {@code time} may have been delivered, by a replica that has not answered or has lost it
 * @param failure the failure of the version at {@code time}, or empty
 */
record RecordFrontier(long time, boolean isKnown, String failure) {
    /**
     * {@code versions} is oldest first, and {@code fragments} may include those of other queries.
     *
     * @param reachableNodes the nodes that have answered, or none if {@code snapshot} may lack replicas or ingest members
     */
    static RecordFrontier computeFrontier(
            CatalogSnapshot snapshot,
            List<QueryEntry> versions,
            List<FragmentStatus> fragments,
            List<StreamStatus> streams,
            Set<String> reachableNodes) {
        for (QueryEntry version : versions) {
            // A replaced version of a running query is marked as dropped once its record is complete.
            if (version.dropped() && !versions.getLast().dropped()) {
                continue;
            }
            List<FragmentStatus> outputs = listOutputs(version, fragments);
            long start = version.computeRecordStart();
            long time =
                    outputs.stream().mapToLong(FragmentStatus::stableFrontier).reduce(start, Math::max);
            boolean precedesLaterOutput = isFinalEnd(snapshot, version, time)
                    && versions.subList(versions.indexOf(version) + 1, versions.size()).stream()
                            .anyMatch(later -> hasOutput(snapshot, later, fragments));
            if (time < version.span().to() && !precedesLaterOutput) {
                return new RecordFrontier(
                        time,
                        includesDeliveredOutput(snapshot, version, outputs, streams, time)
                                && !mayTrailSilentReplica(snapshot, version, outputs, reachableNodes),
                        describeFailure(snapshot, version));
            }
        }
        return new RecordFrontier(Timestamps.END, true, "");
    }

    private static String describeFailure(CatalogSnapshot snapshot, QueryEntry version) {
        FailureEntry failure = QueryFailures.read(snapshot, version).findQueryFailure();
        // A lost state is recomputed without a statement.
        if (failure != null && failure.cause() != FailureEntry.Cause.STATE_LOST) {
            return failure.reason();
        }
        return RecordEndEntry.hasFailedBeforeDrop(snapshot, version)
                        || RecordEndEntry.hasIncompleteDrain(snapshot, version)
                ? StopReason.createDrop(StopReason.Kind.DROPPED_AFTER_FAILURE, version.resolveQueryName())
                        .message()
                : "";
    }

    private static List<FragmentStatus> listOutputs(QueryEntry version, List<FragmentStatus> fragments) {
        return fragments.stream()
                .filter(fragment -> fragment.queryId() == version.id()
                        && fragment.stage() == version.stages().size() - 1)
                .toList();
    }

    /** Returns whether {@code version} is dropped, and its drain computes no output after {@code time}. */
    private static boolean isFinalEnd(CatalogSnapshot snapshot, QueryEntry version, long time) {
        DrainEntry drain = DrainEntry.find(snapshot, version);
        return version.dropped() && (drain == null || time >= drain.resolveMaxEnd());
    }

    private static boolean hasOutput(CatalogSnapshot snapshot, QueryEntry version, List<FragmentStatus> fragments) {
        long start = version.computeRecordStart();
        RecordEndEntry recordEnd = RecordEndEntry.find(snapshot, version);
        return (recordEnd != null && recordEnd.end() > start)
                || listOutputs(version, fragments).stream()
                        .anyMatch(output ->
                                Math.min(output.stableFrontier(), version.span().to()) > start);
    }

    /** Returns whether no stable output after {@code time} was delivered earlier. A restarted replica may have lost some, or its disk. */
    private static boolean includesDeliveredOutput(
            CatalogSnapshot snapshot,
            QueryEntry version,
            List<FragmentStatus> outputs,
            List<StreamStatus> streams,
            long time) {
        if (outputs.stream().anyMatch(FragmentStatus::frontierFinal)) {
            return true;
        }
        RecordEndEntry recordEnd = RecordEndEntry.find(snapshot, version);
        if (recordEnd != null) {
            return time >= recordEnd.end();
        }
        if (outputs.stream().allMatch(FragmentStatus::hasStopped)) {
            return time > version.computeRecordStart()
                    || outputs.size() >= version.listOutputNodes().size();
        }
        return hasReachedInput(snapshot, version, streams, time);
    }

    /**
     * Returns whether a replica on the other side of a split may read input that {@code outputs} cannot. Every member of an ingest
     * partition has all of its committed input.
     */
    private static boolean mayTrailSilentReplica(
            CatalogSnapshot snapshot, QueryEntry version, List<FragmentStatus> outputs, Set<String> reachableNodes) {
        if (outputs.stream().anyMatch(FragmentStatus::finished)
                || reachableNodes.containsAll(version.listOutputNodes())) {
            return false;
        }
        Set<String> tables =
                version.plan().scans().stream().map(QueryPlan.Scan::table).collect(Collectors.toSet());
        return reachableNodes.isEmpty()
                || snapshot.list(PartitionEntry.KIND).stream()
                        .filter(partition -> tables.contains(partition.id().table()))
                        .anyMatch(partition -> Collections.disjoint(partition.members(), reachableNodes));
    }

    /** Stable output never passes the committed frontier of a stream that it reads. */
    private static boolean hasReachedInput(
            CatalogSnapshot snapshot, QueryEntry version, List<StreamStatus> streams, long time) {
        Set<List<String>> reachedStreams = streams.stream()
                .filter(stream -> !stream.state().equals("unknown") && stream.committedFrontier() <= time)
                .map(stream -> List.of(stream.table(), stream.name()))
                .collect(Collectors.toSet());
        QueryStreams readStreams = QueryStreams.find(snapshot, version);
        return readStreams.awaitsFirstStream()
                || IntStream.range(0, version.scans().size())
                        .anyMatch(scan -> readStreams.scans().get(scan).streams().stream()
                                .anyMatch(stream -> reachedStreams.contains(
                                        List.of(version.plan().scans().get(scan).table(), stream.name()))));
    }
}
