package org.australis.engine.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.australis.core.batch.Batch;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.Pipeline;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineFactory;
import org.australis.engine.PipelineOptions;
import org.australis.engine.operator.OperatorHarness;
import org.australis.engine.operator.TestRow;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.RowSelection;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The panes of {@code SUM(x), MAX(x) ... GROUP BY k HAVING MAX(x) >= 5} over hopping windows of 40 panes. */
class SealedStatesTest {
    private static final Schema SCHEMA = Schema.of(
            new Field("ts", DataType.TIMESTAMP), new Field("k", DataType.INT), new Field("x", DataType.DOUBLE));
    private static final double CUTOFF = 5;
    private static final int KEY_COUNT = 1000;
    private static final int MAXIMUM_COLUMN = 4;

    /** Written by 8c515bd9 after the rows (0, 0, -1e16), (0, 0, 1) and (0, 1, 7). */
    private static final String VERSION_3_CHECKPOINT = """
            AwEBAAAAAAAAANr/////////AAABAAAAAAAAAAB7AQIIAQAAAAAAAAAAAAAAAAAAAAAAAAAAAQABAQABAAAAAAAAAAEBAAEAAAAA
            AAAAAAAAAgAAgOA3ecNBwwAAAAAAABxAAQAAAAAAAAAAAAECAAMAAAAAAAAAAAAAAgEBAQAAAAAAAAAAAAAAAAAAHEAAAAAAAAAA
            AAAA
            """;

    @Test
    void releasedCheckpointContinuesWithItsExactSums() {
        Pipeline pipeline = compileWindow(CUTOFF)
                .restore(new WireReader(Base64.getMimeDecoder().decode(VERSION_3_CHECKPOINT)));

        pipeline.accept(0, TestRow.toBatch(SCHEMA, List.of(TestRow.of(1, 1L, 0, 1e16))));

        assertThat(TestRow.fromBatch(pipeline.advance(2)))
                .containsExactlyInAnyOrder(TestRow.of(1, -38L, 2L, 0, 1.0, 1e16), TestRow.of(1, -38L, 2L, 1, 7.0, 7.0));
    }

    /** The higher rates make the windows use cached blocks. */
    @ParameterizedTest
    @ValueSource(doubles = {0.001, 0.05, 1})
    void groupsBeyondTheCutoffEqualThoseWithoutIt(double passRate) {
        PipelineFactory factory = compileWindow(CUTOFF);
        Pipeline pipeline = factory.create();
        Batch firstRows = runSteps(pipeline, 0, 50, passRate);
        WireWriter checkpoint = WireWriter.createChunked(0);
        pipeline.writeCheckpoint(checkpoint);
        Batch laterRows = runSteps(factory.restore(new WireReader(checkpoint.toChunks())), 50, 60, passRate);

        Batch expected = selectPassingRows(runSteps(compileWindow(null).create(), 0, 60, passRate));
        assertThat(expected.rowCount()).isPositive();
        OperatorHarness.assertSameRows(selectPassingRows(Batch.concatenate(List.of(firstRows, laterRows))), expected);
    }

    @Test
    void selectiveCutoffSavesStateAndMergesFewGroups() {
        Pipeline pipeline = compileWindow(CUTOFF).create();
        Pipeline plain = compileWindow(null).create();

        assertThat(runSteps(pipeline, 0, 50, 0.001).rowCount())
                .isLessThan(runSteps(plain, 0, 50, 0.001).rowCount() / 10);
        assertThat(pipeline.estimateStateBytes()).isLessThan(plain.estimateStateBytes() * 2 / 3);
    }

    @Test
    void checkpointCopiesNoPane() {
        Pipeline pipeline = compileWindow(null).create();
        runSteps(pipeline, 0, 40, 0);
        pipeline.fork().writeCheckpoint(WireWriter.createChunked(0));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        long initialBytes = threads.getCurrentThreadAllocatedBytes();
        pipeline.fork().writeCheckpoint(WireWriter.createChunked(0));

        assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes)
                .isLessThan(pipeline.estimateStateBytes() / 4);
    }

    @Test
    void sealingAllocatesNoDecodedCopyOfTheStates() {
        Aggregation aggregation = Aggregation.create(SCHEMA, List.of(1), createCalls(CUTOFF), false);
        List<TestRow> rows = new ArrayList<>();
        for (int key = 0; key < KEY_COUNT; key++) {
            rows.add(TestRow.of(0, 0L, key, 1.0 / (key + 1)));
        }
        AggregationTable pane = new AggregationTable(aggregation, KEY_COUNT);
        pane.addRows(TestRow.toBatch(SCHEMA, rows), RowSelection.selectFirst(KEY_COUNT));
        Batch states = pane.exportState();
        SealedStates.encodeStates(states, aggregation);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        long initialBytes = threads.getCurrentThreadAllocatedBytes();
        SealedStates sealed = SealedStates.encodeStates(states, aggregation);

        assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes)
                .isLessThan(states.estimateBytes() + sealed.estimateBytes());
    }

    private static Batch selectPassingRows(Batch rows) {
        return BatchChunks.filterRows(rows, row -> rows.getDoubles(MAXIMUM_COLUMN)[row] >= CUTOFF);
    }

    private static Batch runSteps(Pipeline pipeline, long from, long to, double passRate) {
        List<Batch> outputs = new ArrayList<>();
        for (long time = from; time < to; time++) {
            SplittableRandom random = new SplittableRandom(time);
            List<TestRow> rows = new ArrayList<>();
            for (int row = 0; row < 2 * KEY_COUNT; row++) {
                rows.add(TestRow.of(
                        time,
                        time,
                        random.nextInt(KEY_COUNT),
                        random.nextDouble() + (random.nextDouble() < passRate ? CUTOFF : 0)));
            }
            pipeline.accept(0, TestRow.toBatch(SCHEMA, rows));
            outputs.add(pipeline.advance(time + 1));
        }
        return Batch.concatenate(outputs);
    }

    private static List<AggregateCall> createCalls(@Nullable Double cutoff) {
        return List.of(
                new AggregateCall(
                        AggregateCall.Kind.SUM, 2, DataType.DOUBLE, false, new Field("total", DataType.DOUBLE)),
                new AggregateCall(AggregateCall.Kind.MAX, 2, DataType.DOUBLE, false, new Field("peak", DataType.DOUBLE))
                        .withCutoff(cutoff));
    }

    private static PipelineFactory compileWindow(@Nullable Double cutoff) {
        return PipelineCompiler.compile(
                new PlanNode.WindowAggregate(
                        new PlanNode.Input(0, SCHEMA),
                        PlanNode.WindowAggregate.Phase.SINGLE,
                        0,
                        1,
                        40,
                        -1,
                        List.of(1),
                        createCalls(cutoff)),
                new PipelineOptions(Timestamps.BEGINNING, Map.of(), Long.MAX_VALUE));
    }
}
