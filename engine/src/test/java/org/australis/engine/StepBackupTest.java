package org.australis.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.PlanNode;
import org.junit.jupiter.api.Test;

/** A step copies the state only if it may have to be repeated. */
class StepBackupTest {
    private static final Schema SCHEMA = Schema.of(new Field("ts", DataType.TIMESTAMP), new Field("k", DataType.INT));
    private static final PlanNode PANES = new PlanNode.WindowAggregate(
            new PlanNode.Input(0, SCHEMA),
            PlanNode.WindowAggregate.Phase.PARTIAL,
            0,
            10,
            40,
            -1,
            List.of(1),
            List.of());
    private static final PipelineOptions OPTIONS = new PipelineOptions(Timestamps.BEGINNING, Map.of(), 256 << 20);

    @Test
    void stepsWithOutputAreRecognized() {
        Pipeline pipeline = PipelineCompiler.compile(PANES, OPTIONS).create();
        StateGrowth growth = StateGrowth.analyzePlan(PANES);

        for (long time = -25; time < 25; time++) {
            boolean hasOutput = !runStep(pipeline, createRows(time, 1), time).isEmpty();

            assertThat(growth.canEmitRows(time, time + 1)).isEqualTo(hasOutput);
        }
        assertThat(growth.canEmitRows(Timestamps.BEGINNING, Timestamps.END)).isTrue();
        assertThat(StateGrowth.analyzePlan(new PlanNode.Input(0, SCHEMA)).canEmitRows(3, 4))
                .isTrue();
    }

    @Test
    void largeInputWithinAPaneCopiesNoState() {
        Pipeline pipeline = PipelineCompiler.compile(PANES, OPTIONS).create();
        runStep(pipeline, createRows(0, 300_000), 0);
        Batch rows = createRows(1, 300_000);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        long initialBytes = threads.getCurrentThreadAllocatedBytes();
        pipeline.runStep(List.of(new PortBatch(0, rows)), 1, 3, true);

        assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes)
                .isLessThan(pipeline.estimateStateBytes() / 4);
    }

    private static Batch runStep(Pipeline pipeline, Batch rows, long time) {
        return Objects.requireNonNull(pipeline.runStep(List.of(new PortBatch(0, rows)), time, time + 1, true))
                .rows();
    }

    private static Batch createRows(long time, int keyCount) {
        Column.Longs times = Column.Longs.repeatValue(time, keyCount);
        return new Batch(keyCount, times.values(), new Column[] {
            times, new Column.Ints(IntStream.range(0, keyCount).toArray(), null)
        });
    }
}
