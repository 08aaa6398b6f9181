package org.australis.ingest;

import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.catalog.metadata.TrimSuspensionEntry;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.EntryLog;
import org.australis.ingest.streams.PartitionCaller;
import org.australis.transport.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member's access to the {@link TrimLimitEntry} of its table. */
final class TrimLimit {
    private static final Logger LOG = LoggerFactory.getLogger(TrimLimit.class);
    /** A change makes a concurrent CREATE QUERY start again, so changes are rare. */
    private static final long MAX_CHANGE_INTERVAL_NANOS = 15 * Timestamps.SECOND;

    /** Exceeds the duration of a statement. One whose suspension is deleted starts again. */
    private static final long SUSPENSION_TIMEOUT_NANOS = 30 * Timestamps.SECOND;

    private final Endpoint endpoint;
    private final Catalog catalog;
    private final String table;
    private final PartitionCaller caller;
    private final long retentionNanos;
    private final long changeIntervalNanos;
    private long lastLimit = Timestamps.BEGINNING;
    private long nextRequestNanos;
    private long suspensionVersion;
    private long suspensionDeadlineNanos;

    TrimLimit(Endpoint endpoint, Catalog catalog, String table, long retentionNanos) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.table = table;
        this.retentionNanos = retentionNanos;
        caller = new PartitionCaller(endpoint, catalog);
        changeIntervalNanos = Math.min(MAX_CHANGE_INTERVAL_NANOS, retentionNanos / 4);
        nextRequestNanos = endpoint.monotonicNanos();
    }

    /**
     * Returns the current limit, and asks the catalog to raise it if {@code log} has expired chunks above it. Returns
     * {@code Timestamps.BEGINNING} while the table has a {@link TrimSuspensionEntry}.
     *
     * @param expiredBefore the horizon of this member's partition
     */
    long requestLimit(EntryLog log, long expiredBefore) {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        if (snapshot.find(TrimSuspensionEntry.KIND, table) != null) {
            expireSuspension(snapshot);
            return Timestamps.BEGINNING;
        }
        long limit = TrimLimitEntry.findLimit(snapshot, table);
        long now = endpoint.monotonicNanos();
        if (limit != lastLimit) {
            lastLimit = limit;
            nextRequestNanos = now + changeIntervalNanos;
        } else if (now >= nextRequestNanos
                && log.findTrimmableEnd(expiredBefore) > limit
                // The replacement of a failed query reads the input before the end of its record.
                && QueryFailures.listFailedReaders(snapshot, table).isEmpty()) {
            nextRequestNanos = now + changeIntervalNanos;
            Futures.addCallbacks(
                    caller.fetchSlowestFrontier(
                            snapshot,
                            table,
                            snapshot.get(TableEntry.KIND, table).streams(),
                            endpoint.timeouts().sessionTimeoutNanos()),
                    frontier -> raiseLimit(
                            snapshot,
                            log.findTrimmableEnd(
                                    Math.min(expiredBefore, Timestamps.subtract(frontier, retentionNanos)))),
                    this::logFailure);
        }
        return limit;
    }

    /** The limit applies to every region, so it commits only if the table has no stream that {@code snapshot} lacks. */
    private void raiseLimit(CatalogSnapshot snapshot, long limit) {
        if (limit > TrimLimitEntry.findLimit(snapshot, table)) {
            Transaction transaction = Transaction.create();
            transaction.requireUnchanged(snapshot, TableEntry.KIND, table);
            transaction.requireUnchanged(snapshot, TrimLimitEntry.KIND, table);
            transaction.put(TrimLimitEntry.KIND, table, new TrimLimitEntry(limit));
            submitChange(transaction);
        }
    }

    private void expireSuspension(CatalogSnapshot snapshot) {
        long version = snapshot.getEntryVersion(TrimSuspensionEntry.KIND, table);
        long now = endpoint.monotonicNanos();
        if (version != suspensionVersion) {
            suspensionVersion = version;
            suspensionDeadlineNanos = now + SUSPENSION_TIMEOUT_NANOS;
        } else if (now >= suspensionDeadlineNanos) {
            suspensionDeadlineNanos = now + changeIntervalNanos;
            Transaction transaction = Transaction.create();
            transaction.requireUnchanged(snapshot, TrimSuspensionEntry.KIND, table);
            transaction.delete(TrimSuspensionEntry.KIND, table);
            submitChange(transaction);
        }
    }

    private void submitChange(Transaction transaction) {
        Futures.addCallbacks(catalog.submit(transaction), _ -> {}, this::logFailure);
    }

    private void logFailure(AustralisException error) {
        LOG.debug("Cannot raise the trim limit of table {}: {}", table, error.getMessage());
    }
}
