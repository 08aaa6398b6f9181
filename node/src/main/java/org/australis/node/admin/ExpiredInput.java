package org.australis.node.admin;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.catalog.metadata.TrimSuspensionEntry;
import org.australis.catalog.placement.NodeProbe;
import org.australis.core.AustralisException;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.australis.ingest.streams.PartitionCaller;

/**
 * Reserves the input before the trim limit that the partitions still have, for the successor of a version that failed in a backlog.
 * See journal/bugs/N225-replacement-loses-held-input.md.
 */
final class ExpiredInput {
    private final Scheduler scheduler;
    private final ReplicatedCatalog catalog;
    private final PartitionCaller caller;

    ExpiredInput(Scheduler scheduler, ReplicatedCatalog catalog, PartitionCaller caller) {
        this.scheduler = scheduler;
        this.catalog = catalog;
        this.caller = caller;
    }

    /**
     * Returns the earliest start of {@code query} whose input every member keeps until {@code draft} commits, or
     * {@code Timestamps.END} if a member does not answer. Call it at most once per draft.
     */
    CompletableFuture<Long> reserveEarliestStart(CatalogDraft draft, QueryEntry query) {
        return suspendTrimming(draft, query)
                .thenCompose(snapshot -> scheduler
                        .offload(() -> listReadPartitions(snapshot, query))
                        .thenCompose(partitions ->
                                caller.fetchRetainedFrom(partitions, snapshot.getVersion(), NodeProbe.TIMEOUT_NANOS)))
                .thenApply(retainedFrom ->
                        Timestamps.add(retainedFrom, query.plan().startLookback()));
    }

    /** Returns a snapshot with the suspensions. {@code draft} deletes them, since its versions hold their own input. */
    private CompletableFuture<CatalogSnapshot> suspendTrimming(CatalogDraft draft, QueryEntry query) {
        // The draft requires that the other tables get no trim limit.
        List<String> tables = query.plan().scans().stream()
                .map(QueryPlan.Scan::table)
                .filter(table -> draft.getSnapshot().find(TrimLimitEntry.KIND, table) != null)
                .toList();
        Transaction transaction = Transaction.create();
        tables.forEach(
                table -> transaction.put(TrimSuspensionEntry.KIND, table, new TrimSuspensionEntry(query.name())));
        return catalog.commitTransaction(transaction)
                .thenCompose(_ -> catalog.readCommittedState(ReplicatedCatalog.CHANGE_TIMEOUT_NANOS))
                .thenApply(snapshot -> {
                    for (String table : tables) {
                        if (snapshot.find(TrimSuspensionEntry.KIND, table) == null) {
                            throw new AustralisException(
                                    AustralisException.Code.UNAVAILABLE,
                                    "the suspension of trimming in table '" + table
                                            + "' has timed out; nothing was changed");
                        }
                        draft.deleteLaterEntry(snapshot, TrimSuspensionEntry.KIND, table);
                    }
                    return snapshot;
                });
    }

    private static List<PartitionEntry> listReadPartitions(CatalogSnapshot snapshot, QueryEntry query) {
        QueryStreams streams = QueryStreams.find(snapshot, query);
        return snapshot.list(PartitionEntry.KIND).stream()
                .filter(partition -> IntStream.range(0, query.scans().size())
                        .anyMatch(scan -> query.plan()
                                        .scans()
                                        .get(scan)
                                        .table()
                                        .equals(partition.id().table())
                                && streams.scans()
                                                .get(scan)
                                                .findStart(partition.id().region())
                                        != Timestamps.END))
                .toList();
    }
}
