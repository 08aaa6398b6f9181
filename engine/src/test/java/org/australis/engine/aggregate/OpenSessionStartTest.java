package org.australis.engine.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.engine.operator.Operator;
import org.australis.engine.operator.RandomRows;
import org.australis.engine.operator.TestRow;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.TimeColumn;
import org.australis.engine.session.SessionOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class OpenSessionStartTest {
    private static final int START = RandomRows.SCHEMA.size();

    static IntStream listSeeds() {
        return IntStream.range(0, 24);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void noLaterSessionStartsBeforeTheReportedTime(int seed) {
        long maxOffset = seed / 2 % 2 * 13L;
        PlanNode.SessionAssign session = new PlanNode.SessionAssign(
                RandomRows.INPUT, new TimeColumn(0, maxOffset), RandomRows.selectKeys(seed), 2L + seed);
        PlanNode.GroupAggregate aggregate = new PlanNode.GroupAggregate(
                session,
                new TimeColumn(START + 1, maxOffset),
                RandomRows.concatenateLists(List.of(START, START + 1), session.keys()),
                List.of());
        boolean isFused = seed % 2 == 0;
        Operator operator = isFused
                ? SessionAggregateOperator.fuseNodes(aggregate, Timestamps.BEGINNING)
                        .factory()
                        .get()
                : new SessionOperator(session, Timestamps.BEGINNING);
        List<TestRow> rows = RandomRows.generateRows(seed, 150, 300, maxOffset);
        long reportedStart = Timestamps.BEGINNING;

        for (long from = -1000; from < 1000; from += 5) {
            long boundary = from + 5;
            long minStart = Timestamps.subtract(reportedStart, maxOffset);
            Batch input = TestRow.toBatch(RandomRows.SCHEMA, rows).slice(from, boundary);
            if (!input.isEmpty()) {
                operator.accept(0, input, _ -> {});
            }
            operator.advance(
                    boundary,
                    output -> IntStream.range(0, output.rowCount())
                            .forEach(row -> assertThat(output.getLongs(isFused ? 0 : START)[row])
                                    .isGreaterThanOrEqualTo(minStart)));
            operator = from % 35 == 0 ? operator.fork() : operator;
            reportedStart = Math.max(reportedStart, operator.getOpenSessionStart());
        }

        assertThat(reportedStart).isBetween(1000 - session.gap(), 1000L);
    }
}
