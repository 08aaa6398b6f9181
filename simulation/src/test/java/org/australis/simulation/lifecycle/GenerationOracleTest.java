package org.australis.simulation.lifecycle;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.END;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.australis.simulation.invariant.ViolationError;
import org.australis.simulation.membership.QueryShape;
import org.australis.simulation.workload.Row;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class GenerationOracleTest {
    private static final QueryShape.Selection SELECTION = new QueryShape.Selection("readings", List.of(1));
    private static final QueryVersion VERSION = new QueryVersion(
                    0, new QueryShape(QueryShape.Kind.FILTER, SELECTION, SELECTION), 0)
            .withReply(1, BEGINNING);

    @Test
    void confirmedRowsApplyExactlyFromTheirBoundary() {
        RowsReplacement replacement = new RowsReplacement(1, 2, 3, true, false, Map.of("query", 2L));

        checkGenerations(replacement, 0, 0, 1);
        assertThatThrownBy(() -> checkGenerations(replacement, 0, 1, 1)).isInstanceOf(ViolationError.class);
        assertThatThrownBy(() -> checkGenerations(replacement, 0, 0, 0)).isInstanceOf(ViolationError.class);
    }

    @Test
    void refusedRowsNeverApply() {
        RowsReplacement replacement = new RowsReplacement(1, 2, 3, false, false, Map.of());

        checkGenerations(replacement, 0, 0);
        assertThatThrownBy(() -> checkGenerations(replacement, 0, 1)).isInstanceOf(ViolationError.class);
    }

    /** The record has one row per nanosecond. */
    private static void checkGenerations(RowsReplacement replacement, int... generations) {
        DeliveredRecord record = new DeliveredRecord("query");
        record.addRows(
                BEGINNING,
                END,
                IntStream.range(0, generations.length)
                        .mapToObj(time -> new Row(time, Arrays.<@Nullable Object>asList(1L, generations[time], 0)))
                        .toList());
        GenerationOracle.checkRecord(record, Map.of(0, VERSION), List.of(replacement));
    }
}
