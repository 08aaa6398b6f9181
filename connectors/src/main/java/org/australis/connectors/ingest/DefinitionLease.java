package org.australis.connectors.ingest;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.australis.core.schema.TableDefinition;
import org.australis.protocol.admin.AdminMethods.TableDescription;
import org.jspecify.annotations.Nullable;

/** The latest definition of a table, renewed within {@link TableDescription#LEASE_NANOS}. One thread may call it. */
final class DefinitionLease {
    private static final long RENEWAL_INTERVAL_NANOS = TableDescription.LEASE_NANOS / 3;

    private final Supplier<TableDefinition> fetcher;
    private TableDefinition definition;
    private @Nullable CompletableFuture<TableDefinition> request;
    private long requestNanos;
    private long expiryNanos;
    private boolean isClusterReachable = true;

    /** {@code definition} was requested at {@code requestNanos} or later. */
    DefinitionLease(TableDefinition definition, long requestNanos, Supplier<TableDefinition> fetcher) {
        this.definition = definition;
        this.requestNanos = requestNanos;
        this.fetcher = fetcher;
        expiryNanos = requestNanos + TableDescription.LEASE_NANOS;
    }

    /**
     * Returns a definition with the columns of each {@code ADD COLUMN} that has succeeded before the call. While no node answers, it
     * returns the last one, so that input is still spooled (N4500).
     */
    TableDefinition fetchDefinition() throws InterruptedException {
        long callNanos = System.nanoTime();
        if (request != null && request.isDone()) {
            waitForResponse();
        }
        if (callNanos - requestNanos >= RENEWAL_INTERVAL_NANOS) {
            CompletableFuture<TableDefinition> _ = startRequest();
        }
        while (isClusterReachable && callNanos - expiryNanos > 0) {
            waitForResponse();
        }
        return definition;
    }

    /** Returns the pending request, or else a new one. */
    private CompletableFuture<TableDefinition> startRequest() {
        if (request == null) {
            requestNanos = System.nanoTime();
            request = CompletableFuture.supplyAsync(fetcher, Thread.ofVirtual().name("definition-lease")::start);
        }
        return request;
    }

    private void waitForResponse() throws InterruptedException {
        isClusterReachable = false;
        try {
            TableDefinition response = startRequest().get(TableDescription.LEASE_NANOS, TimeUnit.NANOSECONDS);
            // Nodes store a column at different times.
            if (response.schema().size() > definition.schema().size()) {
                definition = response;
            }
            expiryNanos = requestNanos + TableDescription.LEASE_NANOS;
            isClusterReachable = true;
            request = null;
        } catch (ExecutionException _) {
            // The run's source reports an outage, a revoked token or a dropped table.
            request = null;
        } catch (TimeoutException _) {
            // A later call takes the response.
        }
    }
}
