package org.australis.node.admin;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryIdentityEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.ViewEntry;
import org.australis.core.schema.KeyTolerance;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.admin.AdminMethods.StatementResult;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementFormatter;
import org.australis.sql.statement.StatementParser;

/** The statements that create the objects of the catalog. */
final class StoredDefinitions {
    private StoredDefinitions() {}

    static StatementResult describeObject(Statement.ShowCreate show, CatalogSnapshot snapshot) {
        String statement = show.position().locateErrors(() -> switch (show.kind()) {
            case TABLE ->
                StatementFormatter.formatTable(
                        snapshot.get(TableEntry.KIND, show.name()).definition());
            case VIEW ->
                StatementFormatter.formatView(
                        show.name(), snapshot.get(ViewEntry.KIND, show.name()).sql());
            case QUERY -> {
                QueryEntry query = snapshot.get(QueryEntry.KIND, show.name());
                yield formatQuery(query, resolveOptions(query, snapshot));
            }
        });
        return new StatementResult("", List.of("statement"), List.of(List.of(statement)));
    }

    /** Returns the statement of {@code query} without the option start, which applies to one execution only. */
    static Statement.CreateQuery parseQuery(QueryEntry query, CatalogSnapshot snapshot) {
        Map<String, String> options = resolveOptions(query, snapshot);
        options.remove("start");
        return (Statement.CreateQuery)
                StatementParser.parseScript(formatQuery(query, options)).getFirst();
    }

    private static String formatQuery(QueryEntry query, Map<String, String> options) {
        return StatementFormatter.formatQuery(
                query.resolveQueryName(), query.plan().upsertLog() != null, options, query.sql());
    }

    private static Map<String, String> resolveOptions(QueryEntry query, CatalogSnapshot snapshot) {
        Map<String, String> declaredOptions = query.settings().declaredOptions();
        Map<String, String> options =
                declaredOptions == null ? inferOptions(query, snapshot) : new TreeMap<>(declaredOptions);
        options.remove("boundary");
        return options;
    }

    /** Returns the options that the entry of an earlier release shows. The regions and SCATTERED are not among them. */
    private static Map<String, String> inferOptions(QueryEntry query, CatalogSnapshot snapshot) {
        Map<String, String> options = new TreeMap<>();
        options.put("max_delay", Durations.formatDuration(query.maxDelayNanos()));
        options.put(
                "replicas",
                Integer.toString(QueryRecoverer.removeAddedReplicas(snapshot, query)
                        .listOutputNodes()
                        .size()));
        int parallelism = query.plan().stages().stream()
                .mapToInt(QueryPlan.Stage::partitionCount)
                .max()
                .orElseThrow();
        if (parallelism > 1) {
            options.put("parallelism", Integer.toString(parallelism));
        } else if (query.stages().size() > 1) {
            options.put("placement", "staged");
        }
        if (query.retentionNanos() != Timestamps.END) {
            options.put("retention", Durations.formatDuration(query.retentionNanos()));
        }
        List<KeyTolerance> tolerances =
                QueryIdentityEntry.resolveIdentity(snapshot, query).keyTolerances();
        Schema schema = query.plan().schema();
        if (!tolerances.isEmpty()
                || !query.keyColumns()
                        .equals(IntStream.range(0, schema.size()).boxed().toList())) {
            options.put("key", StatementFormatter.formatKey(schema, query.keyColumns(), tolerances));
        }
        return options;
    }
}
