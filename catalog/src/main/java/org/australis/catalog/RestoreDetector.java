package org.australis.catalog;

import org.australis.catalog.metadata.OriginEntry;
import org.australis.core.io.Futures;
import org.australis.core.wire.WireReader;
import org.australis.transport.Endpoint;

/**
 * Finds out whether a leader with another catalog id continues a backup. Otherwise the voters have lost their disks and founded an empty
 * catalog, and this node may have the only copies.
 */
final class RestoreDetector {
    private final Endpoint endpoint;
    private final CatalogCopy copy;
    private final Runnable changeListener;
    private long checkedCatalogId;
    private boolean isRestored;
    private boolean isChecking;

    RestoreDetector(Endpoint endpoint, CatalogCopy copy, Runnable changeListener) {
        this.endpoint = endpoint;
        this.copy = copy;
        this.changeListener = changeListener;
    }

    boolean hasMissedRestore() {
        CatalogCopy.OtherCatalog other = copy.findOtherCatalog();
        return other != null && other.id() == checkedCatalogId && isRestored;
    }

    /** Reads the other catalog once. After a failure, the next call tries again. */
    void checkOtherCatalog() {
        CatalogCopy.OtherCatalog other = copy.findOtherCatalog();
        if (other == null || other.id() == checkedCatalogId || isChecking) {
            return;
        }
        isChecking = true;
        Futures.addCallbacks(
                endpoint.rpc()
                        .call(
                                other.source(),
                                CatalogProtocol.GET_COPY,
                                new CatalogProtocol.CopyRequest(0),
                                ReplicatedCatalog.LOOKUP_TIMEOUT_NANOS),
                response -> {
                    isChecking = false;
                    CatalogProtocol.Update update = CatalogProtocol.Update.read(new WireReader(response.update()));
                    if (update.catalogId() == other.id()) {
                        checkedCatalogId = other.id();
                        isRestored = OriginEntry.findOrigin(CatalogState.EMPTY.applyDelta(update.delta())) != 0;
                        changeListener.run();
                    }
                },
                _ -> isChecking = false);
    }
}
