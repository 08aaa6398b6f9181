package org.australis.benchmarks.workload;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.QueryPlan;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.australis.sql.QueryPlanner;
import org.australis.sql.catalog.MemoryCatalog;
import org.australis.sql.statement.PlannerOptions;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementParser;

/**
 * Queries that run together on one input. The last column of each is {@code due_ts}: no later input can affect the row.
 *
 * @param variants the constants of each query for A to E, and otherwise empty
 */
public record Workload(String name, List<Statement> statements, List<Variant> variants) {
    public static final List<String> NAMES =
            List.of("A", "B", "C", "D", "E", "skywatch", "q0", "q1", "q2", "q5", "q7", "q8", "q11");
    public static final PipelineOptions PIPELINE_OPTIONS =
            new PipelineOptions(Timestamps.BEGINNING, Map.of(), Long.MAX_VALUE);
    private static final int VARIANT_COUNT = 50;

    /** Flink has no interval anti-join: it would keep all rows and retract results. */
    private static final Pattern SKY_WATCH_QUERIES = Pattern.compile("^(?!rfi_veto|transient_alert)");

    public static Workload create(String name) {
        return create(name, false);
    }

    /** If {@code isNarrow}, the input of A to E has only the columns that they read. */
    public static Workload create(String name, boolean isNarrow) {
        if (!NAMES.contains(name)) {
            throw AustralisException.invalid("workload '" + name + "' is not one of " + NAMES);
        }
        Variant.Shape[] shapes = Variant.Shape.values();
        return switch (name) {
            case "A", "B", "C", "D" ->
                combineVariants(name, isNarrow, List.of(Variant.create(Variant.Shape.valueOf(name), 0)));
            case "E" ->
                combineVariants(
                        name,
                        isNarrow,
                        IntStream.range(0, VARIANT_COUNT)
                                .mapToObj(index -> Variant.create(shapes[index % shapes.length], index / shapes.length))
                                .toList());
            case "skywatch" ->
                new Workload(
                        name,
                        parseScripts(
                                SkyWatchWorkload.formatSchemaSql(null),
                                SkyWatchWorkload.listQueries(SkyWatchWorkload.FULL_REGION_COUNT, SKY_WATCH_QUERIES)
                                        .stream()
                                        .map(SkyWatchQuery::sql)),
                        List.of());
            default -> new Workload(name, readNexmarkQuery(name), List.of());
        };
    }

    /** Records the input at {@code rateFactor} times the standard event rate. */
    public RecordedInput recordInput(long seed, double rateFactor) {
        if (!variants.isEmpty()) {
            boolean isNarrow = listInputTables().getFirst().schema().size() == DetectionInput.SNR + 1;
            return DetectionInput.recordTable(seed, (int) (DetectionInput.RATE * rateFactor), isNarrow);
        }
        MemoryCatalog catalog = MemoryCatalog.fromStatements(statements);
        return catalog.findTable(SkyWatchWorkload.DETECTIONS_TABLE) == null
                ? NexmarkInput.recordInput(catalog, seed, (int) (NexmarkInput.RATE * rateFactor))
                : DetectionInput.recordSkyWatchTables(seed, (int) (DetectionInput.RATE * rateFactor));
    }

    public <S extends Statement> List<S> listStatements(Class<S> type) {
        return statements.stream().filter(type::isInstance).map(type::cast).toList();
    }

    public List<Statement.CreateQuery> listQueries() {
        return listStatements(Statement.CreateQuery.class);
    }

    public List<QueryPlan> planQueries(PlannerOptions options) {
        MemoryCatalog catalog = MemoryCatalog.fromStatements(statements);
        return listQueries().stream()
                .map(query -> QueryPlanner.plan(query.select(), catalog, options))
                .toList();
    }

    /** Returns the tables that the queries read. */
    public List<TableDefinition> listInputTables() {
        Set<String> names = planQueries(PlannerOptions.DEFAULT).stream()
                .flatMap(plan -> plan.scans().stream())
                .map(QueryPlan.Scan::table)
                .collect(Collectors.toSet());
        return MemoryCatalog.fromStatements(statements).listTables().stream()
                .filter(table -> names.contains(table.name()))
                .toList();
    }

    private static Workload combineVariants(String name, boolean isNarrow, List<Variant> variants) {
        Stream<String> scripts = IntStream.range(0, variants.size())
                .mapToObj(index -> variants.get(index).formatScript("variant_" + index));
        return new Workload(name, parseScripts(DetectionInput.formatTableSql(isNarrow), scripts), variants);
    }

    private static List<Statement> parseScripts(String tableSql, Stream<String> scripts) {
        return StatementParser.parseScript(tableSql + scripts.collect(Collectors.joining()));
    }

    private static List<Statement> readNexmarkQuery(String name) {
        try (InputStream input = Objects.requireNonNull(Workload.class.getResourceAsStream("nexmark.sql"))) {
            return StatementParser.parseScript(new String(input.readAllBytes(), StandardCharsets.UTF_8)).stream()
                    .filter(statement -> !(statement instanceof Statement.CreateQuery query)
                            || query.name().equals(name))
                    .toList();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
