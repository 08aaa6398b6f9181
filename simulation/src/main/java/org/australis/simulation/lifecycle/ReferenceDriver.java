package org.australis.simulation.lifecycle;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** The operator of a reference table, whose only row has the number of the load. It also checks which load each row of a record has joined. */
final class ReferenceDriver {
    static final String TABLE = "generations";

    /**
     * The attempts to load one generation. Times of requests and replies are the world's.
     *
     * @param boundary that of the reply, or null if an earlier attempt may have taken effect, or the reply has none
     */
    private record Load(
            long requestTime,
            long replyTime,
            boolean isConfirmed,
            boolean mayHaveEffect,
            @Nullable Long boundary) {}

    private final RunContext context;

    /** Generation n has the index n - 1. */
    private final List<Load> loads = new ArrayList<>();

    private boolean isLoading;

    ReferenceDriver(RunContext context) {
        this.context = context;
        context.cluster().executeSql("CREATE REFERENCE TABLE " + TABLE + " (generation INT NOT NULL)");
        context.cluster().await(context.cluster().getAdmin().loadReferenceTable(TABLE, createRows(0)));
    }

    boolean isIdle() {
        return !isLoading;
    }

    void replaceRows() {
        if (!isLoading) {
            isLoading = true;
            sendRows(loads.size() + 1, context.world().getTime(), false);
        }
    }

    /** Throws a safety violation if a row has joined a generation before its boundary, or an earlier one after it. */
    void checkRecord(
            DeliveredRecord record,
            Map<Integer, QueryVersion> versionsByNumber,
            List<StreamDriver> streams,
            long dropRequestTime) {
        record.getGenerationsByTime().forEach((time, generation) -> {
            int number = Objects.requireNonNull(record.getRowsByTime().get(time))
                    .getFirst()
                    .versionNumber();
            QueryVersion version = Objects.requireNonNull(versionsByNumber.get(number));
            // A version that has ended before a load is not among those that its boundary applies to.
            long stopRequestTime = versionsByNumber.values().stream()
                    .filter(other -> !other.equals(version) && other.replyTime() > version.requestTime())
                    .mapToLong(QueryVersion::requestTime)
                    .reduce(dropRequestTime, Math::min);
            List<StreamDriver> readStreams =
                    streams.stream().filter(version.shape()::matches).toList();
            if (generation >= 0
                    && (generation > loads.size()
                            || (generation > 0 && !isAllowed(loads.get(generation - 1), version, readStreams, time))
                            || loads.stream()
                                    .skip(generation)
                                    .anyMatch(later -> later.replyTime() < stopRequestTime
                                            && isRequired(later, version, readStreams, time)))) {
                throw record.createViolation("has joined generation " + generation + " at " + Timestamps.format(time)
                        + ", despite " + loads);
            }
        });
    }

    /** A version that is created later, or that had no stream yet, joins a load at all times. */
    private static boolean isAllowed(Load load, QueryVersion version, List<StreamDriver> streams, long time) {
        return load.mayHaveEffect()
                && (load.boundary() == null
                        || load.boundary() <= time
                        || version.replyTime() >= load.requestTime()
                        || streams.stream().anyMatch(stream -> stream.getConfirmationTime() >= load.requestTime()));
    }

    /** A version whose streams were all closed has ended without the load, and ignores later streams. */
    private static boolean isRequired(Load load, QueryVersion version, List<StreamDriver> streams, long time) {
        long firstCloseTime = streams.stream()
                .mapToLong(StreamDriver::getCloseRequestTime)
                .min()
                .orElse(Timestamps.END);
        long readStreamsTime = Math.min(load.requestTime(), Math.max(version.requestTime(), firstCloseTime));
        return load.isConfirmed()
                && (load.replyTime() < version.requestTime()
                        || (load.boundary() != null
                                && load.boundary() <= time
                                && streams.stream()
                                        .anyMatch(stream -> stream.getConfirmationTime() < readStreamsTime
                                                && stream.getCloseRequestTime() > load.replyTime())));
    }

    /** Repeats the request after UNAVAILABLE, as {@code australis ingest} does. */
    private void sendRows(int generation, long requestTime, boolean hasTimedOut) {
        context.logEvent("load generation " + generation);
        Futures.addCallbacks(
                context.statements().drawClient().replaceReferenceRows(TABLE, createRows(generation), null),
                response -> {
                    String message = response.results().getFirst().message();
                    context.logEvent("  generation " + generation + ": " + message);
                    finishLoad(new Load(
                            requestTime,
                            context.world().getTime(),
                            true,
                            true,
                            message.contains(" at ") ? RunContext.parseFinalTimestamp(message) : null));
                },
                error -> {
                    context.logEvent("  generation " + generation + ": " + error.getMessage());
                    switch (error.code()) {
                        case UNAVAILABLE ->
                            context.world().schedule(Timestamps.SECOND, () -> sendRows(generation, requestTime, true));
                        case CONFLICT ->
                            finishLoad(new Load(requestTime, context.world().getTime(), false, hasTimedOut, null));
                        default -> context.world().fail(error);
                    }
                });
    }

    private void finishLoad(Load load) {
        loads.add(load);
        isLoading = false;
    }

    private static Batch createRows(int generation) {
        return new Batch(1, new long[1], new Column[] {new Column.Ints(new int[] {generation}, null)});
    }
}
