package org.australis.node.admin;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.placement.NodeProbe;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.australis.ingest.streams.FencedQuery;
import org.australis.ingest.streams.PartitionCaller;
import org.australis.ingest.streams.StreamMethods;
import org.australis.ingest.streams.TableFence;
import org.australis.transport.Endpoint;

/**
 * A fence in every partition that some versions of queries read. A replica passes it only with a catalog that has resolved it, so the
 * transaction that resolves it can end the query's output at or after {@link #computeBoundary}.
 */
record QueryFence(Map<String, TableFence> fencesByTable) {
    /**
     * Fences {@code versions}, runs {@code editor} outside the event loop, and resolves the fence in {@code draft}. It logs no fence
     * unless all partitions have answered a probe. If the draft is not committed, the primaries resolve the fence after a timeout.
     */
    static <T> CompletableFuture<T> editAtFence(
            Endpoint endpoint,
            Catalog catalog,
            CatalogDraft draft,
            List<QueryEntry> versions,
            Function<QueryFence, T> editor) {
        PartitionCaller caller = new PartitionCaller(endpoint, catalog);
        CatalogSnapshot snapshot = draft.getSnapshot();
        List<TableEntry> tables = listResolvedTables(snapshot, versions);
        long timeoutNanos = PartitionCaller.COMMIT_TIMEOUT_NANOS;
        return endpoint.scheduler()
                .offload(() -> listPartitions(snapshot, versions))
                .thenCompose(partitions -> caller.requestFences(
                                StreamMethods.PROBE_FENCE, snapshot, partitions, timeoutNanos)
                        .thenApply(_ -> partitions))
                .thenCompose(partitions -> caller.requestFences(StreamMethods.FENCE, snapshot, partitions, timeoutNanos)
                        .thenCompose(fences -> endpoint.scheduler().offload(() -> {
                            T result = editor.apply(new QueryFence(fences));
                            tables.forEach(table -> draft.putEntry(
                                    TableEntry.KIND, table.definition().name(), table));
                            return result;
                        }))
                        .exceptionallyCompose(error -> abandonFence(catalog, snapshot, tables, error)));
    }

    /** Returns the partitions that {@code versions} read. It compiles their conditions, and so belongs outside the event loop. */
    static List<PartitionEntry> listPartitions(CatalogSnapshot snapshot, List<QueryEntry> versions) {
        Set<PartitionId> ids = versions.stream()
                .flatMap(version -> FencedQuery.create(snapshot, version).listPartitions().stream())
                .collect(Collectors.toSet());
        return snapshot.list(PartitionEntry.KIND).stream()
                .filter(partition -> ids.contains(partition.id()))
                .toList();
    }

    /** Returns those of {@code versions} whose partitions can all commit a fence now. */
    static CompletableFuture<List<QueryEntry>> selectReachableVersions(
            Endpoint endpoint, Catalog catalog, CatalogSnapshot snapshot, List<QueryEntry> versions) {
        PartitionCaller caller = new PartitionCaller(endpoint, catalog);
        return endpoint.scheduler()
                .offload(() -> listPartitions(snapshot, versions))
                .thenCompose(partitions -> Futures.collectAll(partitions.stream()
                        .map(partition -> caller.requestFences(
                                        StreamMethods.PROBE_FENCE,
                                        snapshot,
                                        List.of(partition),
                                        NodeProbe.TIMEOUT_NANOS)
                                .handle((_, error) -> Optional.of(partition).filter(_ -> error == null)))
                        .toList()))
                .thenApply(results -> results.stream().flatMap(Optional::stream).toList())
                .thenCompose(reachable -> endpoint.scheduler()
                        .offload(() -> versions.stream()
                                .filter(version -> reachable.containsAll(listPartitions(snapshot, List.of(version))))
                                .toList()));
    }

    /** Returns the tables of {@code versions} at their next membership version. */
    private static List<TableEntry> listResolvedTables(CatalogSnapshot snapshot, List<QueryEntry> versions) {
        return versions.stream()
                .flatMap(query -> query.plan().scans().stream())
                .map(QueryPlan.Scan::table)
                .distinct()
                .map(name -> snapshot.get(TableEntry.KIND, name))
                .map(table -> new TableEntry(table.definition(), table.membershipVersion() + 1, table.streams()))
                .toList();
    }

    /** Returns whether a scan without a stream has kept the query from producing any stable output. */
    static boolean hasEmptyScan(CatalogSnapshot snapshot, QueryEntry query) {
        return QueryStreams.find(snapshot, query).awaitsFirstStream();
    }

    /** Returns whether the fence limits the query's output. It does not if all streams were closed before it. */
    boolean limitsQuery(CatalogSnapshot snapshot, QueryEntry query) {
        return findOutputLimit(snapshot, query).isPresent();
    }

    /** Returns the latest time of the fenced partitions, or a later one that the query's stable output may have reached. */
    long computeBoundary(CatalogSnapshot snapshot, QueryEntry query) {
        FencedQuery fenced = FencedQuery.create(snapshot, query);
        return Math.max(
                fenced.resolveLatestTime(fencesByTable),
                fenced.findOutputLimit(fencesByTable).orElse(Timestamps.BEGINNING));
    }

    /** Returns the time that the query's stable output cannot have passed, or none if all of its streams are closed. */
    OptionalLong findOutputLimit(CatalogSnapshot snapshot, QueryEntry query) {
        return FencedQuery.create(snapshot, query).findOutputLimit(fencesByTable);
    }

    /** Resolves the fence without any other change, and then fails with {@code error}. */
    private static <T> CompletableFuture<T> abandonFence(
            Catalog catalog, CatalogSnapshot snapshot, List<TableEntry> tables, Throwable error) {
        Transaction transaction = Transaction.create();
        for (TableEntry table : tables) {
            transaction.requireUnchanged(
                    snapshot, TableEntry.KIND, table.definition().name());
            transaction.put(TableEntry.KIND, table.definition().name(), table);
        }
        return catalog.submit(transaction).handle((_, _) -> {
            throw Futures.unwrapError(error);
        });
    }
}
