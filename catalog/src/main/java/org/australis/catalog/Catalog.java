package org.australis.catalog;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A node's access to the catalog. Reads use the local copy, so they work while the node is cut off. */
public interface Catalog {
    /** Returns the local copy. It holds only committed values, and may be stale. */
    CatalogSnapshot getSnapshot();

    /** Returns why a restore makes this node refuse input and every token but {@code admin.token}, or empty. */
    String describeRestoreHold();

    /** Calls the listener after each change of the local copy. */
    void addListener(Consumer<CatalogSnapshot> listener);

    /**
     * Applies a transaction. The future is true once the local copy includes it, false if a condition did not hold, and
     * fails with UNAVAILABLE if the outcome is unknown.
     */
    CompletableFuture<Boolean> submit(Transaction transaction);
}
