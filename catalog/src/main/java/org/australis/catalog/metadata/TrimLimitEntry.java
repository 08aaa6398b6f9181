package org.australis.catalog.metadata;

import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.australis.core.time.Timestamps;

/**
 * The time below which a table's partitions may trim rows, stored under the table's name. It only rises. A query is
 * created only with input at or after it, so a partition that is cut off from the catalog cannot trim what a query
 * that it does not know yet needs.
 */
public record TrimLimitEntry(long time) {
    public static final CatalogKind<TrimLimitEntry> KIND = new CatalogKind<>("trim_limit", TrimLimitEntry.class);

    /** Returns the limit of a table, or {@code Timestamps.BEGINNING} if it has never been trimmed. */
    public static long findLimit(CatalogSnapshot snapshot, String table) {
        TrimLimitEntry entry = snapshot.find(KIND, table);
        return entry == null ? Timestamps.BEGINNING : entry.time();
    }
}
