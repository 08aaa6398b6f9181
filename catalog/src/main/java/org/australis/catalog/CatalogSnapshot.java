package org.australis.catalog;

import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An immutable version of the catalog. Decoded values are cached, and keep their identity while they are unchanged. */
public interface CatalogSnapshot {
    /** Returns a number that grows with each transaction, or 0 if the node has no copy yet. */
    long getVersion();

    <T> @Nullable T find(CatalogKind<T> kind, String name);

    /** Returns an entry, or throws NOT_FOUND. */
    default <T> T get(CatalogKind<T> kind, String name) {
        T value = find(kind, name);
        if (value == null) {
            throw kind.createNotFoundError(name);
        }
        return value;
    }

    /** Returns the entries of a kind in the order of their names. */
    <T> List<T> list(CatalogKind<T> kind);

    /** Returns the entries of a kind whose names begin with {@code namePrefix}, in the order of their names. */
    <T> List<T> list(CatalogKind<T> kind, String namePrefix);

    /**
     * Returns the result of {@code function} for an existing entry. All snapshots with that version of the entry share it, so it must be
     * immutable, and depend only on the entry's value and on {@code key}.
     */
    <T, R> R deriveValue(CatalogKind<T> kind, String name, Object key, Function<T, R> function);

    /** Returns the version at which an entry last changed, or 0 if it does not exist. */
    long getEntryVersion(CatalogKind<?> kind, String name);

    /** Returns a snapshot that has only the entries of {@code kind} with these {@code names}, and keeps no other of that kind in memory. */
    CatalogSnapshot retainEntries(CatalogKind<?> kind, Collection<String> names);

    /** Returns about the heap that this snapshot retains beside the one of {@code baseVersion}: its index, and the entries that have changed since. */
    long estimateAddedBytes(long baseVersion);
}
