package org.australis.node.admin;

import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.catalog.SqlCatalog;
import org.jspecify.annotations.Nullable;

/** A catalog whose tables lack the columns that were added after {@code plan} was created, so that equal SQL has an equal plan. */
record PlannedCatalog(SqlCatalog catalog, QueryPlan plan) implements SqlCatalog {
    @Override
    public @Nullable TableDefinition findTable(String name) {
        TableDefinition table = catalog.findTable(name);
        if (table == null || table.addedColumnCount() == 0) {
            return table;
        }
        return plan.scans().stream()
                .filter(scan -> scan.table().equals(name))
                .findFirst()
                .map(scan -> table.withSchema(new Schema(table.schema()
                        .fields()
                        .subList(0, scan.findTableSchema().size()))))
                .orElse(table);
    }

    @Override
    public @Nullable String findViewText(String name) {
        return catalog.findViewText(name);
    }
}
