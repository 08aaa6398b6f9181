package org.australis.node.admin;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.DroppedStreamsEntry;
import org.australis.catalog.metadata.FailureEntry;
import org.australis.catalog.metadata.PlanCheckEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.catalog.metadata.ReferenceTableEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.ViewEntry;
import org.australis.core.schema.RoutineDefinition;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.australis.protocol.admin.AdminMethods.StatementResult;
import org.australis.sql.statement.Statement;

/** Builds the results of statements. SHOW reads only the catalog, so it works during a split. */
final class StatementResults {
    private StatementResults() {}

    /** Returns the approximate heap size of {@code results}. */
    static long estimateBytes(List<StatementResult> results) {
        return results.stream()
                .flatMap(result -> Stream.concat(
                        Stream.of(result.message()), result.rows().stream().flatMap(List::stream)))
                .mapToLong(text -> 48 + text.length())
                .sum();
    }

    static StatementResult createMessage(String message) {
        return new StatementResult(message, List.of(), List.of());
    }

    static StatementResult createPlan(List<String> lines) {
        return new StatementResult(
                "", List.of("plan"), lines.stream().map(List::of).toList());
    }

    static StatementResult createListing(Statement.ShowTarget target, CatalogSnapshot snapshot) {
        return switch (target) {
            case QUERIES ->
                createTable(
                        List.of(
                                "name",
                                "state",
                                "start",
                                "max_delay",
                                "retention",
                                "stages",
                                "output_nodes",
                                "failure"),
                        snapshot.list(QueryEntry.KIND).stream()
                                .map(query -> describeQuery(
                                        query,
                                        QueryFailures.read(snapshot, query),
                                        PlanCheckEntry.findProblem(snapshot, query))));
            case TABLES ->
                createTable(
                        List.of("name", "kind", "streams", "columns"),
                        snapshot.list(TableEntry.KIND).stream().map(table -> describeTable(table, snapshot)));
            case STREAMS ->
                createTable(
                        List.of("table", "name", "site", "region", "start"),
                        snapshot.list(TableEntry.KIND).stream()
                                .flatMap(table -> DroppedStreamsEntry.listRemainingStreams(snapshot, table).stream()
                                        .map(stream -> List.of(
                                                table.definition().name(),
                                                stream.name(),
                                                stream.site(),
                                                stream.region(),
                                                Timestamps.format(stream.start())))));
            case FUNCTIONS -> RoutineEditor.listRoutines(RoutineDefinition.Kind.FUNCTION, snapshot);
            case MODELS -> RoutineEditor.listRoutines(RoutineDefinition.Kind.MODEL, snapshot);
            case VIEWS ->
                createTable(
                        List.of("name", "sql"),
                        snapshot.list(ViewEntry.KIND).stream().map(view -> List.of(view.name(), view.sql())));
        };
    }

    private static StatementResult createTable(List<String> columns, Stream<List<String>> rows) {
        return new StatementResult("", columns, rows.toList());
    }

    private static List<String> describeQuery(QueryEntry query, QueryFailures failures, String planProblem) {
        return List.of(
                query.name(),
                formatState(query, failures, !planProblem.isEmpty()),
                Timestamps.format(query.computeRecordStart()),
                Durations.formatDuration(query.maxDelayNanos()),
                query.retentionNanos() == Timestamps.END
                        ? "unlimited"
                        : Durations.formatDuration(query.retentionNanos()),
                Integer.toString(query.stages().size()),
                String.join(", ", query.listOutputNodes()),
                failures.listReplicaFailures().stream()
                        .min(Comparator.comparing(FailureEntry::cause))
                        .map(failure -> failure.node() + ": " + failure.reason())
                        .orElse(planProblem));
    }

    private static String formatState(QueryEntry query, QueryFailures failures, boolean isOutdated) {
        if (!query.dropped() && !failures.listReplicaFailures().isEmpty()) {
            return failures.findQueryFailure() == null ? "degraded" : "failed";
        }
        if (query.span().to() != Timestamps.END) {
            return query.dropped() ? "replaced" : "finishing";
        }
        if (isOutdated) {
            return "outdated";
        }
        return query.dropped() ? "dropped" : "running";
    }

    private static List<String> describeTable(TableEntry table, CatalogSnapshot snapshot) {
        TableDefinition definition = table.definition();
        String kind = "stream";
        if (definition.reference()) {
            kind = snapshot.getEntryVersion(ReferenceTableEntry.KIND, definition.name()) == 0
                    ? "reference, not loaded"
                    : "reference";
        }
        return List.of(
                definition.name(),
                kind,
                Integer.toString(DroppedStreamsEntry.listRemainingStreams(snapshot, table)
                        .size()),
                definition.schema().fields().stream()
                        .map(field -> field.name() + " " + field.type())
                        .collect(Collectors.joining(", ")));
    }
}
