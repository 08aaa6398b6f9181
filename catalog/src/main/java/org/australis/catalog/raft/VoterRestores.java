package org.australis.catalog.raft;

import org.australis.catalog.BootMemorySection;
import org.australis.catalog.Transaction;
import org.australis.catalog.TransactionPart;
import org.australis.catalog.UnresolvedRestores;
import org.australis.catalog.metadata.RestoreEntry;
import org.australis.catalog.metadata.RestoreHoldEntry;
import org.australis.catalog.security.RebootHoldEntry;
import org.australis.core.io.BootMemory;
import org.australis.core.io.Environment;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The restores of a voter's disk, and the reboot of its machine, which may hide one. Each is unresolved until another
 * voter has a current disk, or its hold is committed.
 */
final class VoterRestores {
    private final Environment environment;
    private final UnresolvedRestores unresolvedRestores;

    /** Has one byte while the reboot is unresolved, so that a restart of the process does not resolve it. */
    private final BootMemory rebootMemory;

    private boolean hasUnresolvedReboot;
    private @Nullable TransactionPart restoreTransaction;
    private @Nullable TransactionPart rebootTransaction;

    /** {@code hasRollbackEvidence} is whether the boot memory is ahead of the disk, and {@code hasRebooted} whether a used disk has none. */
    VoterRestores(Environment environment, boolean hasRollbackEvidence, boolean hasRebooted) {
        this.environment = environment;
        unresolvedRestores = new UnresolvedRestores(environment.storage(), "catalog/restores", hasRollbackEvidence);
        rebootMemory = new BootMemorySection(environment.bootMemory(), "unresolved-reboot.v1");
        if (hasRebooted) {
            rebootMemory.write(new byte[1]);
        }
        byte[] value = rebootMemory.read();
        hasUnresolvedReboot = hasRebooted || (value != null && value.length > 0);
    }

    boolean hasUnresolvedRestore() {
        return !unresolvedRestores.isEmpty();
    }

    void resolveRestores() {
        unresolvedRestores.resolveAll();
    }

    boolean hasUnresolvedReboot() {
        return hasUnresolvedReboot;
    }

    void resolveReboot() {
        if (hasUnresolvedReboot) {
            hasUnresolvedReboot = false;
            rebootMemory.write(new byte[0]);
        }
    }

    /** Returns the transaction that puts the {@link RestoreEntry} and its hold. It is the same in each call. */
    TransactionPart getRestoreTransaction() {
        if (restoreTransaction == null) {
            Transaction transaction = Transaction.create();
            long time = environment.clock().wallNanos();
            transaction.put(RestoreEntry.KIND, RestoreEntry.NAME, new RestoreEntry(time));
            transaction.put(RestoreHoldEntry.KIND, RestoreHoldEntry.NAME, new RestoreHoldEntry(time));
            restoreTransaction = encodeTransaction(transaction);
        }
        return restoreTransaction;
    }

    /** Returns the transaction that puts the {@link RebootHoldEntry}. It is the same in each call. */
    TransactionPart getRebootTransaction() {
        if (rebootTransaction == null) {
            Transaction transaction = Transaction.create();
            long time = environment.clock().wallNanos();
            transaction.put(RebootHoldEntry.KIND, RebootHoldEntry.NAME, new RebootHoldEntry(time));
            rebootTransaction = encodeTransaction(transaction);
        }
        return rebootTransaction;
    }

    private TransactionPart encodeTransaction(Transaction transaction) {
        WireWriter writer = new WireWriter();
        transaction.write(writer);
        return new TransactionPart(environment.random().nextLong(), 0, 1, writer.toByteArray());
    }
}
