package org.australis.catalog;

import java.io.UncheckedIOException;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormat;
import org.australis.core.storage.FileFormats;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the catalog on disk. A version becomes visible when it is durable, so a restart never undoes one. An
 * update with another history is never applied. If its sender follows a leader, the copy has diverged from the catalog.
 */
final class CatalogCopy {
    /** A version of a catalog that has a leader, and a node that has it. */
    record OtherCatalog(long id, long version, String source) {}

    private static final Logger LOG = LoggerFactory.getLogger(CatalogCopy.class);
    private static final FileFormat FORMAT = FileFormats.CATALOG_COPY;

    private static final long MIN_COMPACTION_BYTES = 1 << 20;

    private final CompactingLog log;
    private final Runnable receiptListener;
    private final Runnable changeListener;
    private CatalogState receivedState = CatalogState.EMPTY;
    private CatalogState visibleState;
    private long catalogId;
    private boolean compactionRequired;
    private boolean hasFailedWrite;
    private String divergence = "";
    private @Nullable OtherCatalog otherCatalog;

    CatalogCopy(Storage storage, Runnable receiptListener, Runnable changeListener) {
        this.log = new CompactingLog(storage, "catalog/copy", FORMAT);
        this.receiptListener = receiptListener;
        this.changeListener = changeListener;
        for (byte[] record : log.recover()) {
            WireReader reader = new WireReader(record);
            catalogId = reader.readLong();
            receivedState = receivedState.applyDelta(CatalogDelta.read(reader, log.getVersion()));
        }
        visibleState = receivedState;
        compactionRequired = log.isCompactionRequired();
        if (compactionRequired && receivedState.getVersion() > 0) {
            // The present format keeps an earlier release from starting on a directory that this one has run in.
            storeState(receivedState.createDelta(0));
        }
    }

    long getCatalogId() {
        return catalogId;
    }

    CatalogState getState() {
        return visibleState;
    }

    /** Returns the latest state received, which is committed but may not be visible yet. */
    CatalogState getReceivedState() {
        return receivedState;
    }

    /** Returns the latest version received, which may not be visible yet. */
    long getReceivedVersion() {
        return receivedState.getVersion();
    }

    /** Returns how the copy differs from the catalog, or empty. */
    String getDivergence() {
        return divergence;
    }

    /** Returns the leader's catalog if this copy has diverged from it, and otherwise null. */
    @Nullable
    OtherCatalog findOtherCatalog() {
        return otherCatalog;
    }

    /** Applies an update from {@code source}, and returns false if it has another history than this copy. */
    boolean applyUpdate(String source, CatalogProtocol.Update update) {
        CatalogDelta delta = update.delta();
        long version = receivedState.getVersion();
        boolean hasLeader = !update.leader().isEmpty();
        if (version > 0 && (catalogId != update.catalogId() || receivedState.conflictsWith(delta))) {
            if (hasLeader && divergence.isEmpty()) {
                divergence = "the catalog copy at version " + version + " has diverged from version "
                        + delta.getToVersion() + " of " + source
                        + "; restore the voters' latest disks, or erase this node's";
                LOG.error("{}", divergence);
            }
            if (hasLeader) {
                otherCatalog = new OtherCatalog(update.catalogId(), delta.getToVersion(), source);
                receiptListener.run();
            }
            return false;
        }
        if (hasLeader && (delta.isApplicable(version) || delta.getToVersion() == version)) {
            divergence = "";
            if (otherCatalog != null) {
                otherCatalog = null;
                receiptListener.run();
            }
        }
        if (delta.isApplicable(version)) {
            catalogId = update.catalogId();
            applyDelta(delta);
        }
        return true;
    }

    /** Stores the first version, and calls back when it is durable. Unlike an update, it throws if the disk is full. */
    void writeBase(long id, CatalogState state, Runnable callback) {
        catalogId = id;
        log.compact(encodeRecord(state.createDelta(0)));
        log.runWhenDurable(callback);
    }

    /** Calls back once the received state is durable. Returns false instead if the disk is full. */
    boolean tryStoreReceivedState(Runnable callback) {
        if (hasFailedWrite) {
            storeState(receivedState.createDelta(0));
        }
        if (!hasFailedWrite) {
            log.runWhenDurable(callback);
        }
        return !hasFailedWrite;
    }

    private void applyDelta(CatalogDelta delta) {
        CatalogState nextState = receivedState.applyDelta(delta);
        receivedState = nextState;
        storeState(delta);
        log.runWhenDurable(() -> {
            visibleState = nextState;
            changeListener.run();
        });
        receiptListener.run();
    }

    /** Stores the received state, which {@code delta} has led to. */
    private void storeState(CatalogDelta delta) {
        try {
            if (compactionRequired || log.getSizeBytes() > MIN_COMPACTION_BYTES + 2 * receivedState.getSizeBytes()) {
                log.compact(encodeRecord(receivedState.createDelta(0)));
                compactionRequired = false;
            } else {
                log.append(encodeRecord(delta));
            }
            hasFailedWrite = false;
        } catch (UncheckedIOException exception) {
            // A node with a full disk must still learn of the changes that let it drain.
            LOG.warn("cannot store catalog version {}: {}", receivedState.getVersion(), exception.getMessage());
            compactionRequired = true;
            hasFailedWrite = true;
        }
    }

    private byte[] encodeRecord(CatalogDelta delta) {
        WireWriter writer = new WireWriter();
        writer.writeLong(catalogId);
        delta.write(writer);
        return writer.toByteArray();
    }
}
