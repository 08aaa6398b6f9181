package org.australis.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.JoinType;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.TimeColumn;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PipelineForkTest {
    private static final Schema SCHEMA = Schema.of(new Field("ts", DataType.TIMESTAMP), new Field("n", DataType.INT));
    private static final PlanNode INPUT = new PlanNode.Input(0, SCHEMA);
    private static final TimeColumn TIME = new TimeColumn(0, 0);
    private static final PlanNode HOPPING_WINDOW = new PlanNode.WindowAggregate(
            INPUT, PlanNode.WindowAggregate.Phase.SINGLE, 0, 1, 40, -1, List.of(1), List.of());
    private static final PlanNode JOIN = new PlanNode.IntervalJoin(
            INPUT, INPUT, JoinType.INNER, List.of(0, 1), List.of(0, 1), TIME, TIME, -40, 40, null);

    static List<PlanNode> listPlans() {
        return List.of(HOPPING_WINDOW, JOIN);
    }

    @ParameterizedTest
    @MethodSource("listPlans")
    void sharedStateCountsOnceUntilItExpiresInTheFork(PlanNode plan) {
        Pipeline original = createPipeline(plan);
        runSteps(original, 0, 40);
        StateFootprint footprint = original.measureFootprint();
        long stateBytes = original.estimateStateBytes();
        Pipeline fork = original.fork();

        assertThat(StateFootprint.countBytes(List.of(footprint))).isEqualTo(stateBytes);
        assertThat(original.estimateForkBytes()).isLessThan(stateBytes / 10);
        runSteps(fork, 40, 41);
        assertThat(StateFootprint.countBytes(List.of(footprint, fork.measureFootprint())))
                .isBetween(stateBytes + 1, stateBytes * 6 / 5);
        runSteps(fork, 41, 140);
        assertThat(StateFootprint.countBytes(List.of(footprint, fork.measureFootprint())))
                .isEqualTo(stateBytes + fork.estimateStateBytes());
    }

    @Test
    void forkCopiesNoOpenPaneBeforeItsFirstStep() {
        Pipeline original = createPipeline(new PlanNode.WindowAggregate(
                INPUT, PlanNode.WindowAggregate.Phase.SINGLE, 0, 10, 10, -1, List.of(1), List.of()));
        original.accept(0, createRows(0, 100_000));
        original.advance(1);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        long initialBytes = threads.getCurrentThreadAllocatedBytes();
        Pipeline fork = original.fork();
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - initialBytes;
        fork.accept(0, createRows(1, 100_001));

        assertThat(allocatedBytes).isLessThan(original.estimateStateBytes() / 10);
        assertThat(fork.advance(10).rowCount()).isEqualTo(100_001);
        assertThat(original.advance(10).rowCount()).isEqualTo(100_000);
    }

    @Test
    void cancellingAForkLeavesItsOriginalUsable() {
        Pipeline original = createPipeline(JOIN);

        original.fork().cancel();
        original.accept(0, createRows(0, 100_000));

        assertThat(original.advance(1).rowCount()).isEqualTo(100_000);
    }

    @Test
    void cancelledPipelineEmitsNoFurtherWindow() {
        Pipeline pipeline = createPipeline(HOPPING_WINDOW);
        runSteps(pipeline, 0, 1);

        pipeline.cancel();

        assertThatThrownBy(() -> pipeline.advance(Timestamps.END)).isInstanceOf(CancellationException.class);
    }

    private static Pipeline createPipeline(PlanNode plan) {
        return PipelineCompiler.compile(plan, new PipelineOptions(Timestamps.BEGINNING, Map.of(), Long.MAX_VALUE))
                .create();
    }

    private static void runSteps(Pipeline pipeline, long from, long to) {
        for (long time = from; time < to; time++) {
            pipeline.accept(0, createRows(time, 2000));
            pipeline.advance(time + 1);
        }
    }

    private static Batch createRows(long time, int rowCount) {
        Column.Longs times = Column.Longs.repeatValue(time, rowCount);
        return new Batch(rowCount, times.values(), new Column[] {
            times,
            new Column.Ints(
                    IntStream.range(0, rowCount).map(row -> row * 0x9E37_79B9).toArray(), null)
        });
    }
}
