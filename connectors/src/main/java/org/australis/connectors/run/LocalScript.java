package org.australis.connectors.run;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.australis.connectors.input.StreamAssigner;
import org.australis.core.AustralisException;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.australis.sql.QueryPlanner;
import org.australis.sql.catalog.MemoryCatalog;
import org.australis.sql.statement.StartOption;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementParser;

/** The tables, streams and planned queries that scripts define. Statements that only concern a cluster have no effect. */
public final class LocalScript {
    private final MemoryCatalog catalog = new MemoryCatalog();
    private final Map<String, List<StreamDescription>> streamsByTable = new HashMap<>();
    private final SequencedMap<String, Query> queries = new LinkedHashMap<>();

    /** A planned query. Its start is {@code Timestamps.BEGINNING} unless the script gives a timestamp. */
    public record Query(String name, QueryPlan plan, long start) {}

    /** Applies the statements of one script. Errors name the line and column. */
    public void addScript(String text) {
        StatementParser.parseScript(text).forEach(this::applyStatement);
    }

    public List<Query> listQueries() {
        return List.copyOf(queries.values());
    }

    TableDefinition getTable(String name) {
        TableDefinition table = catalog.findTable(name);
        if (table == null) {
            throw new AustralisException(
                    AustralisException.Code.NOT_FOUND,
                    "the script creates no table '" + name + "'; its tables are "
                            + catalog.listTables().stream()
                                    .map(TableDefinition::name)
                                    .toList());
        }
        return table;
    }

    List<StreamDescription> listStreams(String table) {
        return streamsByTable.getOrDefault(table, List.of());
    }

    private void applyStatement(Statement statement) {
        switch (statement) {
            case Statement.Select select ->
                throw select.position()
                        .createError("run writes one result for each named query; write CREATE QUERY name AS SELECT");
            case Statement.CreateTable table -> catalog.addTable(table);
            case Statement.AlterTable change -> catalog.alterTable(change);
            case Statement.CreateStream stream -> addStream(stream);
            case Statement.CreateView view -> {
                QueryPlanner.validateView(view.select(), catalog);
                catalog.addView(view);
            }
            case Statement.CreateQuery query -> addQuery(query);
            case Statement.DropQuery drop -> {
                if (queries.remove(drop.name()) == null && !drop.ifExists()) {
                    throw drop.position().createError("there is no query '" + drop.name() + "'");
                }
            }
            case Statement.CreateRoutine routine -> catalog.addRoutine(routine);
            case Statement.DropRoutine drop -> {
                if (!drop.ifExists() || catalog.findRoutine(drop.name()) != null) {
                    throw drop.position().createError("run cannot drop '" + drop.name() + "'; remove the statement");
                }
            }
            case Statement.DropTable drop -> requireNothingToDrop(drop, drop.name(), drop.ifExists());
            case Statement.DropView drop -> requireNothingToDrop(drop, drop.name(), drop.ifExists());
            case Statement.AlterStream _,
                    Statement.DropStream _,
                    Statement.AlterSite _,
                    Statement.ForceRecovery _,
                    Statement.ResumeQuery _,
                    Statement.AnalyzeQuery _,
                    Statement.ExplainQuery _,
                    Statement.ExplainSelect _,
                    Statement.Show _,
                    Statement.ShowCreate _ -> {}
        }
    }

    private void addStream(Statement.CreateStream stream) {
        if (stream.onExisting() == Statement.OnExisting.SKIP
                && listStreams(stream.table()).stream()
                        .anyMatch(existing -> existing.name().equals(stream.name()))) {
            return;
        }
        stream.position().locateErrors(() -> StreamAssigner.convertStreamName(getTable(stream.table()), stream.name()));
        streamsByTable
                .computeIfAbsent(stream.table(), _ -> new ArrayList<>())
                .add(new StreamDescription(stream.name(), stream.site(), "", resolveStart(stream.start())));
    }

    private void addQuery(Statement.CreateQuery query) {
        if (queries.containsKey(query.name()) && !query.orReplace()) {
            if (query.onExisting() == Statement.OnExisting.SKIP) {
                return;
            }
            throw query.position().createError("a query named '" + query.name() + "' already exists");
        }
        QueryPlan plan =
                QueryPlanner.plan(query.select(), catalog, query.options().plannerOptions());
        query.options().resolveKeyColumns(plan);
        queries.put(
                query.name(),
                new Query(query.name(), plan, resolveStart(query.options().start())));
    }

    private void requireNothingToDrop(Statement drop, String name, boolean ifExists) {
        if (!ifExists || catalog.findTable(name) != null || catalog.findViewText(name) != null) {
            throw drop.position().createError("run cannot drop '" + name + "'; remove the statement");
        }
    }

    private static long resolveStart(StartOption start) {
        return start instanceof StartOption.At(long timestamp) ? timestamp : Timestamps.BEGINNING;
    }
}
