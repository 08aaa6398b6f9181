package org.australis.cluster.catalog;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.australis.core.wire.Json;

/**
 * An atomic compare-and-set of catalog entries.
 *
 * @param expectedVersions the entry version that each key must have; 0 for an absent key
 */
public record Transaction(Map<String, Long> expectedVersions, Map<String, byte[]> puts, Set<String> deletes) {
    public static Transaction create() {
        return new Transaction(new TreeMap<>(), new TreeMap<>(), new TreeSet<>());
    }

    /** Requires the entry to be as it is in {@code snapshot}. */
    public void requireUnchanged(CatalogSnapshot snapshot, CatalogKind<?> kind, String name) {
        expectedVersions.put(kind.toKey(name), snapshot.getEntryVersion(kind, name));
    }

    public <T> void put(CatalogKind<T> kind, String name, T value) {
        puts.put(kind.toKey(name), Json.encode(value));
    }

    public void delete(CatalogKind<?> kind, String name) {
        deletes.add(kind.toKey(name));
    }
}
