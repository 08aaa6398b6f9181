package org.australis.ingest.streams;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.DrainEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.engine.StreamMatcher;
import org.australis.engine.plan.QueryPlan;
import org.australis.ingest.NewStream;

/** The running scans of a table. The methods are pure and may be slow, so they are offloaded from the event loop. */
record TableReaders(TableDefinition table, List<QueryEntry> queries) {
    static TableReaders find(CatalogSnapshot snapshot, TableDefinition table) {
        return new TableReaders(
                table,
                snapshot.list(QueryEntry.KIND).stream()
                        .filter(query -> (!query.dropped() || DrainEntry.find(snapshot, query) != null)
                                && query.plan().scans().stream()
                                        .anyMatch(scan -> scan.table().equals(table.name())))
                        .toList());
    }

    /** Returns the names of those {@code candidates} that every scan which matches a new stream also matches. */
    List<String> findSiblings(List<NewStream> newStreams, List<TableEntry.Stream> candidates) {
        List<TableEntry.Stream> siblings = new ArrayList<>(candidates);
        for (QueryEntry query : queries) {
            for (QueryPlan.Scan scan : query.plan().scans()) {
                if (scan.table().equals(table.name())) {
                    StreamMatcher matcher = StreamMatcher.compile(table, scan.streamPredicate());
                    if (newStreams.stream().anyMatch(stream -> matcher.matches(stream.name(), stream.site()))) {
                        siblings.removeIf(stream -> !matcher.matches(stream.name(), stream.site()));
                    }
                }
            }
        }
        return siblings.stream().map(TableEntry.Stream::name).toList();
    }

    /** Returns the earliest start of new streams that changes no stable output of a scan that matches one of them. */
    long findMinStart(List<NewStream> newStreams, TableFence fence) {
        long minStart = Timestamps.BEGINNING;
        for (QueryEntry query : queries) {
            for (int index = 0; index < query.scans().size(); index++) {
                QueryPlan.Scan scan = query.plan().scans().get(index);
                if (scan.table().equals(table.name())) {
                    long lastVersion = query.scans().get(index).lastMembershipVersion();
                    minStart = Math.max(minStart, findMinStart(scan, lastVersion, newStreams, fence));
                }
            }
        }
        return minStart;
    }

    /** A scan whose streams are all closed ignores new ones, by reading its partition only up to their start. */
    private long findMinStart(QueryPlan.Scan scan, long lastVersion, List<NewStream> newStreams, TableFence fence) {
        StreamMatcher matcher = StreamMatcher.compile(table, scan.streamPredicate());
        Set<String> regions = newStreams.stream()
                .filter(stream -> matcher.matches(stream.name(), stream.site()))
                .map(NewStream::region)
                .collect(Collectors.toSet());
        if (regions.isEmpty()) {
            return Timestamps.BEGINNING;
        }
        Predicate<TableEntry.Stream> matches =
                stream -> stream.membershipVersion() <= lastVersion && matcher.matches(stream.name(), stream.site());
        return fence.findOutputLimit(matches)
                .orElseGet(() -> fence.findRowsEnd(matches.and(stream -> regions.contains(stream.region()))));
    }

    /**
     * Returns the changed entries of the queries that have a scan whose streams are all closed. Such a scan may have
     * ended, so it ignores the streams of versions after {@code membershipVersion}.
     */
    List<QueryEntry> finishClosedScans(
            List<TableEntry.Stream> streams, Set<String> closedNames, long membershipVersion) {
        List<QueryEntry> changedQueries = new ArrayList<>();
        for (QueryEntry query : queries) {
            List<QueryEntry.ScanAssignment> assignments = new ArrayList<>(query.scans());
            for (int index = 0; index < assignments.size(); index++) {
                QueryEntry.ScanAssignment assignment = assignments.get(index);
                if (assignment.lastMembershipVersion() == Long.MAX_VALUE
                        && isClosed(query.plan().scans().get(index), streams, closedNames)) {
                    assignments.set(
                            index, new QueryEntry.ScanAssignment(assignment.deadlineNanos(), membershipVersion));
                }
            }
            if (!assignments.equals(query.scans())) {
                changedQueries.add(query.withScans(assignments));
            }
        }
        return changedQueries;
    }

    private boolean isClosed(QueryPlan.Scan scan, List<TableEntry.Stream> streams, Set<String> closedNames) {
        if (closedNames.isEmpty() || !scan.table().equals(table.name())) {
            return false;
        }
        StreamMatcher matcher = StreamMatcher.compile(table, scan.streamPredicate());
        Predicate<TableEntry.Stream> matches = stream -> matcher.matches(stream.name(), stream.site());
        return streams.stream()
                        .filter(stream -> closedNames.contains(stream.name()))
                        .anyMatch(matches)
                && streams.stream()
                        .filter(stream -> !closedNames.contains(stream.name()))
                        .noneMatch(matches);
    }
}
