package org.australis.catalog.metadata;

import org.australis.catalog.CatalogKind;

/**
 * A fragment that has an extra replica on {@code newNode}, until that one has caught up and {@code oldNode} is evicted.
 *
 * @param move whether {@code oldNode} is evicted even if it is reachable
 */
public record ReplacementEntry(
        String query, long queryId, int stage, int partition, String oldNode, String newNode, boolean move) {
    public static final CatalogKind<ReplacementEntry> KIND = new CatalogKind<>("replacement", ReplacementEntry.class);

    /** Returns the name under which the entry is stored. A fragment has one replacement at a time. */
    public static String formatName(long queryId, int stage, int partition) {
        return queryId + "/" + stage + "/" + partition;
    }

    public String toName() {
        return formatName(queryId, stage, partition);
    }
}
