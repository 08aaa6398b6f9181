package org.australis.lab.skywatch.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.lab.skywatch.check.SyntheticHistory.createBatch;
import static org.australis.lab.skywatch.check.SyntheticHistory.createResult;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.australis.core.batch.Batch;
import org.australis.lab.skywatch.check.SyntheticHistory.Row;
import org.australis.lab.skywatch.reference.QueryResult;
import org.australis.lab.skywatch.reference.ResultComparator;
import org.australis.lab.skywatch.workload.QueryFamily;
import org.junit.jupiter.api.Test;

class GateTest {
    private static final double END = Double.POSITIVE_INFINITY;
    private static final Row FIRST = new Row(1, 1);
    private static final Row SECOND = new Row(2, 2);
    private static final QueryResult EXPECTED = createResult(FIRST, SECOND);

    private static String findBreach(SyntheticHistory events) {
        return ProtocolChecker.findBreach(events.history.listReceipts()).orElse("");
    }

    @Test
    void acceptsACorrectedRecord() {
        SyntheticHistory events = new SyntheticHistory()
                .addStable(1, 0, 1, FIRST)
                .addTentative(3, 1, 3, new Row(9, 2))
                .addUndo(4, 1, 2)
                .addStable(4, 1, 2, SECOND)
                .addUndo(5, 2, 3)
                .addStable(5, 2, END);
        assertThat(findBreach(events)).isEmpty();
        assertThat(ResultComparator.compareExactly(EXPECTED, events.history.collectStableRows()))
                .isEmpty();
    }

    @Test
    void rejectsInvalidSequencesOfEvents() {
        assertThat(findBreach(new SyntheticHistory().addStable(1, 0, 1).addStable(2, 2, END)))
                .contains("does not start at the stable frontier");
        assertThat(findBreach(new SyntheticHistory().addStable(1, 0, 2).addStable(2, 1, END)))
                .contains("does not start at the stable frontier");
        assertThat(findBreach(new SyntheticHistory()
                        .addTentative(1, 0, 2)
                        .addUndo(2, 0, 1)
                        .addStable(2, 0, END)))
                .contains("has not been undone");
        assertThat(findBreach(new SyntheticHistory().addTentative(1, 0, 2).addTentative(2, 1, 3)))
                .contains("has not been undone");
        assertThat(findBreach(new SyntheticHistory().addStable(1, 0, 2).addUndo(2, 1, 2)))
                .contains("retracts stable output");
        assertThat(findBreach(new SyntheticHistory().addStable(1, 0, 2).addTentative(2, 1, 3)))
                .contains("overlaps stable output");
        assertThat(findBreach(new SyntheticHistory().addStable(1, 0, 1, SECOND)))
                .contains("has a row at");
        assertThat(findBreach(new SyntheticHistory().addStable(1, 0, 1).addTentative(2, 1, 2, SECOND)))
                .contains("the stable output stops");
    }

    @Test
    void rejectsMissingRepeatedReorderedAndWrongRows() {
        Row wrong = new Row(2, Math.nextUp(100.0), 10, 2);
        for (Batch actual : List.of(
                createBatch(),
                createBatch(FIRST),
                createBatch(FIRST, SECOND, SECOND),
                createBatch(SECOND, FIRST),
                createBatch(FIRST, wrong))) {
            assertThat(ResultComparator.compareExactly(EXPECTED, actual)).isPresent();
        }
    }

    @Test
    void allowsTheOracleToDifferOnlyInTheRoundingOfSums() {
        Function<Row, Optional<String>> compare =
                row -> ResultComparator.compareWithOracle(QueryFamily.SKY_HOTSPOT, EXPECTED, createBatch(row, FIRST));
        assertThat(compare.apply(new Row(2, 100 + 1e-8, 10, 2))).isEmpty();
        assertThat(compare.apply(new Row(2, 100 + 1e-6, 10, 2))).isPresent();
        assertThat(compare.apply(new Row(2, 100, Math.nextUp(10.0), 2))).isPresent();
    }
}
