package org.australis.catalog.raft;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.australis.catalog.Transaction;
import org.australis.catalog.TransactionPart;
import org.australis.catalog.metadata.RestoreEntry;
import org.australis.core.io.Environment;
import org.australis.core.io.Storage;
import org.australis.core.storage.RestoreMarkers;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The restores of a voter's disk. One is unresolved until another voter has a current disk, or a {@link RestoreEntry} is
 * committed. A power loss may undo a resolution, which is then repeated.
 */
final class VoterRestores {
    private static final Logger LOG = LoggerFactory.getLogger(VoterRestores.class);
    private static final String ROLLBACK_PATH = "catalog/restores/rollback";
    private static final String RESOLVED_DIRECTORY = "catalog/restores/resolved";

    private final Environment environment;
    private final Storage storage;
    private final List<String> unresolvedMarkers;
    private boolean isRolledBack;
    private @Nullable TransactionPart entryTransaction;

    /** {@code hasRollbackEvidence} is whether the boot memory is ahead of the disk. */
    VoterRestores(Environment environment, boolean hasRollbackEvidence) {
        this.environment = environment;
        storage = environment.storage();
        unresolvedMarkers = new ArrayList<>(RestoreMarkers.listMarkers(storage));
        unresolvedMarkers.removeAll(storage.list(RESOLVED_DIRECTORY));
        if (hasRollbackEvidence) {
            createFile(ROLLBACK_PATH);
        }
        isRolledBack = hasRollbackEvidence || storage.exists(ROLLBACK_PATH);
    }

    boolean hasUnresolvedRestore() {
        return isRolledBack || !unresolvedMarkers.isEmpty();
    }

    void resolveRestores() {
        unresolvedMarkers.forEach(marker -> createFile(RESOLVED_DIRECTORY + "/" + marker));
        unresolvedMarkers.clear();
        if (isRolledBack && storage.exists(ROLLBACK_PATH)) {
            // A rename is synced, and a deletion is not.
            storage.rename(ROLLBACK_PATH, ROLLBACK_PATH + "-resolved", () -> {});
        }
        isRolledBack = false;
    }

    /** Returns the transaction that puts the {@link RestoreEntry}. It is the same in each call. */
    TransactionPart getEntryTransaction() {
        if (entryTransaction == null) {
            Transaction transaction = Transaction.create();
            transaction.put(
                    RestoreEntry.KIND,
                    RestoreEntry.NAME,
                    new RestoreEntry(environment.clock().wallNanos()));
            WireWriter writer = new WireWriter();
            transaction.write(writer);
            entryTransaction = new TransactionPart(environment.random().nextLong(), 0, 1, writer.toByteArray());
        }
        return entryTransaction;
    }

    private void createFile(String path) {
        try {
            Storage.File file = storage.open(path);
            file.sync(() -> {});
            file.close();
        } catch (UncheckedIOException exception) {
            LOG.warn("Cannot create {}: {}", path, exception.getMessage());
        }
    }
}
