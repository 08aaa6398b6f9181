package org.australis.node.admin;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.VersionState;
import org.australis.catalog.metadata.VersionState.Draining.Phase;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.transport.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the record of a dropped query at a fence, if its replicas cannot tell how much was delivered. No replica has passed the
 * fence, and none will without learning of that end. See journal/bugs/K3-dropped-record-end.md.
 */
public final class DrainFencer {
    private static final Logger LOG = LoggerFactory.getLogger(DrainFencer.class);
    private static final long PROBE_PERIOD_NANOS = 3 * Timestamps.SECOND;
    /** A fence that cannot commit delays the stable output of other queries, so the attempts back off exponentially. */
    private static final long MIN_BACKOFF_NANOS = 15 * Timestamps.SECOND;

    private static final long MAX_BACKOFF_NANOS = 600 * Timestamps.SECOND;

    private final Scheduler scheduler;
    private final ReplicatedCatalog catalog;
    private final DraftCommitter committer;
    private final Endpoint endpoint;
    private long backoffNanos = MIN_BACKOFF_NANOS;
    private boolean isRunning;

    public DrainFencer(Endpoint endpoint, ReplicatedCatalog catalog) {
        this.catalog = catalog;
        scheduler = endpoint.scheduler();
        committer = new DraftCommitter(catalog, scheduler);
        this.endpoint = endpoint;
    }

    /** Starts the fencer. Every voter runs one. */
    public void start() {
        catalog.addListener(_ -> runRound());
        runRound();
    }

    /** One round serves all pending versions whose partitions answer. */
    private void runRound() {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        List<QueryEntry> versions = isRunning ? List.of() : listPendingVersions(snapshot);
        if (versions.isEmpty()) {
            return;
        }
        isRunning = true;
        Futures.addCallbacks(
                QueryFence.selectReachableVersions(endpoint, catalog, snapshot, versions)
                        .thenApply(reachable ->
                                reachable.stream().map(QueryEntry::id).toList())
                        .thenCompose(ids -> ids.isEmpty()
                                ? CompletableFuture.completedFuture(false)
                                : committer.commitDraft(draft -> fenceVersions(draft, ids))),
                _ -> {
                    backoffNanos = MIN_BACKOFF_NANOS;
                    scheduler.schedule(PROBE_PERIOD_NANOS, this::finishRound);
                },
                error -> {
                    LOG.warn("Cannot fence the dropped queries: {}", error.getMessage());
                    scheduler.schedule(backoffNanos, this::finishRound);
                    backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
                });
    }

    private void finishRound() {
        isRunning = false;
        runRound();
    }

    private CompletableFuture<Boolean> fenceVersions(CatalogDraft draft, List<Long> versionIds) {
        CatalogSnapshot snapshot = draft.getSnapshot();
        List<QueryEntry> versions = listPendingVersions(snapshot).stream()
                .filter(version -> versionIds.contains(version.id()))
                .toList();
        if (versions.isEmpty()) {
            return CompletableFuture.completedFuture(false);
        }
        return QueryFence.editAtFence(endpoint, catalog, draft, versions, fence -> {
            for (QueryEntry version : versions) {
                VersionState.Draining drain = Objects.requireNonNull(version.findDrain());
                long limit = computeDrainEnd(snapshot, version, fence);
                draft.putState(
                        version, drain.withPhase(Phase.FINAL, Math.max(drain.end(), Math.min(limit, drain.maxEnd()))));
            }
            return true;
        });
    }

    /** The end needs no further input, so the drain finishes although a source stays down. */
    private static long computeDrainEnd(CatalogSnapshot snapshot, QueryEntry version, QueryFence fence) {
        if (QueryFence.hasEmptyScan(snapshot, version)) {
            return Timestamps.BEGINNING;
        }
        return Math.min(
                version.span().to(), fence.findOutputLimit(snapshot, version).orElse(Timestamps.END));
    }

    private static List<QueryEntry> listPendingVersions(CatalogSnapshot snapshot) {
        return snapshot.list(QueryEntry.KIND).stream()
                .filter(version -> {
                    VersionState.Draining drain = version.findDrain();
                    return drain != null && drain.needsFence();
                })
                .toList();
    }
}
