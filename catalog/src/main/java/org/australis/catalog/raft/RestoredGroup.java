package org.australis.catalog.raft;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.CatalogImage;
import org.australis.core.io.Storage;

/** Founds a Raft group from a backup, on the disks of voters that are not running. */
public final class RestoredGroup {
    private RestoredGroup() {}

    /** Writes the log of {@code voter} to its empty {@code storage}. */
    public static CompletableFuture<Boolean> writeLog(
            Storage storage, String voter, List<String> voters, CatalogImage image) {
        DurableRaftStore store = new DurableRaftStore(storage, new VoterId(voter, image.catalogId()));
        CompletableFuture<Boolean> created = new CompletableFuture<>();
        store.runWhenDurable(() -> created.complete(true));
        return created.thenCompose(_ -> {
            CompletableFuture<Boolean> restored = new CompletableFuture<>();
            store.restoreGroup(voters, image.catalogId(), image.state());
            store.runWhenDurable(() -> restored.complete(true));
            return restored;
        });
    }
}
