package org.australis.catalog;

import org.australis.core.AustralisException;

/**
 * A family of catalog entries, whose values are stored as JSON under the key {@code prefix/name}.
 *
 * @param isSoftlyCached whether the collector may free a decoded value that nothing else refers to
 */
public record CatalogKind<T>(String prefix, Class<T> type, boolean isSoftlyCached) {
    public CatalogKind(String prefix, Class<T> type) {
        this(prefix, type, false);
    }

    public String toKey(String name) {
        return prefix + "/" + name;
    }

    public AustralisException createNotFoundError(String name) {
        return new AustralisException(
                AustralisException.Code.NOT_FOUND, "there is no " + prefix + " named '" + name + "'");
    }
}
