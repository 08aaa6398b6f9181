package org.australis.catalog.metadata;

import java.util.random.RandomGenerator;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;

/**
 * Names the history that a restore has begun. Its nodes exchange no data with those of the lost cluster, whose epochs and rows it
 * reuses. {@code australis restore} writes the id of the backup, and the first leader after any restore a new one.
 *
 * @param catalogId the id of that history, which is not 0
 */
public record OriginEntry(long catalogId) {
    public static final CatalogKind<OriginEntry> KIND = new CatalogKind<>("origin", OriginEntry.class);
    public static final String NAME = "catalog";

    /** Returns an entry whose origin no other history has. */
    public static OriginEntry createRandom(RandomGenerator random) {
        return new OriginEntry(random.nextLong() | 1);
    }

    /** Returns 0 if {@code snapshot} has no such entry. */
    public static long findOrigin(CatalogSnapshot snapshot) {
        OriginEntry entry = snapshot.find(KIND, NAME);
        return entry == null ? 0 : entry.catalogId();
    }
}
