package org.australis.cluster.admin;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.australis.cluster.catalog.CatalogSnapshot;
import org.australis.cluster.ingest.streams.PartitionCaller;
import org.australis.cluster.ingest.streams.StreamMethods;
import org.australis.cluster.metadata.QueryEntry;
import org.australis.cluster.metadata.TableEntry;
import org.australis.core.time.Timestamps;
import org.australis.engine.StreamMatcher;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.admin.Futures;

/**
 * A fence in every partition of a query's tables. A replica passes it only with a catalog that has resolved it, so the
 * transaction that resolves it can end the query's output at or after {@code time}.
 *
 * @param tables the entries that resolve the fence
 * @param closedStreamsByTable the names of the streams that were closed at the fence
 */
record QueryFence(long time, List<TableEntry> tables, Map<String, Set<String>> closedStreamsByTable) {
    /** If the caller does not resolve the fence, the primaries do so after a timeout. */
    static CompletableFuture<QueryFence> commitFence(
            PartitionCaller caller, CatalogSnapshot snapshot, QueryEntry query) {
        List<TableEntry> tables = listResolvedTables(snapshot, query);
        return Futures.collectAll(tables.stream()
                        .map(table ->
                                caller.commitFences(snapshot, table.definition().name(), table.membershipVersion()))
                        .toList())
                .thenApply(fencesByTable -> {
                    long time = Timestamps.BEGINNING;
                    Map<String, Set<String>> closedStreamsByTable = new TreeMap<>();
                    for (int index = 0; index < tables.size(); index++) {
                        for (StreamMethods.FenceResult fence : fencesByTable.get(index)) {
                            time = Math.max(time, fence.time());
                            closedStreamsByTable
                                    .computeIfAbsent(
                                            tables.get(index).definition().name(), _ -> new HashSet<>())
                                    .addAll(fence.closedStreams());
                        }
                    }
                    return new QueryFence(time, tables, closedStreamsByTable);
                });
    }

    /** Returns the query's tables at their next membership version. */
    static List<TableEntry> listResolvedTables(CatalogSnapshot snapshot, QueryEntry query) {
        return streamFencedScans(query)
                .mapToObj(scan -> query.plan().scans().get(scan).table())
                .distinct()
                .map(name -> snapshot.get(TableEntry.KIND, name))
                .map(table -> new TableEntry(table.definition(), table.membershipVersion() + 1, table.streams()))
                .toList();
    }

    /** Returns whether a scan matches no stream, which has kept the query from producing any stable output. */
    static boolean hasEmptyScan(CatalogSnapshot snapshot, QueryEntry query) {
        return IntStream.range(0, query.scans().size())
                .anyMatch(scan -> listStreamNames(snapshot, query, scan).isEmpty());
    }

    /** Returns whether the fence limits the query's output. It does not if all streams were closed before it. */
    boolean limitsQuery(CatalogSnapshot snapshot, QueryEntry query) {
        return streamFencedScans(query)
                .anyMatch(scan -> !closedStreamsByTable
                        .getOrDefault(query.plan().scans().get(scan).table(), Set.of())
                        .containsAll(listStreamNames(snapshot, query, scan)));
    }

    /** The right side of a temporal join can be dated far ahead, and the left side limits the output without it. */
    private static IntStream streamFencedScans(QueryEntry query) {
        return IntStream.range(0, query.scans().size())
                .filter(scan -> !query.plan().readsVersions(new QueryPlan.StageInput(true, scan)));
    }

    private static List<String> listStreamNames(CatalogSnapshot snapshot, QueryEntry query, int scanIndex) {
        QueryPlan.Scan scan = query.plan().scans().get(scanIndex);
        TableEntry table = snapshot.get(TableEntry.KIND, scan.table());
        StreamMatcher matcher = StreamMatcher.compile(table.definition(), scan.streamPredicate());
        return table.streams().stream()
                .filter(stream -> stream.membershipVersion()
                                <= query.scans().get(scanIndex).lastMembershipVersion()
                        && matcher.matches(stream.name(), stream.site()))
                .map(TableEntry.Stream::name)
                .toList();
    }
}
