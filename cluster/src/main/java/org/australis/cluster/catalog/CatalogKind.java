package org.australis.cluster.catalog;

/** A family of catalog entries, whose values are stored as JSON under the key {@code prefix/name}. */
public record CatalogKind<T>(String prefix, Class<T> type) {
    public String toKey(String name) {
        return prefix + "/" + name;
    }
}
