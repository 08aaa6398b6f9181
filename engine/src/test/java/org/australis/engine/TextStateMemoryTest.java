package org.australis.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.operator.TestRow;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.PlanNode.WindowAggregate.Phase;
import org.junit.jupiter.api.Test;

/** The memory that {@code COUNT(DISTINCT text)} takes beside the state that its quota counts. */
class TextStateMemoryTest {
    private static final Schema SCHEMA =
            Schema.of(new Field("ts", DataType.TIMESTAMP), new Field("text", DataType.VARCHAR));
    private static final long QUOTA_BYTES = 8 << 20;
    private static final long WINDOW_SIZE = 10_000;

    @Test
    void forkAndRestoredCheckpointHaveTheSizeOfTheirOriginal() {
        Pipeline pipeline = createPipeline(Phase.PARTIAL, createRows(300));
        WireWriter checkpoint = new WireWriter();
        pipeline.writeCheckpoint(checkpoint);

        assertThat(pipeline.fork().estimateStateBytes()).isEqualTo(pipeline.estimateStateBytes());
        assertThat(compilePlan(Phase.PARTIAL)
                        .restore(new WireReader(checkpoint.toByteArray()))
                        .estimateStateBytes())
                .isEqualTo(pipeline.estimateStateBytes());
    }

    @Test
    void repeatedStepsDoNotGrowTheStateBeyondTheQuota() {
        Pipeline pipeline = createPipeline(Phase.PARTIAL, Batch.EMPTY);
        Batch backlog = createRows(2000);

        assertThatThrownBy(() -> {
                    for (long from = 0; from < backlog.rowCount(); ) {
                        List<PortBatch> input = List.of(new PortBatch(0, backlog.slice(from, from + 100)));
                        from = pipeline.runStep(input, from, from + 100, true).boundary();
                        assertThat(pipeline.estimateStateBytes()).isLessThanOrEqualTo(QUOTA_BYTES);
                    }
                })
                .hasMessageContaining("exceeds its memory quota");
    }

    @Test
    void forkAllocatesNoCopy() {
        Batch rows = createRows(300);
        Pipeline pipeline = createPipeline(Phase.PARTIAL, rows);

        assertThat(measureAllocatedBytes(pipeline::fork)).isLessThan(rows.estimateBytes() / 2);
    }

    @Test
    void forkAndOriginalInsertTextIndependently() {
        Pipeline original = createPipeline(Phase.SINGLE, createTextRows(0, "a", "b"));
        Pipeline fork = original.fork();

        original.accept(0, createTextRows(2, "c"));
        fork.accept(0, createTextRows(2, "d", "e"));
        original.accept(0, createTextRows(2, "a", "c"));
        fork.accept(0, createTextRows(2, "b", "c", "d"));

        assertThat(original.advance(2 * WINDOW_SIZE).getLongs(2)).startsWith(3);
        assertThat(fork.advance(2 * WINDOW_SIZE).getLongs(2)).startsWith(5);
    }

    @Test
    void partialOutputAllocatesOneCopy() {
        Batch rows = createRows(300);
        Pipeline pipeline = createPipeline(Phase.PARTIAL, rows);

        assertThat(measureAllocatedBytes(() -> pipeline.advance(2 * WINDOW_SIZE)))
                .isLessThan(rows.estimateBytes() * 3 / 2);
    }

    @Test
    void countAllocatesNoCopy() {
        Batch rows = createRows(300);
        Pipeline pipeline = createPipeline(Phase.SINGLE, rows);

        assertThat(measureAllocatedBytes(() -> pipeline.advance(2 * WINDOW_SIZE)))
                .isLessThan(rows.estimateBytes() / 2);
    }

    private static long measureAllocatedBytes(Runnable task) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long initialBytes = threads.getCurrentThreadAllocatedBytes();
        task.run();
        return threads.getCurrentThreadAllocatedBytes() - initialBytes;
    }

    private static PipelineFactory compilePlan(Phase phase) {
        AggregateCall count = new AggregateCall(
                AggregateCall.Kind.COUNT, 1, DataType.VARCHAR, true, new Field("text_count", DataType.BIGINT));
        PlanNode window = new PlanNode.WindowAggregate(
                new PlanNode.Input(0, SCHEMA),
                phase,
                0,
                WINDOW_SIZE,
                WINDOW_SIZE,
                0,
                List.of(),
                List.of(count),
                false,
                false);
        return PipelineCompiler.compile(window, new PipelineOptions(Timestamps.BEGINNING, Map.of(), QUOTA_BYTES));
    }

    private static Pipeline createPipeline(Phase phase, Batch rows) {
        Pipeline pipeline = compilePlan(phase).create();
        pipeline.accept(0, rows);
        pipeline.advance(rows.rowCount());
        return pipeline;
    }

    private static Batch createTextRows(long time, String... texts) {
        return TestRow.toBatch(
                SCHEMA,
                Stream.of(texts).map(text -> TestRow.of(time, time, text)).toList());
    }

    /** Returns one row per nanosecond, with distinct text of 10 to 20 kB. */
    private static Batch createRows(int rowCount) {
        return TestRow.toBatch(
                SCHEMA,
                IntStream.range(0, rowCount)
                        .mapToObj(row -> TestRow.of(row, (long) row, row + "x".repeat(10_000 + row * 7919 % 10_000)))
                        .toList());
    }
}
