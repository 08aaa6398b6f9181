package org.australis.catalog.metadata;

import org.australis.catalog.CatalogKind;

/** The rows of a loaded reference table in the form of {@code BatchCodec}, stored under the table's name. */
public record ReferenceTableEntry(String table, byte[] batch) {
    public static final CatalogKind<ReferenceTableEntry> KIND =
            new CatalogKind<>("reference", ReferenceTableEntry.class, true, null);
}
