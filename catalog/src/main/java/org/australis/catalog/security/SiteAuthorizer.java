package org.australis.catalog.security;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.AustralisException;
import org.australis.core.value.Values;
import org.australis.protocol.security.Principal;
import org.jspecify.annotations.Nullable;

/** Decides to which streams one principal may send, by the sites that the node's copy of the catalog gives them. */
public final class SiteAuthorizer {
    private final Catalog catalog;
    private final Principal principal;
    private final Map<String, Boolean> permittedByStream = new HashMap<>();
    private String indexedTable = "";
    private long indexedEntryVersion;

    public SiteAuthorizer(Catalog catalog, Principal principal) {
        this.catalog = catalog;
        this.principal = principal;
    }

    /**
     * Returns FORBIDDEN for a stream of another site, NOT_FOUND for a stream whose site the node does not know, or null if
     * the principal may send to all of {@code streams}.
     */
    public @Nullable AustralisException findRefusal(String table, List<String> streams) {
        if (principal.sites().isEmpty()) {
            return null;
        }
        updateIndex(table);
        for (String stream : streams) {
            Boolean isPermitted = permittedByStream.get(stream);
            if (isPermitted == null) {
                return new AustralisException(
                        AustralisException.Code.NOT_FOUND,
                        "table '" + table + "' has no stream " + Values.quoteText(stream));
            }
            if (!isPermitted) {
                return principal.createForbiddenError("sending to stream '" + stream + "'");
            }
        }
        return null;
    }

    /** Returns {@code streams} without those that are known to belong to other sites. */
    public List<String> removeForbiddenStreams(String table, List<String> streams) {
        if (principal.sites().isEmpty()) {
            return streams;
        }
        updateIndex(table);
        return streams.stream()
                .filter(stream -> permittedByStream.getOrDefault(stream, true))
                .toList();
    }

    private void updateIndex(String table) {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        long entryVersion = snapshot.getEntryVersion(TableEntry.KIND, table);
        if (entryVersion != indexedEntryVersion || !table.equals(indexedTable)) {
            indexedTable = table;
            indexedEntryVersion = entryVersion;
            permittedByStream.clear();
            TableEntry entry = snapshot.find(TableEntry.KIND, table);
            if (entry != null) {
                entry.streams()
                        .forEach(stream -> permittedByStream.put(
                                stream.name(), principal.sites().contains(stream.site())));
            }
        }
    }
}
