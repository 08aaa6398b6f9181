package org.australis.catalog;

import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;

/**
 * A family of catalog entries, whose values are stored as JSON under the key {@code prefix/name}.
 *
 * @param isSoftlyCached whether the collector may free a decoded value that nothing else refers to
 * @param migration null if every stored value has the current format
 */
public record CatalogKind<T>(
        String prefix,
        Class<T> type,
        boolean isSoftlyCached,
        @Nullable EntryMigration migration) {
    public CatalogKind(String prefix, Class<T> type) {
        this(prefix, type, false, null);
    }

    public String toKey(String name) {
        return prefix + "/" + name;
    }

    public AustralisException createNotFoundError(String name) {
        return new AustralisException(
                AustralisException.Code.NOT_FOUND, "there is no " + prefix + " named '" + name + "'");
    }
}
