package org.australis.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;

/** Sends segments to one table. */
public final class Source implements AutoCloseable {
    Source() {}

    public TableDefinition getDefinition() {
        throw new UnsupportedOperationException();
    }

    /** Sends all rows of {@code streams} in {@code [from, to)}. The future completes with the acknowledgement. */
    public CompletableFuture<Void> send(List<String> streams, long from, long to, Batch rows) {
        throw new UnsupportedOperationException();
    }

    /** Waits until everything sent is acknowledged. */
    public void flush() {
        throw new UnsupportedOperationException();
    }

    /** Abandons the unacknowledged segments. */
    @Override
    public void close() {}
}
