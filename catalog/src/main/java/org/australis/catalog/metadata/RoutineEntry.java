package org.australis.catalog.metadata;

import java.util.List;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.australis.core.schema.RoutineDefinition;
import org.jspecify.annotations.Nullable;

/**
 * A function or a model, stored under its name. A plan has its own copy of each that it uses.
 *
 * @param dependencies the routines that it calls, as {@link RoutineDefinition#formatDependency} gives them
 */
public record RoutineEntry(RoutineDefinition definition, List<String> dependencies) {
    public static final CatalogKind<RoutineEntry> KIND = new CatalogKind<>("routine", RoutineEntry.class);

    public static @Nullable RoutineDefinition findDefinition(CatalogSnapshot snapshot, String name) {
        RoutineEntry entry = snapshot.find(KIND, name);
        return entry == null ? null : entry.definition();
    }
}
