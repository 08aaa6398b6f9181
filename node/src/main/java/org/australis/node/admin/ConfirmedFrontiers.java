package org.australis.node.admin;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.time.Timestamps;

/** The committed frontiers of one status that are no mere lower bounds. Scans with equal streams share one pass over them. */
final class ConfirmedFrontiers {
    /**
     * The frontiers of some streams.
     *
     * @param minFrontier the smallest confirmed one, or {@code Timestamps.END}
     * @param isComplete whether each of the streams has a confirmed frontier
     */
    record Summary(long minFrontier, boolean isComplete) {}

    private final Map<List<String>, Long> frontiers;

    /** {@link QueryStreams} gives scans with equal streams the same list. */
    private final IdentityHashMap<List<TableEntry.Stream>, Summary> summariesByStreams = new IdentityHashMap<>();

    /** The keys of {@code frontiers} are the table, the region and the stream. */
    ConfirmedFrontiers(Map<List<String>, Long> frontiers) {
        this.frontiers = frontiers;
    }

    /** Summarizes all {@code streams} of {@code version}. */
    Summary summarizeStreams(QueryEntry version, QueryStreams streams) {
        Summary total = new Summary(Timestamps.END, true);
        for (int scan = 0; scan < streams.scans().size(); scan++) {
            String table = version.plan().scans().get(scan).table();
            Summary summary = summariesByStreams.computeIfAbsent(
                    streams.scans().get(scan).streams(), scanStreams -> summarizeScan(table, scanStreams));
            total = new Summary(
                    Math.min(total.minFrontier(), summary.minFrontier()), total.isComplete() && summary.isComplete());
        }
        return total;
    }

    private Summary summarizeScan(String table, List<TableEntry.Stream> streams) {
        long minFrontier = Timestamps.END;
        boolean isComplete = true;
        for (TableEntry.Stream stream : streams) {
            Long frontier = frontiers.get(List.of(table, stream.region(), stream.name()));
            isComplete &= frontier != null;
            minFrontier = frontier == null ? minFrontier : Math.min(minFrontier, frontier);
        }
        return new Summary(minFrontier, isComplete);
    }
}
