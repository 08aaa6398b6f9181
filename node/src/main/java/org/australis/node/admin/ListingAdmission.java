package org.australis.node.admin;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.australis.catalog.Catalog;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.io.HeapBudget;
import org.australis.transport.MemoryBudget;

/** Bounds the memory of concurrent requests that each list every stream and query. */
final class ListingAdmission {
    private static final long BYTES_PER_STREAM = 1 << 10;
    private static final long BYTES_PER_QUERY = 8 << 10;
    private static final long OVERHEAD_BYTES = 16 << 10;

    private final MemoryBudget budget;
    private final Catalog catalog;

    ListingAdmission(Catalog catalog, HeapBudget heap, String subject) {
        budget = MemoryBudget.createHeapShare(subject, heap, 8);
        this.catalog = catalog;
    }

    <T> CompletableFuture<T> runRequest(Supplier<CompletableFuture<T>> request) {
        long streamCount = catalog.getSnapshot().list(TableEntry.KIND).stream()
                .mapToLong(table -> table.streams().size())
                .sum();
        long queryCount = catalog.getSnapshot().list(QueryEntry.KIND).size();
        return budget.runWithBytes(
                OVERHEAD_BYTES + BYTES_PER_STREAM * streamCount + BYTES_PER_QUERY * queryCount, request);
    }
}
