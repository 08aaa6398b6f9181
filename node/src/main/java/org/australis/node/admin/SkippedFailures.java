package org.australis.node.admin;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.catalog.metadata.VersionState;
import org.australis.catalog.metadata.VersionState.Draining.Phase;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.ingest.StreamAdministration;
import org.australis.sql.statement.StartOption;

/**
 * The failed versions whose gap a replacement accepts by its {@code start}. Each runs once more, and then releases its input.
 * A boundary that the input has not reached accepts none, since a later statement can still move it back.
 *
 * @param inputTimesByVersionId the latest event time of the tables of each failed version
 */
record SkippedFailures(Map<Long, Long> inputTimesByVersionId) {
    static CompletableFuture<SkippedFailures> fetchVersions(
            StreamAdministration streams, CatalogSnapshot snapshot, QueryEntry latest, StartOption option) {
        return Futures.collectAll(latest.listProducers(snapshot).stream()
                        // A version that cannot tell how much it has delivered must keep its input.
                        .filter(version -> option instanceof StartOption.At
                                && QueryFailures.read(snapshot, version).findRecordEnd() != Timestamps.END)
                        .flatMap(version -> version.plan().scans().stream()
                                .map(scan -> streams.findLatestTime(scan.table())
                                        .exceptionally(_ -> Timestamps.BEGINNING)
                                        .thenApply(time -> Map.entry(version.id(), time))))
                        .toList())
                .thenApply(times -> new SkippedFailures(
                        times.stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max))));
    }

    /** Ends each version or continuation that {@code draft} has replaced but not continued. */
    void putDrains(CatalogDraft draft) {
        for (QueryEntry version : draft.getSnapshot().list(QueryEntry.KIND)) {
            Long inputTime = inputTimesByVersionId.get(version.id());
            if (inputTime != null && inputTime >= version.span().to() && !version.dropped()) {
                if (version.isRepair()) {
                    // Its replicas then request a recomputation of the rest of the span.
                    QueryRecoverer.putRecordEnd(draft, version, Timestamps.END);
                } else {
                    draft.putState(
                            version,
                            new VersionState.Draining(
                                    Phase.FINAL, version.span().to(), Timestamps.END));
                }
            }
        }
    }
}
