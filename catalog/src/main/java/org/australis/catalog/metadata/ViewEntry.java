package org.australis.catalog.metadata;

import java.util.List;
import org.australis.catalog.CatalogKind;

/**
 * A view, stored under its name.
 *
 * @param dependencies the tables and views that it reads
 */
public record ViewEntry(String name, String sql, List<String> dependencies) {
    public static final CatalogKind<ViewEntry> KIND = new CatalogKind<>("view", ViewEntry.class);
}
