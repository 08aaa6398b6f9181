package org.australis.catalog;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.metadata.OriginEntry;
import org.australis.catalog.metadata.RegionLatencyEntry;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormats;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** The whole catalog at one version, as a backup stores it. */
public record CatalogImage(long catalogId, CatalogState state) {
    /** These change while a cluster runs undisturbed, and a later value suits the files of an earlier time. */
    private static final List<CatalogKind<?>> PERIODIC_KINDS = List.of(TrimLimitEntry.KIND, RegionLatencyEntry.KIND);

    public static CatalogImage decodeImage(byte[] bytes) {
        WireReader reader = new WireReader(bytes);
        int formatVersion = reader.readVarInt();
        if (formatVersion > FileFormats.CATALOG_COPY.version()) {
            throw AustralisException.invalid("the catalog has format version " + formatVersion
                    + "; a later release of Australis has written it");
        }
        return new CatalogImage(
                reader.readLong(), CatalogState.EMPTY.applyDelta(CatalogDelta.read(reader, formatVersion)));
    }

    public byte[] encodeImage() {
        WireWriter writer = new WireWriter();
        writer.writeVarLong(FileFormats.CATALOG_COPY.version());
        writer.writeLong(catalogId);
        state.createDelta(0).write(writer);
        return writer.toByteArray();
    }

    /** Returns whether no statement, failure or move of a replica has changed the catalog since {@code earlier}. */
    public boolean hasSameDefinitions(CatalogImage earlier) {
        return catalogId == earlier.catalogId
                && state.listEntryVersions(PERIODIC_KINDS).equals(earlier.state.listEntryVersions(PERIODIC_KINDS));
    }

    /** Returns false if this catalog is known to lack a change of {@code earlier}, as after a restore of an older copy. */
    public boolean continuesHistory(CatalogImage earlier) {
        return state.getVersion() >= earlier.state.getVersion() && !earlier.state.conflictsWith(state.createDelta(0));
    }

    /** Returns the first version of the catalog {@code restoredId}, which continues this one. It is the same on every node. */
    public CatalogImage createRestoredImage(long restoredId) {
        Transaction transaction = Transaction.create();
        transaction.put(OriginEntry.KIND, OriginEntry.NAME, new OriginEntry(restoredId));
        WireWriter writer = new WireWriter();
        transaction.write(writer);
        return new CatalogImage(restoredId, Objects.requireNonNull(state.commit(writer.toByteArray(), true)));
    }

    /** Writes a node's copy to its empty {@code storage}. */
    public CompletableFuture<Boolean> writeCopy(Storage storage) {
        CompletableFuture<Boolean> durable = new CompletableFuture<>();
        new CatalogCopy(storage, () -> {}, () -> {}).writeBase(catalogId, state, () -> durable.complete(true));
        return durable;
    }
}
