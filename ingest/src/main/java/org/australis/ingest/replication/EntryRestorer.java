package org.australis.ingest.replication;

import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.RestoreEntry;
import org.australis.core.io.Futures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records a copy's replica set in a catalog that was restored from an earlier backup than the copy. Until then, readers
 * ask the former members, and no member can change the set or have its epoch confirmed.
 */
final class EntryRestorer {
    private static final Logger LOG = LoggerFactory.getLogger(EntryRestorer.class);

    private final Replica replica;
    private long nextAttemptNanos = Long.MIN_VALUE;

    EntryRestorer(Replica replica) {
        this.replica = replica;
    }

    void poll() {
        CatalogSnapshot snapshot = replica.catalog.getSnapshot();
        long now = replica.endpoint.monotonicNanos();
        if (now < nextAttemptNanos || snapshot.getEntryVersion(RestoreEntry.KIND, RestoreEntry.NAME) == 0) {
            return;
        }
        nextAttemptNanos = now + replica.timeouts.getStallNanos();
        PartitionEntry entry = replica.getEntry();
        String name = entry.id().toString();
        PartitionEntry listedEntry = snapshot.find(PartitionEntry.KIND, name);
        if (listedEntry != null && entry.supersedes(listedEntry)) {
            // The condition fails if only the local copy of the catalog is behind.
            Transaction transaction = Transaction.create();
            transaction.requireUnchanged(snapshot, PartitionEntry.KIND, name);
            transaction.put(PartitionEntry.KIND, name, entry);
            Futures.addCallbacks(
                    replica.catalog.submit(transaction),
                    _ -> {},
                    error -> LOG.debug("Cannot record epoch {} of {}: {}", entry.epoch(), name, error.getMessage()));
        }
    }
}
