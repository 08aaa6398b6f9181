package org.australis.ingest.streams;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.PlanCheckEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.VersionState;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;

/** A query with the streams that it reads in {@code snapshot}. It computes how fences limit the query's stable output. */
public record FencedQuery(CatalogSnapshot snapshot, QueryEntry query, QueryStreams streams) {
    public static FencedQuery create(CatalogSnapshot snapshot, QueryEntry query) {
        return new FencedQuery(snapshot, query, QueryStreams.find(snapshot, query));
    }

    /** Returns the partitions in which the query reads a stream. A fence in any other does not limit it. */
    public List<PartitionId> listPartitions() {
        return IntStream.range(0, query.scans().size())
                .boxed()
                .flatMap(scan ->
                        listStreams(scan).stream().map(stream -> new PartitionId(getTable(scan), stream.region())))
                .distinct()
                .toList();
    }

    /**
     * Returns a time that the stable output cannot pass until the fences are resolved. If there is none although all of
     * {@link #listPartitions} are fenced, every stream is closed, and the query has ended.
     */
    public OptionalLong findOutputLimit(Map<String, TableFence> fencesByTable) {
        OptionalLong eventLimit = findMinLimit(streamScans(false), fencesByTable);
        if (eventLimit.isPresent()) {
            return eventLimit;
        }
        OptionalLong versionLimit = findMinLimit(streamScans(true), fencesByTable);
        boolean areEventsFenced = streamScans(false)
                .allMatch(scan -> getFence(scan, fencesByTable).coversStreams(listStreams(scan)));
        return versionLimit.isPresent() && areEventsFenced
                ? OptionalLong.of(Math.min(versionLimit.getAsLong(), computeClosedEventLimit(fencesByTable)))
                : OptionalLong.empty();
    }

    /** Returns the latest event time of the fenced partitions. Versions can be dated far ahead, so they do not count. */
    public long resolveLatestTime(Map<String, TableFence> fencesByTable) {
        return streamScans(false)
                .mapToLong(scan -> getFence(scan, fencesByTable).resolveLatestTime())
                .reduce(Timestamps.BEGINNING, Math::max);
    }

    /** See {@link TableFence#findOutputLimit}. Every stage that reads a scan waits for all scans, so any of them limits the query. */
    OptionalLong findScanLimit(int scan, Map<String, TableFence> fencesByTable) {
        return getFence(scan, fencesByTable).findOutputLimit(listStreams(scan));
    }

    boolean readsVersions(int scan) {
        return query.plan().readsVersions(new QueryPlan.StageInput(true, scan));
    }

    /**
     * Returns how far versions alone advance a temporal join whose event streams are closed: past the results of those
     * streams, or to the end of its record if that is set.
     */
    private long computeClosedEventLimit(Map<String, TableFence> fencesByTable) {
        if (query.span().to() != Timestamps.END) {
            return query.span().to();
        }
        PlanCheckEntry check = PlanCheckEntry.find(snapshot, query);
        if (check == null || !check.awaitsEventStream()) {
            return Timestamps.END;
        }
        VersionState.Draining drain = query.findDrain();
        return streamScans(false)
                .mapToLong(scan -> {
                    TableFence fence = getFence(scan, fencesByTable);
                    return Math.max(
                            fence.findLastBoundary(listStreams(scan)),
                            query.plan().computeResultEnd(fence.findRowsEnd(listStreams(scan))));
                })
                .reduce(drain == null ? Timestamps.BEGINNING : drain.end(), Math::max);
    }

    private OptionalLong findMinLimit(IntStream scans, Map<String, TableFence> fencesByTable) {
        return scans.boxed()
                .flatMapToLong(scan -> findScanLimit(scan, fencesByTable).stream())
                .min();
    }

    private IntStream streamScans(boolean hasVersions) {
        return IntStream.range(0, query.scans().size()).filter(scan -> readsVersions(scan) == hasVersions);
    }

    private TableFence getFence(int scan, Map<String, TableFence> fencesByTable) {
        return fencesByTable.getOrDefault(getTable(scan), new TableFence(List.of()));
    }

    private String getTable(int scan) {
        return query.plan().scans().get(scan).table();
    }

    private List<TableEntry.Stream> listStreams(int scan) {
        return streams.scans().get(scan).streams();
    }
}
