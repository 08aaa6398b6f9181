package org.australis.catalog.metadata;

import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;

/** How often the rows of a reference table have been replaced, stored under the table's name. It is absent before the first time. */
public record ReferenceVersionEntry(long version) {
    public static final CatalogKind<ReferenceVersionEntry> KIND =
            new CatalogKind<>("reference_version", ReferenceVersionEntry.class);

    public static long findVersion(CatalogSnapshot snapshot, String table) {
        ReferenceVersionEntry entry = snapshot.find(KIND, table);
        return entry == null ? 0 : entry.version;
    }

    /** Returns the name of the {@link ReferenceTableEntry} that new queries read. */
    public static String findRowsName(CatalogSnapshot snapshot, String table) {
        return formatRowsName(table, findVersion(snapshot, table));
    }

    public static String formatRowsName(String table, long version) {
        return version == 0 ? table : table + "@" + version;
    }

    public static String parseTableName(String rowsName) {
        return rowsName.replaceFirst("@.*", "");
    }
}
