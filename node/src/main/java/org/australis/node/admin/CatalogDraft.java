package org.australis.node.admin;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.CatalogState;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.FailureEntry;
import org.australis.catalog.metadata.PlanCheckEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.catalog.metadata.ReleasedNameEntry;
import org.australis.catalog.metadata.RoutineEntry;
import org.australis.catalog.metadata.SchemaEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.VersionState;
import org.australis.catalog.metadata.ViewEntry;
import org.australis.core.AustralisException;
import org.australis.core.schema.RoutineDefinition;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.security.Principal;
import org.australis.sql.QueryPlanner;
import org.australis.sql.catalog.SqlCatalog;
import org.jspecify.annotations.Nullable;

/** Changes to tables, views and queries that will be submitted as one transaction. Reads see the earlier changes. */
final class CatalogDraft implements SqlCatalog {
    private final CatalogState baseState;
    private final Transaction transaction = Transaction.create();
    private final Map<String, Integer> columnCountsByTable = new HashMap<>();
    private CatalogState state;
    private long lastQueryId;
    private @Nullable Principal author;

    /** Creates a draft that will not be submitted. */
    CatalogDraft(CatalogState baseState) {
        this(baseState, 0);
    }

    /**
     * Query ids exceed the wall clock's {@code processStartTime} in milliseconds. So a reader's stored id names no query of
     * another cluster, and none that is created after the restore of an earlier backup.
     */
    CatalogDraft(CatalogState baseState, long processStartTime) {
        this.baseState = baseState;
        this.state = baseState;
        SchemaEntry schema = baseState.find(SchemaEntry.KIND, SchemaEntry.NAME);
        lastQueryId = Math.max(schema == null ? 0 : schema.lastQueryId(), processStartTime / Timestamps.MILLISECOND);
    }

    CatalogState getSnapshot() {
        return state;
    }

    /** Returns the token whose statements the draft applies, or null if it has none. */
    @Nullable
    Principal findAuthor() {
        return author;
    }

    void setAuthor(Principal author) {
        this.author = author;
    }

    /** Returns a draft with the present content of this one, whose changes are discarded. */
    CatalogDraft createPreview() {
        CatalogDraft preview = new CatalogDraft(state);
        preview.lastQueryId = lastQueryId;
        return preview;
    }

    /** Returns a catalog whose tables lack the columns that were added after {@code plan} was created, so that equal SQL has an equal plan. */
    SqlCatalog selectPlannedColumns(QueryPlan plan) {
        CatalogDraft preview = createPreview();
        plan.scans()
                .forEach(scan -> preview.columnCountsByTable.put(
                        scan.table(), scan.findTableSchema().size()));
        return preview;
    }

    void requireUnusedName(String name) {
        if (findTable(name) != null || findViewText(name) != null) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT, "a table or view named '" + name + "' already exists");
        }
    }

    long getNextQueryId() {
        return lastQueryId + 1;
    }

    long allocateQueryId() {
        return ++lastQueryId;
    }

    <T> void putEntry(CatalogKind<T> kind, String name, T value) {
        Transaction change = Transaction.create();
        change.put(kind, name, value);
        CatalogState nextState = Objects.requireNonNull(state.apply(change));
        if (state.getEntryVersion(kind, name) == 0) {
            CatalogLimits.checkNewEntry(nextState, kind, name);
        }
        recordChange(kind, name, change, nextState);
    }

    /** Puts an existing {@code version} in {@code nextState}. */
    void putState(QueryEntry version, VersionState nextState) {
        putEntry(QueryEntry.KIND, version.name(), version.withState(nextState));
    }

    /** Puts a small entry that belongs to one just put. It checks no limit, so that the statement applies completely. */
    <T> void putCompanionEntry(CatalogKind<T> kind, String name, T value) {
        Transaction change = Transaction.create();
        change.put(kind, name, value);
        applyChange(kind, name, change);
    }

    /** Records that this release's planner created {@code version}. */
    void markPlanCurrent(QueryEntry version) {
        putCompanionEntry(
                PlanCheckEntry.KIND,
                PlanCheckEntry.formatName(version),
                new PlanCheckEntry(QueryPlanner.VERSION, "", false, true, false));
    }

    boolean isPlanCurrent(QueryEntry version) {
        PlanCheckEntry check = PlanCheckEntry.find(state, version);
        return check != null
                && check.plannerVersion() == QueryPlanner.VERSION
                && check.problem().isEmpty();
    }

    void deleteEntry(CatalogKind<?> kind, String name) {
        Transaction change = Transaction.create();
        change.delete(kind, name);
        applyChange(kind, name, change);
    }

    /** Records that {@code name} can be used again, once {@code unconfirmedNodes} know of that. */
    void releaseName(CatalogKind<?> kind, String name, List<String> unconfirmedNodes) {
        if (!unconfirmedNodes.isEmpty() || !ReleasedNameEntry.isOverLimit(state)) {
            String key = kind.toKey(name);
            putCompanionEntry(ReleasedNameEntry.KIND, key, new ReleasedNameEntry(key, unconfirmedNodes));
        }
    }

    /** Deletes an entry that was committed after this draft began. The transaction fails if it has changed since {@code snapshot}. */
    void deleteLaterEntry(CatalogSnapshot snapshot, CatalogKind<?> kind, String name) {
        transaction.requireUnchanged(snapshot, kind, name);
        transaction.delete(kind, name);
    }

    /** Lets the failed replicas of a query's version run again. Returns the number of deleted entries. */
    int deleteFailures(QueryEntry version) {
        List<FailureEntry> entries = QueryFailures.read(state, version).entries();
        entries.forEach(entry -> deleteEntry(FailureEntry.KIND, entry.toName()));
        return entries.size();
    }

    /** Makes the transaction fail if an entry that the draft only reads has changed meanwhile. */
    void requireUnchanged(CatalogKind<?> kind, String name) {
        transaction.requireUnchanged(baseState, kind, name);
    }

    boolean isEmpty() {
        return transaction.puts().isEmpty() && transaction.deletes().isEmpty();
    }

    /** Returns the transaction. It fails if a changed entry, or any table, view or query, has changed meanwhile. */
    Transaction createTransaction() {
        transaction.requireUnchanged(baseState, SchemaEntry.KIND, SchemaEntry.NAME);
        transaction.put(SchemaEntry.KIND, SchemaEntry.NAME, new SchemaEntry(lastQueryId));
        return transaction;
    }

    @Override
    public @Nullable TableDefinition findTable(String name) {
        TableEntry table = state.find(TableEntry.KIND, name);
        if (table == null) {
            return null;
        }
        TableDefinition definition = table.definition();
        Integer columnCount = columnCountsByTable.get(name);
        return columnCount == null
                ? definition
                : definition.withSchema(definition.schema().selectPrefix(columnCount));
    }

    @Override
    public @Nullable String findViewText(String name) {
        ViewEntry view = state.find(ViewEntry.KIND, name);
        return view == null ? null : view.sql();
    }

    @Override
    public @Nullable RoutineDefinition findRoutine(String name) {
        return RoutineEntry.findDefinition(state, name);
    }

    private void applyChange(CatalogKind<?> kind, String name, Transaction change) {
        recordChange(kind, name, change, Objects.requireNonNull(state.apply(change)));
    }

    private void recordChange(CatalogKind<?> kind, String name, Transaction change, CatalogState nextState) {
        state = nextState;
        transaction.requireUnchanged(baseState, kind, name);
        transaction.puts().remove(kind.toKey(name));
        transaction.puts().putAll(change.puts());
        transaction.deletes().addAll(change.deletes());
    }
}
