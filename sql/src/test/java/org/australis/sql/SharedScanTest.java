package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.Pipeline;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineFactory;
import org.australis.engine.PipelineOptions;
import org.australis.engine.aggregate.SharedAggregation;
import org.australis.engine.aggregate.WindowAggregateOperator;
import org.australis.engine.operator.TableReader;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.australis.engine.rank.TopNOperator;
import org.australis.engine.rank.TopNPruner;
import org.australis.engine.sharing.BatchMemo;
import org.australis.engine.sharing.WeakBatch;
import org.australis.sql.logical.Lists;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs queries that differ in their constants on the same batches. {@code australis.sql.sharingSeedCount} configures a longer run. */
class SharedScanTest {
    private static final int SEED_COUNT = Integer.getInteger("australis.sql.sharingSeedCount", 1);
    private static final int QUERY_COUNT = 8;
    private static final PipelineOptions OPTIONS = new PipelineOptions(Timestamps.BEGINNING, Map.of(), 60 << 20);
    private static final Pattern CHOICE = Pattern.compile("\\{([^{}]*)}");
    private static final String FILTER =
            " WHERE {x < {7|8|8.5|9|20}|x > {-3|-1|0}|x BETWEEN {-2|-1|5} AND {6|9}|beam <> {0|1}|x <= 9 AND site > 0|TRUE} ";
    private static final String TUMBLE = " FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '{1|1|2|4}' SECOND))";
    private static final String HOP =
            " FROM TABLE(HOP(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '{2|3|8}' SECOND))";
    private static final String GROUP_BY = "GROUP BY window_start, window_end, ";
    private static final Batch FEW_ROWS = generateRows(12);
    private static final Batch MANY_ROWS = generateRows(400);

    /** A query with one scan and one stage. */
    private static final class QueryRun {
        private final PipelineFactory scanFactory;
        private final Pipeline stage;
        private final List<Batch> outputs = new ArrayList<>();
        private Pipeline scan;

        QueryRun(QueryPlan plan, PipelineFactory scanFactory) {
            this.scanFactory = scanFactory;
            scan = scanFactory.create();
            stage = PipelineCompiler.compile(plan.stages().getFirst().root(), OPTIONS)
                    .create();
        }

        void runStep(List<Batch> batches, long boundary) {
            batches.forEach(batch -> scan.accept(0, batch));
            stage.accept(0, scan.advance(boundary));
            outputs.add(stage.advance(boundary));
        }

        void replaceScan(boolean usesCheckpoint) {
            Pipeline original = scan;
            scan = original.fork();
            if (usesCheckpoint) {
                WireWriter checkpoint = new WireWriter();
                scan.writeCheckpoint(checkpoint);
                scan = scanFactory.restore(new WireReader(checkpoint.toByteArray()));
            }
            original.advance(Timestamps.END);
        }

        List<Long> summarizeResult() {
            return List.of(
                    RowHash.computeDigest(Batch.concatenate(outputs)), scan.getErrorCount(), stage.getErrorCount());
        }
    }

    static List<String> listTemplates() {
        return List.of(
                "SELECT window_end, k, COUNT(*), AVG(x), SUM(beam), MAX(x)" + HOP + FILTER + GROUP_BY
                        + "k HAVING MAX(x) > {5|8|9.5}",
                "SELECT window_end, k, site, beam, COUNT(x), MIN(tag), SUM(x)" + HOP + FILTER + GROUP_BY
                        + "k, site, beam HAVING MIN(x) < {-1.8|0}",
                "SELECT window_end, site, COUNT(DISTINCT k), STDDEV_POP(x), MIN(ts)" + TUMBLE + FILTER + GROUP_BY
                        + "site",
                "SELECT window_end, k, site, COUNT(DISTINCT beam), SUM(x)" + TUMBLE + FILTER + GROUP_BY
                        + "k, site HAVING COUNT(DISTINCT beam) >= {1|3} AND {MAX(x) > {5|8.5|9.5}|-1 >= MIN(x)|MAX(beam) > 3 OR MIN(x) < -1.9}",
                "SELECT window_end, k, site, x, COUNT(*)" + TUMBLE + FILTER + GROUP_BY
                        + "k, site, x HAVING MAX(beam) >= {3|4}",
                "SELECT window_end, tag, 6 / beam, x, COUNT(*)" + TUMBLE + FILTER + GROUP_BY
                        + "tag, 6 / beam, x HAVING {COUNT(*) > 1|3 <= COUNT(k)|COUNT(*) < 2} {OR|AND} {MAX(site) > 3|MIN(k) < 1|1 / MIN(k) > 0}",
                "SELECT window_end, k, COUNT(*)" + TUMBLE + FILTER + "AND {4|8} / beam > 1 " + GROUP_BY
                        + "k HAVING COUNT(*) > {5|200}",
                "SELECT window_end, ts, k, x" + TUMBLE + FILTER + "QUALIFY {ROW_NUMBER|RANK|DENSE_RANK}() OVER "
                        + "(PARTITION BY {window_start, window_end|window_end}{|, k|, tag, site} ORDER BY x {DESC|DESC|ASC|DESC NULLS FIRST}, ts, k) <= {1|3|10}");
    }

    @ParameterizedTest
    @MethodSource("listTemplates")
    void sharedScansMatchUnsharedScansAndDuckDb(String template) throws SQLException {
        Map<String, Batch> tables = TestTables.generateRows(0);
        tables.replaceAll((name, _) -> name.equals("a") ? FEW_ROWS : Batch.EMPTY);
        try (DuckDbOracle oracle = new DuckDbOracle(tables)) {
            for (int seed = 0; seed < SEED_COUNT; seed++) {
                SplittableRandom random = new SplittableRandom(seed);
                List<String> selects = Stream.generate(() -> expandChoices(template, random))
                        .limit(QUERY_COUNT)
                        .toList();
                List<QueryPlan> plans = Lists.map(selects, TestTables::planQuery);
                verifySharedRuns(selects, plans, MANY_ROWS, random);
                List<Batch> results = verifySharedRuns(selects, plans, FEW_ROWS, random);

                assertThat(results).anyMatch(result -> !result.isEmpty());
                for (int index = 0; index < QUERY_COUNT; index++) {
                    assertThat(DuckDbOracle.formatRows(plans.get(index).schema(), results.get(index)))
                            .as(selects.get(index))
                            .isEqualTo(oracle.evaluateQuery(
                                    selects.get(index).replaceAll("/ (beam|MIN\\(k\\))", "/ NULLIF($1, 0)")));
                }
            }
        }
    }

    @Test
    void scansRetainASharedBatchOnce() {
        QueryPlan plan = TestTables.planQuery("""
                SELECT ts, x, k, COUNT(*) FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '8' SECOND))
                WHERE site < 3 GROUP BY window_start, window_end, ts, x, k HAVING MAX(beam) > 9""");
        Batch rows = MANY_ROWS.slice(0, 4 * Timestamps.SECOND);
        List<Pipeline> scans = Stream.generate(
                        () -> PipelineCompiler.compileScan(plan, 0, OPTIONS).create())
                .limit(20)
                .toList();
        scans.getFirst().accept(0, rows);
        long unsharedBytes = scans.getFirst().estimateStateBytes();

        scans.stream().skip(1).forEach(scan -> scan.accept(0, rows));
        scans.forEach(scan -> scan.advance(4 * Timestamps.SECOND));

        assertThat(scans.stream().mapToLong(Pipeline::estimateStateBytes).sum())
                .isBetween(unsharedBytes, 3 * unsharedBytes);
        assertThat(scans).allMatch(scan -> scan.advance(Timestamps.END).isEmpty());
    }

    @Test
    void batchThatIsDecodedAgainKeepsItsMemo() {
        WeakBatch batch = new WeakBatch();
        AtomicInteger decodeCount = new AtomicInteger();
        Supplier<Batch> decoder = () -> {
            decodeCount.incrementAndGet();
            return MANY_ROWS.slice(0, Timestamps.SECOND);
        };
        BatchMemo memo = BatchMemo.getMemo(batch.getOrDecode(decoder));

        System.gc();

        assertThat(BatchMemo.getMemo(batch.getOrDecode(decoder))).isSameAs(memo);
        assertThat(decodeCount).hasValue(2);
    }

    @Test
    void scanRetainsNoRowsOfFewGroups() {
        QueryPlan plan = TestTables.planQuery("""
                SELECT k, SUM(x) FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '8' SECOND))
                GROUP BY window_start, window_end, k HAVING MAX(beam) > 9""");
        Pipeline scan = PipelineCompiler.compileScan(plan, 0, OPTIONS).create();

        scan.accept(0, MANY_ROWS.slice(0, 4 * Timestamps.SECOND));
        scan.advance(4 * Timestamps.SECOND);

        assertThat(scan.estimateStateBytes()).isLessThan(4096);
    }

    @Test
    void scanOfALongWindowRetainsNothingForEachBatchThatItsFilterRejects() {
        QueryPlan plan = TestTables.planQuery("""
                SELECT k, SUM(x) FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' DAY))
                WHERE site > 100 GROUP BY window_start, window_end, k HAVING MAX(beam) > 9""");
        Pipeline scan = PipelineCompiler.compileScan(plan, 0, OPTIONS).create();
        Batch rows = MANY_ROWS.slice(Timestamps.SECOND, 2 * Timestamps.SECOND);
        scan.accept(0, rows);
        assertThat(scan.estimateStateBytes()).isPositive();

        for (int batch = 0; batch < 1000; batch++) {
            scan.accept(0, new Batch(rows.rowCount(), rows.times(), rows.columns()));
        }
        scan.advance(2 * Timestamps.SECOND);

        assertThat(scan.estimateStateBytes()).isZero();
    }

    @Test
    void aggregatesReadOnlyTheRowsOutsideTheirCommonFilter() {
        List<TableReader> aggregates = new ArrayList<>();
        for (String filter : List.of("x < -1", "x < 9", "x < 8.5", "x < 8")) {
            PlanNode.WindowAggregate node = (PlanNode.WindowAggregate)
                    planScan("SELECT k, SUM(x)" + HOP + " WHERE " + filter + " " + GROUP_BY + "k");
            aggregates.add(new WindowAggregateOperator(
                    node, Timestamps.BEGINNING, Long.MAX_VALUE, SharedAggregation.tryCreate(node)));
        }
        Batch firstRows = MANY_ROWS.slice(0, Timestamps.SECOND);
        Batch rows = MANY_ROWS.slice(Timestamps.SECOND, 2 * Timestamps.SECOND);
        aggregates.forEach(aggregate -> aggregate.takeRows(firstRows));

        List<Batch> otherRows = Lists.map(aggregates, aggregate -> aggregate.takeRows(rows));

        assertThat(otherRows.getFirst()).isSameAs(rows);
        assertThat(otherRows.subList(1, 4)).containsOnly(otherRows.getLast());
        assertThat(otherRows.getLast().rowCount()).isBetween(1, rows.rowCount() / 3);
    }

    @Test
    void topNDiscardsRowsBeforeItsFilter() {
        PlanNode.TopN node = (PlanNode.TopN) planScan("SELECT ts, x" + TUMBLE
                + " WHERE beam > 0 QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end, k ORDER BY x DESC) <= 3");
        TopNOperator topN = new TopNOperator(node, TopNPruner.tryCreate(node));
        Batch rows = MANY_ROWS.slice(0, Timestamps.SECOND);
        Pipeline input = PipelineCompiler.compile(node.input(), OPTIONS).create();
        input.accept(0, rows);

        topN.accept(0, input.advance(Timestamps.END), _ -> {});

        assertThat(topN.takeRows(rows).rowCount()).isBetween(1, rows.rowCount() / 10);
    }

    /** Runs the plans in a random order or concurrently, beside other instances that start, stop and fail. Returns their results. */
    private static List<Batch> verifySharedRuns(
            List<String> selects, List<QueryPlan> plans, Batch rows, SplittableRandom random) {
        List<QueryRun> runs =
                Lists.map(plans, plan -> new QueryRun(plan, PipelineCompiler.compileScan(plan, 0, OPTIONS)));
        long from = Timestamps.BEGINNING;
        for (long boundary : drawBoundaries(random)) {
            Batch stepRows = rows.slice(from, boundary);
            int cut = random.nextInt(stepRows.rowCount() + 1);
            List<Batch> batches = List.of(stepRows.copyRange(0, cut), stepRows.copyRange(cut, stepRows.rowCount()));
            List<Runnable> steps = new ArrayList<>();
            for (QueryRun run : runs) {
                List<Batch> input = random.nextInt(10) == 0 ? List.of(stepRows) : batches;
                steps.add(() -> run.runStep(input, boundary));
            }
            QueryPlan otherPlan = plans.get(random.nextInt(plans.size()));
            steps.add(() -> runFailingScan(otherPlan, batches));
            Collections.shuffle(steps, random);
            (random.nextBoolean() ? steps.parallelStream() : steps.stream()).forEach(Runnable::run);
            runs.get(random.nextInt(runs.size())).replaceScan(random.nextBoolean());
            from = boundary;
        }
        for (int index = 0; index < plans.size(); index++) {
            QueryPlan plan = plans.get(index);
            QueryRun unshared = new QueryRun(
                    plan, PipelineCompiler.compile(plan.scans().getFirst().root(), OPTIONS));
            unshared.runStep(List.of(rows), Timestamps.END);
            assertThat(runs.get(index).summarizeResult()).as(selects.get(index)).isEqualTo(unshared.summarizeResult());
        }
        return Lists.map(runs, run -> Batch.concatenate(run.outputs));
    }

    private static void runFailingScan(QueryPlan plan, List<Batch> batches) {
        Pipeline scan = PipelineCompiler.compileScan(plan, 0, new PipelineOptions(Timestamps.BEGINNING, Map.of(), 1))
                .create();
        try {
            batches.forEach(batch -> scan.accept(0, batch));
            assertThat(scan.estimateStateBytes()).isZero();
        } catch (AustralisException exception) {
            assertThat(exception).hasMessageContaining("memory quota");
        }
    }

    private static Set<Long> drawBoundaries(SplittableRandom random) {
        Set<Long> boundaries = new TreeSet<>(List.of(Timestamps.END));
        for (int second = 1; second < 10; second++) {
            boundaries.add(
                    random.nextInt(4) == 0
                            ? TestTables.drawTime(random, 1)
                            : TestTables.FIRST_TIME + second * Timestamps.SECOND);
        }
        return boundaries;
    }

    private static PlanNode planScan(String template) {
        return TestTables.planQuery(expandChoices(template, new SplittableRandom(0)))
                .scans()
                .getFirst()
                .root();
    }

    /** Replaces each {@code {a|b}} with one of its alternatives. */
    private static String expandChoices(String template, SplittableRandom random) {
        String text = CHOICE.matcher(template).replaceAll(choice -> {
            String[] alternatives = choice.group(1).split("\\|", -1);
            return alternatives[random.nextInt(alternatives.length)];
        });
        return text.equals(template) ? text : expandChoices(text, random);
    }

    private static Batch generateRows(int seedCount) {
        return Batch.concatenate(IntStream.range(0, seedCount)
                .mapToObj(seed -> TestTables.generateRows(seed).get("a"))
                .toList());
    }
}
