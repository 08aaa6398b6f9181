package org.australis.engine.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.batch.Column;
import org.australis.core.schema.DataType;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.operator.Operator;
import org.australis.engine.operator.OperatorHarness;
import org.australis.engine.operator.RandomRows;
import org.australis.engine.operator.TestRow;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.AggregateCall.Kind;
import org.australis.engine.plan.PlanNode.WindowAggregate;
import org.australis.engine.plan.PlanNode.WindowAggregate.Phase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class WindowAggregateOperatorTest {
    /** Slide and size: tumbling, hopping, coprime, with gaps between windows, and with three levels of blocks. */
    private static final long[][] SHAPES = {{20, 20}, {5, 15}, {6, 10}, {12, 8}, {3, 111}};

    private static final AggregateCall COUNT = ReferenceAggregates.createCall(Kind.COUNT, -1, false, DataType.BIGINT);
    private static final AggregateCall SUM =
            ReferenceAggregates.createCall(Kind.SUM, RandomRows.MEASUREMENT, false, DataType.DOUBLE);

    static IntStream listSeeds() {
        return IntStream.range(0, 35);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void singleAndTwoPhaseAggregationEqualTheReference(int seed) {
        long[] shape = SHAPES[seed % SHAPES.length];
        long maxOffset = seed % 3 == 0 ? 17 : 0;
        long queryStart = seed % 4 == 1 ? -43 : Timestamps.BEGINNING;
        List<AggregateCall> calls = seed < 4 ? ReferenceAggregates.listAllCalls() : ReferenceAggregates.drawCalls(seed);
        List<Integer> keys = RandomRows.selectKeys(seed);
        List<TestRow> rows = RandomRows.generateRows(seed, 150, 90, maxOffset);
        WindowAggregate single =
                new WindowAggregate(RandomRows.INPUT, Phase.SINGLE, 0, shape[0], shape[1], maxOffset - 1, keys, calls);
        List<TestRow> expected = aggregateNaively(single, queryStart, rows);
        RandomRows.verifyOperator(() -> new WindowAggregateOperator(single, queryStart), single, seed, rows, expected);

        WindowAggregate partial = derivePartial(single);
        List<Batch> states = new ArrayList<>();
        for (int first = 0; first < rows.size(); first += 50) {
            states.addAll(runOperator(partial, rows.subList(first, first + 50)));
        }
        Batch stateRows = BatchCodec.decode(BatchCodec.encode(Batch.concatenate(states)));
        assertThat(Arrays.stream(stateRows.columns()).map(Column::physicalType))
                .isEqualTo(partial.schema().fields().stream()
                        .map(field -> field.type().physicalType())
                        .toList());
        OperatorHarness.assertSameRows(
                OperatorHarness.verifyContract(
                        () -> new WindowAggregateOperator(deriveFinal(partial), queryStart), seed, stateRows),
                TestRow.toBatch(single.schema(), expected));
    }

    @Test
    void partialPhaseEmitsEachPaneAtItsEnd() {
        WindowAggregate partial = derivePartial(createNode(10, 25, List.of(RandomRows.INT), COUNT, SUM));
        Batch input = TestRow.toBatch(RandomRows.SCHEMA, RandomRows.generateRows(1, 300, 50, 0));
        Batch states = OperatorHarness.verifyContract(
                () -> new WindowAggregateOperator(partial, Timestamps.BEGINNING), 1, input);
        assertThat(TestRow.fromBatch(states)).isNotEmpty().allMatch(row -> row.resultTime() == row.getLong(0) + 4);
    }

    @Test
    @Timeout(30)
    void idleGapsOfCenturiesAreSkipped() {
        WindowAggregate node = createNode(1, 40, List.of(), COUNT);
        List<TestRow> rows = List.of(
                createRow(Timestamps.MIN_ROW_TIME, 0, 0), createRow(0, 0, 0), createRow(Timestamps.MAX_ROW_TIME, 0, 0));
        Batch output = OperatorHarness.verifyContract(
                () -> new WindowAggregateOperator(node, Timestamps.BEGINNING),
                1,
                TestRow.toBatch(RandomRows.SCHEMA, rows));
        assertThat(TestRow.fromBatch(output)).hasSize(120).allMatch(row -> row.getLong(2) == 1);
    }

    @Test
    void integerOverflowYieldsNullOnlyIfTheTotalOverflows() {
        WindowAggregate node = createNode(
                10, 10, List.of(), ReferenceAggregates.createCall(Kind.SUM, RandomRows.INT, false, DataType.INT));
        int max = Integer.MAX_VALUE;
        List<TestRow> rows = List.of(
                createRow(0, max, 0),
                createRow(1, max, 0),
                createRow(2, -max, 0),
                createRow(10, max, 0),
                createRow(11, 1, 0));
        Operator operator = new WindowAggregateOperator(node, Timestamps.BEGINNING);
        List<Batch> output = new ArrayList<>();
        operator.accept(0, TestRow.toBatch(RandomRows.SCHEMA, rows), output::add);
        operator.advance(20, output::add);
        assertThat(TestRow.fromBatch(Batch.concatenate(output)))
                .containsExactly(TestRow.of(9, 0L, 10L, max), TestRow.of(19, 10L, 20L, null));
        assertThat(operator.getErrorCount()).isEqualTo(1);
    }

    @Test
    void manyGroupsAreEmittedInSeveralBatches() {
        List<TestRow> rows = IntStream.range(0, 40_000)
                .mapToObj(row -> createRow(row % 2, row / 2, row))
                .toList();
        List<Batch> output = runOperator(createNode(10, 20, List.of(RandomRows.INT), SUM), rows);
        assertThat(output).hasSizeGreaterThan(2);
        assertThat(TestRow.fromBatch(Batch.concatenate(output)))
                .hasSize(40_000)
                .allMatch(row -> row.getValue(3).equals(4.0 * row.getLong(2) + 1));
    }

    /** The small batches are deferred, and are pending at forks, checkpoints and the ends of panes. */
    @Test
    void smallBatchesOfALargeTableYieldTheResultOfOneBatch() {
        SplittableRandom random = new SplittableRandom(1);
        List<TestRow> rows = IntStream.range(0, 30_000)
                .mapToObj(row -> createRow(row / 100, random.nextInt(1000), random.nextDouble()))
                .toList();
        WindowAggregate node = createNode(100, 100, List.of(RandomRows.INT), COUNT, SUM);
        Operator operator = new WindowAggregateOperator(node, Timestamps.BEGINNING);
        List<Batch> output = new ArrayList<>();
        for (int time = 0; time < 300; time++) {
            operator.accept(
                    0, TestRow.toBatch(RandomRows.SCHEMA, rows.subList(100 * time, 100 * time + 100)), output::add);
            operator.advance(time + 1, output::add);
            assertThat(operator.estimateStateBytes()).isLessThan(128 << 10);
            if (time == 130) {
                operator = operator.fork();
            } else if (time == 170) {
                WireWriter checkpoint = new WireWriter();
                operator.writeState(checkpoint);
                operator = new WindowAggregateOperator(node, Timestamps.BEGINNING);
                operator.readState(new WireReader(checkpoint.toByteArray()));
            }
        }
        OperatorHarness.assertSameRows(Batch.concatenate(output), Batch.concatenate(runOperator(node, rows)));
        assertThat(operator.estimateStateBytes()).isZero();
    }

    @Test
    void stateFollowsTheWindowSizeAndIsReleased() {
        Operator operator = new WindowAggregateOperator(createNode(1, 60, List.of(RandomRows.INT), COUNT, SUM), 0);
        SplittableRandom random = new SplittableRandom(1);
        for (long pane = 0; pane < 300; pane++) {
            List<TestRow> rows = new ArrayList<>();
            for (int row = 0; row < 1000; row++) {
                rows.add(createRow(pane, row % 200, random.nextDouble(1, 30)));
            }
            operator.accept(0, TestRow.toBatch(RandomRows.SCHEMA, rows), _ -> {});
            operator.advance(pane + 1, _ -> {});
            assertThat(operator.estimateStateBytes()).isBetween(1L, 60 * 200 * 20L);
        }
        operator.advance(360, _ -> {});
        assertThat(operator.estimateStateBytes()).isZero();
    }

    private static TestRow createRow(long time, int key, double measurement) {
        return TestRow.of(time, time, key, null, null, null, null, measurement);
    }

    private static WindowAggregate createNode(long slide, long size, List<Integer> keys, AggregateCall... calls) {
        return new WindowAggregate(RandomRows.INPUT, Phase.SINGLE, 0, slide, size, -1, keys, List.of(calls));
    }

    private static WindowAggregate derivePartial(WindowAggregate node) {
        return new WindowAggregate(
                node.input(), Phase.PARTIAL, 0, node.slide(), node.size(), node.delay(), node.keys(), node.calls());
    }

    private static WindowAggregate deriveFinal(WindowAggregate node) {
        List<Integer> keys =
                IntStream.rangeClosed(1, node.keys().size()).boxed().toList();
        return new WindowAggregate(node, Phase.FINAL, 0, node.slide(), node.size(), node.delay(), keys, node.calls());
    }

    private static List<Batch> runOperator(WindowAggregate node, List<TestRow> rows) {
        Operator operator = new WindowAggregateOperator(node, Timestamps.BEGINNING);
        List<Batch> output = new ArrayList<>();
        operator.accept(0, TestRow.toBatch(RandomRows.SCHEMA, rows), output::add);
        operator.advance(Timestamps.END, output::add);
        return output;
    }

    private static List<TestRow> aggregateNaively(WindowAggregate node, long queryStart, List<TestRow> rows) {
        List<TestRow> expected = new ArrayList<>();
        for (long index = -100; index < 100; index++) {
            long start = index * node.slide();
            long end = start + node.size();
            List<TestRow> window = rows.stream()
                    .filter(row -> start >= queryStart && row.getLong(0) >= start && row.getLong(0) < end)
                    .toList();
            for (List<TestRow> group : RandomRows.groupRows(window, node.keys())) {
                List<Object> values = new ArrayList<>(List.of(start, end));
                values.addAll(RandomRows.extractKey(group.getFirst(), node.keys()));
                values.addAll(ReferenceAggregates.evaluateCalls(node.calls(), group));
                expected.add(new TestRow(end + node.delay(), values));
            }
        }
        return expected;
    }
}
