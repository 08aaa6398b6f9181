package org.australis.sql.catalog;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.australis.core.AustralisException;
import org.australis.core.schema.RoutineDefinition;
import org.australis.core.schema.TableDefinition;
import org.australis.sql.bind.RoutineBinder;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.TableChanges;
import org.australis.sql.syntax.Position;
import org.jspecify.annotations.Nullable;

/** A catalog for one process. */
public final class MemoryCatalog implements SqlCatalog {
    private final Map<String, TableDefinition> tables = new LinkedHashMap<>();
    private final Map<String, RoutineDefinition> routines = new HashMap<>();
    private final Map<String, String> viewTexts = new LinkedHashMap<>();

    /** Returns a catalog of the tables, views and routines that the statements create. Other statements are ignored. */
    public static MemoryCatalog fromStatements(List<Statement> statements) {
        MemoryCatalog catalog = new MemoryCatalog();
        for (Statement statement : statements) {
            if (statement instanceof Statement.CreateTable table) {
                catalog.addTable(table);
            } else if (statement instanceof Statement.CreateView view) {
                catalog.addView(view);
            } else if (statement instanceof Statement.CreateRoutine routine) {
                catalog.addRoutine(routine);
            }
        }
        return catalog;
    }

    public void addTable(Statement.CreateTable statement) {
        if (statement.onExisting() == Statement.OnExisting.SKIP
                && tables.containsKey(statement.definition().name())) {
            return;
        }
        requireUnusedName(statement.definition().name(), statement.position());
        tables.put(statement.definition().name(), statement.definition());
    }

    public void alterTable(Statement.AlterTable statement) {
        TableDefinition table = tables.get(statement.table());
        if (table == null) {
            throw statement
                    .position()
                    .createError(
                            AustralisException.Code.NOT_FOUND, "there is no table named '" + statement.table() + "'");
        }
        tables.put(table.name(), statement.position().locateErrors(() -> TableChanges.applyChange(table, statement)));
    }

    /** Adds a view without validating it. */
    public void addView(Statement.CreateView statement) {
        if (statement.onExisting() == Statement.OnExisting.FAIL || !viewTexts.containsKey(statement.name())) {
            requireUnusedName(statement.name(), statement.position());
        } else if (statement.onExisting() == Statement.OnExisting.SKIP) {
            return;
        }
        viewTexts.put(statement.name(), statement.select().text());
    }

    /** Validates a function or a model, and adds it. An existing one cannot change. */
    public void addRoutine(Statement.CreateRoutine statement) {
        RoutineDefinition routine = statement.definition();
        RoutineBinder.validateRoutine(routine, statement.contentPosition(), this);
        RoutineDefinition existing = routines.putIfAbsent(routine.name(), routine);
        if (existing != null
                && statement.onExisting() != Statement.OnExisting.SKIP
                && !(statement.onExisting() == Statement.OnExisting.REPLACE && existing.equals(routine))) {
            throw statement
                    .position()
                    .createError(
                            AustralisException.Code.CONFLICT,
                            "a " + existing.kind().getLabel() + " named '" + routine.name() + "' already exists");
        }
    }

    @Override
    public @Nullable RoutineDefinition findRoutine(String name) {
        return routines.get(name);
    }

    public List<TableDefinition> listTables() {
        return List.copyOf(tables.values());
    }

    @Override
    public @Nullable TableDefinition findTable(String name) {
        return tables.get(name);
    }

    @Override
    public @Nullable String findViewText(String name) {
        return viewTexts.get(name);
    }

    private void requireUnusedName(String name, Position position) {
        if (tables.containsKey(name) || viewTexts.containsKey(name)) {
            throw position.createError(
                    AustralisException.Code.CONFLICT, "a table or view named '" + name + "' already exists");
        }
    }
}
