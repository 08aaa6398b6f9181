package org.australis.ingest.streams;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.PlanCheckEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.time.Timestamps;
import org.australis.engine.StreamMatcher;
import org.australis.engine.plan.QueryPlan;
import org.australis.ingest.NewStream;

/**
 * The running queries that match new streams of a table. {@link #find} and {@link #computeConstraint} are pure and may
 * be slow, so they are offloaded from the event loop.
 */
final class TableReaders {
    /**
     * What some fences allow.
     *
     * @param minStart the earliest start of the new streams that changes no stable output
     * @param unlimitedQueries those that no fenced partition limits. If all partitions of their tables are fenced, they have ended.
     */
    record Constraint(long minStart, List<QueryEntry> unlimitedQueries) {}

    /** A scan that matches new streams in {@code regions}. */
    private record Match(FencedQuery reader, int scan, Set<String> regions) {
        QueryEntry getQuery() {
            return reader.query();
        }

        boolean awaitsFirstStream() {
            return reader.streams().awaitsFirstStream();
        }

        boolean hasEnded() {
            return getQuery().scans().get(scan).lastMembershipVersion() != Long.MAX_VALUE;
        }

        List<TableEntry.Stream> listStreamsInRegions() {
            return reader.streams().scans().get(scan).streams().stream()
                    .filter(stream -> regions.contains(stream.region()))
                    .toList();
        }
    }

    private final String table;
    private final List<Match> matches;
    private final Set<PartitionId> partitions;

    private TableReaders(String table, List<Match> matches) {
        this.table = table;
        this.matches = matches;
        partitions = matches.stream()
                .flatMap(match -> match.reader().listPartitions().stream())
                .collect(Collectors.toSet());
    }

    /** Returns the queries that scan {@code table} and may still compute output. */
    static List<QueryEntry> listQueries(CatalogSnapshot snapshot, String table) {
        return snapshot.list(QueryEntry.KIND).stream()
                .filter(query -> query.holdsInput()
                        && query.plan().scans().stream()
                                .anyMatch(scan -> scan.table().equals(table)))
                .toList();
    }

    static TableReaders find(CatalogSnapshot snapshot, String table, List<NewStream> newStreams) {
        List<Match> matches = new ArrayList<>();
        for (QueryEntry query : listQueries(snapshot, table)) {
            List<StreamMatcher> matchers = IntStream.range(0, query.scans().size())
                    .mapToObj(scan -> QueryStreams.compileMatcher(snapshot, query, scan))
                    .toList();
            QueryStreams streams = QueryStreams.find(snapshot, query);
            for (int scan = 0; scan < matchers.size(); scan++) {
                if (query.plan().scans().get(scan).table().equals(table)) {
                    StreamMatcher matcher = matchers.get(scan);
                    Set<String> regions = newStreams.stream()
                            .filter(stream -> matcher.matches(stream.name(), stream.site()))
                            .map(NewStream::region)
                            .collect(Collectors.toSet());
                    if (!regions.isEmpty()) {
                        matches.add(new Match(new FencedQuery(snapshot, query, streams), scan, regions));
                    }
                }
            }
        }
        return new TableReaders(table, matches);
    }

    /** Returns {@code query} with no stream created after {@code snapshot} in the scans whose streams are all closed. */
    QueryEntry markEnded(CatalogSnapshot snapshot, QueryEntry query, Map<String, TableFence> fencesByTable) {
        Match match = matches.stream()
                .filter(candidate -> candidate.getQuery().name().equals(query.name()))
                .findFirst()
                .orElseThrow();
        List<QueryEntry.ScanAssignment> assignments = new ArrayList<>();
        for (int scan = 0; scan < query.scans().size(); scan++) {
            QueryEntry.ScanAssignment assignment = query.scans().get(scan);
            TableEntry scannedTable =
                    snapshot.get(TableEntry.KIND, query.plan().scans().get(scan).table());
            assignments.add(
                    match.reader().findScanLimit(scan, fencesByTable).isPresent()
                            ? assignment
                            : new QueryEntry.ScanAssignment(
                                    assignment.deadlineNanos(),
                                    Math.min(assignment.lastMembershipVersion(), scannedTable.membershipVersion())));
        }
        return query.withScans(assignments);
    }

    /** Records that the stable output of each query which reads a new event stream precedes that stream. */
    void putEventStreamMarks(CatalogSnapshot snapshot, Transaction transaction) {
        for (Match match : matches) {
            PlanCheckEntry check = PlanCheckEntry.find(snapshot, match.getQuery());
            if (check != null
                    && !check.awaitsEventStream()
                    && !match.hasEnded()
                    && !match.reader().readsVersions(match.scan())) {
                String name = PlanCheckEntry.formatName(match.getQuery());
                transaction.requireUnchanged(snapshot, PlanCheckEntry.KIND, name);
                transaction.put(PlanCheckEntry.KIND, name, check.markAwaitingEventStream());
            }
        }
    }

    /** Returns the partitions in which a matching query reads a stream. */
    Set<PartitionId> listPartitions() {
        return partitions;
    }

    /** Returns whether a scan that will read a new stream has no stream yet in the regions of those that it matches. */
    boolean addsRegion() {
        return matches.stream()
                .anyMatch(match ->
                        !match.hasEnded() && match.listStreamsInRegions().isEmpty());
    }

    /** Returns the tables in which a new stream could start the stable output of a matching query that has none yet. */
    List<String> listAwaitedTables() {
        return matches.stream()
                .filter(Match::awaitsFirstStream)
                .flatMap(match -> match.getQuery().plan().scans().stream())
                .map(QueryPlan.Scan::table)
                .distinct()
                .toList();
    }

    Constraint computeConstraint(Map<String, TableFence> fencesByTable) {
        long minStart = Timestamps.BEGINNING;
        Map<Long, QueryEntry> unlimitedQueries = new TreeMap<>();
        for (Match match : matches) {
            if (match.awaitsFirstStream() && !match.hasEnded()) {
                continue;
            }

            OptionalLong limit = match.hasEnded() ? OptionalLong.empty() : findQueryLimit(match, fencesByTable);
            if (limit.isEmpty() && !match.hasEnded()) {
                unlimitedQueries.put(match.getQuery().id(), match.getQuery());
            }
            // An ended query ignores new streams by reading their partitions only up to their start.
            minStart = Math.max(
                    minStart,
                    limit.orElseGet(() -> Objects.requireNonNull(fencesByTable.get(table))
                            .findRowsEnd(match.listStreamsInRegions())));
        }
        return new Constraint(minStart, List.copyOf(unlimitedQueries.values()));
    }

    private static OptionalLong findQueryLimit(Match match, Map<String, TableFence> fencesByTable) {
        FencedQuery reader = match.reader();
        OptionalLong ownLimit = reader.findScanLimit(match.scan(), fencesByTable);
        if (ownLimit.isPresent()) {
            return ownLimit;
        }
        // A temporal join reads its versions up to the start of its other input without waiting for that input.
        QueryEntry query = match.getQuery();
        long ownStart = query.computeInputStart(new QueryPlan.StageInput(true, match.scan()));
        long laterStart = IntStream.range(0, query.scans().size())
                .mapToLong(scan -> query.computeInputStart(new QueryPlan.StageInput(true, scan)))
                .filter(start -> start > ownStart)
                .reduce(Timestamps.BEGINNING, Math::max);
        return reader.findOutputLimit(fencesByTable).stream()
                .map(limit -> Math.max(limit, laterStart))
                .findFirst();
    }
}
