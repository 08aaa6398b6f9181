package org.australis.simulation.lifecycle;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.australis.client.admin.AdminClient;
import org.australis.client.source.SourceSender;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * The operator and the source of one stream, which do not coordinate. The source sends one segment per second, also while the stream
 * is paused, and sends the span of a refused segment again without rows.
 */
final class StreamDriver implements StreamHistory {
    /** The pairs of these rows exceed the quota of a fragment on a small heap. */
    private static final int BURST_ROW_COUNT = 28;

    private static final long MAX_BACKFILL_SECONDS = 60;
    private static final long RESEND_DELAY_NANOS = 2 * Timestamps.SECOND;

    private final RunContext context;
    private final Endpoint endpoint;
    private final TableDriver table;
    private final int id;
    private final List<Long> acknowledgedSeconds = new ArrayList<>();
    private final List<Long> uncertainSeconds = new ArrayList<>();
    private final SpanSet acknowledgedSpans = new SpanSet();
    private BooleanSupplier isSourceUp = () -> true;
    private @Nullable SourceSender sender;
    private long boundary = Timestamps.BEGINNING;
    private long nextSecond;
    private long silenceEnd;
    private long clockLeadNanos;
    private long nextDelayNanos;
    private int nextRowCount = 1;
    private int outstandingCount;
    private long requestTime = Timestamps.END;
    private long confirmationTime = Timestamps.END;
    private long closeRequestTime = Timestamps.END;
    private boolean mayHaveAbandonedSpan;
    private boolean isClosed;

    StreamDriver(RunContext context, Endpoint endpoint, TableDriver table, int id) {
        this.context = context;
        this.endpoint = endpoint;
        this.table = table;
        this.id = id;
    }

    @Override
    public String getTable() {
        return table.getName();
    }

    @Override
    public int getId() {
        return id;
    }

    @Override
    public List<Long> getAcknowledgedSeconds() {
        return acknowledgedSeconds;
    }

    @Override
    public List<Long> getUncertainSeconds() {
        return uncertainSeconds;
    }

    @Override
    public long getRequestTime() {
        return requestTime;
    }

    @Override
    public long getConfirmationTime() {
        return confirmationTime;
    }

    @Override
    public long getCloseRequestTime() {
        return closeRequestTime;
    }

    boolean isOpen() {
        return sender != null && closeRequestTime == Timestamps.END;
    }

    boolean isFinished() {
        return isClosed && outstandingCount == 0;
    }

    /** Creates the stream, with new options in each attempt. */
    void createStream() {
        requestTime = Math.min(requestTime, context.world().getTime());
        context.statements().runStatement(this::drawCreateStatement, _ -> startSource());
    }

    /** Pauses the stream and later resumes it. Each statement is repeated until it succeeds, so they can take effect in any order. */
    void pauseStream() {
        if (sender != null) {
            mayHaveAbandonedSpan = true;
            context.statements().runStatement(() -> drawAlterStatement("PAUSE"), _ -> {});
            context.world().schedule(context.drawDurationNanos(), this::resumeStream);
        }
    }

    void resumeStream() {
        if (sender != null && mayHaveAbandonedSpan && !isClosed) {
            context.statements().runStatement(() -> drawAlterStatement("RESUME"), _ -> {});
        }
    }

    /** Closes the stream by a statement or by a last segment. */
    void closeStream() {
        if (sender != null
                && boundary != Timestamps.END
                && !mayHaveAbandonedSpan
                && context.random().nextBoolean()) {
            closeRequestTime = context.world().getTime();
            context.logEvent("last segment of " + this);
            sendSegment(new Span(boundary, Timestamps.END), nextSecond, 0);
            boundary = Timestamps.END;
        } else {
            closeByStatement();
        }
    }

    void closeByStatement() {
        if (sender != null && !isClosed) {
            closeRequestTime = Math.min(closeRequestTime, context.world().getTime());
            mayHaveAbandonedSpan = true;
            context.statements()
                    .runStatement(
                            () -> context.changesSchema() && context.random().nextBoolean()
                                    ? "DROP STREAM '" + id + "' FROM " + getTable()
                                    : drawAlterStatement("CLOSE"),
                            _ -> isClosed = true);
        }
    }

    void suspendSource(long durationNanos) {
        context.logEvent("silence of " + this + " for " + durationNanos / Timestamps.MILLISECOND + " ms");
        silenceEnd = context.world().getTime() + durationNanos;
    }

    void suspendSourceUntil(BooleanSupplier condition) {
        context.logEvent("silence of " + this + " until a condition holds");
        isSourceUp = condition;
    }

    /** Leaves a hole, and abandons it before or after its segment arrives. */
    void abandonNextSegment() {
        if (sender != null) {
            mayHaveAbandonedSpan = true;
            delayNextSegment(context.drawDurationNanos());
            context.world()
                    .schedule(
                            context.drawDurationNanos(),
                            () -> context.statements()
                                    .runStatement(() -> drawAlterStatement("ABANDON HOLES"), _ -> {}));
        }
    }

    /** Returns the end of the acknowledged prefix, or {@code Timestamps.END} before CREATE STREAM is sent. */
    long findAcknowledgedFrontier() {
        return requestTime == Timestamps.END
                ? Timestamps.END
                : acknowledgedSpans.findContiguousEnd(Timestamps.BEGINNING);
    }

    /** Replaces the sender. The new one sends the segments that had no outcome. */
    void restartSource() {
        if (sender != null) {
            context.logEvent("restart of the source of " + this);
            sender.close();
            sender = new SourceSender(endpoint, getTable());
        }
    }

    /** Leaves a hole until the segment is sent. */
    void delayNextSegment(long delayNanos) {
        context.logEvent("hole in " + this + " for " + delayNanos / Timestamps.MILLISECOND + " ms");
        nextDelayNanos = delayNanos;
    }

    void setClockLead(long leadNanos) {
        context.logEvent("clock of " + this + " leads by " + leadNanos / Timestamps.MILLISECOND + " ms");
        clockLeadNanos = leadNanos;
    }

    void sendBurst() {
        context.logEvent("burst in " + this);
        nextRowCount = BURST_ROW_COUNT;
    }

    @Override
    public String toString() {
        return getTable() + id;
    }

    private String drawCreateStatement() {
        boolean isPaused = context.random().nextInt(8) == 0;
        mayHaveAbandonedSpan |= isPaused;
        String recentTime = Timestamps.format(context.getEventTime() - context.drawDurationNanos());
        return "CREATE STREAM '" + id + "' INTO " + getTable() + " WITH (region = '" + context.drawRegion()
                + "', site = '" + this + "', paused = '" + isPaused + "', start = '"
                + context.drawElement(List.of("earliest", "earliest", "latest", "latest", recentTime)) + "')";
    }

    private String drawAlterStatement(String action) {
        return context.random().nextInt(3) == 0
                ? "ALTER SITE '" + this + "' " + action
                : "ALTER STREAM '" + id + "' INTO " + getTable() + " " + action;
    }

    private void startSource() {
        Runnable retry = () -> context.world().schedule(Timestamps.SECOND, this::createStream);
        Futures.addCallbacks(
                new AdminClient(endpoint).describeTable(getTable()),
                description -> description.streams().stream()
                        .filter(stream -> stream.name().equals(String.valueOf(id)))
                        .findFirst()
                        .ifPresentOrElse(stream -> startSource(stream.start()), retry),
                _ -> retry.run());
    }

    private void startSource(long start) {
        if (sender == null) {
            confirmationTime = context.world().getTime();
            sender = new SourceSender(endpoint, getTable());
            nextSecond = Math.max(
                    Math.ceilDiv(Math.max(0, start), Timestamps.SECOND),
                    context.getEventTime() / Timestamps.SECOND - MAX_BACKFILL_SECONDS);
            context.world().schedule(context.drawDurationNanos(), this::resumeStream);
            sendElapsedSeconds();
        }
    }

    private void sendElapsedSeconds() {
        if (isClosed || boundary == Timestamps.END) {
            return;
        }

        while (context.world().getTime() >= silenceEnd
                && isSourceUp.getAsBoolean()
                && nextSecond < (context.getEventTime() + clockLeadNanos) / Timestamps.SECOND) {
            long second = nextSecond++;
            scheduleSegment(nextDelayNanos, new Span(boundary, nextSecond * Timestamps.SECOND), second, nextRowCount);
            nextDelayNanos = 0;
            boundary = nextSecond * Timestamps.SECOND;
            nextRowCount = 1;
        }
        context.world().schedule(Timestamps.SECOND / 4, this::sendElapsedSeconds);
    }

    private void sendSegment(Span span, long second, int rowCount) {
        outstandingCount++;
        Futures.addCallbacks(
                Objects.requireNonNull(sender)
                        .send(
                                List.of(String.valueOf(id)),
                                span.from(),
                                span.to(),
                                table.createRows(id, second, rowCount)),
                _ -> {
                    outstandingCount--;
                    acknowledgedSpans.add(span.from(), span.to());
                    acknowledgedSeconds.addAll(Collections.nCopies(rowCount, second));
                },
                error -> {
                    outstandingCount--;
                    handleError(error, span, second, rowCount);
                });
    }

    private void handleError(AustralisException error, Span span, long second, int rowCount) {
        if (error.code() == AustralisException.Code.UNAVAILABLE) {
            scheduleSegment(RESEND_DELAY_NANOS, span, second, rowCount);
        } else if (error.code() == AustralisException.Code.TRIMMED) {
            (mayHaveAbandonedSpan ? uncertainSeconds : acknowledgedSeconds)
                    .addAll(Collections.nCopies(rowCount, second));
        } else if (error.code() != AustralisException.Code.CONFLICT || !mayHaveAbandonedSpan) {
            context.world().fail(error);
        } else if (!isClosed) {
            scheduleSegment(RESEND_DELAY_NANOS, span, second, 0);
        }
    }

    private void scheduleSegment(long delayNanos, Span span, long second, int rowCount) {
        outstandingCount++;
        context.world().schedule(delayNanos, () -> {
            outstandingCount--;
            sendSegment(span, second, rowCount);
        });
    }
}
