package org.australis.simulation.membership;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.australis.client.RowBuffer;
import org.australis.client.admin.AdminClient;
import org.australis.client.source.SourceSender;
import org.australis.core.io.Futures;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.simulation.invariant.Violation;
import org.australis.simulation.invariant.ViolationError;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/** The operator and the source of one stream. Its event time is the world's time, with one row per second. */
final class StreamClient implements StreamRows {
    /** How far before the present the first row can be. */
    private static final long MAX_BACKFILL_SECONDS = 60;

    /** The output of a query can be one window ahead of its input. */
    private static final long MAX_START_LEAD_NANOS = QueryShape.WINDOW_SECONDS * Timestamps.SECOND;

    private final SimulatedWorld world;
    private final StatementRunner statements;
    private final Endpoint endpoint;
    private final String table;
    private final int id;
    private final List<Long> acknowledgedSeconds = new ArrayList<>();
    private @Nullable SourceSender sender;
    private @Nullable RowBuffer rows;
    private long boundary = Timestamps.BEGINNING;
    private long nextSecond;
    private long silenceEnd;
    private int outstandingCount;
    private long confirmationTime = Timestamps.END;
    private long closeRequestTime = Timestamps.END;
    private boolean isStopped;
    private @Nullable String pendingAction;

    StreamClient(SimulatedWorld world, StatementRunner statements, Endpoint endpoint, String table, int id) {
        this.world = world;
        this.statements = statements;
        this.endpoint = endpoint;
        this.table = table;
        this.id = id;
    }

    @Override
    public String getTable() {
        return table;
    }

    @Override
    public int getId() {
        return id;
    }

    @Override
    public List<Long> getAcknowledgedSeconds() {
        return acknowledgedSeconds;
    }

    /** Returns when a reply first showed that the stream exists, or {@code Timestamps.END}. */
    long getConfirmationTime() {
        return confirmationTime;
    }

    /** Returns when CLOSE was first sent, or {@code Timestamps.END}. */
    long getCloseRequestTime() {
        return closeRequestTime;
    }

    boolean isActive() {
        return sender != null && !isStopped;
    }

    /** Returns whether the stream exists and no statement waits for its acknowledgements. */
    boolean isReady() {
        return sender != null && pendingAction == null;
    }

    /** Creates the stream, with new {@code options} in each attempt. */
    void createStream(Supplier<String> options) {
        statements.runStatement(
                () -> "CREATE STREAM '" + id + "' INTO " + table + " WITH (" + options.get() + ")", _ -> {
                    confirmationTime = Math.min(confirmationTime, world.getTime());
                    startSource();
                });
    }

    /** Stops the source, and runs {@code action}, PAUSE or CLOSE, once its rows are acknowledged. */
    void stopStream(String action) {
        isStopped = true;
        pendingAction = action;
    }

    void suspendSource(long durationNanos) {
        silenceEnd = world.getTime() + durationNanos;
    }

    /** Sends the seconds that have passed, or the pending statement. */
    void poll() {
        if (sender == null || rows == null) {
            return;
        }

        while (!isStopped && world.getTime() >= silenceEnd && nextSecond < world.getTime() / Timestamps.SECOND) {
            long second = nextSecond++;
            rows.appendRow(Instant.ofEpochSecond(second), id);
            outstandingCount++;
            Futures.addCallbacks(
                    sender.send(List.of(String.valueOf(id)), boundary, nextSecond * Timestamps.SECOND, rows.takeRows()),
                    _ -> {
                        outstandingCount--;
                        acknowledgedSeconds.add(second);
                    },
                    world::fail);
            boundary = nextSecond * Timestamps.SECOND;
        }
        if (pendingAction != null && outstandingCount == 0) {
            String sql = "ALTER STREAM '" + id + "' INTO " + table + " " + pendingAction;
            if (pendingAction.equals("CLOSE")) {
                closeRequestTime = Math.min(closeRequestTime, world.getTime());
            }
            pendingAction = null;
            statements.runStatement(() -> sql, _ -> {});
        }
    }

    private void startSource() {
        Runnable retry = () -> world.schedule(Timestamps.SECOND, this::startSource);
        Futures.addCallbacks(
                new AdminClient(endpoint).describeTable(table),
                description -> description.streams().stream()
                        .filter(stream -> stream.name().equals(String.valueOf(id)))
                        .findFirst()
                        .ifPresentOrElse(stream -> startSource(description.definition(), stream.start()), retry),
                _ -> retry.run());
    }

    private void startSource(TableDefinition definition, long start) {
        if (start > world.getTime() + MAX_START_LEAD_NANOS) {
            world.fail(new ViolationError(
                    Violation.Severity.SAFETY,
                    "stream " + id + " of " + table + " refuses rows before " + Timestamps.format(start)));
        }
        if (sender == null) {
            sender = new SourceSender(endpoint, table);
            rows = new RowBuffer(definition);
            nextSecond = Math.max(
                    Math.ceilDiv(Math.max(0, start), Timestamps.SECOND),
                    world.getTime() / Timestamps.SECOND - MAX_BACKFILL_SECONDS);
        }
    }
}
