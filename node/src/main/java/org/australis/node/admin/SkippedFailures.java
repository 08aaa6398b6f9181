package org.australis.node.admin;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.DrainEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.ingest.StreamAdministration;
import org.australis.sql.statement.StartOption;

/**
 * The failed versions whose gap a replacement accepts by its {@code start}. Each runs once more, and then releases its input.
 * A {@code start} in the future accepts none, since a later statement can still cancel that version.
 */
record SkippedFailures(List<Long> versionIds) {
    static CompletableFuture<SkippedFailures> fetchVersions(
            StreamAdministration streams, CatalogSnapshot snapshot, QueryEntry latest, StartOption option) {
        long start = option instanceof StartOption.At(long timestamp) ? timestamp : Timestamps.END;
        return Futures.collectAll(latest.listVersions(snapshot).stream()
                        // A version that cannot tell how much it has delivered must keep its input.
                        .filter(version -> start != Timestamps.END
                                && QueryFailures.read(snapshot, version).findRecordEnd() != Timestamps.END)
                        .flatMap(version -> version.plan().scans().stream()
                                .map(scan -> streams.findLatestTime(scan.table())
                                        .exceptionally(_ -> Timestamps.BEGINNING)
                                        .thenApply(time ->
                                                Optional.of(version.id()).filter(_ -> time >= start))))
                        .toList())
                .thenApply(ids -> new SkippedFailures(
                        ids.stream().flatMap(Optional::stream).toList()));
    }

    /** Drains each version that {@code draft} has replaced but not continued. */
    void putDrains(CatalogDraft draft) {
        for (QueryEntry version : draft.getSnapshot().list(QueryEntry.KIND)) {
            if (versionIds.contains(version.id()) && !version.dropped()) {
                DrainEntry drain = new DrainEntry(version.id(), version.span().to(), true, false, Timestamps.END);
                draft.putCompanionEntry(DrainEntry.KIND, drain.toName(), drain);
                draft.putEntry(QueryEntry.KIND, version.name(), version.markDropped());
            }
        }
    }
}
