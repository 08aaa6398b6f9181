package org.australis.catalog.metadata;

import java.util.List;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.australis.core.schema.KeyTolerance;

/**
 * What identifies a query and its alerts across all of its versions. It is stored under the query's name once the query
 * has a tolerance or has been replaced.
 *
 * @param firstId the id of the first version, whose own entry retention can delete
 */
public record QueryIdentityEntry(long firstId, List<KeyTolerance> keyTolerances) {
    public static final CatalogKind<QueryIdentityEntry> KIND =
            new CatalogKind<>("query_identity", QueryIdentityEntry.class);

    /** Returns the identity of the query whose current version is {@code query}. */
    public static QueryIdentityEntry resolveIdentity(CatalogSnapshot snapshot, QueryEntry query) {
        QueryIdentityEntry stored = snapshot.find(KIND, query.name());
        if (stored != null) {
            return stored;
        }
        // A catalog of the first release has no identity for a replaced query. The name of a deleted predecessor still
        // ends in its id.
        QueryEntry oldest = query.listVersions(snapshot).getFirst();
        String predecessor = oldest.span().predecessor();
        return new QueryIdentityEntry(
                predecessor.isEmpty()
                        ? oldest.id()
                        : Long.parseLong(predecessor.substring(predecessor.lastIndexOf('@') + 1)),
                List.of());
    }
}
