package org.australis.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.engine.expression.TestExpressions.createCall;
import static org.australis.engine.expression.TestExpressions.createColumn;
import static org.australis.engine.expression.TestExpressions.createCondition;
import static org.australis.engine.expression.TestExpressions.createFilter;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.operator.OperatorHarness;
import org.australis.engine.operator.TestRow;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.JoinType;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.ScalarFunction;
import org.australis.engine.plan.TimeColumn;
import org.junit.jupiter.api.Test;

class PipelineTest {
    private static final Schema SCHEMA = Schema.of(new Field("ts", DataType.TIMESTAMP), new Field("n", DataType.INT));
    private static final PlanNode INPUT = new PlanNode.Input(0, SCHEMA);
    private static final TimeColumn TIME = new TimeColumn(0, 0);
    private static final PipelineOptions OPTIONS = new PipelineOptions(Timestamps.BEGINNING, Map.of(), 8 << 20);

    @Test
    void equalSubtreesAreExecutedOnce() {
        Pipeline pipeline = PipelineCompiler.compile(
                        new PlanNode.Union(List.of(createDivisionFilter(), createDivisionFilter())), OPTIONS)
                .create();
        pipeline.accept(0, createRows(0, 1, 0, 20));
        OperatorHarness.assertSameRows(
                pipeline.advance(10), Batch.concatenate(List.of(createRows(0, 1), createRows(0, 1))));
        assertThat(pipeline.getErrorCount()).isEqualTo(1);
    }

    /** A filter that feeds only a top-N reuses its arrays. One that also reaches the output must not. */
    @Test
    void pendingOutputSurvivesTheReuseOfScratchArrays() {
        PlanNode filter = createDivisionFilter();
        PlanNode topN = new PlanNode.TopN(filter, TIME, List.of(), List.of(), 1, false);
        Pipeline reusing = PipelineCompiler.compile(topN, OPTIONS).create();
        Pipeline retaining = PipelineCompiler.compile(new PlanNode.Union(List.of(topN, filter)), OPTIONS)
                .create();
        for (int time = 1; time <= 2; time++) {
            retaining.accept(0, createRows(time, 20, time));
            reusing.accept(0, createRows(time, 20, time + 5));
        }
        assertThat(TestRow.fromBatch(reusing.advance(3)))
                .containsExactlyInAnyOrder(TestRow.of(1, 1L, 6), TestRow.of(2, 2L, 7));
        assertThat(TestRow.fromBatch(retaining.advance(3)))
                .containsExactlyInAnyOrder(
                        TestRow.of(1, 1L, 1), TestRow.of(1, 1L, 1), TestRow.of(2, 2L, 2), TestRow.of(2, 2L, 2));
    }

    @Test
    void rowsThatAnOperatorEmitsAtABoundaryPassLaterOperatorsAtThatBoundary() {
        PlanNode unmatched = createJoin(INPUT, new PlanNode.Input(1, SCHEMA), JoinType.ANTI);
        PlanNode root = new PlanNode.IntervalJoin(
                unmatched, INPUT, JoinType.SEMI, List.of(), List.of(), new TimeColumn(0, 5), TIME, 0, 0, null);
        Pipeline pipeline = PipelineCompiler.compile(root, OPTIONS).create();
        pipeline.accept(0, createRows(1, 7, 8));
        pipeline.accept(1, createRows(2, 8));
        assertThat(pipeline.advance(6).isEmpty()).isTrue();
        assertThat(TestRow.fromBatch(pipeline.advance(7))).containsExactly(TestRow.of(6, 1L, 7));
    }

    @Test
    void forkAndCheckpointContinueIndependently() {
        PipelineFactory factory = PipelineCompiler.compile(
                createJoin(createDivisionFilter(), createDivisionFilter(), JoinType.INNER), OPTIONS);
        Pipeline original = factory.create();
        original.accept(0, createRows(1, 0, 2));
        assertThat(original.advance(2).rowCount()).isEqualTo(1);
        for (Pipeline pipeline :
                List.of(original.fork(), factory.restore(new WireReader(writeCheckpoint(original))), original)) {
            pipeline.accept(0, createRows(3, 2));
            assertThat(TestRow.fromBatch(pipeline.advance(Timestamps.END)))
                    .containsExactlyInAnyOrder(
                            TestRow.of(3, 1L, 2, 3L, 2), TestRow.of(3, 3L, 2, 1L, 2), TestRow.of(3, 3L, 2, 3L, 2));
            assertThat(pipeline.getErrorCount()).isEqualTo(1);
            assertThat(pipeline.estimateStateBytes()).isZero();
        }
    }

    @Test
    void checkpointOfAnotherVersionOrPlanIsRefused() {
        PipelineFactory factory = PipelineCompiler.compile(createDivisionFilter(), OPTIONS);
        byte[] checkpoint = writeCheckpoint(factory.create());
        assertThatThrownBy(() -> PipelineCompiler.compile(INPUT, OPTIONS).restore(new WireReader(checkpoint)))
                .hasMessageContaining("the plan has 0");
        checkpoint[0] = 99;
        assertThatThrownBy(() -> factory.restore(new WireReader(checkpoint))).hasMessageContaining("version 99");
    }

    @Test
    void joinOf5000By5000RowsAtOneTimestampExceedsTheQuotaBeforeItFillsTheHeap() {
        Pipeline pipeline = PipelineCompiler.compile(createJoin(INPUT, INPUT, JoinType.INNER), OPTIONS)
                .create();
        pipeline.accept(0, createRows(1, new int[5000]));
        assertThatThrownBy(() -> pipeline.advance(2))
                .isInstanceOfSatisfying(
                        AustralisException.class,
                        error -> assertThat(error.code()).isEqualTo(AustralisException.Code.LIMIT_EXCEEDED))
                .hasMessageMatching(".* and [78]\\d{6} bytes of pending output.*");
    }

    @Test
    void joinStateFollowsTheIntervalAndNotTheLengthOfTheInput() {
        for (JoinType type : JoinType.values()) {
            Pipeline pipeline = PipelineCompiler.compile(
                            createJoin(INPUT, new PlanNode.Input(1, SCHEMA), type), OPTIONS)
                    .create();
            for (long time = 0; time < 20_000; time++) {
                pipeline.accept(0, createRows(time, 1, 2));
                pipeline.accept(1, createRows(time, 2, 3));
                if (time < 5000 || time % 5000 == 0) {
                    pipeline.advance(time + 1);
                    assertThat(pipeline.estimateStateBytes()).isLessThan(8000);
                }
            }
        }
    }

    @Test
    void semiAndAntiJoinsStopAtTheFirstMatch() {
        // The condition is true for every pair and counts one error per evaluation.
        Expression counted = createCondition(
                ScalarFunction.IS_NULL, createCall(ScalarFunction.DIVIDE, DataType.INT, 1, createColumn(SCHEMA, "n")));
        for (JoinType type : List.of(JoinType.SEMI, JoinType.ANTI)) {
            PlanNode join =
                    new PlanNode.IntervalJoin(INPUT, INPUT, type, List.of(), List.of(), TIME, TIME, -5, 5, counted);
            Pipeline pipeline = PipelineCompiler.compile(join, OPTIONS).create();
            pipeline.accept(0, createRows(1, new int[5000]));
            assertThat(pipeline.advance(10).rowCount()).isEqualTo(type == JoinType.SEMI ? 5000 : 0);
            assertThat(pipeline.getErrorCount()).isBetween(5000L, 10_000L);
        }
    }

    @Test
    void missingReferenceTableIsNamed() {
        PlanNode join =
                new PlanNode.ReferenceJoin(INPUT, "pulsars", SCHEMA, JoinType.INNER, List.of(), List.of(), null);
        assertThatThrownBy(() -> PipelineCompiler.compile(join, OPTIONS)).hasMessageContaining("pulsars");
    }

    @Test
    void projectionReportsTheRowAndTheExpressionThatFailed() {
        Expression n = createColumn(SCHEMA, "n");
        Projection projection = Projection.compile(List.of(
                createCall(ScalarFunction.DIVIDE, DataType.INT, 10, n),
                createCall(ScalarFunction.ADD, DataType.INT, n, 1)));
        Projection.Result result = projection.evaluate(createRows(1, Integer.MAX_VALUE, 5, 0));
        assertThat(TestRow.fromBatch(result.batch()))
                .containsExactly(TestRow.of(1, 0, null), TestRow.of(1, 2, 6), TestRow.of(1, null, 1));
        assertThat(result.failures())
                .containsExactly(
                        new Projection.Failure(0, 1, "2147483648 is out of range for INT"),
                        new Projection.Failure(2, 0, "division by zero"));
    }

    @Test
    void streamMatcherEvaluatesThePredicateOnTheStreamAndSiteNames() {
        Schema schema = SCHEMA.append(List.of(new Field("stream", DataType.VARCHAR)));
        TableDefinition table = new TableDefinition("t", schema, false, 0, 2, 1, Map.of());
        StreamMatcher matcher = StreamMatcher.compile(
                table,
                createCondition(
                        ScalarFunction.AND,
                        createCondition(ScalarFunction.IN, createColumn(schema, "n"), 3, 4),
                        createCondition(ScalarFunction.LIKE, createColumn(schema, "stream"), "beam%")));
        assertThat(matcher.matches("beam1", "4")).isTrue();
        assertThat(matcher.matches("beam1", "5")).isFalse();
        assertThat(matcher.matches("other", "4")).isFalse();
        assertThat(matcher.matches("beam1", "not a number")).isTrue();
        assertThat(StreamMatcher.compile(table, null).matches("other", "5")).isTrue();
    }

    @Test
    void matchesStreamWithoutSiteAsNull() {
        Schema schema = SCHEMA.append(List.of(new Field("site", DataType.VARCHAR.withNullable(true))));
        StreamMatcher matcher = StreamMatcher.compile(
                new TableDefinition("t", schema, false, 0, -1, 2, Map.of()),
                createCondition(ScalarFunction.IS_NULL, createColumn(schema, "site")));
        assertThat(matcher.matches("beam1", "")).isTrue();
        assertThat(matcher.matches("beam1", "north")).isFalse();
    }

    @Test
    void onlyStepsThatCopyLargeInputOrStateNeedLargeOutput() {
        PlanNode window = new PlanNode.WindowAggregate(
                INPUT, PlanNode.WindowAggregate.Phase.PARTIAL, 0, 10, 10, 0, List.of(1), List.of(), false, false);
        Pipeline pipeline = PipelineCompiler.compile(window, OPTIONS).create();
        List<PortBatch> burst = List.of(
                new PortBatch(0, createRows(11, IntStream.range(0, 250_000).toArray())));
        List<PortBatch> forkingInput = List.of(new PortBatch(0, createRows(13, new int[60_000])));

        assertThat(pipeline.runStep(List.of(new PortBatch(0, createRows(1, 1))), 1, 11, false))
                .isNotNull();
        assertThat(pipeline.runStep(burst, 11, 12, false)).isNull();
        assertThat(pipeline.runStep(burst, 11, 12, true)).isNotNull();
        assertThat(pipeline.runStep(List.of(), 12, 13, false)).isNotNull();
        assertThat(pipeline.runStep(forkingInput, 13, 14, false)).isNull();
        assertThat(pipeline.runStep(List.of(), 13, 20, false)).isNotNull();
        assertThat(pipeline.runStep(List.of(), 20, 21, false)).isNull();
        assertThat(pipeline.advance(21).rowCount()).isEqualTo(250_000);
    }

    @Test
    void firstStepAfterAForkOfLargeStateNeedsLargeOutput() {
        PlanNode window = new PlanNode.WindowAggregate(
                INPUT, PlanNode.WindowAggregate.Phase.PARTIAL, 0, 10, 10, 0, List.of(1), List.of(), false, false);
        Pipeline pipeline = PipelineCompiler.compile(window, OPTIONS).create();
        pipeline.accept(0, createRows(11, IntStream.range(0, 250_000).toArray()));
        pipeline.advance(12);
        Pipeline fork = pipeline.fork();

        assertThat(fork.runStep(List.of(), 12, 13, false)).isNull();
        assertThat(fork.runStep(List.of(), 12, 13, true)).isNotNull();
        assertThat(pipeline.runStep(List.of(), 12, 13, false)).isNotNull();
    }

    /** Keeps the rows with {@code 10 / n > 0}. */
    private static PlanNode createDivisionFilter() {
        Expression quotient = createCall(ScalarFunction.DIVIDE, DataType.INT, 10, createColumn(SCHEMA, "n"));
        return createFilter(
                new PlanNode.Input(0, SCHEMA), createCondition(ScalarFunction.GREATER, quotient, 0), "ts", "n");
    }

    private static PlanNode createJoin(PlanNode left, PlanNode right, JoinType type) {
        return new PlanNode.IntervalJoin(left, right, type, List.of(1), List.of(1), TIME, TIME, -5, 5, null);
    }

    private static Batch createRows(long time, int... values) {
        return TestRow.toBatch(
                SCHEMA,
                IntStream.of(values)
                        .mapToObj(value -> TestRow.of(time, time, value))
                        .toList());
    }

    private static byte[] writeCheckpoint(Pipeline pipeline) {
        WireWriter writer = new WireWriter();
        pipeline.writeCheckpoint(writer);
        return writer.toByteArray();
    }
}
