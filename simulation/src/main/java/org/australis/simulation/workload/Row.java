package org.australis.simulation.workload;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.australis.core.batch.Batch;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.testkit.SimulatedWorld;
import org.jspecify.annotations.Nullable;

/** A result row. Equality is bitwise, also for doubles. */
public record Row(long time, List<@Nullable Object> values) {
    public static List<Row> listRows(Batch batch, Schema schema) {
        List<Row> rows = new ArrayList<>(batch.rowCount());
        for (int row = 0; row < batch.rowCount(); row++) {
            List<@Nullable Object> values = new ArrayList<>(schema.size());
            for (int column = 0; column < schema.size(); column++) {
                values.add(Values.readObject(batch.getColumn(column), row, schema.getType(column)));
            }
            rows.add(new Row(batch.times()[row], values));
        }
        return rows;
    }

    /** Returns this row with only its first column. */
    public Row getGroup() {
        return new Row(time, values.subList(0, 1));
    }

    public long getLong(int column) {
        return (Long) Objects.requireNonNull(values.get(column));
    }

    /** Formats an event time as seconds from the origin of the simulated world. */
    public static String formatTime(long eventTime) {
        return eventTime == Timestamps.BEGINNING || eventTime == Timestamps.END
                ? Timestamps.format(eventTime)
                : BigDecimal.valueOf(eventTime - SimulatedWorld.WALL_CLOCK_ORIGIN, 9)
                        .stripTrailingZeros()
                        .toPlainString();
    }

    @Override
    public String toString() {
        return values + "@" + formatTime(time);
    }
}
