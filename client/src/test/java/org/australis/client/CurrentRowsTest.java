package org.australis.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.junit.jupiter.api.Test;

class CurrentRowsTest {
    private static final Schema SCHEMA = Schema.of(new Field("k", DataType.DOUBLE), new Field("n", DataType.BIGINT));

    private final CurrentRows rows = new CurrentRows(new QueryDescription(
            1, "objects", SCHEMA, List.of(0), Timestamps.BEGINNING, Timestamps.SECOND, false, 0, List.of()));

    @Test
    void undoRestoresEarlierRows() {
        rows.applyEvent(new QueryEvent.Stable(Timestamps.BEGINNING, 2, createRows(0.0, 0, 1)));
        rows.applyEvent(new QueryEvent.Tentative(2, 4, createRows(-0.0, 2, 3), List.of()));
        rows.applyEvent(new QueryEvent.Tentative(4, 5, createRows(7.0, 4), List.of()));
        assertThat(rows.listRows()).map(List::getLast).containsExactlyInAnyOrder(3L, 4L);

        rows.applyEvent(new QueryEvent.Undo(3, Timestamps.END));
        assertThat(rows.listRows()).map(List::getLast).containsExactly(2L);

        rows.applyEvent(new QueryEvent.Undo(2, 3));
        assertThat(rows.findRow(0.0)).containsExactly(0.0, 1L);
        assertThat(rows.findRow(7.0)).isNull();
    }

    @Test
    void firstVersionIsUsed() {
        rows.applyEvent(QueryEvent.Tentative.ofVersions(
                0,
                3,
                List.of(
                        new QueryEvent.Version(createRows(7.0, 1), List.of()),
                        new QueryEvent.Version(createRows(7.0, 2), List.of()))));

        assertThat(rows.findRow(7.0)).containsExactly(7.0, 1L);
    }

    /** The second column of each row is its time. */
    private static Batch createRows(double key, long... times) {
        BatchBuilder builder = new BatchBuilder(SCHEMA, times.length);
        for (long time : times) {
            builder.getColumn(0).appendDouble(key);
            builder.getColumn(1).appendLong(time);
            builder.endRow(time);
        }
        return builder.build();
    }
}
