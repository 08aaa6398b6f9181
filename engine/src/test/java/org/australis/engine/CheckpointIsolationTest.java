package org.australis.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Array;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireWriter;
import org.australis.engine.aggregate.GroupCondition;
import org.australis.engine.aggregate.ReferenceAggregates;
import org.australis.engine.operator.RandomRows;
import org.australis.engine.operator.TestRow;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.australis.engine.plan.ScalarFunction;
import org.australis.engine.plan.TimeColumn;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A lane copies the operators that it shares with a checkpoint's fork on another thread, so a checkpoint must modify none of their fields. */
class CheckpointIsolationTest {
    private static final PipelineOptions OPTIONS =
            new PipelineOptions(-22, Map.of("r", generateBatch(3, 8)), Long.MAX_VALUE);

    static Stream<PipelineFactory> streamFactories() {
        PlanNode sessionAggregate = new PlanNode.GroupAggregate(
                new PlanNode.SessionAssign(RandomRows.INPUT, new TimeColumn(RandomRows.TIME, 5), List.of(), 2),
                new TimeColumn(RandomRows.SCHEMA.size() + 1, 5),
                List.of(RandomRows.SCHEMA.size() + 1),
                ReferenceAggregates.listAllCalls());
        return Stream.concat(
                Stream.concat(OperatorCoverageTest.listNodes().stream(), Stream.of(sessionAggregate))
                        .map(node -> PipelineCompiler.compile(node, OPTIONS)),
                Stream.of(compileDeferredAggregate()));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("streamFactories")
    void checkpointOfAForkModifiesNothingThatItsOriginalCanReach(PipelineFactory factory)
            throws IllegalAccessException {
        Pipeline pipeline = factory.create();
        long from = Timestamps.BEGINNING;
        for (long boundary = -20; boundary < 30; boundary += 7) {
            for (int port = 0; port < 2; port++) {
                pipeline.accept(port, generateBatch(port, 200).slice(from, boundary));
            }
            // Operators build some of their state lazily, and a copy that has had no rows lacks it.
            for (long end : List.of(boundary, boundary + 1)) {
                pipeline.advance(end);
                List<Object> valuesBeforeFork = listValues(pipeline);

                pipeline.fork().writeCheckpoint(new WireWriter());

                assertThat(listValues(pipeline).equals(valuesBeforeFork))
                        .as("the state at %d is unchanged", end)
                        .isTrue();
                pipeline.fork();
            }
            from = boundary + 1;
        }
    }

    private static PipelineFactory compileDeferredAggregate() {
        List<AggregateCall> calls = List.of(new AggregateCall(
                AggregateCall.Kind.COUNT, -1, DataType.BIGINT, false, new Field("n", DataType.BIGINT)));
        PlanNode partial = new PlanNode.WindowAggregate(
                RandomRows.INPUT,
                PlanNode.WindowAggregate.Phase.PARTIAL,
                RandomRows.TIME,
                40,
                40,
                4,
                List.of(RandomRows.INT),
                calls);
        PlanNode window = new PlanNode.WindowAggregate(
                new PlanNode.Input(0, partial.schema()),
                PlanNode.WindowAggregate.Phase.FINAL,
                0,
                40,
                40,
                4,
                List.of(1),
                calls);
        Expression count = new Expression.ColumnReference(window.schema().size() - 1, DataType.BIGINT);
        PlanNode having = new PlanNode.Calc(
                window,
                new Expression.Call(
                        ScalarFunction.GREATER,
                        List.of(count, new Expression.Literal("2", DataType.INT)),
                        DataType.BOOLEAN),
                List.of(count),
                window.schema().select(List.of(window.schema().size() - 1)));
        QueryPlan plan = new QueryPlan(
                having.schema(),
                List.of(new QueryPlan.Scan("t", null, partial, 40, List.of())),
                List.of(new QueryPlan.Stage(List.of(new QueryPlan.StageInput(true, 0)), having, 1, 0, List.of())),
                List.of(),
                0,
                0);
        assertThat(GroupCondition.deriveCondition(plan, 0)).isNotNull();
        return PipelineCompiler.compileScan(plan, 0, OPTIONS);
    }

    /** Returns the primitive values that the operators of {@code pipeline} can reach. */
    private static List<Object> listValues(Pipeline pipeline) throws IllegalAccessException {
        List<Object> values = new ArrayList<>();
        collectValues(pipeline, Collections.newSetFromMap(new IdentityHashMap<>()), values);
        return values;
    }

    private static void collectValues(@Nullable Object object, Set<Object> visitedObjects, List<Object> values)
            throws IllegalAccessException {
        if (object instanceof AtomicInteger) {
            // This is the number of forks that share the operators.
            collectValues(null, visitedObjects, values);
        } else if (object == null
                || object instanceof Number
                || object instanceof Boolean
                || object instanceof Character) {
            values.add(object);
        } else if (visitedObjects.add(object)) {
            for (Object child : listChildren(object)) {
                collectValues(child, visitedObjects, values);
            }
        }
    }

    private static List<@Nullable Object> listChildren(Object object) throws IllegalAccessException {
        List<@Nullable Object> children = new ArrayList<>();
        if (object.getClass().isArray()) {
            for (int index = 0; index < Array.getLength(object); index++) {
                children.add(Array.get(object, index));
            }
        } else if (object instanceof Collection<?> collection) {
            children.addAll(collection);
        } else if (object instanceof Map<?, ?> map) {
            children.addAll(map.keySet());
            children.addAll(map.values());
        } else {
            for (Class<?> type = object.getClass();
                    type.getName().startsWith("org.australis.");
                    type = type.getSuperclass()) {
                for (java.lang.reflect.Field field : type.getDeclaredFields()) {
                    if (!Modifier.isStatic(field.getModifiers())) {
                        field.setAccessible(true);
                        children.add(field.get(object));
                    }
                }
            }
        }
        return children;
    }

    private static Batch generateBatch(long seed, int rowCount) {
        return TestRow.toBatch(RandomRows.SCHEMA, RandomRows.generateRows(seed, rowCount, 25, 5));
    }
}
