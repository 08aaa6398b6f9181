package org.australis.catalog.placement;

import java.util.List;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.StreamFilter;
import org.australis.catalog.metadata.TableEntry;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.QueryPlan;
import org.jspecify.annotations.Nullable;

/**
 * The streams that a scan reads.
 *
 * @param regions the regions of those streams, in the order of their names
 */
public record ScanStreams(List<String> regions, int readStreamCount, int totalStreamCount) {
    private record Key(@Nullable Expression streamPredicate) {}

    public static ScanStreams resolve(QueryPlan.Scan scan, CatalogSnapshot snapshot) {
        TableEntry table = snapshot.find(TableEntry.KIND, scan.table());
        if (table == null) {
            return new ScanStreams(List.of(), 0, 0);
        }
        List<TableEntry.Stream> streams =
                new StreamFilter(scan.streamPredicate()).selectStreams(snapshot, scan.table());
        return snapshot.deriveValue(
                TableEntry.KIND,
                scan.table(),
                new Key(scan.streamPredicate()),
                _ -> new ScanStreams(
                        streams.stream()
                                .map(TableEntry.Stream::region)
                                .distinct()
                                .sorted()
                                .toList(),
                        streams.size(),
                        table.streams().size()));
    }
}
