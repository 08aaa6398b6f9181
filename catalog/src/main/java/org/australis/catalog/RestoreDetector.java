package org.australis.catalog;

import org.australis.catalog.metadata.OriginEntry;
import org.australis.core.io.Futures;
import org.australis.core.wire.WireReader;
import org.australis.transport.Endpoint;

/**
 * Finds out whether a leader from which this node's copy has diverged continues a backup. Otherwise the voters have lost their disks and
 * founded an empty catalog, or were rolled back unnoticed, and this node may have the only copies.
 */
final class RestoreDetector {
    private final Endpoint endpoint;
    private final CatalogCopy copy;
    private final Runnable changeListener;
    private long checkedCatalogId;
    private long checkedVersion;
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

    /** Reads the other catalog once per version, until it shows a restore. After a failure, the next call tries again. */
    void checkOtherCatalog() {
        CatalogCopy.OtherCatalog other = copy.findOtherCatalog();
        if (other == null
                || isChecking
                || hasMissedRestore()
                || (other.id() == checkedCatalogId && other.version() == checkedVersion)) {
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
                        checkedVersion = other.version();
                        long origin = OriginEntry.findOrigin(CatalogState.EMPTY.applyDelta(update.delta()));
                        isRestored = origin != 0 && origin != OriginEntry.findOrigin(copy.getReceivedState());
                        changeListener.run();
                    }
                },
                _ -> isChecking = false);
    }
}
