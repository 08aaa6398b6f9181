package org.australis.catalog.raft;

import org.australis.catalog.Transaction;
import org.australis.catalog.TransactionPart;
import org.australis.catalog.UnresolvedRestores;
import org.australis.catalog.metadata.OriginEntry;
import org.australis.catalog.metadata.RestoreEntry;
import org.australis.catalog.metadata.RestoreHoldEntry;
import org.australis.core.io.Environment;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The restores of a voter's disk. One is unresolved until another voter has a current disk, or a {@link RestoreEntry} is
 * committed.
 */
final class VoterRestores {
    private final Environment environment;
    private final UnresolvedRestores unresolvedRestores;
    private @Nullable TransactionPart entryTransaction;

    /** {@code hasRollbackEvidence} is whether the boot memory is ahead of the disk. */
    VoterRestores(Environment environment, boolean hasRollbackEvidence) {
        this.environment = environment;
        unresolvedRestores = new UnresolvedRestores(environment.storage(), "catalog/restores", hasRollbackEvidence);
    }

    boolean hasUnresolvedRestore() {
        return !unresolvedRestores.isEmpty();
    }

    void resolveRestores() {
        unresolvedRestores.resolveAll();
    }

    /** Returns the transaction that puts the {@link RestoreEntry}, its hold and a new origin. It is the same in each call. */
    TransactionPart getEntryTransaction() {
        if (entryTransaction == null) {
            Transaction transaction = Transaction.create();
            long time = environment.clock().wallNanos();
            transaction.put(RestoreEntry.KIND, RestoreEntry.NAME, new RestoreEntry(time));
            transaction.put(RestoreHoldEntry.KIND, RestoreHoldEntry.NAME, new RestoreHoldEntry(time));
            transaction.put(OriginEntry.KIND, OriginEntry.NAME, OriginEntry.createRandom(environment.random()));
            WireWriter writer = new WireWriter();
            transaction.write(writer);
            entryTransaction = new TransactionPart(environment.random().nextLong(), 0, 1, writer.toByteArray());
        }
        return entryTransaction;
    }
}
