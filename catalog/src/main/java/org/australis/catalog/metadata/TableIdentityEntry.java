package org.australis.catalog.metadata;

import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;

/**
 * What distinguishes a table from every other one of its name, in any cluster. A restore preserves it.
 *
 * @param creationTime the wall clock of the node that created the table, in nanoseconds
 */
public record TableIdentityEntry(long creationTime) {
    public static final CatalogKind<TableIdentityEntry> KIND =
            new CatalogKind<>("table_identity", TableIdentityEntry.class);

    /** Returns 0 for a table that the first release has created. */
    public static long findCreationTime(CatalogSnapshot snapshot, String table) {
        TableIdentityEntry entry = snapshot.find(KIND, table);
        return entry == null ? 0 : entry.creationTime();
    }
}
