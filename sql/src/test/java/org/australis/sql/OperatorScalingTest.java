package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.Pipeline;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineFactory;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.PlanNode;
import org.australis.sql.bind.BoundQuery;
import org.australis.sql.bind.NameResolver;
import org.australis.sql.catalog.MemoryCatalog;
import org.australis.sql.physical.OperatorPlanner;
import org.australis.sql.statement.PlannerOptions;
import org.australis.sql.statement.StatementParser;
import org.australis.sql.syntax.SqlText;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks that ten times the rows in the same span of event time cost about ten times the CPU time and state. The batch
 * size is fixed, so work per boundary that follows the size of the state would also be quadratic here. The property
 * {@code scaling.rows} sets the larger row count, and prints the figures. {@code scaling.cases} selects cases by a regular expression.
 */
class OperatorScalingTest {
    private static final String ROW_COUNT_PROPERTY = "scaling.rows";
    private static final int LARGE_ROW_COUNT = Integer.getInteger(ROW_COUNT_PROPERTY, 50_000);
    private static final int BATCH_ROW_COUNT = 500;
    private static final int RUN_COUNT = 3;
    private static final int CALL_COUNT = 51;

    /** Linear growth is 10 and quadratic growth is 100. Sorting and cache misses account for the margin. */
    private static final int MAX_TIME_RATIO = 50;

    /** Array capacities are powers of two. */
    private static final int MAX_STATE_RATIO = 20;

    private static final MemoryCatalog CATALOG = MemoryCatalog.fromStatements(
            StatementParser.parseScript("CREATE TABLE t (ts TIMESTAMP(9), k INT PRIMARY KEY, x DOUBLE);"
                    + " CREATE REFERENCE TABLE r (ts TIMESTAMP(9), k INT, x DOUBLE)"));

    /** {@code peakRetainedBytes} is measured only at boundaries, and so omits the pending batch. */
    private record Cost(long cpuNanos, long peakStateBytes, long peakRetainedBytes) {}

    private record CostPair(Cost small, Cost large) {
        double computeTimeRatio() {
            return (double) large.cpuNanos() / small.cpuNanos();
        }
    }

    /** A pipeline that accumulates its cost, one batch at a time. */
    private static final class MeteredPipeline {
        private final Pipeline pipeline;
        private final Iterator<Batch> batches;
        private long cpuNanos;
        private long peakStateBytes;
        private long peakRetainedBytes;
        private long outputRowCount;

        MeteredPipeline(PipelineFactory factory, List<Batch> batches) {
            long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            pipeline = factory.create();
            cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
            this.batches = batches.iterator();
        }

        void processBatch() {
            Batch batch = batches.next();
            long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            pipeline.accept(0, batch);
            peakStateBytes = Math.max(peakStateBytes, pipeline.estimateStateBytes());
            outputRowCount +=
                    pipeline.advance(batch.times()[BATCH_ROW_COUNT - 1] + 1).rowCount();
            peakRetainedBytes = Math.max(peakRetainedBytes, pipeline.estimateStateBytes());
            if (!batches.hasNext()) {
                outputRowCount += pipeline.advance(Timestamps.END).rowCount();
            }
            cpuNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
        }

        Cost finishRun() {
            while (batches.hasNext()) {
                processBatch();
            }
            assertThat(outputRowCount).isPositive();
            return new Cost(cpuNanos, Math.max(peakStateBytes, peakRetainedBytes), peakRetainedBytes);
        }
    }

    /**
     * $k is a partitioned table argument, $w a window, $s an interval of 10 s, and $n a tenth of the row count, which is
     * the size of r. $b bounds a join to 10 s, and the tolerance $e admits about one partner in that time. The tolerance
     * $t keeps the number of links per row constant, and with it the size of the clusters.
     */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiterString = "==>", quoteCharacter = '~', textBlock = """
            SESSION ==> SELECT * FROM TABLE(SESSION($k, $s))
            CLUSTER, dense ==> SELECT * FROM TABLE(CLUSTER($k, $s, DESCRIPTOR(x), 350, 3 * $s))
            CLUSTER, sparse ==> SELECT * FROM TABLE(CLUSTER($k, INTERVAL '64' MILLISECOND, DESCRIPTOR(x), $t, $s))
            THROTTLE ==> SELECT * FROM TABLE(THROTTLE($k, $s))
            CUMULATE ==> SELECT SUM(x) FROM TABLE(CUMULATE(TABLE t, DESCRIPTOR(ts), $s, 5 * $s)) GROUP BY window_end, k
            RANGE ==> SELECT AVG(x) OVER (PARTITION BY k ORDER BY ts RANGE $s PRECEDING) FROM t
            ROWS ==> SELECT AVG(x) OVER (PARTITION BY k ORDER BY ts ROWS $n PRECEDING) FROM t
            LAG ==> SELECT LAG(x) OVER (PARTITION BY k ORDER BY ts) FROM t
            RANK ==> SELECT RANK() OVER (PARTITION BY window_end, k ORDER BY x) FROM $w
            RANK <= 3, tied ==> SELECT x FROM $w QUALIFY RANK() OVER (PARTITION BY window_end, k ORDER BY x > 100) <= 3
            ROLLUP ==> SELECT SUM(x) FROM $w GROUP BY window_end, ROLLUP (k)
            STDDEV ==> SELECT STDDEV(x) FROM $w GROUP BY window_end, k
            ARG_MAX ==> SELECT ARG_MAX(ts, x) FROM $w GROUP BY window_end, k
            ARRAY_AGG ==> SELECT ARRAY_AGG(k ORDER BY x) FROM $w GROUP BY window_end, k
            Tolerance join ==> SELECT * FROM t l JOIN t s ON $b AND ABS(l.x - s.x) < $e
            FULL JOIN ==> SELECT * FROM t l FULL JOIN t s ON $b AND ABS(l.x - s.x) < $e
            SEMI JOIN ==> SELECT * FROM t l SEMI JOIN t s ON $b AND s.x > l.x
            SEMI JOIN, tolerance ==> SELECT * FROM t l SEMI JOIN t s ON $b AND ABS(l.x - s.x) < $e
            ANTI JOIN ==> SELECT * FROM t l ANTI JOIN t s ON $b AND s.x > l.x
            Window join ==> SELECT * FROM $w l JOIN $w s USING (window_end, k) WHERE ABS(l.x - s.x) < $e
            Nearest value ==> SELECT * FROM t l, LATERAL (SELECT * FROM t s WHERE $b ORDER BY ABS(l.x - s.x) LIMIT 1)
            Latest row ==> SELECT * FROM t l, LATERAL (SELECT * FROM t s WHERE $b ORDER BY s.ts DESC LIMIT 1)
            Nearest in a table ==> SELECT * FROM t l, LATERAL (SELECT * FROM r s WHERE ABS(l.x - s.x) < $e ORDER BY POWER(l.x - s.x, 2) LIMIT 1)
            AS OF, by key ==> SELECT * FROM t l JOIN t FOR SYSTEM_TIME AS OF l.ts - $s AS s USING (k)
            AS OF, tolerance ==> SELECT * FROM t l JOIN t FOR SYSTEM_TIME AS OF l.ts AS s ON ABS(l.x - s.x) < $e
            """)
    void costGrowsLinearly(String name, String select) {
        assumeTrue(name.matches(System.getProperty("scaling.cases", ".*")));
        StringBuilder figures = new StringBuilder("| " + name);
        for (boolean hasOneKey : List.of(true, false)) {
            CostPair costs = compareCosts(select, hasOneKey);
            Cost large = costs.large();
            Cost small = costs.small();
            long largeNanos = large.cpuNanos();
            assertThat(largeNanos)
                    .as("CPU time; hasOneKey = %s", hasOneKey)
                    .isLessThan(MAX_TIME_RATIO * small.cpuNanos());
            assertThat(large.peakStateBytes())
                    .as("state; hasOneKey = %s", hasOneKey)
                    .isLessThan(MAX_STATE_RATIO * Math.max(1, small.peakStateBytes()));
            figures.append(String.format(
                    Locale.ROOT,
                    " | %.1f / %.1f | %,d / %,d",
                    100.0 * LARGE_ROW_COUNT / small.cpuNanos(),
                    1000.0 * LARGE_ROW_COUNT / largeNanos,
                    Math.ceilDiv(small.peakStateBytes(), 1024),
                    Math.ceilDiv(large.peakStateBytes(), 1024)));
        }
        if (System.getProperty(ROW_COUNT_PROPERTY) != null) {
            System.out.println(figures + " |");
        }
    }

    /** Keys leave the state of THROTTLE and CLUSTER when they expire, and rows leave that of ROWS and LAG. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM TABLE(THROTTLE(TABLE t PARTITION BY x, DESCRIPTOR(ts), INTERVAL '1' MILLISECOND))",
                "SELECT * FROM TABLE(CLUSTER(TABLE t PARTITION BY x, DESCRIPTOR(ts), $s, DESCRIPTOR(x), 1, INTERVAL '1' MILLISECOND))",
                "SELECT * FROM TABLE(CLUSTER($k, $s, DESCRIPTOR(x), 1000, INTERVAL '10' MILLISECOND))",
                "SELECT LAG(x) OVER w, COUNT(DISTINCT x) OVER (w ROWS 9 PRECEDING) FROM t WINDOW w AS (ORDER BY ts)"
            })
    void expiredStateIsReleased(String select) {
        assertThat(measureCost(select, 50_000, true).peakRetainedBytes()).isLessThan(5000);
    }

    /** COALESCE hides the tolerance, so the second query retains the same rows and builds no value index. */
    @ParameterizedTest
    @CsvSource({
        "10000, SELECT * FROM t l JOIN t s ON ABS(s.ts - l.ts) <= $s AND $c",
        "200000, SELECT * FROM (SELECT * FROM t WHERE x < 5) l JOIN t FOR SYSTEM_TIME AS OF l.ts AS s ON $c"
    })
    void stateIncludesValueIndex(int rowCount, String template) {
        String condition = "ABS(l.x - s.x) < $e";
        Cost indexed = measureCost(template.replace("$c", condition), rowCount, false);
        Cost unindexed = measureCost(template.replace("$c", "COALESCE(" + condition + ", FALSE)"), rowCount, false);
        assertThat(indexed.peakRetainedBytes()).isGreaterThan(unindexed.peakRetainedBytes());
    }

    /** Both queries retain the same rows, so their states are equal only if both build the value index. */
    @ParameterizedTest
    @ValueSource(strings = {"1800.0 / 3600", "SQRT(0.25)"})
    void constantToleranceUsesValueIndex(String tolerance) {
        String prefix = "SELECT * FROM t l JOIN t s ON ABS(s.ts - l.ts) <= $s AND ABS(l.x - s.x) < ";
        assertThat(measureCost(prefix + tolerance, 10_000, false).peakRetainedBytes())
                .isEqualTo(measureCost(prefix + "0.5", 10_000, false).peakRetainedBytes());
    }

    /** The state is that after 95% of the rows. The figures are microseconds of CPU time. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiterString = "==>", quoteCharacter = '~', textBlock = """
            Aggregate state ==> SELECT COUNT(*), MAX(x), AVG(x) FROM $w GROUP BY window_end, k
            Join state ==> SELECT * FROM t l JOIN t s ON $b AND ABS(l.x - s.x) < $e
            Session state ==> SELECT COUNT(*), MAX(x), AVG(x) FROM TABLE(SESSION($k, $s)) GROUP BY window_start, window_end, k
            """)
    void checkpointGrowsLinearly(String name, String select) {
        assumeTrue(name.matches(System.getProperty("scaling.cases", ".*")));
        long largeBytes = measureCheckpoint(name, select, LARGE_ROW_COUNT);
        assertThat(largeBytes).isLessThan(MAX_STATE_RATIO * measureCheckpoint(name, select, LARGE_ROW_COUNT / 10));
    }

    /** Returns the size of the checkpoint, and prints the times of fork, checkpoint and restore if figures are enabled. */
    private static long measureCheckpoint(String name, String template, int rowCount) {
        PipelineFactory factory = compileTemplate(template, rowCount);
        Pipeline pipeline = factory.create();
        List<Batch> batches = generateBatches(rowCount, rowCount / 10);
        List<Batch> input = batches.subList(0, batches.size() * 95 / 100);
        long nextBoundary = input.getLast().times()[BATCH_ROW_COUNT - 1] + 2;
        for (Batch batch : input) {
            pipeline.accept(0, batch);
            pipeline.advance(batch.times()[BATCH_ROW_COUNT - 1] + 1);
        }
        byte[] checkpoint = encodeCheckpoint(pipeline);
        if (System.getProperty(ROW_COUNT_PROPERTY) != null) {
            System.out.printf(
                    Locale.ROOT,
                    "| %s | %,d | %,d | %,.1f | %,.0f | %,.0f |%n",
                    name,
                    Math.ceilDiv(pipeline.estimateStateBytes(), 1024),
                    Math.ceilDiv(checkpoint.length, 1024),
                    measureMedianMicros(() -> pipeline.fork().advance(nextBoundary)),
                    measureMedianMicros(() -> encodeCheckpoint(pipeline)),
                    measureMedianMicros(() -> factory.restore(new WireReader(checkpoint))));
        }
        return checkpoint.length;
    }

    private static byte[] encodeCheckpoint(Pipeline pipeline) {
        WireWriter writer = new WireWriter();
        pipeline.writeCheckpoint(writer);
        return writer.toByteArray();
    }

    private static double measureMedianMicros(Supplier<Object> operation) {
        long[] cpuNanos = new long[CALL_COUNT];
        for (int call = 0; call < CALL_COUNT; call++) {
            long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            Object result = operation.get();
            cpuNanos[call] = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
            assertThat(result).isNotNull();
        }
        Arrays.sort(cpuNanos);
        return cpuNanos[CALL_COUNT / 2] / 1000.0;
    }

    private static PipelineFactory compileTemplate(String template, int rowCount) {
        String select = template.replace("$k", "TABLE t PARTITION BY k, DESCRIPTOR(ts)")
                .replace("$w", "TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), $s))")
                .replace("$s", "INTERVAL '10' SECOND")
                .replace("$b", "l.k = s.k AND l.ts <> s.ts AND ABS(s.ts - l.ts) <= INTERVAL '5' SECOND")
                .replace("$e", String.valueOf(5000.0 / rowCount))
                .replace("$t", String.valueOf(350_000.0 / rowCount))
                .replace("$n", String.valueOf(rowCount / 10));

        SqlText text = SqlText.of(select);
        BoundQuery query = new NameResolver(CATALOG).bindQuery(text);
        PlanNode root = OperatorPlanner.planQuery(
                        query.relation(), query.schema(), text.start(), PlannerOptions.DEFAULT)
                .root();
        return PipelineCompiler.compile(
                root,
                new PipelineOptions(
                        Timestamps.BEGINNING,
                        Map.of("r", Batch.concatenate(generateBatches(rowCount / 10, 1))),
                        Long.MAX_VALUE));
    }

    private static Cost measureCost(String template, int rowCount, boolean hasOneKey) {
        return preparePipelines(template, rowCount, hasOneKey).get().finishRun();
    }

    private static Supplier<MeteredPipeline> preparePipelines(String template, int rowCount, boolean hasOneKey) {
        PipelineFactory factory = compileTemplate(template, rowCount);
        List<Batch> batches = generateBatches(rowCount, hasOneKey ? 1 : rowCount / 100);
        return () -> new MeteredPipeline(factory, batches);
    }

    /** Returns the run with the median ratio of CPU times. */
    private static CostPair compareCosts(String template, boolean hasOneKey) {
        Supplier<MeteredPipeline> smallPipelines = preparePipelines(template, LARGE_ROW_COUNT / 10, hasOneKey);
        Supplier<MeteredPipeline> largePipelines = preparePipelines(template, LARGE_ROW_COUNT, hasOneKey);
        return IntStream.range(0, RUN_COUNT)
                .mapToObj(_ -> runInterleaved(smallPipelines, largePipelines.get()))
                .sorted(Comparator.comparingDouble(CostPair::computeTimeRatio))
                .toList()
                .get(RUN_COUNT / 2);
    }

    /**
     * Alternates the batches of {@code large} with those of ten small pipelines. Both sizes so have the same compiled code, the
     * same contention for the core, and the same total state in the caches.
     */
    private static CostPair runInterleaved(Supplier<MeteredPipeline> smallPipelines, MeteredPipeline large) {
        List<MeteredPipeline> pipelines =
                Stream.generate(smallPipelines).limit(10).toList();
        for (int index = 0; index < LARGE_ROW_COUNT / BATCH_ROW_COUNT; index++) {
            large.processBatch();
            pipelines.get(index % pipelines.size()).processBatch();
        }
        List<Cost> costs = pipelines.stream().map(MeteredPipeline::finishRun).toList();
        long meanNanos = costs.stream().mapToLong(Cost::cpuNanos).sum() / costs.size();
        return new CostPair(
                new Cost(
                        meanNanos,
                        costs.getFirst().peakStateBytes(),
                        costs.getFirst().peakRetainedBytes()),
                large.finishRun());
    }

    /** Generates rows that are evenly spaced over 100 s, with uniformly random keys and values. */
    private static List<Batch> generateBatches(int rowCount, int keyCount) {
        SplittableRandom random = new SplittableRandom(rowCount);
        List<Batch> batches = new ArrayList<>();
        for (long firstRow = 0; firstRow < rowCount; firstRow += BATCH_ROW_COUNT) {
            long[] times = LongStream.range(firstRow, firstRow + BATCH_ROW_COUNT)
                    .map(row -> row * (100 * Timestamps.SECOND / rowCount))
                    .toArray();
            batches.add(new Batch(BATCH_ROW_COUNT, times, new Column[] {
                new Column.Longs(times, null),
                new Column.Ints(random.ints(BATCH_ROW_COUNT, 0, keyCount).toArray(), null),
                new Column.Doubles(random.doubles(BATCH_ROW_COUNT, 0, 1000).toArray(), null)
            }));
        }
        return batches;
    }
}
