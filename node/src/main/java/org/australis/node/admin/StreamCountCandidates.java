package org.australis.node.admin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.catalog.metadata.TableEntry;
import org.jspecify.annotations.Nullable;

/** The numbers of streams that the tables of a version may have had when it stopped. Of those that select the same input, it has the largest. */
final class StreamCountCandidates {
    private final QueryEntry version;

    /** In descending order. */
    private final Map<String, List<Integer>> countsByTable = new LinkedHashMap<>();

    /**
     * Only streams that start before {@code end} matter.
     *
     * @param mayHaveBeenRead takes a table's name and a stream. A stream that fails it, and each later one, was created after the stop.
     */
    StreamCountCandidates(
            CatalogSnapshot snapshot,
            QueryEntry version,
            long end,
            BiPredicate<String, TableEntry.Stream> mayHaveBeenRead) {
        this.version = version;
        List<QueryStreams.Scan> scans = QueryStreams.find(snapshot, version).scans();
        Map<String, Set<TableEntry.Stream>> matchesByTable = new LinkedHashMap<>();
        for (int scan = 0; scan < scans.size(); scan++) {
            matchesByTable
                    .computeIfAbsent(version.plan().scans().get(scan).table(), _ -> new HashSet<>())
                    .addAll(scans.get(scan).streams());
        }
        matchesByTable.forEach((table, matches) -> {
            List<TableEntry.Stream> streams =
                    snapshot.get(TableEntry.KIND, table).streams();
            List<Integer> counts = new ArrayList<>();
            int count = 0;
            for (TableEntry.Stream stream : streams) {
                if (matches.contains(stream) && stream.start() < end) {
                    if (!mayHaveBeenRead.test(table, stream)) {
                        break;
                    }
                    counts.add(count);
                }
                count++;
            }
            counts.add(count);
            // A table without a stream allows no stable output.
            counts.removeIf(candidate -> candidate == 0);
            countsByTable.put(table, counts.reversed());
        });
    }

    /** Returns the count for each scan of the candidate at {@code index}, or null if there are not that many candidates. */
    @Nullable
    List<Integer> findCandidate(long index) {
        Map<String, Integer> selectedCounts = new HashMap<>();
        long remainder = index;
        for (Map.Entry<String, List<Integer>> table : countsByTable.entrySet()) {
            List<Integer> counts = table.getValue();
            if (counts.isEmpty()) {
                return null;
            }
            selectedCounts.put(table.getKey(), counts.get((int) (remainder % counts.size())));
            remainder /= counts.size();
        }
        return remainder > 0
                ? null
                : version.plan().scans().stream()
                        .map(scan -> selectedCounts.getOrDefault(scan.table(), 0))
                        .toList();
    }
}
