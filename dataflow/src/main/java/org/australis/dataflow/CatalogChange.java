package org.australis.dataflow;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogState;
import org.australis.catalog.metadata.PlanCheckEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryIdentityEntry;
import org.australis.catalog.metadata.ReleasedNameEntry;
import org.australis.catalog.metadata.RoutineEntry;
import org.australis.catalog.metadata.SchemaEntry;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.catalog.metadata.ViewEntry;

/**
 * The queries that a change of the catalog can affect.
 *
 * @param isGlobal whether those are all queries, and the tables and partitions may have changed too
 * @param previousEntries their versions and repairs before the change; empty if it is global
 * @param entries those after it
 */
record CatalogChange(boolean isGlobal, List<QueryEntry> previousEntries, List<QueryEntry> entries) {
    /** No replica reads these. A change of any other kind than these and queries is global. */
    private static final List<String> UNREAD_KEY_PREFIXES = Stream.<CatalogKind<?>>of(
                    PlanCheckEntry.KIND,
                    QueryIdentityEntry.KIND,
                    ReleasedNameEntry.KIND,
                    RoutineEntry.KIND,
                    SchemaEntry.KIND,
                    TrimLimitEntry.KIND,
                    ViewEntry.KIND)
            .map(kind -> kind.toKey(""))
            .toList();

    static CatalogChange compareStates(CatalogState previous, CatalogState next) {
        String queryKeyPrefix = QueryEntry.KIND.toKey("");
        Set<String> queryNames = new TreeSet<>();
        boolean isGlobal = previous.getVersion() == 0;
        for (String key : next.listChangedKeys(previous)) {
            if (key.startsWith(queryKeyPrefix)) {
                queryNames.add(QueryEntry.resolveQueryName(key.substring(queryKeyPrefix.length())));
            } else {
                isGlobal |= UNREAD_KEY_PREFIXES.stream().noneMatch(key::startsWith);
            }
        }
        return isGlobal
                ? new CatalogChange(true, List.of(), next.list(QueryEntry.KIND))
                : new CatalogChange(false, listEntries(previous, queryNames), listEntries(next, queryNames));
    }

    private static List<QueryEntry> listEntries(CatalogState state, Set<String> queryNames) {
        return queryNames.stream()
                .flatMap(name -> QueryEntry.listEntries(state, name).stream())
                .toList();
    }
}
