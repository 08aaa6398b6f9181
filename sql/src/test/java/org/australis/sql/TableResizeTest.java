package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.time.Timestamps;
import org.australis.engine.Pipeline;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineFactory;
import org.australis.engine.PipelineOptions;
import org.australis.engine.PortBatch;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A hash table doubles, so a few rows can add as much memory as the whole state has. */
class TableResizeTest {
    private static final int CAPACITY = 1 << 16;
    private static final int STEP_ROW_COUNT = 16;
    private static final long DAY = 86_400 * SECOND;
    private static final String WINDOWS =
            " FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' DAY)) GROUP BY window_start, window_end";

    private static final String THROTTLE =
            "SELECT x FROM TABLE(THROTTLE(TABLE a PARTITION BY x, DESCRIPTOR(ts), INTERVAL '1' DAY))";

    private @Nullable PlanNode root;
    private @Nullable PipelineFactory statelessScan;

    static Stream<String> listAggregations() {
        return Stream.of(
                "SELECT k, COUNT(*), MAX(x), SUM(beam)" + WINDOWS + ", k",
                "SELECT x, COUNT(*)" + WINDOWS + ", x",
                "SELECT tag, STDDEV_POP(x), MIN(tag)" + WINDOWS + ", tag",
                "SELECT COUNT(DISTINCT x)" + WINDOWS,
                "SELECT k, SUM(x) FROM a GROUP BY ts, k");
    }

    @ParameterizedTest
    @MethodSource("listAggregations")
    void aggregationFailsBeforeItAllocatesBeyondItsQuota(String select) {
        planQuery(select);
        long stateBytes = measureState(CAPACITY);
        Pipeline pipeline = createPipeline(stateBytes * 9 / 8);
        pipeline.accept(0, createRows(0, CAPACITY, 0));
        Batch rows = createRows(CAPACITY, STEP_ROW_COUNT, 0);
        // The first failure loads classes.
        assertThatThrownBy(() -> createPipeline(1 << 10).accept(0, createRows(0, 1000, 0)))
                .hasMessageContaining("exceeds its memory quota");

        long initialBytes = getAllocatedBytes();
        assertThatThrownBy(() -> pipeline.accept(0, rows)).hasMessageContaining("exceeds its memory quota");

        // The index of a text key doubles before its table does.
        assertThat(getAllocatedBytes() - initialBytes).isLessThan(stateBytes / 2);
    }

    @ParameterizedTest
    @MethodSource("listAggregations")
    void aggregationMayFillItsQuota(String select) {
        planQuery(select);
        long stateBytes = measureState(CAPACITY + 1);
        Pipeline pipeline = createPipeline(stateBytes);

        pipeline.accept(0, createRows(0, CAPACITY + 1, 0));

        assertThat(pipeline.estimateStateBytes()).isEqualTo(stateBytes);
    }

    @Test
    void firstRowOfTheNextWindowDoesNotDoubleALargeState() {
        planQuery("SELECT x, COUNT(*)" + WINDOWS + ", x");
        long stateBytes = measureState(CAPACITY);
        Pipeline pipeline = createPipeline(stateBytes * 3 / 2);
        pipeline.accept(0, createRows(0, CAPACITY, 0));

        pipeline.accept(0, createRows(0, 1, DAY));

        assertThat(pipeline.estimateStateBytes()).isLessThan(stateBytes * 9 / 8);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT x, COUNT(*)" + WINDOWS + ", x",
                "SELECT COUNT(DISTINCT x)" + WINDOWS,
                "SELECT x FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' DAY))"
                        + " QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end, x, k ORDER BY beam) = 1",
                THROTTLE,
                "SELECT x, COUNT(*) FROM TABLE(SESSION(TABLE a PARTITION BY x, DESCRIPTOR(ts), INTERVAL '1' DAY))"
                        + " GROUP BY x, window_start, window_end",
                "SELECT SUM(x) OVER (PARTITION BY x ORDER BY ts RANGE INTERVAL '1' DAY PRECEDING) FROM a"
            })
    void stepThatDoublesALargeTableNeedsThePermissionForLargeOutput(String select) {
        planQuery(select);
        Pipeline unlimited = createPipeline(Long.MAX_VALUE);
        fillPipeline(unlimited);
        Pipeline pipeline = createPipeline(unlimited.estimateStateBytes() * 3 / 2);
        long from = fillPipeline(pipeline);

        assertThat(pipeline.runStep(
                        createInput(CAPACITY - STEP_ROW_COUNT, STEP_ROW_COUNT + 1, from), from, from + 1, false))
                .isNull();
    }

    @Test
    void stepWhoseKeysFitNeedsNoPermission() {
        planQuery(THROTTLE);
        Pipeline pipeline = createPipeline(3 << 20);
        long from = fillPipeline(pipeline);

        assertThat(pipeline.runStep(
                        createInput(CAPACITY - STEP_ROW_COUNT, STEP_ROW_COUNT, from), from, from + 1, false))
                .isNotNull();
    }

    @Test
    void stepThatCompactsALargeThrottleNeedsThePermissionForLargeOutput() {
        planQuery(THROTTLE);
        Pipeline pipeline = createPipeline(2 << 20);
        // This compacts the table. The next compaction is due at twice as many keys, far from a resize.
        pipeline.accept(0, createRows(0, 17_000, 0));
        pipeline.advance(1);
        pipeline.accept(0, createRows(17_000, 17_060, 1));
        pipeline.advance(2);

        assertThat(pipeline.runStep(createInput(34_060, STEP_ROW_COUNT, 2), 2, 3, false))
                .isNull();
    }

    /** Leaves room for {@link #STEP_ROW_COUNT} keys, and returns the boundary. */
    private long fillPipeline(Pipeline pipeline) {
        long time = SECOND;
        for (int key = 0; key < CAPACITY - STEP_ROW_COUNT; key += STEP_ROW_COUNT, time++) {
            pipeline.accept(0, createRows(key, STEP_ROW_COUNT, time));
            pipeline.advance(time + 1);
        }
        return time;
    }

    private long measureState(int keyCount) {
        Pipeline pipeline = createPipeline(Long.MAX_VALUE);
        pipeline.accept(0, createRows(0, keyCount, 0));
        return pipeline.estimateStateBytes();
    }

    /** Selects the scan of {@code select} if it has state, and else the first stage. */
    private void planQuery(String select) {
        QueryPlan plan = TestTables.planQuery(select);
        root = plan.scans().getFirst().root();
        if (!(root instanceof PlanNode.WindowAggregate || root instanceof PlanNode.TopN)) {
            statelessScan = compilePlan(root, Long.MAX_VALUE);
            root = plan.stages().getFirst().root();
        }
    }

    private Pipeline createPipeline(long quotaBytes) {
        return compilePlan(Objects.requireNonNull(root), quotaBytes).create();
    }

    private static PipelineFactory compilePlan(PlanNode plan, long quotaBytes) {
        return PipelineCompiler.compile(plan, new PipelineOptions(Timestamps.BEGINNING, Map.of(), quotaBytes));
    }

    private static long getAllocatedBytes() {
        return Objects.requireNonNull(ManagementFactory.getPlatformMXBean(ThreadMXBean.class))
                .getCurrentThreadAllocatedBytes();
    }

    private List<PortBatch> createInput(int firstKey, int rowCount, long time) {
        return List.of(new PortBatch(0, createRows(firstKey, rowCount, time)));
    }

    private Batch createRows(int firstKey, int rowCount, long time) {
        BatchBuilder builder =
                new BatchBuilder(TestTables.CATALOG.findTable("a").schema(), rowCount);
        for (int key = firstKey; key < firstKey + rowCount; key++) {
            builder.getColumn(0).appendLong(time);
            builder.getColumn(1).appendInt(key % 7);
            builder.getColumn(2).appendInt(1);
            builder.getColumn(3).appendInt(key);
            builder.getColumn(4).appendDouble(key);
            builder.getColumn(5).appendString("tag" + key);
            builder.endRow(0);
        }
        Batch rows = builder.buildWithTimeColumn(0);
        if (statelessScan == null) {
            return rows;
        }
        Pipeline scan = statelessScan.create();
        scan.accept(0, rows);
        return scan.advance(Timestamps.END);
    }
}
