package org.australis.catalog.metadata;

import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.jspecify.annotations.Nullable;

/**
 * A dropped query whose record is not yet durable on every replica. The replicas stop at different frontiers, so the query
 * keeps its input and its earlier stages until each has reached the furthest one.
 *
 * @param end the furthest stable frontier that a replica of the record has reported
 * @param isEndFinal whether every replica had stopped at or before {@code end}
 */
public record DrainEntry(long queryId, long end, boolean isEndFinal) {
    public static final CatalogKind<DrainEntry> KIND = new CatalogKind<>("drain", DrainEntry.class);

    public static @Nullable DrainEntry find(CatalogSnapshot snapshot, QueryEntry version) {
        return snapshot.find(KIND, Long.toString(version.id()));
    }

    public String toName() {
        return Long.toString(queryId);
    }
}
