package org.australis.node.admin;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.ViewEntry;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.sql.QueryPlanner;
import org.australis.sql.catalog.SqlCatalog;
import org.australis.sql.statement.Statement;
import org.australis.sql.syntax.Position;
import org.australis.sql.syntax.SqlText;

/** Changes the views of a draft, and finds their readers. It runs the planner, and so belongs outside the event loop. */
record ViewEditor(CatalogDraft draft) {
    /** A running query, and those of the requested views that it reads. */
    record Reader(QueryEntry query, Set<String> viewNames) {}

    /** Creates or overwrites a view. It does not check the readers. */
    void putView(Statement.CreateView statement) {
        // The planner's errors have their own, more exact position.
        ViewEntry view = bindView(statement.name(), statement.select());
        statement.position().locateErrors(() -> {
            if (statement.onExisting() != Statement.OnExisting.REPLACE || draft.findViewText(view.name()) == null) {
                draft.requireUnusedName(view.name());
            }
            if (view.dependencies().contains(view.name())) {
                throw AustralisException.invalid("view '" + view.name() + "' would refer to itself");
            }
            draft.putEntry(ViewEntry.KIND, view.name(), view);
            return view;
        });
    }

    /** Updates the dependencies of the views that read {@code changedName}. Throws CONFLICT if one has become invalid. */
    void rebindViews(String changedName) {
        for (ViewEntry view : draft.getSnapshot().list(ViewEntry.KIND)) {
            if (!view.dependencies().contains(changedName)) {
                continue;
            }
            try {
                ViewEntry rebound =
                        bindView(view.name(), new SqlText(view.sql(), new Position("view " + view.name(), 1, 1)));
                if (!rebound.equals(view)) {
                    draft.putEntry(ViewEntry.KIND, view.name(), rebound);
                }
            } catch (AustralisException error) {
                throw new AustralisException(
                        AustralisException.Code.CONFLICT,
                        "view '" + view.name() + "' reads '" + changedName + "', and would become invalid: "
                                + error.getMessage(),
                        error);
            }
        }
    }

    /** Returns the latest versions of the running queries that read one of {@code viewNames}, also through another view. A query with an owner is no reader, since it keeps the definitions that it was planned with. */
    List<Reader> listReaders(Collection<String> viewNames) {
        CatalogSnapshot snapshot = draft.getSnapshot();
        List<String> dependentNames = snapshot.list(ViewEntry.KIND).stream()
                .filter(view -> viewNames.contains(view.name())
                        || view.dependencies().stream().anyMatch(viewNames::contains))
                .map(ViewEntry::name)
                .toList();
        List<Reader> readers = new ArrayList<>();
        for (QueryEntry query : snapshot.list(QueryEntry.KIND)) {
            String text = query.sql().toLowerCase(Locale.ROOT);
            // The search of the text only saves the planner's time.
            if (!query.dropped()
                    && !query.isRepair()
                    && query.settings().owner() == null
                    && query.span().to() == Timestamps.END
                    && dependentNames.stream().anyMatch(text::contains)) {
                Set<String> readNames = new TreeSet<>(listDependencies(query));
                readNames.retainAll(viewNames);
                if (!readNames.isEmpty()) {
                    readers.add(new Reader(query, readNames));
                }
            }
        }
        return readers;
    }

    /**
     * Ignores the added columns if they make the SQL invalid, as by an ambiguous name. Returns none if it is invalid without them too, as
     * after an earlier release has dropped one of its views.
     */
    List<String> listDependencies(QueryEntry query) {
        List<String> names = listDependencies(query, draft);
        return names.isEmpty() ? listDependencies(query, draft.selectPlannedColumns(query.plan())) : names;
    }

    private static List<String> listDependencies(QueryEntry query, SqlCatalog catalog) {
        try {
            return QueryPlanner.listDependencies(SqlText.of(query.sql()), catalog);
        } catch (AustralisException _) {
            return List.of();
        }
    }

    private ViewEntry bindView(String name, SqlText select) {
        return new ViewEntry(
                name, select.text(), QueryPlanner.validateView(select, draft).dependencies());
    }
}
