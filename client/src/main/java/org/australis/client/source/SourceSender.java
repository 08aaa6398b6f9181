package org.australis.client.source;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.core.batch.Batch;
import org.australis.protocol.Endpoint;

/** Sends the segments of one table to its ingest partitions, and keeps each until it is acknowledged. */
public final class SourceSender {
    public SourceSender(Endpoint endpoint, String table) {}

    /**
     * Sends all rows that {@code streams} have in {@code [from, to)}. The future completes when every ingest member has
     * synced them, and fails with INVALID, NOT_FOUND or CONFLICT if they are refused. Cancelling it stops the resending.
     */
    public CompletableFuture<Void> send(List<String> streams, long from, long to, Batch rows) {
        throw new UnsupportedOperationException();
    }

    /** Returns the encoded size of the unacknowledged segments, in memory and spooled. */
    public long getUnacknowledgedBytes() {
        throw new UnsupportedOperationException();
    }

    /** Closes the sessions, deletes the spool and fails the unacknowledged segments with UNAVAILABLE. */
    public void close() {}
}
