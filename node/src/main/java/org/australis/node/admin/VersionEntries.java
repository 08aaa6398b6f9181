package org.australis.node.admin;

import java.util.function.BiConsumer;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.PlanCheckEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.migration.QueryEntryMigration;

/** The catalog entries that belong to one version of a query. */
final class VersionEntries {
    private VersionEntries() {}

    /** Passes the kind and the name of each entry to {@code deleter}. */
    static void deleteVersion(
            CatalogSnapshot snapshot, QueryEntry version, BiConsumer<CatalogKind<?>, String> deleter) {
        version.listRepairs(snapshot).forEach(repair -> deleteVersion(snapshot, repair, deleter));
        deleter.accept(QueryEntry.KIND, version.name());

        deleter.accept(PlanCheckEntry.KIND, PlanCheckEntry.formatName(version));
        QueryEntryMigration.deleteSourceEntries(snapshot, version, deleter);
    }
}
