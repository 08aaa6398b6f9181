package org.australis.lab.skywatch.check;

import java.util.List;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.lab.skywatch.reference.QueryResult;
import org.australis.lab.skywatch.workload.QueryFamily;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.protocol.feed.FeedState;

/** Builds the history of a subscription to a query shaped like {@code sky_hotspot}. All times are in seconds. */
final class SyntheticHistory {
    static final SkyWatchQuery QUERY = new SkyWatchQuery(
            "sky_hotspot_00", QueryFamily.SKY_HOTSPOT, "WITH (max_delay = '3s')", toNanos(3), false, List.of(0, 1, 2));
    static final Schema SCHEMA = Schema.of(
            new Field("sky_cell", DataType.INT),
            new Field("mean_dm", DataType.DOUBLE),
            new Field("peak_snr", DataType.DOUBLE),
            new Field("due_ts", DataType.TIMESTAMP));

    record Row(int cell, double meanDm, double peakSnr, double dueTime) {
        Row(int cell, double dueTime) {
            this(cell, 100, 10, dueTime);
        }
    }

    private long now;
    final SubscriptionHistory history = new SubscriptionHistory(QUERY, 0, () -> now, (_, _) -> {});

    /** Positive infinity becomes {@code Timestamps.END}. */
    static long toNanos(double seconds) {
        return (long) (seconds * 1e9);
    }

    static Batch createBatch(Row... rows) {
        BatchBuilder builder = new BatchBuilder(SCHEMA, rows.length);
        for (Row row : rows) {
            builder.getColumn(0).appendInt(row.cell());
            builder.getColumn(1).appendDouble(row.meanDm());
            builder.getColumn(2).appendDouble(row.peakSnr());
            builder.getColumn(3).appendLong(toNanos(row.dueTime()));
            builder.endRow(toNanos(row.dueTime()) - 1);
        }
        return rows.length == 0 ? Batch.EMPTY : builder.build();
    }

    static QueryResult createResult(Row... rows) {
        return new QueryResult(SCHEMA, createBatch(rows));
    }

    SyntheticHistory addStable(double time, double from, double to, Row... rows) {
        return addEvent(time, new QueryEvent.Stable(toNanos(from), toNanos(to), createBatch(rows)));
    }

    SyntheticHistory addTentative(double time, double from, double to, Row... rows) {
        return addEvent(time, new QueryEvent.Tentative(toNanos(from), toNanos(to), createBatch(rows), List.of()));
    }

    SyntheticHistory addUndo(double time, double from, double to) {
        return addEvent(time, new QueryEvent.Undo(toNanos(from), toNanos(to)));
    }

    SyntheticHistory addStatus(double time, FeedState state) {
        return addEvent(time, new QueryEvent.Status(state, List.of()));
    }

    private SyntheticHistory addEvent(double time, QueryEvent event) {
        now = toNanos(time);
        history.onEvent(event);
        return this;
    }
}
