package org.australis.catalog.metadata;

import org.australis.catalog.CatalogKind;

/** One version of the rows of a reference table in the form of {@code BatchCodec}, stored under {@link ReferenceVersionEntry#formatRowsName}. */
public record ReferenceTableEntry(String table, byte[] batch) {
    public static final CatalogKind<ReferenceTableEntry> KIND =
            new CatalogKind<>("reference", ReferenceTableEntry.class);
}
