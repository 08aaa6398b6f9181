package org.australis.catalog.metadata;

import java.util.List;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.australis.core.schema.KeyTolerance;
import org.jspecify.annotations.Nullable;

/**
 * What identifies a query and its alerts across all of its versions. It is stored under the query's name once the query
 * has a tolerance or has been replaced.
 *
 * @param firstId the id of the first version, whose own entry retention can delete
 * @param start the start of the first version; null in catalog formats before 5
 */
public record QueryIdentityEntry(
        long firstId,
        List<KeyTolerance> keyTolerances,
        @Nullable Long start) {
    public static final CatalogKind<QueryIdentityEntry> KIND =
            new CatalogKind<>("query_identity", QueryIdentityEntry.class);

    /** Returns the identity of the query whose current version is {@code query}. */
    public static QueryIdentityEntry resolveIdentity(CatalogSnapshot snapshot, QueryEntry query) {
        QueryIdentityEntry stored = snapshot.find(KIND, query.name());
        if (stored != null) {
            return new QueryIdentityEntry(stored.firstId, stored.keyTolerances, resolveStart(snapshot, query));
        }
        // A catalog of the first release has no identity for a replaced query. The name of a deleted predecessor still
        // ends in its id.
        QueryEntry oldest = query.listVersions(snapshot).getFirst();
        String predecessor = oldest.span().predecessor();
        return new QueryIdentityEntry(
                predecessor.isEmpty()
                        ? oldest.id()
                        : Long.parseLong(predecessor.substring(predecessor.lastIndexOf('@') + 1)),
                List.of(),
                oldest.start());
    }

    /** Returns the start of the query that {@code version} belongs to. A version with an unbounded lookback can have a later one. */
    public static long resolveStart(CatalogSnapshot snapshot, QueryEntry version) {
        QueryIdentityEntry stored = snapshot.find(KIND, version.resolveQueryName());
        return stored != null && stored.start != null
                ? stored.start
                : version.listVersions(snapshot).getFirst().start();
    }
}
