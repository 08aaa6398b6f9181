package org.australis.ingest;

import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.transport.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member's access to the {@link TrimLimitEntry} of its table. */
final class TrimLimit {
    private static final Logger LOG = LoggerFactory.getLogger(TrimLimit.class);
    /** A change makes a concurrent CREATE QUERY start again, so changes are rare. */
    private static final long MAX_CHANGE_INTERVAL_NANOS = 15 * Timestamps.SECOND;

    private final Endpoint endpoint;
    private final Catalog catalog;
    private final String table;
    private final long changeIntervalNanos;
    private long lastLimit = Timestamps.BEGINNING;
    private long nextRequestNanos;

    TrimLimit(Endpoint endpoint, Catalog catalog, String table, long retentionNanos) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.table = table;
        changeIntervalNanos = Math.min(MAX_CHANGE_INTERVAL_NANOS, retentionNanos / 4);
        nextRequestNanos = endpoint.monotonicNanos();
    }

    /** Returns the current limit, and asks the catalog to raise it if it is below {@code requestedLimit}. */
    long requestLimit(long requestedLimit) {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        long limit = TrimLimitEntry.findLimit(snapshot, table);
        long now = endpoint.monotonicNanos();
        if (limit != lastLimit) {
            lastLimit = limit;
            nextRequestNanos = now + changeIntervalNanos;
        } else if (requestedLimit > limit
                && now >= nextRequestNanos
                // The replacement of a failed query reads the input before the end of its record.
                && QueryFailures.listFailedReaders(snapshot, table).isEmpty()) {
            nextRequestNanos = now + changeIntervalNanos;
            Transaction transaction = Transaction.create();
            transaction.requireUnchanged(snapshot, TrimLimitEntry.KIND, table);
            transaction.put(TrimLimitEntry.KIND, table, new TrimLimitEntry(requestedLimit));
            Futures.addCallbacks(
                    catalog.submit(transaction),
                    _ -> {},
                    error -> LOG.debug("Cannot raise the trim limit of table {}: {}", table, error.getMessage()));
        }
        return limit;
    }
}
