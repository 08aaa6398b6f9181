package org.australis.catalog.metadata;

import java.util.List;
import java.util.Set;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;

/** The streams of a table that DROP STREAM has closed. The table still lists them, since its rows name them. */
public record DroppedStreamsEntry(List<String> names) {
    public static final CatalogKind<DroppedStreamsEntry> KIND =
            new CatalogKind<>("dropped_streams", DroppedStreamsEntry.class);

    public static Set<String> findNames(CatalogSnapshot snapshot, String table) {
        DroppedStreamsEntry entry = snapshot.find(KIND, table);
        return entry == null ? Set.of() : Set.copyOf(entry.names);
    }

    /** Returns the streams of {@code table} that are not dropped. */
    public static List<TableEntry.Stream> listRemainingStreams(CatalogSnapshot snapshot, TableEntry table) {
        Set<String> droppedNames = findNames(snapshot, table.definition().name());
        return table.streams().stream()
                .filter(stream -> !droppedNames.contains(stream.name()))
                .toList();
    }
}
