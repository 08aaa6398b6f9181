package org.australis.dataflow.input;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.schema.TableDefinition;

/** The streams of a table in one version of the catalog, which numbers them. It is immutable. */
final class TableStreams {
    private final TableEntry entry;
    private final Map<TableEntry.Stream, Integer> indexes = new HashMap<>();

    TableStreams(TableEntry entry) {
        this.entry = entry;
        entry.streams().forEach(stream -> indexes.put(stream, indexes.size()));
    }

    TableDefinition getDefinition() {
        return entry.definition();
    }

    List<TableEntry.Stream> getStreams() {
        return entry.streams();
    }

    /** Returns -1 for a stream that this version of the catalog does not list. */
    int findIndex(TableEntry.Stream stream) {
        return indexes.getOrDefault(stream, -1);
    }
}
