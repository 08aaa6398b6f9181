package org.australis.server.select;

import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.RoutineEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.ViewEntry;
import org.australis.core.schema.RoutineDefinition;
import org.australis.core.schema.TableDefinition;
import org.australis.sql.catalog.RecordTable;
import org.australis.sql.catalog.SqlCatalog;
import org.jspecify.annotations.Nullable;

/** Resolves the names of a one-shot SELECT: the tables, views and records of one snapshot, and the system tables. */
record SelectCatalog(CatalogSnapshot snapshot) implements SqlCatalog {
    @Override
    public @Nullable TableDefinition findTable(String name) {
        TableEntry table = snapshot.find(TableEntry.KIND, name);
        return table != null ? table.definition() : SystemTables.findDefinition(name);
    }

    @Override
    public @Nullable String findViewText(String name) {
        ViewEntry view = snapshot.find(ViewEntry.KIND, name);
        return view == null ? null : view.sql();
    }

    @Override
    public @Nullable RoutineDefinition findRoutine(String name) {
        return RoutineEntry.findDefinition(snapshot, name);
    }

    @Override
    public @Nullable RecordTable findRecord(String queryName) {
        QueryEntry query = snapshot.find(QueryEntry.KIND, queryName);
        return query == null || !query.resolveQueryName().equals(queryName)
                ? null
                : RecordTable.describeRecord(
                        queryName,
                        query.listVersions(snapshot).stream()
                                .map(QueryEntry::plan)
                                .toList(),
                        this);
    }
}
