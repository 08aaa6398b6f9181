package org.australis.cluster.admin;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.australis.cluster.catalog.Catalog;
import org.australis.cluster.metadata.QueryEntry;
import org.australis.cluster.metadata.TableEntry;
import org.australis.protocol.MemoryBudget;
import org.australis.protocol.admin.ClusterStatus;

/** Bounds the memory of concurrent status requests, each of which holds every stream and query. */
final class StatusAdmission {
    private static final long BYTES_PER_STREAM = 1 << 10;
    private static final long BYTES_PER_QUERY = 8 << 10;
    private static final long OVERHEAD_BYTES = 16 << 10;

    private final MemoryBudget budget = MemoryBudget.createHeapShare("the status requests", 8);
    private final Catalog catalog;

    StatusAdmission(Catalog catalog) {
        this.catalog = catalog;
    }

    CompletableFuture<ClusterStatus> runRequest(Supplier<CompletableFuture<ClusterStatus>> request) {
        long streamCount = catalog.getSnapshot().list(TableEntry.KIND).stream()
                .mapToLong(table -> table.streams().size())
                .sum();
        long queryCount = catalog.getSnapshot().list(QueryEntry.KIND).size();
        return budget.runWithBytes(
                OVERHEAD_BYTES + BYTES_PER_STREAM * streamCount + BYTES_PER_QUERY * queryCount, request);
    }
}
