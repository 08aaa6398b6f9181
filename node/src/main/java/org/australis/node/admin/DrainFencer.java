package org.australis.node.admin;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.VersionState;
import org.australis.catalog.metadata.VersionState.Draining.Phase;
import org.australis.core.time.Timestamps;
import org.australis.transport.Endpoint;

/**
 * Ends the record of a dropped query at a fence, if its replicas cannot tell how much was delivered. No replica has passed the
 * fence, and none will without learning of that end. See journal/bugs/K3-dropped-record-end.md.
 */
final class DrainFencer {

    private final ReplicatedCatalog catalog;
    private final DraftCommitter committer;
    private final Endpoint endpoint;

    DrainFencer(Endpoint endpoint, ReplicatedCatalog catalog) {
        this.catalog = catalog;

        committer = new DraftCommitter(catalog, endpoint.scheduler());
        this.endpoint = endpoint;
    }

    /** One fence serves all of {@code versions} whose partitions answer. */
    CompletableFuture<Boolean> fenceDrains(List<QueryEntry> versions) {
        return QueryFence.selectReachableVersions(endpoint, catalog, catalog.getSnapshot(), versions)
                .thenApply(reachable -> reachable.stream().map(QueryEntry::id).toList())
                .thenCompose(ids -> ids.isEmpty()
                        ? CompletableFuture.completedFuture(false)
                        : committer.commitDraft(draft -> fenceVersions(draft, ids)));
    }

    private CompletableFuture<Boolean> fenceVersions(CatalogDraft draft, List<Long> versionIds) {
        CatalogSnapshot snapshot = draft.getSnapshot();
        List<QueryEntry> versions =
                VersionTransitions.listDueVersions(VersionTransitions.Action.FENCE_DRAIN, snapshot).stream()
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
}
