package org.australis.node.admin;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.catalog.CatalogState;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryIdentityEntry;
import org.australis.catalog.metadata.ReferenceTableEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.ViewEntry;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.config.ClusterConfig;
import org.australis.core.schema.Field;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.sql.QueryPlanner;
import org.australis.sql.statement.ChainOptions;
import org.australis.sql.statement.QueryOptions;
import org.australis.sql.statement.StartOption;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementFormatter;

/**
 * Finds the statements that make the catalog agree with some definitions, and tries them on a draft that is not submitted. It runs
 * outside the event loop.
 */
final class ApplyPlanner {
    /** {@code description} begins with a verb in the infinitive. */
    record Change(Statement statement, String description) {}

    private final CatalogState snapshot;
    private final ClusterConfig config;
    private final CatalogDraft draft;
    private final List<Change> changes = new ArrayList<>();

    ApplyPlanner(CatalogState snapshot, ClusterConfig config) {
        this.snapshot = snapshot;
        this.config = config;
        draft = new CatalogDraft(snapshot);
    }

    /** Returns at most one change per definition, each after those that it depends on. Call it once. */
    List<Change> planChanges(List<Statement> definitions) {
        selectStatements(definitions, Statement.CreateTable.class).forEach(this::planTable);
        selectStatements(definitions, Statement.CreateStream.class).stream()
                .collect(Collectors.groupingBy(Statement.CreateStream::table, LinkedHashMap::new, Collectors.toList()))
                .values()
                .forEach(this::planStreams);
        planViews(selectStatements(definitions, Statement.CreateView.class));
        planQueries(selectStatements(definitions, Statement.CreateQuery.class));
        return changes;
    }

    private void planTable(Statement.CreateTable statement) {
        TableDefinition stored = draft.findTable(statement.definition().name());
        if (stored != null && hasSameDefinition(statement.definition(), stored)) {
            return;
        }
        Change change = stored == null ? describeCreation(statement) : planTableChange(statement, stored);
        new SchemaEditor(draft, config, 0).applyStatement(change.statement());
        changes.add(change);
    }

    /** A statement does not show which columns were added later. */
    private static boolean hasSameDefinition(TableDefinition table, TableDefinition stored) {
        return StatementFormatter.formatTable(table).equals(StatementFormatter.formatTable(stored));
    }

    private static Change planTableChange(Statement.CreateTable statement, TableDefinition stored) {
        TableDefinition table = statement.definition();
        Map<String, String> changedOptions = new TreeMap<>(table.options());
        changedOptions.entrySet().removeAll(stored.options().entrySet());
        List<String> removedOptions = stored.options().keySet().stream()
                .filter(option -> !table.options().containsKey(option))
                .toList();
        List<Field> addedColumns =
                table.schema().fields().stream().skip(stored.schema().size()).toList();
        if (!hasSameDefinition(
                table,
                stored.withSchema(stored.schema().append(addedColumns)).withOptions(changedOptions, removedOptions))) {
            throw createConflict(
                    statement,
                    "cannot change its columns, except by adding some at the end; it has the definition "
                            + StatementFormatter.formatTable(stored));
        }
        if (removedOptions.contains("retention")) {
            throw createConflict(
                    statement,
                    "has retention = '" + stored.options().get("retention")
                            + "'; give that option, since its default could delete rows");
        }
        return new Change(
                new Statement.AlterTable(
                        statement.position(), table.name(), addedColumns, changedOptions, removedOptions),
                "alter table " + table.name() + ": "
                        + Stream.of(
                                        addedColumns.stream().map(column -> "column " + column.name()),
                                        changedOptions.keySet().stream(),
                                        removedOptions.stream())
                                .flatMap(names -> names)
                                .collect(Collectors.joining(", ")));
    }

    /** {@code statements} are on one table. Their options start and paused apply only to a new stream. */
    private void planStreams(List<Statement.CreateStream> statements) {
        Statement.CreateStream first = statements.getFirst();
        TableEntry table = StreamStatements.getStreamTable(first.table(), first.position(), draft.getSnapshot());
        Map<String, TableEntry.Stream> streamsByName = new LinkedHashMap<>();
        Map<String, String> regionsBySite = new HashMap<>();
        for (TableEntry.Stream stream : table.streams()) {
            streamsByName.put(stream.name(), stream);
            regionsBySite.put(stream.site(), stream.region());
        }
        List<String> regions = config.listRegions();
        for (Statement.CreateStream statement : statements) {
            TableEntry.Stream stored = streamsByName.get(statement.name());
            if (stored == null) {
                String region = StreamStatements.resolveRegion(statement, regions, regionsBySite);
                regionsBySite.putIfAbsent(statement.site(), region);
                streamsByName.put(
                        statement.name(),
                        new TableEntry.Stream(
                                statement.name(),
                                statement.site(),
                                region,
                                Timestamps.BEGINNING,
                                table.membershipVersion()));
                changes.add(describeCreation(statement));
            } else if (!stored.site().equals(statement.site())
                    || (statement.region() != null && !stored.region().equals(statement.region()))) {
                throw createConflict(
                        statement,
                        "has region = '" + stored.region() + "' and "
                                + (stored.site().isEmpty() ? "no site" : "site = '" + stored.site() + "'")
                                + ", which cannot change");
            }
        }
        draft.putEntry(
                TableEntry.KIND,
                first.table(),
                new TableEntry(table.definition(), table.membershipVersion(), List.copyOf(streamsByName.values())));
    }

    private void planViews(List<Statement.CreateView> statements) {
        CatalogDraft outcome = draft.createPreview();
        List<Statement.CreateView> changedViews = new ArrayList<>();
        for (Statement.CreateView view : statements) {
            if (!view.select().text().equals(draft.findViewText(view.name()))) {
                outcome.putCompanionEntry(
                        ViewEntry.KIND,
                        view.name(),
                        new ViewEntry(view.name(), view.select().text(), List.of()));
                changedViews.add(new Statement.CreateView(
                        view.position(), view.name(), view.select(), Statement.OnExisting.REPLACE));
            }
        }
        // Dependencies are transitive, so a view has more of them than any view that it reads.
        Map<String, Integer> dependencyCounts = new HashMap<>();
        changedViews.forEach(view -> dependencyCounts.put(
                view.name(),
                QueryPlanner.validateView(view.select(), outcome).dependencies().size()));
        changedViews.sort(Comparator.comparing(view -> dependencyCounts.get(view.name())));
        changedViews.forEach(view -> changes.add(
                draft.findViewText(view.name()) == null
                        ? describeCreation(view)
                        : new Change(view, "replace view " + view.name())));
        ViewEditor.putViews(changedViews, draft);
    }

    /** A query that reads a reference table which is not loaded comes last, since the same apply may have to create that table. */
    private void planQueries(List<Statement.CreateQuery> statements) {
        List<String> unloadedTables = draft.getSnapshot().list(TableEntry.KIND).stream()
                .map(TableEntry::definition)
                .filter(TableDefinition::reference)
                .map(TableDefinition::name)
                .filter(name -> !ReferenceTableLoader.isLoaded(snapshot, name))
                .toList();
        unloadedTables.forEach(name -> draft.putEntry(
                ReferenceTableEntry.KIND, name, new ReferenceTableEntry(name, BatchCodec.encode(Batch.EMPTY))));
        QueryCreator creator = new QueryCreator(draft, config, Set.of());
        List<Change> blockedChanges = new ArrayList<>();
        for (Statement.CreateQuery statement : statements) {
            QueryEntry stored = snapshot.find(QueryEntry.KIND, statement.name());
            QueryEntry planned;
            Change change;
            if (stored == null || stored.dropped()) {
                change = describeCreation(copyStatement(statement, statement.options(), Statement.OnExisting.FAIL));
                creator.createQuery(statement, new InputTimes());
                planned = draft.getSnapshot().get(QueryEntry.KIND, statement.name());
            } else if (new QueryComparison(statement, stored, draft).hasSameComputation()) {
                planRelocation(statement, stored);
                continue;
            } else {
                change = new Change(createReplacement(statement, stored), "replace query " + statement.name());
                planned = creator.planReplacement(statement, stored);
            }
            List<String> missingTables = planned.plan().referenceTables().stream()
                    .filter(unloadedTables::contains)
                    .toList();
            if (missingTables.isEmpty()) {
                changes.add(change);
            } else {
                blockedChanges.add(new Change(
                        change.statement(),
                        change.description() + ", once reference table " + missingTables.getFirst() + " is loaded"));
            }
        }
        changes.addAll(blockedChanges);
    }

    private void planRelocation(Statement.CreateQuery statement, QueryEntry stored) {
        if (!new QueryComparison(statement, stored, draft).hasSameChains(config)) {
            QueryOptions options = statement.options();
            Statement.AlterQuery change = new Statement.AlterQuery(
                    statement.position(),
                    statement.name(),
                    new ChainOptions(
                            statement.position(),
                            options.hasAllRegions() ? null : options.replicaCount(),
                            options.regions()));
            new QueryRelocator(draft, config, Set.of()).relocateQuery(change);
            changes.add(new Change(change, "alter query " + statement.name() + ": regions, replicas"));
        }
    }

    /** A start in a replacement accepts a gap or the loss of state. The start with which the query was created does not mean that. */
    private Statement.CreateQuery createReplacement(Statement.CreateQuery statement, QueryEntry stored) {
        QueryOptions options = statement.options();
        boolean hasOriginalStart =
                options.start().equals(new StartOption.At(QueryIdentityEntry.resolveStart(snapshot, stored)));
        return copyStatement(
                statement,
                hasOriginalStart ? options.withStart(new StartOption.Latest()) : options,
                Statement.OnExisting.REPLACE);
    }

    private static Statement.CreateQuery copyStatement(
            Statement.CreateQuery statement, QueryOptions options, Statement.OnExisting onExisting) {
        return new Statement.CreateQuery(
                statement.position(), statement.name(), options, statement.select(), onExisting);
    }

    private static Change describeCreation(Statement definition) {
        return new Change(definition, "create " + DefinitionFiles.describeObject(definition));
    }

    private static AustralisException createConflict(Statement definition, String cause) {
        return definition
                .position()
                .createError(
                        AustralisException.Code.CONFLICT, DefinitionFiles.describeObject(definition) + " " + cause);
    }

    private static <T extends Statement> List<T> selectStatements(List<Statement> statements, Class<T> type) {
        return statements.stream().filter(type::isInstance).map(type::cast).toList();
    }
}
