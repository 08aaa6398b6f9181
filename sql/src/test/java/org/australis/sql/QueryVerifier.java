package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.selection.Selection;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.Json;
import org.australis.engine.Pipeline;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineFactory;
import org.australis.engine.PipelineOptions;
import org.australis.engine.ScanSelections;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.Placement;
import org.australis.engine.plan.PlanFusion;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.explain.PlanDescriber;
import org.australis.sql.logical.Lists;
import org.australis.sql.statement.PlannerOptions;

/** Checks a query's rows against DuckDB, and its result times and lookbacks, under every placement and parallelism. */
final class QueryVerifier implements AutoCloseable {
    private static final int LOOKBACK_SAMPLE_COUNT = 6;

    /** Each pipeline has the largest quota of a fragment on a node. */
    private static final long MEMORY_QUOTA_BYTES = 60L << 20;

    private final Map<String, Batch> rowsByTable;
    private final PipelineOptions options;
    private final DuckDbOracle oracle;
    private final SplittableRandom random;

    private final TestTables.Shape shape;

    QueryVerifier(long seed) throws SQLException {
        this(seed, TestTables.Shape.DENSE);
    }

    QueryVerifier(long seed, TestTables.Shape shape) throws SQLException {
        this.shape = shape;
        rowsByTable = TestTables.generateRows(seed, shape);
        options = new PipelineOptions(
                Timestamps.BEGINNING, Map.of("r", rowsByTable.get("r"), "n", rowsByTable.get("n")), MEMORY_QUOTA_BYTES);
        oracle = new DuckDbOracle(rowsByTable);
        random = new SplittableRandom(seed);
    }

    /** Returns the result's row count. */
    int verifyQuery(String select) throws SQLException {
        return verifyQuery(select, select);
    }

    /** Compares {@code select} with an equivalent query in DuckDB's dialect, and returns the result's row count. */
    int verifyQuery(String select, String oracleSelect) throws SQLException {
        return verifyRows(select, oracle.evaluateQuery(oracleSelect));
    }

    DuckDbOracle getOracle() {
        return oracle;
    }

    /** Compares {@code select} with a result of the oracle, and returns the row count. */
    int verifyRows(String select, List<String> expected) {
        return verifyRows(
                select, PlannerOptions.DEFAULT, (plan, rows) -> DuckDbOracle.formatRows(plan.schema(), rows), expected);
    }

    /** As above, with the state_ttl and emit_interval of {@code base}. {@code formatter} gives the form of the result that is compared. */
    int verifyRows(
            String select,
            PlannerOptions base,
            BiFunction<QueryPlan, Batch, List<String>> formatter,
            List<String> expected) {
        BiFunction<Placement, Integer, PlannerOptions> createOptions = (placement, parallelism) ->
                new PlannerOptions(placement, parallelism, base.stateTtl(), base.emitInterval());
        Set<Long> digests = new HashSet<>();
        Set<Long> startDigests = new HashSet<>();
        Set<PlanNode> verifiedScans = new HashSet<>();
        Set<List<Long>> alertTimings = new HashSet<>();
        long start = shape.drawTime(new SplittableRandom(select.hashCode()), 1);
        for (Placement placement : List.of(Placement.FUSED, Placement.STAGED)) {
            for (int parallelism : List.of(1, 3)) {
                QueryPlan plan = TestTables.planQuery(select, createOptions.apply(placement, parallelism));
                String description = select + "\n" + String.join("\n", PlanDescriber.describePlan(plan));
                assertThat(Json.decode(Json.encode(plan), QueryPlan.class)).isEqualTo(plan);
                verifyStructure(plan);
                for (QueryPlan.Scan scan : plan.scans()) {
                    if (verifiedScans.add(scan.root())) {
                        verifySelection(scan, rowsByTable.get(scan.table()), options, description);
                    }
                }
                Batch result = runQuery(plan);
                alertTimings.add(verifyAlertTimings(plan, result, description));
                if (digests.add(RowHash.computeDigest(result))) {
                    assertThat(formatter.apply(plan, result))
                            .as("%s", description)
                            .isEqualTo(expected);
                }
                digests.add(RowHash.computeDigest(runInChunks(plan)));
                Batch resultFromStart = runFromStart(plan, start);
                if (startDigests.add(RowHash.computeDigest(resultFromStart))) {
                    verifyStart(plan, result, resultFromStart, start, description);
                }
                if (parallelism == 1) {
                    verifyLookbacks(
                            plan, new QueryPlan.StageInput(false, plan.stages().size() - 1), description);
                }
                if (placement == Placement.STAGED) {
                    assertThat(TestTables.planQuery(select, createOptions.apply(Placement.SCATTERED, parallelism)))
                            .isEqualTo(plan);
                    QueryPlan fusedPlan = PlanFusion.fuseStages(plan);
                    verifyStructure(fusedPlan);
                    digests.add(RowHash.computeDigest(runFromStart(fusedPlan, Timestamps.BEGINNING)));
                    startDigests.add(RowHash.computeDigest(runFromStart(fusedPlan, start)));
                    if (parallelism == 1 && plan.stages().size() > 1) {
                        verifyLookbacks(fusedPlan, new QueryPlan.StageInput(false, 0), description);
                    }
                }
            }
        }
        String reordered = reverseWindowKeys(select);
        if (!reordered.equals(select)) {
            QueryPlan plan = TestTables.planQuery(reordered, base);
            digests.add(RowHash.computeDigest(runFromStart(plan, Timestamps.BEGINNING)));
            startDigests.add(RowHash.computeDigest(runFromStart(plan, start)));
        }
        assertThat(digests)
                .as("digests of the rows and result times of %s", select)
                .hasSize(1);
        assertThat(startDigests)
                .as("digests from start %d of %s", start, select)
                .hasSize(1);
        assertThat(alertTimings).as("id retentions of %s", select).hasSize(1);
        return expected.size();
    }

    /** Checks the id retention that each column gives as a key against the offsets in {@code result}, and returns the retentions. */
    private static List<Long> verifyAlertTimings(QueryPlan plan, Batch result, String description) {
        return Lists.map(Lists.createRange(0, plan.schema().size()), column -> {
            long retention = TestTables.deriveAlertTiming(List.of(plan), column, List.of())
                    .idRetentionNanos();
            if (retention != Timestamps.END && !result.isEmpty()) {
                LongSummaryStatistics offsets = IntStream.range(0, result.rowCount())
                        .mapToLong(row -> result.times()[row] - result.getLongs(column)[row])
                        .summaryStatistics();
                assertThat(offsets.getMax() - offsets.getMin())
                        .as("column %d of %s", column, description)
                        .isLessThanOrEqualTo(retention);
            }
            return retention;
        });
    }

    /** Returns a query that must have the same rows and result times. */
    private static String reverseWindowKeys(String select) {
        return select.replace("BY window_start, window_end", "BY window_end, window_start")
                .replaceAll("(l.window_start = s.window_start) AND (l.window_end = s.window_end)", "$2 AND $1");
    }

    /** Checks that a start only removes rows, and that the planned lookback is enough. */
    private void verifyStart(QueryPlan plan, Batch fullResult, Batch result, long start, String description) {
        QueryPlan unlimited = new QueryPlan(
                plan.schema(),
                plan.scans(),
                plan.stages(),
                plan.referenceTables(),
                3600 * Timestamps.SECOND,
                plan.startDuration());
        List<String> rows = DuckDbOracle.formatRows(plan.schema(), result);
        assertThat(rows)
                .as("from start %d: %s", start, description)
                .isEqualTo(DuckDbOracle.formatRows(plan.schema(), runFromStart(unlimited, start)));
        List<String> fullRows = DuckDbOracle.formatRows(plan.schema(), fullResult.slice(start, Timestamps.END));
        if (Stream.<QueryPlan.Step>concat(plan.scans().stream(), plan.stages().stream())
                .anyMatch(step -> dependsOnStart(step.root()))) {
            return;
        }
        long boundary = start + plan.startDuration();
        assertThat(RowHash.computeDigest(result.slice(boundary, Timestamps.END)))
                .as("from start %d, after %d: %s", start, boundary, description)
                .isEqualTo(RowHash.computeDigest(fullResult.slice(boundary, Timestamps.END)));
        if (Stream.of("TUMBLE", "HOP", "CUMULATE").noneMatch(description::contains)) {
            assertThat(rows).as("from start %d: %s", start, description).isEqualTo(fullRows);
        } else {
            assertThat(new HashSet<>(fullRows).containsAll(rows))
                    .as("from start %d: %s", start, description)
                    .isTrue();
        }
    }

    /** Returns whether the start is part of the definition of an operator at or below {@code node}. */
    private static boolean dependsOnStart(PlanNode node) {
        return switch (node) {
            case PlanNode.SessionAssign _,
                    PlanNode.ClusterAssign _,
                    PlanNode.Throttle _,
                    PlanNode.RunningOver _,
                    PlanNode.RunningAggregate _,
                    PlanNode.RunningTopN _,
                    PlanNode.StartFilter _ -> true;
            case PlanNode.OrderedOver over when !over.hasTimeKey() -> true;
            default -> node.inputs().stream().anyMatch(QueryVerifier::dependsOnStart);
        };
    }

    private Batch runFromStart(QueryPlan plan, long start) {
        LocalQuery query =
                new LocalQuery(plan, new PipelineOptions(start, options.referenceTables(), MEMORY_QUOTA_BYTES));
        rowsByTable.forEach(query::accept);
        return query.advance(Timestamps.END);
    }

    /** Uses nearly the least quota that suffices, so that steps are divided. */
    private Batch runInChunks(QueryPlan plan) {
        for (long quotaBytes = 32 << 10; ; quotaBytes *= 8) {
            try {
                List<Batch> outputs = new ArrayList<>();
                new ChunkedQuery(plan, new PipelineOptions(Timestamps.BEGINNING, options.referenceTables(), quotaBytes))
                        .runToBoundary(rowsByTable, Timestamps.END, outputs::add);
                return Batch.concatenate(outputs);
            } catch (AustralisException exception) {
                if (exception.code() != AustralisException.Code.LIMIT_EXCEEDED || quotaBytes >= MEMORY_QUOTA_BYTES) {
                    throw exception;
                }
            }
        }
    }

    /** Checks that a scan has equal output and error counts on {@code rows} and on its selection of them. Returns the error count. */
    static long verifySelection(QueryPlan.Scan scan, Batch rows, PipelineOptions options, String description) {
        Selection selection = ScanSelections.deriveSelection(scan);
        PipelineFactory factory = PipelineCompiler.compile(scan.root(), options);
        Pipeline complete = factory.create();
        Pipeline selected = factory.create();
        complete.accept(0, rows);
        selected.accept(0, selection.restoreColumns(selection.selectRows(rows), scan.findTableSchema()));
        Batch expected = complete.advance(Timestamps.END);
        assertThat(computeDigests(scan, selected.advance(Timestamps.END), expected))
                .as("output over %s:%n%s", selection, description)
                .isEqualTo(computeDigests(scan, expected, expected));
        assertThat(selected.getErrorCount())
                .as("errors over %s:%n%s", selection, description)
                .isEqualTo(complete.getErrorCount());
        return complete.getErrorCount();
    }

    private static void verifyStructure(QueryPlan plan) {
        assertThat(plan.stages().getLast().partitionCount()).isEqualTo(1);
        assertThat(plan.stages().stream().flatMap(stage -> stage.inputs().stream()))
                .doesNotHaveDuplicates()
                .hasSize(plan.scans().size() + plan.stages().size() - 1);
    }

    /** Runs a plan with random boundaries. A result time that is too early loses rows here. */
    private Batch runQuery(QueryPlan plan) {
        LocalQuery query = new LocalQuery(plan, options);
        TreeSet<Long> boundaries = new TreeSet<>(List.of(Timestamps.END));
        for (int index = 0; index < TestTables.TIME_STEP_COUNT; index++) {
            boundaries.add(shape.drawTime(random, 1));
        }
        List<Batch> outputs = new ArrayList<>();
        long from = Timestamps.BEGINNING;
        for (long boundary : boundaries) {
            for (String table : List.of("a", "b", "c")) {
                query.accept(table, rowsByTable.get(table).slice(from, boundary));
            }
            Batch output = query.advance(boundary);
            assertThat(output.slice(from, boundary).rowCount()).isEqualTo(output.rowCount());
            outputs.add(output);
            from = boundary;
        }
        return Batch.concatenate(outputs);
    }

    /** Restarts a step and its producers from empty state at some of their result times, and returns the step's output. */
    private Batch verifyLookbacks(QueryPlan plan, QueryPlan.StageInput id, String description) {
        QueryPlan.Step step =
                id.scan() ? plan.scans().get(id.index()) : plan.stages().get(id.index());
        List<Batch> inputs = switch (step) {
            case QueryPlan.Scan scan -> List.of(rowsByTable.get(scan.table()));
            case QueryPlan.Stage stage ->
                stage.inputs().stream()
                        .map(input -> verifyLookbacks(plan, input, description))
                        .toList();
        };
        PipelineFactory factory = PipelineCompiler.compile(step.root(), options);
        Batch output = runStep(factory, inputs, Timestamps.BEGINNING);
        for (int sample = 0; sample < LOOKBACK_SAMPLE_COUNT; sample++) {
            long from = sample == 0 || output.isEmpty()
                    ? shape.drawTime(random, 1)
                    : output.times()[random.nextInt(output.rowCount())];
            Batch restarted = runStep(factory, inputs, Timestamps.subtract(from, step.lookback()));
            Batch expected = output.slice(from, Timestamps.END);
            assertThat(computeDigests(step, restarted.slice(from, Timestamps.END), expected))
                    .as("%s restarted for output from %d:%n%s", id, from, description)
                    .isEqualTo(computeDigests(step, expected, expected));
        }
        return output;
    }

    /**
     * Partial states of DISTINCT calls list their values in arrival order, so they are compared as the final values of
     * their panes: alone, and merged with {@code reference}, which tells apart two sets of equal size.
     */
    static List<Long> computeDigests(QueryPlan.Step step, Batch output, Batch reference) {
        if (!(step.root() instanceof PlanNode.WindowAggregate partial)
                || partial.phase() != PlanNode.WindowAggregate.Phase.PARTIAL
                || partial.calls().stream().noneMatch(AggregateCall::distinct)) {
            return List.of(RowHash.computeDigest(output));
        }
        long pane = Timestamps.computeGcd(partial.slide(), partial.size());
        PlanNode merge = new PlanNode.WindowAggregate(
                new PlanNode.Input(0, partial.schema()),
                PlanNode.WindowAggregate.Phase.FINAL,
                0,
                pane,
                pane,
                partial.delay(),
                Lists.createRange(1, 1 + partial.keys().size()),
                partial.calls());
        PipelineFactory factory = PipelineCompiler.compile(
                merge, new PipelineOptions(Timestamps.BEGINNING, Map.of(), MEMORY_QUOTA_BYTES));
        Batch values = runStep(factory, List.of(output), Timestamps.BEGINNING);
        Batch mergedValues =
                runStep(factory, List.of(Batch.concatenate(List.of(output, reference))), Timestamps.BEGINNING);
        assertThat(values.rowCount()).isEqualTo(output.rowCount());
        return List.of(RowHash.computeDigest(values), RowHash.computeDigest(mergedValues));
    }

    private static Batch runStep(PipelineFactory factory, List<Batch> inputs, long from) {
        Pipeline pipeline = factory.create();
        for (int port = 0; port < inputs.size(); port++) {
            pipeline.accept(port, inputs.get(port).slice(from, Timestamps.END));
        }
        return pipeline.advance(Timestamps.END);
    }

    @Override
    public void close() throws SQLException {
        oracle.close();
    }
}
