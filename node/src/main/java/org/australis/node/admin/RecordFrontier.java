package org.australis.node.admin;

import java.util.List;
import java.util.Set;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.FailureEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.catalog.metadata.VersionState;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.StopReason;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.protocol.feed.FeedState;

/**
 * The end of the contiguous stable record of a query. It passes a permanent gap, which is an error for a reader.
 *
 * @param isKnown false if output after {@code time} may have been delivered, by a replica that has not answered or has lost it
 * @param failure the failure of the version at {@code time}, or empty
 * @param liveNodes the replicas that are about to reach the confirmed frontiers, which would make {@code time} known
 */
record RecordFrontier(long time, boolean isKnown, String failure, List<String> liveNodes) {
    /**
     * {@code versions} is oldest first, and {@code fragments} may include those of other queries.
     *
     * @param reachableNodes the nodes that have answered, or none if {@code snapshot} may lack replicas or ingest members
     */
    static RecordFrontier computeFrontier(
            CatalogSnapshot snapshot,
            List<QueryEntry> versions,
            List<FragmentStatus> fragments,
            ConfirmedFrontiers confirmedFrontiers,
            Set<String> reachableNodes) {
        for (QueryEntry version : versions) {
            // A replaced version of a running query is marked as dropped once its record is complete.
            if (version.dropped() && !versions.getLast().dropped()) {
                long inputEnd = findRepairInputEnd(snapshot, version, confirmedFrontiers);
                if (inputEnd < version.span().to()) {
                    return new RecordFrontier(inputEnd, true, "", List.of());
                }
                continue;
            }
            List<FragmentStatus> outputs = listOutputs(version, fragments);
            long start = version.computeRecordStart();
            long time =
                    outputs.stream().mapToLong(FragmentStatus::stableFrontier).reduce(start, Math::max);
            boolean precedesLaterOutput = isFinalEnd(version, time)
                    && versions.subList(versions.indexOf(version) + 1, versions.size()).stream()
                            .anyMatch(later -> hasOutput(later, fragments));
            if (time < version.span().to() && !precedesLaterOutput) {
                return new RecordFrontier(
                        time,
                        outputs.stream().anyMatch(output -> output.finished() && output.frontierFinal())
                                || (includesDeliveredOutput(snapshot, version, outputs, confirmedFrontiers, time)
                                        && (reachableNodes.containsAll(version.listOutputNodes())
                                                || outputs.stream().anyMatch(FragmentStatus::finished)
                                                || (!reachableNodes.isEmpty()
                                                        && includesSilentOutput(
                                                                snapshot, version, confirmedFrontiers, time)))),
                        describeFailure(snapshot, version),
                        listLiveNodes(snapshot, version, outputs, confirmedFrontiers));
            }
        }
        return new RecordFrontier(Timestamps.END, true, "", List.of());
    }

    /** A version that loses its state before it has all input is marked as dropped too, and a repair then waits for that input. */
    private static long findRepairInputEnd(
            CatalogSnapshot snapshot, QueryEntry version, ConfirmedFrontiers confirmedFrontiers) {
        return version.listRepairs(snapshot).stream()
                .filter(repair -> !repair.dropped()
                        && repair.span().to() == version.span().to())
                .mapToLong(repair -> Math.max(
                        repair.span().from(),
                        confirmedFrontiers
                                .summarizeStreams(repair, QueryStreams.find(snapshot, repair))
                                .minFrontier()))
                .reduce(Timestamps.END, Math::min);
    }

    private static String describeFailure(CatalogSnapshot snapshot, QueryEntry version) {
        FailureEntry failure = QueryFailures.read(snapshot, version).findQueryFailure();
        // A lost state is recomputed without a statement.
        if (failure != null && failure.cause() != FailureEntry.Cause.STATE_LOST) {
            return failure.reason();
        }
        return version.hasFailedBeforeDrop() || version.hasIncompleteDrain()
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
    private static boolean isFinalEnd(QueryEntry version, long time) {
        VersionState.Draining drain = version.findDrain();
        return version.dropped() && (drain == null || time >= drain.maxEnd());
    }

    private static boolean hasOutput(QueryEntry version, List<FragmentStatus> fragments) {
        long start = version.computeRecordStart();
        VersionState.Ended recordEnd = version.findRecordEnd();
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
            ConfirmedFrontiers confirmedFrontiers,
            long time) {
        if (areAllFinal(version, outputs)) {
            return true;
        }
        VersionState.Ended recordEnd = version.findRecordEnd();
        if (recordEnd != null) {
            return time >= recordEnd.end();
        }
        // A drain that has not failed may still compute delivered output again.
        if (outputs.stream().allMatch(FragmentStatus::hasStopped)
                && (version.findDrain() == null
                        || !describeFailure(snapshot, version).isEmpty())) {
            return time > version.computeRecordStart()
                    || outputs.size() >= version.listOutputNodes().size();
        }
        return includesSilentOutput(snapshot, version, confirmedFrontiers, time);
    }

    /** A final frontier says nothing about the output that a present peer has delivered and lost. */
    private static boolean areAllFinal(QueryEntry version, List<FragmentStatus> outputs) {
        return outputs.stream()
                .filter(FragmentStatus::frontierFinal)
                .map(FragmentStatus::node)
                .toList()
                .containsAll(version.listOutputNodes());
    }

    /** Returns whether a replica that has not answered, and may run beyond a split, cannot have passed {@code outputs}. */
    private static boolean includesSilentOutput(
            CatalogSnapshot snapshot, QueryEntry version, ConfirmedFrontiers confirmedFrontiers, long time) {
        VersionState.Draining drain = version.findDrain();
        return time >= QueryFailures.read(snapshot, version).findRecordEnd()
                || (drain != null && drain.isEndFinal() && time >= drain.end())
                || hasReachedInput(snapshot, version, confirmedFrontiers, time);
    }

    private static List<String> listLiveNodes(
            CatalogSnapshot snapshot,
            QueryEntry version,
            List<FragmentStatus> outputs,
            ConfirmedFrontiers confirmedFrontiers) {
        return !areAllFinal(version, outputs)
                        && confirmedFrontiers
                                .summarizeStreams(version, QueryStreams.find(snapshot, version))
                                .isComplete()
                ? outputs.stream()
                        .filter(output -> output.state() == FeedState.STABLE)
                        .map(FragmentStatus::node)
                        .toList()
                : List.of();
    }

    /** Stable output never passes the committed frontier of a stream that it reads. */
    private static boolean hasReachedInput(
            CatalogSnapshot snapshot, QueryEntry version, ConfirmedFrontiers confirmedFrontiers, long time) {
        QueryStreams readStreams = QueryStreams.find(snapshot, version);
        return readStreams.awaitsFirstStream()
                || confirmedFrontiers.summarizeStreams(version, readStreams).minFrontier() <= time;
    }
}
