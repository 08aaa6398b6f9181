package org.australis.catalog.metadata;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import org.australis.catalog.CatalogKind;

/** The one entry that every creation and removal of a table, view or query rewrites, which serializes them. */
@JsonIgnoreProperties("creation_time") // The entry of an earlier release has this property.
public record SchemaEntry(long lastQueryId) {
    public static final CatalogKind<SchemaEntry> KIND = new CatalogKind<>("schema", SchemaEntry.class);
    public static final String NAME = "cluster";
}
