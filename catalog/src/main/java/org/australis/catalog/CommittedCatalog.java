package org.australis.catalog;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The catalog as far as a node has received it, whether or not its disk has it. A restart can return to an earlier version,
 * so it suits only code that stores nothing on the node, such as the coordinator of a statement.
 */
public record CommittedCatalog(ReplicatedCatalog catalog) implements Catalog {
    @Override
    public CatalogSnapshot getSnapshot() {
        return catalog.getReceivedState();
    }

    @Override
    public String describeRestoreHold() {
        return catalog.describeRestoreHold();
    }

    @Override
    public void addListener(Consumer<CatalogSnapshot> listener) {
        catalog.addReceiptListener(listener);
    }

    @Override
    public CompletableFuture<Boolean> submit(Transaction transaction) {
        return catalog.commitTransaction(transaction);
    }
}
