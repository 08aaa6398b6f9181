package org.australis.catalog.metadata;

import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;

/**
 * Marks a catalog that {@code australis restore} has founded. Its nodes exchange no data with those of the lost cluster.
 *
 * @param catalogId the id of that catalog, which is not 0
 */
public record OriginEntry(long catalogId) {
    public static final CatalogKind<OriginEntry> KIND = new CatalogKind<>("origin", OriginEntry.class);
    public static final String NAME = "catalog";

    /** Returns 0 if {@code snapshot} has no such entry. */
    public static long findOrigin(CatalogSnapshot snapshot) {
        OriginEntry entry = snapshot.find(KIND, NAME);
        return entry == null ? 0 : entry.catalogId();
    }
}
