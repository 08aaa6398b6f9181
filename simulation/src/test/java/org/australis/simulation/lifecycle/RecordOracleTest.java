package org.australis.simulation.lifecycle;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.END;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.simulation.invariant.ViolationError;
import org.australis.simulation.membership.QueryShape;
import org.australis.simulation.workload.Row;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each test has a record that the oracle accepts, and changes of it that it rejects. */
class RecordOracleTest {
    private static final QueryShape.Selection SELECTION = new QueryShape.Selection("readings", List.of(1, 2));
    private static final QueryShape FILTER = new QueryShape(QueryShape.Kind.FILTER, SELECTION, SELECTION);
    private static final QueryVersion FIRST = new QueryVersion(0, FILTER, 0).withReply(1, BEGINNING);
    private static final QueryVersion TIMED_OUT = new QueryVersion(1, FILTER, 2);
    private static final List<StreamHistory> STREAMS =
            List.of(new FixedStream("readings", 1, List.of(0L, 1L, 2L), List.of(), 0, 1, END));

    private record FixedStream(
            String getTable,
            int getId,
            List<Long> getAcknowledgedSeconds,
            List<Long> getUncertainSeconds,
            long getRequestTime,
            long getConfirmationTime,
            long getCloseRequestTime)
            implements StreamHistory {}

    @Test
    void confirmedReplacementTakesEffectAtItsBoundary() {
        RecordOracle oracle =
                new RecordOracle(List.of(FIRST, TIMED_OUT.withReply(3, 2 * SECOND)), STREAMS, BEGINNING, END);

        oracle.checkRecord(createRecord(0, 0, 1));
        assertRejection(oracle, createRecord(0, 1, 1));
        assertRejection(oracle, createRecord(0, 0, 0));
        assertRejection(oracle, createRecord(0, 0));
        assertRejection(oracle, createRecord(0, 0, 1, 1));
    }

    @Test
    void timedOutReplacementTakesEffectAtMostOnce() {
        RecordOracle oracle = new RecordOracle(List.of(FIRST, TIMED_OUT), STREAMS, BEGINNING, END);

        oracle.checkRecord(createRecord(0, 0, 0));
        oracle.checkRecord(createRecord(0, 1, 1));
        assertRejection(oracle, createRecord(0, 1, 0));
        assertRejection(oracle, createRecord(0, 0, 2));
    }

    @Test
    void streamMayBeIgnoredOnlyIfTheOthersCanHaveBeenClosedBefore() {
        createOracleWithSecondStream(9).checkRecord(createRecord(0));
        assertRejection(createOracleWithSecondStream(12), createRecord(0));
    }

    @Test
    void laterSqlFillsOnlyTheSpanOfAVersionThatCanFail() {
        QueryShape pairs = new QueryShape(
                QueryShape.Kind.DISTINCT_PAIRS, new QueryShape.Selection("readings", List.of(3)), SELECTION);
        QueryVersion second = TIMED_OUT.withReply(3, SECOND);
        QueryVersion third = new QueryVersion(2, FILTER, 4).withReply(5, 2 * SECOND);

        QueryVersion failing = new QueryVersion(0, pairs, 0).withReply(1, BEGINNING);
        List<StreamHistory> withBurst =
                List.of(STREAMS.getFirst(), new FixedStream("readings", 3, List.of(0L, 0L), List.of(), 0, 1, END));
        RecordOracle oracle = new RecordOracle(List.of(failing, second, third), withBurst, BEGINNING, END);

        oracle.checkRecord(createRecord(2, 1, 2));
        assertRejection(oracle, createRecord(1, 1, 2));
        assertRejection(
                new RecordOracle(List.of(failing, second, third), STREAMS, BEGINNING, END), createRecord(2, 1, 2));
        assertRejection(
                new RecordOracle(List.of(FIRST, second, third), withBurst, BEGINNING, END), createRecord(2, 1, 2));
    }

    @Test
    void cancelledVersionProducesNothing() {
        QueryVersion scheduled = TIMED_OUT.withReply(3, 2 * SECOND);
        RecordOracle oracle =
                new RecordOracle(List.of(FIRST, scheduled, new QueryVersion(2, FILTER, 4)), STREAMS, BEGINNING, END);

        oracle.checkRecord(createRecord(0, 2, 2));
        assertRejection(oracle, createRecord(0, 2, 1));
    }

    @Test
    void overlappingReplacementTakesOverAtItsBoundaryOrNever() {
        List<QueryVersion> versions =
                List.of(FIRST, TIMED_OUT.withReply(5, SECOND), new QueryVersion(2, FILTER, 3).withReply(4, 0));
        RecordOracle oracle = new RecordOracle(versions, STREAMS, BEGINNING, END);

        oracle.checkRecord(createRecord(2, 1, 1));
        oracle.checkRecord(createRecord(2, 2, 2));
        assertRejection(oracle, createRecord(2, 2, 1));
        assertRejection(oracle, createRecord(2, 1, 2));
    }

    @Test
    void subscribersMustAgree() {
        DeliveredRecord record = createRecord(0, 0);

        record.addRows(SECOND, 2 * SECOND, List.of(createRow(1, 0)));
        assertThatThrownBy(() -> record.addRows(SECOND, 2 * SECOND, List.of())).isInstanceOf(ViolationError.class);
    }

    /** The second stream is created between the times 10 and 11. */
    private static RecordOracle createOracleWithSecondStream(long firstCloseTime) {
        return new RecordOracle(
                List.of(FIRST),
                List.of(
                        new FixedStream("readings", 1, List.of(0L), List.of(), 0, 1, firstCloseTime),
                        new FixedStream("readings", 2, List.of(1L), List.of(), 10, 11, END)),
                BEGINNING,
                END);
    }

    private static void assertRejection(RecordOracle oracle, DeliveredRecord record) {
        assertThatThrownBy(() -> oracle.checkRecord(record)).isInstanceOf(ViolationError.class);
    }

    /** Creates an ended record with one row of stream 1 per second. */
    private static DeliveredRecord createRecord(int... versionNumbers) {
        DeliveredRecord record = new DeliveredRecord("query");
        record.addRows(
                BEGINNING,
                END,
                IntStream.range(0, versionNumbers.length)
                        .mapToObj(second -> createRow(second, versionNumbers[second]))
                        .toList());
        return record;
    }

    private static Row createRow(long second, int versionNumber) {
        return new Row(second * SECOND, Arrays.<@Nullable Object>asList(1L, versionNumber));
    }
}
