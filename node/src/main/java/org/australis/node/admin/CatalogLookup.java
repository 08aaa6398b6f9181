package org.australis.node.admin;

import java.util.concurrent.CompletableFuture;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogState;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;

/** Reads that reflect the client's earlier statements whenever the leader is reachable, and work when it is not. */
final class CatalogLookup {

    private CatalogLookup() {}

    /** Completes with a snapshot that has the entry, or fails with NOT_FOUND, or UNAVAILABLE if only a stale copy lacks it. */
    static CompletableFuture<CatalogState> readSnapshotWith(
            ReplicatedCatalog catalog, CatalogKind<?> kind, String name) {
        if (catalog.getSnapshot().getEntryVersion(kind, name) != 0) {
            return catalog.trySynchronize().thenApply(snapshot -> requireEntry(snapshot, kind, name));
        }
        return catalog.readCommittedState(ReplicatedCatalog.LOOKUP_TIMEOUT_NANOS)
                .handle((snapshot, error) -> {
                    CatalogState copy = error == null ? snapshot : catalog.getSnapshot();
                    if (error == null || copy.getEntryVersion(kind, name) != 0) {
                        return requireEntry(copy, kind, name);
                    }
                    if (copy.getVersion() == 0) {
                        throw Futures.unwrapError(error);
                    }
                    throw new AustralisException(
                            AustralisException.Code.UNAVAILABLE,
                            kind.createNotFoundError(name).getMessage()
                                    + " in this node's copy of the catalog, which may be stale because no catalog leader is reachable");
                });
    }

    private static CatalogState requireEntry(CatalogState snapshot, CatalogKind<?> kind, String name) {
        if (snapshot.getEntryVersion(kind, name) == 0) {
            throw kind.createNotFoundError(name);
        }
        return snapshot;
    }
}
