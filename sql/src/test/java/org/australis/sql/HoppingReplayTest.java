package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.DividedBatchCodec;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.Pipeline;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineOptions;
import org.australis.engine.aggregate.PaneSealer;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.catalog.MemoryCatalog;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a stage that reads sealed panes in long steps, as in a replay, with one that reads each pane's states in a step of its own. */
class HoppingReplayTest {
    private static final PipelineOptions OPTIONS = new PipelineOptions(Timestamps.BEGINNING, Map.of(), 60 << 20);
    private static final int PANE_COUNT = 90;

    /** The stage of a plan with one scan. */
    private static final class StageRun {
        private final Pipeline stage;
        private long digest;
        private long rowCount;

        StageRun(QueryPlan plan) {
            stage = PipelineCompiler.compile(plan.stages().getFirst().root(), OPTIONS)
                    .create();
        }

        /** Reads the scan's output for the panes before {@code endPane}. */
        void runStep(List<Batch> input, int endPane) {
            input.forEach(batch -> stage.accept(0, batch));
            Batch output = stage.advance(endPane * Timestamps.SECOND);
            digest += RowHash.computeDigest(output);
            rowCount += output.rowCount();
        }

        byte[] encodeCheckpoint() {
            WireWriter writer = new WireWriter();
            stage.writeCheckpoint(writer);
            return writer.toByteArray();
        }
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 24);
    }

    /** {@code SUM(n)} overflows in most groups, so the error counts show whether omissible groups are counted. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void outputErrorsAndCheckpointsAreEqual(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int slide = 1 + random.nextInt(3);
        String window = seed % 6 == 5
                ? formatWindow("CUMULATE", 1, 2 + random.nextInt(20))
                : formatWindow("HOP", slide, 1 + slide * (1 + random.nextInt(20)));
        QueryPlan plan = planQuery(
                window,
                List.of("MAX(x) > 0.999", "MAX(x) > 0.9", "MIN(x) < 0.002 AND COUNT(*) > 2", "COUNT(*) > 1")
                        .get(seed % 4));
        List<Batch> panes = computePanes(plan, 50 + random.nextInt(200), random.nextDouble(0.2, 1.5), random);
        PaneSealer sealer = Objects.requireNonNull(PaneSealer.tryCreate(plan, 0));
        StageRun expected = new StageRun(plan);
        StageRun actual = new StageRun(plan);

        for (int first = 0, end; first < PANE_COUNT; first = end) {
            end = Math.min(PANE_COUNT, first + 1 + random.nextInt(30));
            for (int pane = first; pane < end; pane++) {
                expected.runStep(List.of(panes.get(pane)), pane + 1);
            }
            int cut = first + random.nextInt(end - first);
            actual.runStep(
                    List.of(
                            transferRows(sealer.sealPanes(Batch.concatenate(panes.subList(cut, end)))),
                            transferRows(sealer.sealPanes(Batch.concatenate(panes.subList(first, cut))))),
                    end);

            assertThat(actual.digest).isEqualTo(expected.digest);
            assertThat(actual.stage.getErrorCount()).isEqualTo(expected.stage.getErrorCount());
            assertThat(actual.encodeCheckpoint()).isEqualTo(expected.encodeCheckpoint());
        }
        assertThat(actual.rowCount).isPositive();
    }

    @Test
    void windowsWithLargeTablesAreEqual() {
        QueryPlan plan = planQuery(formatWindow("HOP", 1, 4), "MAX(x) > 0.7");
        List<Batch> panes = computePanes(plan, 8, 20_000, 1, new SplittableRandom(0));
        StageRun expected = new StageRun(plan);
        StageRun actual = new StageRun(plan);

        IntStream.range(0, panes.size()).forEach(pane -> expected.runStep(List.of(panes.get(pane)), pane + 1));
        actual.runStep(panes, panes.size());

        assertThat(actual.digest).isEqualTo(expected.digest);
        assertThat(actual.rowCount).isGreaterThan(20_000);
    }

    @Test
    void stageRetainsSealedPanesWithoutDecodingThem() {
        QueryPlan plan = planQuery(formatWindow("HOP", 1, PANE_COUNT), "MAX(x) > 2");
        PaneSealer sealer = Objects.requireNonNull(PaneSealer.tryCreate(plan, 0));
        List<Batch> panes = computePanes(plan, 1000, 1, new SplittableRandom(0)).stream()
                .map(sealer::sealPanes)
                .toList();
        StageRun run = new StageRun(plan);

        long allocatedBytes = measureAllocation(() -> panes.forEach(pane -> run.stage.accept(0, pane)));

        assertThat(allocatedBytes).isLessThan(run.stage.estimateStateBytes() / 4);
    }

    @Test
    void windowsOfOneStepMergeTheirCommonPanesOnce() {
        QueryPlan plan = planQuery(formatWindow("HOP", 1, 60), "MAX(x) > 0.9995");
        UnaryOperator<Batch> sealer = Objects.requireNonNull(PaneSealer.tryCreate(plan, 0))::sealPanes;
        List<Batch> panes = computePanes(plan, 1000, 1, new SplittableRandom(0)).stream()
                .map(sealer)
                .toList();
        StageRun separate = new StageRun(plan);
        StageRun joint = new StageRun(plan);

        long separateBytes = measureAllocation(() ->
                IntStream.range(0, PANE_COUNT).forEach(pane -> separate.runStep(List.of(panes.get(pane)), pane + 1)));
        long jointBytes = measureAllocation(() -> joint.runStep(panes, PANE_COUNT));

        assertThat(joint.digest).isEqualTo(separate.digest);
        assertThat(jointBytes).isLessThan(separateBytes / 2);
    }

    @Test
    void onlyOnePartitionOfOverlappingWindowsReadsSealedPanes() {
        QueryPlan plan = planQuery(formatWindow("HOP", 1, 4), "TRUE");
        QueryPlan.Stage stage = plan.stages().getFirst();
        QueryPlan partitioned = new QueryPlan(
                plan.schema(),
                plan.scans(),
                List.of(new QueryPlan.Stage(stage.inputs(), stage.root(), 2, stage.lookback(), stage.outputKeys())),
                List.of(),
                plan.startLookback(),
                plan.startDuration());

        assertThat(PaneSealer.tryCreate(partitioned, 0)).isNull();
        assertThat(PaneSealer.tryCreate(planQuery(formatWindow("HOP", 4, 4), "TRUE"), 0))
                .isNull();
    }

    private static long measureAllocation(Runnable task) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long initialBytes = threads.getCurrentThreadAllocatedBytes();
        task.run();
        return threads.getCurrentThreadAllocatedBytes() - initialBytes;
    }

    private static Batch transferRows(Batch rows) {
        return DividedBatchCodec.readBatch(new WireReader(DividedBatchCodec.encodeCompactly(rows)));
    }

    private static List<Batch> computePanes(
            QueryPlan plan, int keyCount, double presentShare, SplittableRandom random) {
        return computePanes(plan, PANE_COUNT, keyCount, presentShare, random);
    }

    /** Returns the scan's output for each second. A second has rows with the probability {@code presentShare}. */
    private static List<Batch> computePanes(
            QueryPlan plan, int paneCount, int keyCount, double presentShare, SplittableRandom random) {
        Pipeline scan = PipelineCompiler.compileScan(plan, 0, OPTIONS).create();
        List<Batch> panes = new ArrayList<>();
        for (int pane = 0; pane < paneCount; pane++) {
            int rowCount = random.nextDouble() < presentShare ? 2 * keyCount : 0;
            long[] times =
                    Column.Longs.repeatValue(pane * Timestamps.SECOND, rowCount).values();
            scan.accept(0, new Batch(rowCount, times, new Column[] {
                new Column.Longs(times, null),
                new Column.Ints(random.ints(rowCount, 0, keyCount).toArray(), null),
                new Column.Doubles(random.doubles(rowCount).toArray(), null),
                new Column.Longs(random.longs(rowCount).toArray(), null)
            }));
            panes.add(scan.advance((pane + 1) * Timestamps.SECOND));
        }
        return panes;
    }

    private static String formatWindow(String function, int slideSeconds, int sizeSeconds) {
        return "TABLE(%s(TABLE t, DESCRIPTOR(ts), INTERVAL '%d' SECOND, INTERVAL '%d' SECOND))"
                .formatted(function, slideSeconds, sizeSeconds);
    }

    private static QueryPlan planQuery(String window, String condition) {
        List<Statement> statements = StatementParser.parseScript("""
                CREATE TABLE t (ts TIMESTAMP NOT NULL, k INT, x DOUBLE, n BIGINT) WITH (time_column = 'ts');
                CREATE QUERY q WITH (max_delay = '3s') AS SELECT window_end, k, COUNT(*) AS c, AVG(x) AS mean, SUM(n) AS total
                FROM %s GROUP BY window_start, window_end, k HAVING %s""".formatted(window, condition));
        Statement.CreateQuery query = (Statement.CreateQuery) statements.getLast();
        return QueryPlanner.plan(
                query.select(),
                MemoryCatalog.fromStatements(statements),
                query.options().plannerOptions());
    }
}
