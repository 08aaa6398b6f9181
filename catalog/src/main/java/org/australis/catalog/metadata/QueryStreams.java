package org.australis.catalog.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.australis.catalog.CatalogSnapshot;
import org.australis.core.time.Timestamps;
import org.australis.engine.StreamMatcher;
import org.australis.engine.plan.QueryPlan;
import org.jspecify.annotations.Nullable;

/**
 * The streams that a query reads. They are a function of the catalog alone; see docs/ingest.md#streams.
 *
 * @param scans parallel to the scans of the plan
 */
public record QueryStreams(List<Scan> scans) {
    /**
     * The streams of one scan.
     *
     * @param awaitsFirstStream whether the query has no stable output because this scan has no stream
     */
    public record Scan(long membershipVersion, List<TableEntry.Stream> streams, boolean awaitsFirstStream) {
        public SortedMap<String, List<TableEntry.Stream>> groupByRegion() {
            return streams.stream()
                    .collect(Collectors.groupingBy(TableEntry.Stream::region, TreeMap::new, Collectors.toList()));
        }

        /** Returns the earliest start of the streams in {@code region}, or {@code Timestamps.END} if it has none. */
        public long findStart(String region) {
            return streams.stream()
                    .filter(stream -> stream.region().equals(region))
                    .mapToLong(TableEntry.Stream::start)
                    .reduce(Timestamps.END, Math::min);
        }
    }

    public static QueryStreams find(CatalogSnapshot snapshot, QueryEntry query) {
        List<TableEntry> tables = query.plan().scans().stream()
                .map(scan -> snapshot.get(TableEntry.KIND, scan.table()))
                .toList();
        List<List<TableEntry.Stream>> streamsByScan = new ArrayList<>();
        boolean hasEventStream = false;
        for (int scan = 0; scan < tables.size(); scan++) {
            List<TableEntry.Stream> streams = selectStreams(snapshot, query, scan);
            streamsByScan.add(streams);
            // The versions of a temporal join produce no output by themselves.
            hasEventStream |= !streams.isEmpty() && !query.plan().readsVersions(new QueryPlan.StageInput(true, scan));
        }

        List<Scan> scans = new ArrayList<>();
        for (int scan = 0; scan < tables.size(); scan++) {
            TableEntry table = tables.get(scan);
            List<TableEntry.Stream> streams = streamsByScan.get(scan);
            scans.add(new Scan(
                    table.membershipVersion(),
                    streams,
                    table.streams().isEmpty() || (streams.isEmpty() && !hasEventStream)));
        }
        return new QueryStreams(List.copyOf(scans));
    }

    /** Scans with an equal {@link StreamFilter} share the result. */
    private static List<TableEntry.Stream> selectStreams(CatalogSnapshot snapshot, QueryEntry query, int scanIndex) {
        QueryPlan.Scan scan = query.plan().scans().get(scanIndex);
        return new StreamFilter(
                        scan.streamPredicate(),
                        query.scans().get(scanIndex).lastMembershipVersion(),
                        findStreamCount(snapshot, query, scanIndex))
                .selectStreams(snapshot, scan.table());
    }

    /** Returns the names of the streams that a scan may read, or null for all. */
    public static @Nullable Set<String> findEligibleNames(CatalogSnapshot snapshot, QueryEntry query, int scanIndex) {
        int streamCount = findStreamCount(snapshot, query, scanIndex);
        return streamCount == Integer.MAX_VALUE
                ? null
                : snapshot
                        .get(
                                TableEntry.KIND,
                                query.plan().scans().get(scanIndex).table())
                        .streams()
                        .stream()
                        .limit(streamCount)
                        .map(TableEntry.Stream::name)
                        .collect(Collectors.toSet());
    }

    /** A recomputation omits the streams that were created after its version had released its input. */
    private static int findStreamCount(CatalogSnapshot snapshot, QueryEntry query, int scanIndex) {
        QueryEntry.Repair repair = query.repair();
        if (repair == null || query.continuesFailedVersion()) {
            return Integer.MAX_VALUE;
        }
        QueryEntry.RepairStreams repairStreams = repair.streams();
        QueryEntry version = query.findVersion(snapshot, repair.versionId());
        VersionState.Ended recordEnd = version == null ? null : version.findRecordEnd();
        List<Integer> streamCounts = repairStreams != null
                ? repairStreams.streamCounts()
                : recordEnd != null ? recordEnd.streamCounts() : null;
        return streamCounts == null ? Integer.MAX_VALUE : streamCounts.get(scanIndex);
    }

    public static StreamMatcher compileMatcher(CatalogSnapshot snapshot, QueryEntry query, int scanIndex) {
        QueryPlan.Scan scan = query.plan().scans().get(scanIndex);
        return StreamMatcher.compile(snapshot.get(TableEntry.KIND, scan.table()).definition(), scan.streamPredicate());
    }

    /** Returns whether no stage has stable output yet: a table has no stream, or the query matches none. */
    public boolean awaitsFirstStream() {
        return scans.stream().anyMatch(Scan::awaitsFirstStream);
    }
}
