package org.australis.node.admin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.australis.catalog.metadata.ViewEntry;
import org.australis.core.AustralisException;
import org.australis.sql.QueryPlanner;
import org.australis.sql.statement.Statement;
import org.australis.sql.syntax.Position;
import org.australis.sql.syntax.SqlText;

/** Applies CREATE VIEW to a draft. It runs outside the event loop. */
final class ViewEditor {
    private ViewEditor() {}

    /** Returns the first statement, and the consecutive CREATE OR REPLACE VIEW statements if it is one of them. */
    static List<Statement.CreateView> takeGroup(List<Statement> statements) {
        return statements.stream()
                .limit(
                        isReplacement(statements.getFirst())
                                ? statements.stream()
                                        .takeWhile(ViewEditor::isReplacement)
                                        .count()
                                : 1)
                .map(Statement.CreateView.class::cast)
                .toList();
    }

    /**
     * Applies all {@code statements} or none, and returns their messages. The readers of a replaced view need to be valid only after
     * the last, so that a column can change in a view and in its readers.
     */
    static List<String> putViews(List<Statement.CreateView> statements, CatalogDraft draft) {
        CatalogDraft preview = draft.createPreview();
        Map<String, Position> positionsByReplacedName = new HashMap<>();
        List<String> messages = new ArrayList<>();
        for (Statement.CreateView statement : statements) {
            messages.add(putView(statement, preview, positionsByReplacedName));
        }
        Set<String> names =
                statements.stream().map(Statement.CreateView::name).collect(Collectors.toCollection(TreeSet::new));
        if (!positionsByReplacedName.isEmpty()) {
            names.addAll(rebindReaders(positionsByReplacedName, preview));
        }
        for (String name : names) {
            ViewEntry view = preview.getSnapshot().get(ViewEntry.KIND, name);
            // Also an unchanged replacement is written, so that ScriptGuard refuses an earlier statement that is still
            // delayed.
            if (isReplacement(statements.getFirst()) || draft.findViewText(name) == null) {
                draft.putCompanionEntry(ViewEntry.KIND, name, view);
            }
        }
        return messages;
    }

    private static boolean isReplacement(Statement statement) {
        return statement instanceof Statement.CreateView view && view.onExisting() == Statement.OnExisting.REPLACE;
    }

    private static String putView(
            Statement.CreateView statement, CatalogDraft preview, Map<String, Position> positionsByReplacedName) {
        String name = statement.name();
        String existingText = statement.onExisting() == Statement.OnExisting.FAIL ? null : preview.findViewText(name);
        if (existingText != null && statement.onExisting() == Statement.OnExisting.SKIP) {
            return "view " + name + " already exists";
        }
        if (statement.select().text().equals(existingText)) {
            return "view " + name + " is unchanged";
        }
        // The planner's errors have their own, more exact position.
        ViewEntry view = bindView(name, statement.select(), preview);
        return statement.position().locateErrors(() -> {
            if (existingText == null) {
                preview.requireUnusedName(name);
                preview.putEntry(ViewEntry.KIND, name, view);
                return "created view " + name;
            }
            if (view.dependencies().contains(name)) {
                throw AustralisException.invalid("view '" + name + "' would refer to itself");
            }
            preview.putEntry(ViewEntry.KIND, name, view);
            positionsByReplacedName.put(name, statement.position());
            return "replaced view " + name + "; a running query keeps the earlier definition until it is replaced";
        });
    }

    /** Throws CONFLICT if a view that reads {@code name} is invalid in {@code preview}. */
    static void requireValidReaders(String name, CatalogDraft preview) {
        preview.getSnapshot().list(ViewEntry.KIND).stream()
                .filter(reader -> reader.dependencies().contains(name))
                .forEach(reader -> bindReader(reader, name, preview));
    }

    /** Updates the dependencies of the views that read a replaced one, and returns their names. */
    private static List<String> rebindReaders(Map<String, Position> positionsByReplacedName, CatalogDraft preview) {
        List<String> readerNames = new ArrayList<>();
        for (ViewEntry reader : preview.getSnapshot().list(ViewEntry.KIND)) {
            for (String name : reader.dependencies()) {
                Position position = positionsByReplacedName.get(name);
                if (position != null) {
                    preview.putEntry(
                            ViewEntry.KIND,
                            reader.name(),
                            position.locateErrors(() -> bindReader(reader, name, preview)));
                    readerNames.add(reader.name());
                    break;
                }
            }
        }
        return readerNames;
    }

    private static ViewEntry bindReader(ViewEntry reader, String changedName, CatalogDraft preview) {
        try {
            return bindView(
                    reader.name(), new SqlText(reader.sql(), new Position("view " + reader.name(), 1, 1)), preview);
        } catch (AustralisException error) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    "view '" + reader.name() + "' reads '" + changedName + "', and would become invalid: "
                            + error.getMessage(),
                    error);
        }
    }

    private static ViewEntry bindView(String name, SqlText select, CatalogDraft catalog) {
        return new ViewEntry(
                name, select.text(), QueryPlanner.validateView(select, catalog).dependencies());
    }
}
