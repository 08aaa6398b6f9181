package org.australis.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.time.Timestamps;
import org.australis.engine.aggregate.ReferenceAggregates;
import org.australis.engine.operator.Operator;
import org.australis.engine.operator.OperatorHarness;
import org.australis.engine.operator.RandomRows;
import org.australis.engine.operator.TestRow;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.JoinType;
import org.australis.engine.plan.OrderedCall;
import org.australis.engine.plan.PairLimit;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.Ranking;
import org.australis.engine.plan.RowFrame;
import org.australis.engine.plan.SortKey;
import org.australis.engine.plan.TimeColumn;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the compiled operator of every kind of {@link PlanNode} under the {@link OperatorHarness}. */
class OperatorCoverageTest {
    private static final long MAX_OFFSET = 5;
    private static final TimeColumn TIME = new TimeColumn(RandomRows.TIME, MAX_OFFSET);
    private static final PlanNode INPUT = RandomRows.INPUT;
    private static final PlanNode SECOND_INPUT = new PlanNode.Input(1, RandomRows.SCHEMA);
    private static final List<Integer> KEYS = List.of(RandomRows.VARCHAR);
    private static final List<Integer> TIME_KEYS = List.of(RandomRows.TIME);
    private static final List<SortKey> ORDER = List.of(new SortKey(RandomRows.DOUBLE, true, false));

    static List<PlanNode> listNodes() {
        List<AggregateCall> calls = ReferenceAggregates.listAllCalls();
        Field statistic = RandomRows.SCHEMA.getField(RandomRows.DOUBLE);
        calls.add(new AggregateCall(
                AggregateCall.Kind.PERCENTILE_CONT,
                RandomRows.DOUBLE,
                DataType.DOUBLE,
                false,
                statistic,
                List.of(),
                null,
                0.3));
        calls.add(new AggregateCall(
                AggregateCall.Kind.CORR, RandomRows.MEASUREMENT, DataType.DOUBLE, false, statistic, ORDER));
        List<OrderedCall> precedingCalls = new ArrayList<>(createFrameCalls(calls, new RowFrame(-4, -1, false)));
        precedingCalls.add(new OrderedCall.Offset(
                RandomRows.DOUBLE, RandomRows.MEASUREMENT, -6, RandomRows.SCHEMA.getField(RandomRows.DOUBLE)));
        List<OrderedCall> partitionCalls = new ArrayList<>(precedingCalls);
        partitionCalls.addAll(createFrameCalls(calls, new RowFrame(-RowFrame.UNBOUNDED, 0, true)));
        List<PlanNode> nodes = new ArrayList<>();
        for (Ranking ranking : Ranking.values()) {
            nodes.add(new PlanNode.TopN(INPUT, TIME, TIME_KEYS, ORDER, 2, true, ranking));
            partitionCalls.add(new OrderedCall.Rank(ranking));
        }
        for (boolean cumulative : List.of(false, true)) {
            nodes.add(new PlanNode.WindowAssign(INPUT, RandomRows.TIME, 2, 18, true, cumulative));
            nodes.add(new PlanNode.WindowAggregate(
                    INPUT,
                    PlanNode.WindowAggregate.Phase.SINGLE,
                    RandomRows.TIME,
                    2,
                    18,
                    MAX_OFFSET - 1,
                    KEYS,
                    calls,
                    true,
                    cumulative));
        }
        nodes.add(new PlanNode.Calc(
                INPUT,
                null,
                List.of(new Expression.ColumnReference(RandomRows.TIME, DataType.TIMESTAMP)),
                RandomRows.SCHEMA.select(TIME_KEYS)));
        nodes.add(new PlanNode.Union(List.of(INPUT, SECOND_INPUT)));
        nodes.add(new PlanNode.SessionAssign(INPUT, TIME, KEYS, 2));
        nodes.add(new PlanNode.ClusterAssign(
                INPUT, TIME, KEYS, 3, RandomRows.MEASUREMENT, new Expression.Literal("50", DataType.DOUBLE), 9));
        nodes.add(new PlanNode.Throttle(INPUT, TIME, KEYS, ORDER, 4));
        nodes.add(new PlanNode.GroupAggregate(INPUT, TIME, TIME_KEYS, calls));
        nodes.add(new PlanNode.Over(INPUT, TIME, KEYS, 7, calls));
        nodes.add(new PlanNode.OrderedOver(INPUT, TIME, KEYS, ORDER, precedingCalls));
        nodes.add(new PlanNode.OrderedOver(INPUT, TIME, TIME_KEYS, ORDER, partitionCalls));
        nodes.add(new PlanNode.IntervalJoin(INPUT, SECOND_INPUT, JoinType.LEFT, KEYS, KEYS, TIME, TIME, -1, 1, null));
        nodes.add(new PlanNode.StartFilter(INPUT));
        nodes.add(new PlanNode.UpdateIndex(INPUT, KEYS, Timestamps.END));
        List<AggregateCall> runningCalls =
                calls.stream().filter(call -> !call.kind().retainsAllValues()).toList();
        List<SortKey> timeOrder = List.of(new SortKey(RandomRows.TIME, false, false), ORDER.getFirst());
        for (long stateTtl : List.of(2L, Timestamps.END)) {
            nodes.add(new PlanNode.RunningAggregate(INPUT, KEYS, runningCalls, stateTtl));
            nodes.add(new PlanNode.RunningTopN(INPUT, KEYS, ORDER, stateTtl == Timestamps.END ? 3 : 1, stateTtl));
            for (RowFrame frame :
                    List.of(new RowFrame(-RowFrame.UNBOUNDED, 0, true), new RowFrame(-RowFrame.UNBOUNDED, -1, false))) {
                nodes.add(new PlanNode.RunningOver(INPUT, TIME, KEYS, timeOrder, frame, runningCalls, stateTtl));
            }
        }
        nodes.add(new PlanNode.ReferenceJoin(INPUT, "r", RandomRows.SCHEMA, JoinType.LEFT, KEYS, KEYS, null));
        PairLimit limit = new PairLimit(
                List.of(new PairLimit.Term(
                        new Expression.ColumnReference(
                                RandomRows.SCHEMA.size() + RandomRows.DOUBLE, DataType.DOUBLE.withNullable(true)),
                        true,
                        false)),
                2);
        nodes.add(new PlanNode.IntervalJoin(
                INPUT, SECOND_INPUT, JoinType.LEFT, KEYS, KEYS, TIME, TIME, -9, 9, null, limit));
        nodes.add(new PlanNode.ReferenceJoin(INPUT, "r", RandomRows.SCHEMA, JoinType.LEFT, KEYS, KEYS, null, limit));
        nodes.add(new PlanNode.TemporalJoin(
                INPUT,
                SECOND_INPUT,
                JoinType.LEFT,
                KEYS,
                KEYS,
                TIME,
                RandomRows.TIME,
                List.of(RandomRows.MEASUREMENT),
                null,
                limit));
        return nodes;
    }

    @Test
    void everyKindOfNodeIsListed() {
        Set<Class<?>> coveredKinds = new HashSet<>(List.of(PlanNode.Input.class));
        listNodes().forEach(node -> coveredKinds.add(node.getClass()));
        assertThat(coveredKinds).containsExactlyInAnyOrder(PlanNode.class.getPermittedSubclasses());
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listNodes")
    void propertiesSayWhetherTheOperatorHasState(PlanNode node) {
        PipelineOptions options = new PipelineOptions(-22, Map.of("r", generateBatch(3, 8)), Long.MAX_VALUE);
        OperatorGraph graph = (OperatorGraph) PipelineCompiler.compile(node, options);
        Operator operator = graph.vertices().getLast().factory().get();
        for (int port = 0; port < node.inputs().size(); port++) {
            operator.accept(port, generateBatch(port, 200), _ -> {});
        }

        assertThat(operator.estimateStateBytes() > 0)
                .isEqualTo(node.properties().hasState());
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listNodes")
    void operatorSatisfiesTheContract(PlanNode node) {
        PipelineOptions options = new PipelineOptions(-22, Map.of("r", generateBatch(3, 8)), Long.MAX_VALUE);
        OperatorGraph graph = (OperatorGraph) PipelineCompiler.compile(node, options);
        Batch[] inputs = IntStream.range(0, node.inputs().size())
                .mapToObj(port -> generateBatch(port, 200))
                .toArray(Batch[]::new);
        Batch output = OperatorHarness.verifyContract(graph.vertices().getLast().factory(), 1, inputs);
        assertThat(output.rowCount()).isPositive();
        assertThat(output.columns()).hasSize(node.schema().size());
    }

    private static List<OrderedCall> createFrameCalls(List<AggregateCall> calls, RowFrame frame) {
        return calls.stream()
                .<OrderedCall>map(call -> new OrderedCall.Aggregate(call, frame))
                .toList();
    }

    private static Batch generateBatch(long seed, int rowCount) {
        return TestRow.toBatch(RandomRows.SCHEMA, RandomRows.generateRows(seed, rowCount, 25, MAX_OFFSET));
    }
}
