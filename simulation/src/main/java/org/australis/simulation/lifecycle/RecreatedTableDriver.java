package org.australis.simulation.lifecycle;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.client.source.SourceSender;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.QueryListener;
import org.australis.client.subscriber.QuerySubscription;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.simulation.invariant.Violation;
import org.australis.simulation.invariant.ViolationError;
import org.australis.transport.Endpoint;

/** Creates a table, sends one row, reads it with a query, and drops all of that, again and again. Each query must get only its own row. */
final class RecreatedTableDriver {
    private static final String TABLE = "recreated";

    private final RunContext context;
    private final Endpoint endpoint;
    private int cycleCount;
    private boolean isRunning;

    RecreatedTableDriver(RunContext context) {
        this.context = context;
        endpoint = context.cluster().createClient("recreated-client", context.drawRegion());
    }

    boolean isIdle() {
        return !isRunning;
    }

    void runCycle() {
        if (isRunning) {
            return;
        }
        isRunning = true;
        String query = TABLE + "_" + ++cycleCount;
        runUntilSuccess(
                "CREATE TABLE IF NOT EXISTS " + TABLE + " (ts TIMESTAMP(6) NOT NULL, cycle_number INT NOT NULL);"
                        + " CREATE STREAM IF NOT EXISTS 's' INTO " + TABLE + " WITH (start = 'earliest', region = '"
                        + endpoint.region() + "');"
                        + " CREATE QUERY IF NOT EXISTS " + query
                        + " WITH (start = 'earliest') AS SELECT cycle_number FROM " + TABLE,
                () -> sendRow(() -> readRow(query)));
    }

    private void sendRow(Runnable callback) {
        SourceSender sender = new SourceSender(endpoint, TABLE);
        long[] times = {cycleCount * Timestamps.SECOND};
        Batch row = new Batch(1, times, new Column[] {
            new Column.Longs(times, null), new Column.Ints(new int[] {cycleCount}, null)
        });
        Futures.addCallbacks(
                sender.send(List.of("s"), Timestamps.BEGINNING, Timestamps.END, row)
                        .whenComplete((_, _) -> sender.close()),
                _ -> callback.run(),
                error -> {
                    // A node that is cut off may not know the table, or only an earlier one.
                    context.logEvent("  row " + cycleCount + " of " + TABLE + ": " + error.getMessage());
                    context.world().schedule(Timestamps.SECOND, () -> sendRow(callback));
                });
    }

    private void readRow(String query) {
        List<Integer> values = new ArrayList<>();
        new QuerySubscription(endpoint, query, Timestamps.BEGINNING, new QueryListener() {
            @Override
            public void onEvent(QueryEvent event) {
                if (event instanceof QueryEvent.Stable stable) {
                    IntStream.range(0, stable.rows().rowCount())
                            .forEach(row -> values.add(stable.rows().getInts(0)[row]));
                    if (stable.to() == Timestamps.END) {
                        finishCycle(query, values);
                    }
                }
            }

            @Override
            public void onFailure(AustralisException failure) {
                context.logEvent("  subscriber of " + query + ": " + failure.getMessage());
                context.world().schedule(4 * Timestamps.SECOND, () -> readRow(query));
            }
        });
    }

    private void finishCycle(String query, List<Integer> values) {
        if (!values.equals(List.of(cycleCount))) {
            context.world()
                    .fail(new ViolationError(Violation.Severity.SAFETY, "query " + query + " has the rows " + values));
        }
        runUntilSuccess("DROP TABLE IF EXISTS " + TABLE + " CASCADE PURGE", () -> isRunning = false);
    }

    private void runUntilSuccess(String sql, Runnable callback) {
        context.statements().runStatement(() -> sql, message -> {
            if (message.isEmpty()) {
                runUntilSuccess(sql, callback);
            } else {
                callback.run();
            }
        });
    }
}
