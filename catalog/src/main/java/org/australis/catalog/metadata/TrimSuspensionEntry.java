package org.australis.catalog.metadata;

import org.australis.catalog.CatalogKind;

/**
 * While this entry exists under a table's name, no member that knows it trims that table. A statement that reads input before the
 * {@link TrimLimitEntry} commits only if its suspension is unchanged, so any node may delete one.
 *
 * @param queryName the query that is being replaced
 */
public record TrimSuspensionEntry(String queryName) {
    public static final CatalogKind<TrimSuspensionEntry> KIND =
            new CatalogKind<>("trim_suspension", TrimSuspensionEntry.class);
}
