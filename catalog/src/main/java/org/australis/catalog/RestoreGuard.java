package org.australis.catalog;

import org.australis.catalog.metadata.OriginEntry;
import org.australis.catalog.metadata.RestoreHoldEntry;
import org.australis.core.io.BootMemory;
import org.australis.core.io.Environment;
import org.australis.core.io.Futures;
import org.australis.core.wire.Json;

/**
 * Keeps a node whose disk is known to be restored from acting on its old catalog copy. The {@link RestoreHoldEntry} of a
 * restored catalog precedes every other transaction, so the node knows whether there is one once it has committed any.
 */
final class RestoreGuard {
    /** The content of the boot memory. */
    record DurableVersion(long catalogId, long version) {}

    private final Environment environment;
    private final CatalogCopy copy;
    private final BootMemory bootMemory;
    private final UnresolvedRestores unresolvedRestores;

    RestoreGuard(Environment environment, CatalogCopy copy) {
        this.environment = environment;
        this.copy = copy;
        bootMemory = new BootMemorySection(environment.bootMemory(), "catalog-copy.v1");
        byte[] value = bootMemory.read();
        DurableVersion stored = value == null ? null : Json.decode(value, DurableVersion.class);
        boolean isRolledBack = stored != null
                && stored.catalogId() == copy.getCatalogId()
                && stored.version() > copy.getReceivedVersion();
        unresolvedRestores = new UnresolvedRestores(environment.storage(), "catalog/restores/node", isRolledBack);
    }

    /** A waiting node does not know which history it belongs to, so it exchanges data only with other waiting nodes. */
    long getOrigin() {
        long origin = OriginEntry.findOrigin(copy.getReceivedState());
        return isWaiting() ? ~origin : origin;
    }

    boolean isWaiting() {
        return !unresolvedRestores.isEmpty();
    }

    /** Ends the wait with a transaction, which is retried, and then calls back. Does nothing unless {@link #isWaiting}. */
    void resolveRestore(ReplicatedCatalog catalog, Runnable callback) {
        if (isWaiting()) {
            Futures.addCallbacks(
                    catalog.submit(Transaction.create()),
                    _ -> {
                        unresolvedRestores.resolveAll();
                        recordVersion();
                        callback.run();
                    },
                    _ -> environment
                            .scheduler()
                            .schedule(
                                    environment.timeouts().heartbeatIntervalNanos(),
                                    () -> resolveRestore(catalog, callback)));
        }
    }

    /** Call it when a version has become durable. */
    void recordVersion() {
        if (!isWaiting()) {
            bootMemory.write(Json.encode(
                    new DurableVersion(copy.getCatalogId(), copy.getState().getVersion())));
        }
    }
}
