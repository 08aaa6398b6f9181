package org.australis.catalog.metadata;

import org.australis.catalog.CatalogKind;

/**
 * The one entry that every creation and removal of a table, view or query rewrites, which serializes them.
 *
 * @param creationTime the wall clock at the first such change, or 0 if an earlier release or a restarted node made it
 */
public record SchemaEntry(long lastQueryId, long creationTime) {
    public static final CatalogKind<SchemaEntry> KIND = new CatalogKind<>("schema", SchemaEntry.class);
    public static final String NAME = "cluster";
}
