package org.australis.node.admin;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.placement.NodeProbe;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.australis.ingest.streams.PartitionCaller;
import org.australis.ingest.streams.StreamMethods;
import org.australis.ingest.streams.TableFence;

/**
 * A fence in every partition of a query's tables. A replica passes it only with a catalog that has resolved it, so the
 * transaction that resolves it can end the query's output at or after {@link #computeBoundary}.
 *
 * @param tables the entries that resolve the fence
 */
record QueryFence(List<TableEntry> tables, Map<String, TableFence> fencesByTable) {
    /** If the caller does not resolve the fence, the primaries do so after a timeout. */
    static CompletableFuture<QueryFence> commitFence(
            PartitionCaller caller, CatalogSnapshot snapshot, List<QueryEntry> versions) {
        List<TableEntry> tables = listResolvedTables(snapshot, versions);
        return Futures.collectAll(tables.stream()
                        .map(table ->
                                caller.commitFences(snapshot, table.definition().name(), table.membershipVersion()))
                        .toList())
                .thenApply(fencesByTable -> {
                    Map<String, TableFence> fences = new TreeMap<>();
                    for (int index = 0; index < tables.size(); index++) {
                        fences.put(tables.get(index).definition().name(), fencesByTable.get(index));
                    }
                    return new QueryFence(tables, fences);
                });
    }

    /** Returns whether each partition of the tables has a primary that answers and commits. */
    static CompletableFuture<Boolean> probePartitions(
            PartitionCaller caller, CatalogSnapshot snapshot, List<String> tableNames) {
        List<PartitionEntry> partitions = snapshot.list(PartitionEntry.KIND).stream()
                .filter(partition -> tableNames.contains(partition.id().table()))
                .toList();
        return Futures.collectAll(partitions.stream()
                        .map(partition -> caller.call(
                                partition.id(), StreamMethods.PROBE_FENCE, partition.id(), NodeProbe.TIMEOUT_NANOS))
                        .toList())
                .handle((_, error) -> error == null);
    }

    static List<String> listTableNames(CatalogSnapshot snapshot, QueryEntry version) {
        return QueryFence.listResolvedTables(snapshot, List.of(version)).stream()
                .map(table -> table.definition().name())
                .sorted()
                .toList();
    }

    /** Returns the fenced tables at their next membership version. A dropped query may be limited only by a temporal join's versions. */
    private static List<TableEntry> listResolvedTables(CatalogSnapshot snapshot, List<QueryEntry> versions) {
        return versions.stream()
                .flatMap(query -> (query.dropped()
                                ? IntStream.range(0, query.scans().size())
                                : streamFencedScans(query))
                        .mapToObj(scan -> query.plan().scans().get(scan).table()))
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

    /** Returns the latest time of the tables, or a later one that the query's stable output may have reached. */
    long computeBoundary(CatalogSnapshot snapshot, QueryEntry query) {
        long outputLimit = findOutputLimit(snapshot, query).orElse(Timestamps.BEGINNING);
        return streamFencedScans(query)
                .mapToLong(scan -> getFence(query, scan).resolveLatestTime())
                .reduce(outputLimit, Math::max);
    }

    void putResolution(CatalogDraft draft) {
        tables.forEach(
                table -> draft.putEntry(TableEntry.KIND, table.definition().name(), table));
    }

    /** Resolves the fence without any other change, and then fails with {@code error}. */
    static <T> CompletableFuture<T> abandonFence(
            Catalog catalog, CatalogSnapshot snapshot, List<QueryEntry> versions, Throwable error) {
        Transaction transaction = Transaction.create();
        for (TableEntry table : listResolvedTables(snapshot, versions)) {
            transaction.requireUnchanged(
                    snapshot, TableEntry.KIND, table.definition().name());
            transaction.put(TableEntry.KIND, table.definition().name(), table);
        }
        return catalog.submit(transaction).handle((_, _) -> {
            throw Futures.unwrapError(error);
        });
    }

    private TableFence getFence(QueryEntry query, int scan) {
        return Objects.requireNonNull(
                fencesByTable.get(query.plan().scans().get(scan).table()));
    }

    /** The right side of a temporal join can be dated far ahead, and the left side limits the output without it. */
    private static IntStream streamFencedScans(QueryEntry query) {
        return IntStream.range(0, query.scans().size())
                .filter(scan -> !query.plan().readsVersions(new QueryPlan.StageInput(true, scan)));
    }

    /** Returns the time that the query's stable output cannot have passed, or none if all of its streams are closed. */
    OptionalLong findOutputLimit(CatalogSnapshot snapshot, QueryEntry query) {
        OptionalLong limit = findOutputLimit(snapshot, query, streamFencedScans(query));
        return limit.isEmpty() && query.dropped()
                ? findOutputLimit(
                        snapshot, query, IntStream.range(0, query.scans().size()))
                : limit;
    }

    private OptionalLong findOutputLimit(CatalogSnapshot snapshot, QueryEntry query, IntStream scans) {
        QueryStreams streams = QueryStreams.find(snapshot, query);
        return scans.boxed()
                .flatMapToLong(
                        scan -> getFence(query, scan)
                                .findOutputLimit(streams.scans().get(scan).streams())
                                .stream())
                .min();
    }
}
