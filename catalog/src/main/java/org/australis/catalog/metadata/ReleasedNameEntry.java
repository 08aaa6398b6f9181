package org.australis.catalog.metadata;

import java.util.List;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;

/**
 * The name of a purged query, or of a dropped table or view. It stays when the name is used again, so that a statement which
 * may be meant for the earlier object can be refused. The earlier columns of a table count as released too.
 *
 * @param key the catalog key of the deleted entry, under which this one is stored
 * @param unconfirmedNodes the nodes that may serve the earlier object, and are not known to have stored its end
 */
public record ReleasedNameEntry(String key, List<String> unconfirmedNodes) {
    public static final CatalogKind<ReleasedNameEntry> KIND =
            new CatalogKind<>("released_name", ReleasedNameEntry.class);

    private static final int MAX_COUNT = 5_000;

    /** Returns whether {@code key} may have belonged to a deleted entry. */
    public static boolean mayBeReused(CatalogSnapshot snapshot, String key) {
        return snapshot.find(KIND, key) != null || isOverLimit(snapshot);
    }

    /** Returns whether every name counts as reused, so that further entries are needed only for their nodes. */
    public static boolean isOverLimit(CatalogSnapshot snapshot) {
        return snapshot.list(KIND).stream()
                        .filter(entry -> entry.unconfirmedNodes().isEmpty())
                        .count()
                >= MAX_COUNT;
    }
}
