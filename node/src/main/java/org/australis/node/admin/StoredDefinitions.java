package org.australis.node.admin;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryIdentityEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.ViewEntry;
import org.australis.catalog.placement.PlacementOptions;
import org.australis.core.schema.KeyTolerance;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.admin.AdminMethods.StatementResult;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementFormatter;

/** Runs SHOW CREATE. */
final class StoredDefinitions {
    private StoredDefinitions() {}

    static StatementResult describeObject(Statement.ShowCreate show, CatalogSnapshot snapshot) {
        String statement = switch (show.kind()) {
            case TABLE ->
                StatementFormatter.formatTable(
                        snapshot.get(TableEntry.KIND, show.name()).definition());
            case VIEW ->
                StatementFormatter.formatView(
                        show.name(), snapshot.get(ViewEntry.KIND, show.name()).sql());
            case QUERY -> formatQuery(snapshot.get(QueryEntry.KIND, show.name()), snapshot);
        };
        return new StatementResult("", List.of("statement"), List.of(List.of(statement)));
    }

    /** It omits the options start and boundary, which apply only to one execution of a statement. */
    private static String formatQuery(QueryEntry query, CatalogSnapshot snapshot) {
        PlacementOptions placement = PlacementOptions.resolveOptions(snapshot, query);
        Map<String, String> options = new TreeMap<>();
        options.put("max_delay", Durations.formatDuration(query.maxDelayNanos()));
        options.put("placement", placement.placement().name().toLowerCase(Locale.ROOT));
        if (!placement.regions().isEmpty()) {
            options.put("regions", String.join(", ", placement.regions()));
        }
        if (!"all".equals(options.get("regions"))) {
            options.put("replicas", Integer.toString(placement.replicaCount()));
        }
        query.plan().stages().stream()
                .mapToInt(QueryPlan.Stage::partitionCount)
                .filter(count -> count > 1)
                .max()
                .ifPresent(count -> options.put("parallelism", Integer.toString(count)));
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
        return StatementFormatter.formatQuery(query.name(), options, query.sql());
    }
}
