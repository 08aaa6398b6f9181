package org.australis.node.admin;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.VersionState;
import org.australis.catalog.placement.NodeProbe;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.ingest.streams.PartitionCaller;

/**
 * A drop ends a replaced version where its input was complete, which leaves a gap before the output of a later version. Once that input
 * has arrived, this moves the end to the boundary. The replicas then repair the span, as they repair a damaged one.
 */
final class GapFiller {
    private final Scheduler scheduler;
    private final PartitionCaller caller;
    private final DraftCommitter committer;

    GapFiller(Scheduler scheduler, PartitionCaller caller, DraftCommitter committer) {
        this.committer = committer;
        this.scheduler = scheduler;
        this.caller = caller;
    }

    /** Returns whether {@code version} has ended before its boundary for lack of input, a later one has output, and no input of the gap has expired. */
    static boolean hasGap(CatalogSnapshot snapshot, QueryEntry version) {
        VersionState.Ended recordEnd = version.findRecordEnd();
        QueryEntry latest = snapshot.find(QueryEntry.KIND, version.resolveQueryName());
        return recordEnd != null
                && latest != null
                && !version.isRepair()
                && !recordEnd.endsAtFailure()
                && recordEnd.end() >= recordEnd.maxEnd()
                && recordEnd.maxEnd() < version.span().to()
                && latest.listVersions(snapshot).stream()
                        .anyMatch(later -> later.id() > version.id() && hasOutput(later))
                && RecordRecomputer.findEarliestTime(snapshot, version)
                        <= Math.max(recordEnd.end(), version.computeRecordStart());
    }

    /** Begins the repair if {@code version} has a gap whose input is complete, and returns whether it has. */
    CompletableFuture<Boolean> tryFillGap(CatalogSnapshot snapshot, QueryEntry version) {
        VersionState.Ended recordEnd = version.findRecordEnd();
        if (recordEnd == null || !hasGap(snapshot, version)) {
            return CompletableFuture.completedFuture(false);
        }
        long boundary = version.span().to();
        return scheduler
                .offload(() -> QueryStreams.find(snapshot, version))
                .thenCompose(streams ->
                        Futures.collectAll(IntStream.range(0, streams.scans().size())
                                .mapToObj(scan -> fetchInputFrontier(
                                        snapshot,
                                        version.plan().scans().get(scan).table(),
                                        recordEnd.streamCounts().get(scan),
                                        streams.scans().get(scan).streams()))
                                .toList()))
                .thenCompose(frontiers -> frontiers.stream().anyMatch(frontier -> frontier < boundary)
                        ? CompletableFuture.completedFuture(false)
                        : committer.commitDraft(
                                draft -> CompletableFuture.completedFuture(putRepair(draft, version, recordEnd))));
    }

    /** The replicas would ask for the repair only once all have answered, and nothing would hold its input until then. */
    private static boolean putRepair(CatalogDraft draft, QueryEntry version, VersionState.Ended recordEnd) {
        QueryEntry current = version.findCurrent(draft.getSnapshot());
        if (current == null || !recordEnd.equals(current.state()) || !hasGap(draft.getSnapshot(), current)) {
            return false;
        }
        long boundary = current.span().to();
        draft.putState(current, new VersionState.Ended(boundary, boundary, recordEnd.streamCounts(), false));
        RecordRecomputer.putRepair(draft, version, new Span(recordEnd.end(), boundary));
        return true;
    }

    /** A repair reads only the first {@code streamCount} streams of the table. */
    private CompletableFuture<Long> fetchInputFrontier(
            CatalogSnapshot snapshot, String table, int streamCount, List<TableEntry.Stream> matchingStreams) {
        List<TableEntry.Stream> streams = snapshot.get(TableEntry.KIND, table).streams().stream()
                .limit(streamCount)
                .filter(Set.copyOf(matchingStreams)::contains)
                .toList();
        return caller.fetchSlowestFrontier(snapshot, table, streams, NodeProbe.TIMEOUT_NANOS)
                .exceptionally(_ -> Timestamps.BEGINNING);
    }

    private static boolean hasOutput(QueryEntry version) {
        VersionState.Draining drain = version.findDrain();
        VersionState.Ended recordEnd = version.findRecordEnd();
        long end = drain != null ? drain.end() : recordEnd != null ? recordEnd.end() : Timestamps.BEGINNING;
        return Math.min(end, version.span().to()) > version.computeRecordStart();
    }
}
