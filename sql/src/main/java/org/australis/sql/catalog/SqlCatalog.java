package org.australis.sql.catalog;

import org.australis.core.schema.RoutineDefinition;
import org.australis.core.schema.TableDefinition;
import org.jspecify.annotations.Nullable;

/** Resolves names for the planner. The names are lower case, and tables and views share one namespace. */
public interface SqlCatalog {
    @Nullable
    TableDefinition findTable(String name);

    /** Returns the text of a view's SELECT. */
    @Nullable
    String findViewText(String name);

    default @Nullable RoutineDefinition findRoutine(String name) {
        return null;
    }

    /** Returns the record of a query. Only a one-shot SELECT reads one. */
    default @Nullable RecordTable findRecord(String queryName) {
        return null;
    }
}
