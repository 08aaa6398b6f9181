package org.australis.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.RowHash;
import org.australis.core.batch.RowOrder;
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
import org.australis.engine.aggregate.ReferenceAggregates;
import org.australis.engine.operator.RandomRows;
import org.australis.engine.operator.TestRow;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.JoinType;
import org.australis.engine.plan.OrderedCall;
import org.australis.engine.plan.PairLimit;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.RowFrame;
import org.australis.engine.plan.ScalarFunction;
import org.australis.engine.plan.SortKey;
import org.australis.engine.plan.TimeColumn;
import org.australis.engine.state.BatchChunks;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares pipelines whose state is in files with those that keep it on the heap. */
class StoredOperatorTest {
    private static final long TICK = 10 * Timestamps.SECOND;
    private static final int TICK_COUNT = 1000;
    private static final TimeColumn TIME = new TimeColumn(RandomRows.TIME, 0);

    static IntStream listSeeds() {
        return IntStream.range(0, 28);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void rangeFramesEqualThoseOnTheHeap(int seed) {
        List<AggregateCall> calls = seed % 2 == 0
                ? ReferenceAggregates.listAllCalls().stream()
                        .filter(call -> call.kind() != AggregateCall.Kind.ARRAY_AGG)
                        .toList()
                : ReferenceAggregates.drawCalls(seed);
        verifyPlan(
                new PlanNode.Over(
                        RandomRows.INPUT,
                        TIME,
                        RandomRows.selectKeys(seed),
                        new long[] {60, 300, 150}[seed % 3] * TICK,
                        calls),
                seed,
                3);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void offsetsAndRowFramesEqualThoseOnTheHeap(int seed) {
        int length = 1 + seed % 4 * 5;
        List<OrderedCall> calls = new ArrayList<>();
        for (int column = 0; column < RandomRows.SCHEMA.size(); column++) {
            calls.add(new OrderedCall.Offset(
                    column, column, -1 - column % length, new Field("lag", RandomRows.SCHEMA.getType(column))));
        }
        ReferenceAggregates.drawCalls(seed)
                .forEach(call -> calls.add(new OrderedCall.Aggregate(call, new RowFrame(-length, 0, false))));
        verifyPlan(new PlanNode.OrderedOver(RandomRows.INPUT, TIME, selectManyKeys(seed), List.of(), calls), seed, 3);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void holdOffsEqualThoseOnTheHeap(int seed) {
        verifyPlan(
                new PlanNode.Throttle(
                        RandomRows.INPUT, TIME, selectManyKeys(seed), List.of(), (100 + 10L * seed) * TICK),
                seed,
                6);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void intervalJoinsEqualThoseOnTheHeap(int seed) {
        JoinType type = JoinType.values()[seed % JoinType.values().length];
        long[] bounds = new long[][] {{-200, -1}, {-60, 40}, {-150, 0}, {-300, -100}, {-30, 90}}[seed % 5];
        List<Integer> keys = seed % 3 == 0 ? List.of(RandomRows.INT) : selectManyKeys(seed);
        TimeColumn time = new TimeColumn(RandomRows.TIME, seed < 14 ? 0 : 9 * TICK);
        Expression condition = new Expression.Call(
                ScalarFunction.LESS,
                Stream.of(0, RandomRows.SCHEMA.size())
                        .<Expression>map(offset ->
                                new Expression.ColumnReference(offset + RandomRows.MEASUREMENT, DataType.DOUBLE))
                        .toList(),
                DataType.BOOLEAN);
        Expression rightTime = new Expression.ColumnReference(RandomRows.SCHEMA.size(), DataType.TIMESTAMP);
        PairLimit limit = (type == JoinType.INNER || type == JoinType.LEFT) && seed % 7 < 3
                ? new PairLimit(List.of(new PairLimit.Term(rightTime, true, false)), 2)
                : null;
        boolean isUnbounded = type == JoinType.INNER && limit == null && seed % 3 > 0;
        PlanNode right = seed % 8 == 0 ? RandomRows.INPUT : new PlanNode.Input(1, RandomRows.SCHEMA);
        verifyPlan(
                new PlanNode.IntervalJoin(
                        RandomRows.INPUT,
                        right,
                        type,
                        keys,
                        keys,
                        time,
                        time,
                        isUnbounded ? -Timestamps.END : bounds[0] * TICK,
                        isUnbounded ? Timestamps.END : bounds[1] * TICK,
                        condition,
                        limit),
                seed,
                seed % 3 == 0 ? 12 : 4,
                time.maxOffset());
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void temporalJoinsEqualThoseOnTheHeap(int seed) {
        JoinType type = JoinType.values()[seed % JoinType.values().length];
        List<Integer> keys = seed % 3 == 0 ? List.of(RandomRows.VARCHAR, RandomRows.INT) : List.of(RandomRows.INT);
        List<Integer> primaryKey = seed % 2 == 0 ? keys.reversed() : List.of(RandomRows.INT);
        verifyPlan(
                new PlanNode.TemporalJoin(
                        RandomRows.INPUT,
                        new PlanNode.Input(1, RandomRows.SCHEMA),
                        type,
                        keys,
                        keys,
                        TIME,
                        RandomRows.TIME,
                        primaryKey,
                        null,
                        null),
                seed,
                4);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void runningStatesEqualThoseOnTheHeap(int seed) {
        long stateTtl = seed % 4 == 0 ? 100 * TICK : Timestamps.END;
        List<Integer> keys = selectManyKeys(seed);
        List<AggregateCall> calls = ReferenceAggregates.drawCalls(seed).stream()
                .filter(call -> !call.kind().retainsAllValues())
                .toList();
        verifyPlan(
                switch (seed % 3) {
                    case 0 -> new PlanNode.RunningAggregate(RandomRows.INPUT, keys, calls, stateTtl);
                    case 1 ->
                        new PlanNode.RunningTopN(
                                RandomRows.INPUT,
                                keys,
                                List.of(new SortKey(RandomRows.MEASUREMENT, true, false)),
                                stateTtl == Timestamps.END ? 5 : 1,
                                stateTtl);
                    default ->
                        new PlanNode.RunningOver(
                                RandomRows.INPUT,
                                TIME,
                                keys,
                                List.of(new SortKey(RandomRows.TIME, false, false)),
                                new RowFrame(-RowFrame.UNBOUNDED, 0, false),
                                calls,
                                stateTtl);
                },
                seed,
                3);
    }

    @Test
    void stepOfAHotKeyReadsASmallPartOfItsFrame() {
        AggregateCall count = new AggregateCall(
                AggregateCall.Kind.COUNT, -1, DataType.BIGINT, false, new Field("n", DataType.BIGINT));
        AggregateCall first = new AggregateCall(
                AggregateCall.Kind.MIN, 0, DataType.TIMESTAMP, false, new Field("first", DataType.TIMESTAMP));
        PlanNode input = new PlanNode.Input(0, Schema.of(new Field("ts", DataType.TIMESTAMP)));
        TestFiles disk = new TestFiles(8 << 20);
        Pipeline pipeline = compilePlan(
                        new PlanNode.Over(input, TIME, List.of(), 500_000 * TICK, List.of(count, first)), disk.files)
                .create();
        Random random = new Random(1);
        long step = 0;
        for (long start = 0; start < 900_000; start += step) {
            // The long step expires more rows than one read may have.
            step = start == 700_000 ? 100_000 : 1000;
            long[] times = LongStream.range(start, start + step)
                    .map(tick -> tick * TICK)
                    .toArray();
            long readByteCount = disk.process.getDisk().getReadByteCount();
            pipeline.accept(0, new Batch(times.length, times, new Column[] {new Column.Longs(times, null)}));
            Batch output = pipeline.advance((start + step) * TICK);

            assertThat(output.rowCount()).isEqualTo(step);
            assertThat(IntStream.range(0, output.rowCount())
                            .filter(row -> output.getLongs(1)[row] != Math.min(output.times()[row] / TICK, 500_000) + 1
                                    || output.getLongs(2)[row] != Math.max(0, output.times()[row] - 500_000 * TICK)))
                    .isEmpty();
            if (start >= 500_000 && step == 1000 && start != 800_000) {
                assertThat(disk.process.getDisk().getReadByteCount() - readByteCount)
                        .isLessThan(pipeline.countFileBytes() / 50);
                assertThat(pipeline.estimateStateBytes()).isLessThan(2 << 20);
            }
            disk.runMerges(random);
        }
    }

    private static List<Integer> selectManyKeys(int seed) {
        return RandomRows.concatenateLists(RandomRows.selectKeys(seed), List.of(RandomRows.INT));
    }

    private static void verifyPlan(PlanNode plan, int seed, int rowsPerTick) {
        verifyPlan(plan, seed, rowsPerTick, 0);
    }

    /** Rows stop for a while, so that a store with a retention becomes empty. */
    private static void verifyPlan(PlanNode plan, int seed, int rowsPerTick, long maxOffset) {
        Random random = new Random(seed);
        Batch input = generateInput(seed, rowsPerTick * TICK_COUNT, maxOffset);
        TestFiles disk = new TestFiles(
                plan instanceof PlanNode.IntervalJoin join && join.limit() != null
                        ? 1 << 20
                        : seed % 4 == 3 ? 20_000 : 4000,
                seed % 4 == 3 ? 5000 : 1000);
        PipelineFactory factory = compilePlan(plan, disk.files);
        Pipeline expected = compilePlan(plan, null).create();
        Pipeline actual = factory.create();
        long maxFileBytes = 0;
        for (long from = -TICK_COUNT * TICK, to; from < TICK_COUNT * TICK; from = to) {
            to = from + random.nextInt(1, random.nextInt(10) == 0 ? 100 : 10) * TICK + random.nextInt(-1, 2);
            Batch rows = input.slice(from, to);
            if (random.nextInt(8) == 0) {
                Pipeline fork = actual.fork();
                Pipeline diverging = random.nextBoolean() ? actual : fork;
                actual = diverging.equals(fork) ? actual : fork;
                runStep(diverging, input.slice(to, to + 30 * TICK), to + 30 * TICK);
            } else if (random.nextInt(20) == 0) {
                WireWriter writer = new WireWriter();
                actual.writeCheckpoint(writer);
                actual = disk.restoreState(
                        actual.listFiles(), () -> factory.restore(new WireReader(writer.toByteArray())));
            }
            Batch expectedRows = runStep(expected, rows, to);
            Batch actualRows = runStep(actual, rows, to);
            if (RowHash.computeDigest(actualRows) != RowHash.computeDigest(expectedRows)) {
                assertThat(TestRow.fromBatch(RowOrder.sort(actualRows)))
                        .isEqualTo(TestRow.fromBatch(RowOrder.sort(expectedRows)));
            }
            disk.runMerges(random);
            maxFileBytes = Math.max(maxFileBytes, actual.countFileBytes());
        }
        assertThat(actual.getErrorCount()).isEqualTo(expected.getErrorCount());
        assertThat(maxFileBytes).isPositive();
    }

    private static Batch runStep(Pipeline pipeline, Batch rows, long boundary) {
        pipeline.accept(0, rows);
        pipeline.accept(1, BatchChunks.filterRows(rows, row -> row % 3 > 0));
        return pipeline.advance(boundary);
    }

    private static PipelineFactory compilePlan(PlanNode plan, @Nullable StoreFiles files) {
        return PipelineCompiler.compile(
                plan, new PipelineOptions(Timestamps.BEGINNING, Map.of(), Long.MAX_VALUE, () -> false, files));
    }

    private static Batch generateInput(int seed, int rowCount, long maxOffset) {
        Random random = new Random(seed);
        List<TestRow> rows = new ArrayList<>();
        for (TestRow row : RandomRows.generateRows(seed, rowCount, TICK_COUNT, 0)) {
            List<Object> values = new ArrayList<>(row.values());
            long tick = row.getLong(RandomRows.TIME);
            values.set(RandomRows.TIME, tick * TICK);
            if (random.nextBoolean()) {
                values.set(RandomRows.INT, random.nextInt(300));
            }
            if (tick < 0 || tick > 400) {
                rows.add(new TestRow(tick * TICK + maxOffset - random.nextLong(2 * maxOffset + 1), values));
            }
        }
        return TestRow.toBatch(RandomRows.SCHEMA, rows);
    }
}
