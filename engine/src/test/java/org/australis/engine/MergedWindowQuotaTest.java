package org.australis.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PlanNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sealed panes take a few bytes per key, and the table of their window many times that. Each pane here has new keys. */
class MergedWindowQuotaTest {
    private static final long QUOTA_BYTES = 2 << 20;
    private static final int KEYS_PER_PANE = 1000;
    private static final int WINDOW_SIZE = 200;
    private static final Schema SCHEMA = Schema.of(
            new Field("ts", DataType.TIMESTAMP), new Field("k", DataType.INT), new Field("x", DataType.DOUBLE));
    private static final AggregateCall MAX =
            new AggregateCall(AggregateCall.Kind.MAX, 2, DataType.DOUBLE, false, new Field("peak", DataType.DOUBLE));

    private static final AggregateCall COUNT =
            new AggregateCall(AggregateCall.Kind.COUNT, -1, DataType.BIGINT, false, new Field("n", DataType.BIGINT));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void windowWhoseGroupsExceedTheQuotaFails(boolean isCumulative) {
        Pipeline pipeline = compileWindow(isCumulative, COUNT).create();

        assertThatThrownBy(() -> runSteps(pipeline, WINDOW_SIZE))
                .hasMessageContaining("groups of one window, which exceeds its memory quota");
    }

    @Test
    void groupsShortOfACutoffDoNotCount() {
        Pipeline pipeline = compileWindow(false, MAX.withCutoff(1.0)).create();

        runSteps(pipeline, WINDOW_SIZE);

        assertThat(pipeline.estimateStateBytes()).isPositive();
    }

    @Test
    void stepThatMergesALargeWindowNeedsThePermissionForLargeOutput() {
        PipelineFactory factory = compileWindow(false, COUNT);
        Pipeline pipeline = factory.create();
        runSteps(pipeline, 25);
        WireWriter checkpoint = new WireWriter();
        pipeline.writeCheckpoint(checkpoint);
        assertThat(pipeline.estimateStateBytes()).isLessThan(QUOTA_BYTES / 4);

        for (Pipeline instance : List.of(pipeline, factory.restore(new WireReader(checkpoint.toByteArray())))) {
            assertThat(instance.runStep(List.of(), 25, 26, false)).isNull();
            assertThat(instance.runStep(List.of(), 25, 26, true)).isNotNull();
        }
    }

    /** The pipeline has no output. */
    private static PipelineFactory compileWindow(boolean isCumulative, AggregateCall call) {
        PlanNode window = new PlanNode.WindowAggregate(
                new PlanNode.Input(0, SCHEMA),
                PlanNode.WindowAggregate.Phase.SINGLE,
                0,
                1,
                WINDOW_SIZE,
                -1,
                List.of(1),
                List.of(call),
                false,
                isCumulative);
        PlanNode having = new PlanNode.Calc(
                window,
                new Expression.Literal("0", DataType.BOOLEAN),
                List.of(new Expression.ColumnReference(0, DataType.TIMESTAMP)),
                window.schema().select(List.of(0)));
        return PipelineCompiler.compile(having, new PipelineOptions(Timestamps.BEGINNING, Map.of(), QUOTA_BYTES));
    }

    private static void runSteps(Pipeline pipeline, int stepCount) {
        for (int time = 0; time < stepCount; time++) {
            Column.Longs times = Column.Longs.repeatValue(time, KEYS_PER_PANE);
            int[] keys = IntStream.range(time * KEYS_PER_PANE, (time + 1) * KEYS_PER_PANE)
                    .toArray();
            pipeline.accept(0, new Batch(KEYS_PER_PANE, times.values(), new Column[] {
                times, new Column.Ints(keys, null), new Column.Doubles(new double[KEYS_PER_PANE], null)
            }));
            pipeline.advance(time + 1);
        }
    }
}
