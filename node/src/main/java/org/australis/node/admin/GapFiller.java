package org.australis.node.admin;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.DrainEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.catalog.metadata.RecordEndEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.placement.NodeProbe;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.ingest.streams.PartitionCaller;

/**
 * A drop ends a replaced version where its input was complete, which leaves a gap before the output of a later version. Once that input
 * has arrived, this moves the end to the boundary. The replicas then repair the span, as they repair a damaged one.
 */
final class GapFiller {
    private final Scheduler scheduler;
    private final PartitionCaller caller;

    GapFiller(Scheduler scheduler, PartitionCaller caller) {
        this.scheduler = scheduler;
        this.caller = caller;
    }

    /** Returns whether {@code version} has ended before its boundary for lack of input, and a later one has output. */
    static boolean hasGap(CatalogSnapshot snapshot, QueryEntry version) {
        RecordEndEntry recordEnd = version.dropped() ? RecordEndEntry.find(snapshot, version) : null;
        QueryEntry latest = snapshot.find(QueryEntry.KIND, version.resolveQueryName());
        return recordEnd != null
                && latest != null
                && !version.isRepair()
                && !recordEnd.endsAtFailure()
                && recordEnd.end() >= recordEnd.maxEnd()
                && recordEnd.maxEnd() < version.span().to()
                && latest.listVersions(snapshot).stream()
                        .anyMatch(later -> later.id() > version.id() && hasOutput(snapshot, later));
    }

    /** Adds the change to {@code transaction} if {@code version} has a gap whose input is complete. The future does not fail. */
    CompletableFuture<Boolean> planChange(CatalogSnapshot snapshot, QueryEntry version, Transaction transaction) {
        RecordEndEntry recordEnd = RecordEndEntry.find(snapshot, version);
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
                .thenApply(frontiers -> {
                    if (frontiers.stream().anyMatch(frontier -> frontier < boundary)) {
                        return false;
                    }
                    String name = RecordEndEntry.formatName(version);
                    transaction.requireUnchanged(snapshot, RecordEndEntry.KIND, name);
                    transaction.put(
                            RecordEndEntry.KIND,
                            name,
                            new RecordEndEntry(boundary, boundary, recordEnd.streamCounts(), false));
                    return true;
                });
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

    private static boolean hasOutput(CatalogSnapshot snapshot, QueryEntry version) {
        DrainEntry drain = DrainEntry.find(snapshot, version);
        RecordEndEntry recordEnd = RecordEndEntry.find(snapshot, version);
        long end = drain != null ? drain.end() : recordEnd != null ? recordEnd.end() : Timestamps.BEGINNING;
        return Math.min(end, version.span().to()) > version.computeRecordStart();
    }
}
