package org.australis.catalog.placement;

import java.util.List;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.TableEntry;
import org.australis.engine.StreamMatcher;
import org.australis.engine.plan.QueryPlan;

/**
 * The streams that a scan reads.
 *
 * @param regions the regions of those streams, in the order of their names
 */
public record ScanStreams(List<String> regions, int readStreamCount, int totalStreamCount) {
    public static ScanStreams resolve(QueryPlan.Scan scan, CatalogSnapshot snapshot) {
        TableEntry table = snapshot.find(TableEntry.KIND, scan.table());
        if (table == null) {
            return new ScanStreams(List.of(), 0, 0);
        }
        StreamMatcher matcher = StreamMatcher.compile(table.definition(), scan.streamPredicate());
        List<TableEntry.Stream> streams = table.streams().stream()
                .filter(stream -> matcher.matches(stream.name(), stream.site()))
                .toList();
        return new ScanStreams(
                streams.stream()
                        .map(TableEntry.Stream::region)
                        .distinct()
                        .sorted()
                        .toList(),
                streams.size(),
                table.streams().size());
    }
}
