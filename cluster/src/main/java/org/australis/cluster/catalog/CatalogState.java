package org.australis.cluster.catalog;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The content of the catalog at one version. Applying a change returns a new state that shares the other entries. */
public final class CatalogState implements CatalogSnapshot {
    /** The state of a node that has no copy. */
    public static final CatalogState EMPTY = new CatalogState(0, new TreeMap<>());

    private final long version;
    private final NavigableMap<String, CatalogEntry> entriesByKey;

    private CatalogState(long version, NavigableMap<String, CatalogEntry> entriesByKey) {
        this.version = version;
        this.entriesByKey = entriesByKey;
    }

    @Override
    public long getVersion() {
        return version;
    }

    @Override
    public <T> @Nullable T find(CatalogKind<T> kind, String name) {
        CatalogEntry entry = entriesByKey.get(kind.toKey(name));
        return entry == null ? null : entry.decodeValue(kind.type());
    }

    @Override
    public <T> List<T> list(CatalogKind<T> kind) {
        // '0' is the character after the separator '/'.
        return entriesByKey.subMap(kind.toKey(""), kind.prefix() + "0").values().stream()
                .map(entry -> entry.decodeValue(kind.type()))
                .toList();
    }

    @Override
    public long getEntryVersion(CatalogKind<?> kind, String name) {
        return getEntryVersion(kind.toKey(name));
    }

    /** Returns the next version, or null if a condition of the transaction does not hold. */
    public @Nullable CatalogState apply(Transaction transaction) {
        for (Map.Entry<String, Long> condition : transaction.expectedVersions().entrySet()) {
            if (getEntryVersion(condition.getKey()) != condition.getValue()) {
                return null;
            }
        }
        NavigableMap<String, CatalogEntry> nextEntries = new TreeMap<>(entriesByKey);
        transaction.deletes().forEach(nextEntries::remove);
        transaction.puts().forEach((key, value) -> nextEntries.put(key, new CatalogEntry(key, version + 1, value)));
        return new CatalogState(version + 1, nextEntries);
    }

    private long getEntryVersion(String key) {
        CatalogEntry entry = entriesByKey.get(key);
        return entry == null ? 0 : entry.getVersion();
    }
}
