package org.australis.engine.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.time.Timestamps;
import org.australis.engine.operator.Operator;
import org.australis.engine.operator.RandomRows;
import org.australis.engine.operator.TestRow;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.TimeColumn;
import org.australis.engine.session.SessionOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SessionAggregateOperatorTest {
    private static final int START = RandomRows.SCHEMA.size();
    private static final int END = START + 1;

    static IntStream listSeeds() {
        return IntStream.range(0, 21);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void resultEqualsThatOfTheSeparateOperators(int seed) {
        long maxOffset = seed % 2 * 13L;
        long queryStart = seed % 3 == 1 ? -200 : Timestamps.BEGINNING;
        PlanNode.SessionAssign session = new PlanNode.SessionAssign(
                RandomRows.INPUT,
                new TimeColumn(0, maxOffset),
                RandomRows.selectKeys(seed),
                seed % 7 == 0 ? 4 : 3L * seed);
        PlanNode.GroupAggregate node = createAggregate(
                session, seed % 4 == 0 ? List.of(END) : List.of(END, START), ReferenceAggregates.listAllCalls());
        List<TestRow> rows = RandomRows.generateRows(seed, 150, 300, maxOffset);

        Batch assigned =
                runOperator(new SessionOperator(session, queryStart), TestRow.toBatch(RandomRows.SCHEMA, rows));
        List<TestRow> expected =
                TestRow.fromBatch(runOperator(new GroupAggregateOperator(node, Long.MAX_VALUE), assigned));

        RandomRows.verifyOperator(
                SessionAggregateOperator.fuseNodes(node, queryStart).factory(), node, seed, rows, expected);
    }

    @Test
    void groupsWithinASessionAndAggregatesOfItsEndAreNotFused() {
        PlanNode.SessionAssign session =
                new PlanNode.SessionAssign(RandomRows.INPUT, new TimeColumn(0, 0), List.of(), 5);
        AggregateCall maxEnd = new AggregateCall(
                AggregateCall.Kind.MAX, END, DataType.TIMESTAMP, false, new Field("e", DataType.TIMESTAMP));

        assertThat(SessionAggregateOperator.fuseNodes(
                        createAggregate(session, List.of(END, RandomRows.INT), List.of()), 0))
                .isNull();
        assertThat(SessionAggregateOperator.fuseNodes(createAggregate(session, List.of(END), List.of(maxEnd)), 0))
                .isNull();
    }

    @Test
    void stateDoesNotGrowWithTheRowsOfAnOpenSessionOrWithClosedSessions() {
        PlanNode.SessionAssign session =
                new PlanNode.SessionAssign(RandomRows.INPUT, new TimeColumn(0, 0), List.of(RandomRows.INT), 100);
        Operator operator = SessionAggregateOperator.fuseNodes(createAggregate(session, List.of(END), List.of()), 0)
                .factory()
                .get();
        for (long time = 0; time < 10_000; time++) {
            TestRow row = TestRow.of(time, time, time % 2 == 0 ? -1 : (int) time, null, null, null, null, 0.0);
            operator.accept(0, TestRow.toBatch(RandomRows.SCHEMA, List.of(row)), _ -> {});
            operator.advance(time + 1, _ -> {});
            assertThat(operator.estimateStateBytes()).isLessThan(20_000);
        }
    }

    private static PlanNode.GroupAggregate createAggregate(
            PlanNode.SessionAssign session, List<Integer> otherKeys, List<AggregateCall> calls) {
        return new PlanNode.GroupAggregate(
                session,
                new TimeColumn(END, session.time().maxOffset()),
                RandomRows.concatenateLists(otherKeys, session.keys()),
                calls);
    }

    private static Batch runOperator(Operator operator, Batch input) {
        List<Batch> output = new ArrayList<>();
        operator.accept(0, input, output::add);
        operator.advance(Timestamps.END, output::add);
        return Batch.concatenate(output);
    }
}
