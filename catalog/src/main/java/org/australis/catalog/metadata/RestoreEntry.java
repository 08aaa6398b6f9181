package org.australis.catalog.metadata;

import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.jspecify.annotations.Nullable;

/**
 * The last time that the catalog continued from a backup. It may then have lost partitions of the tables that it had.
 *
 * @param time the wall clock of the first leader after the restore, in nanoseconds
 */
public record RestoreEntry(long time) {
    public static final CatalogKind<RestoreEntry> KIND = new CatalogKind<>("restore", RestoreEntry.class);
    public static final String NAME = "catalog";

    /**
     * Returns the last restore if it or its hold followed the creation of {@code table}, and otherwise null. A table that is created
     * during the hold may be one that the backup lacked, so its transaction writes this entry again.
     */
    public static @Nullable RestoreEntry findAfterCreation(CatalogSnapshot snapshot, String table) {
        return snapshot.getEntryVersion(KIND, NAME) >= snapshot.getEntryVersion(TableIdentityEntry.KIND, table)
                ? snapshot.find(KIND, NAME)
                : null;
    }
}
