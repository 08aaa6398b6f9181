package org.australis.connectors.ingest;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.InputReader;
import org.australis.connectors.input.ReadActivity;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;
import org.australis.core.batch.Batch;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** The feed of files or of a {@link LiveInput}. */
final class ReaderFeed implements RowFeed {
    /** A local sender that the agent has blocked continues within this time. {@link SenderDelay} covers distant ones. */
    private static final long MIN_IDLE_NANOS = 45 * Timestamps.MILLISECOND;

    /**
     * What held at {@code nanos}. Its times apply once everything that had arrived by then has been read.
     *
     * @param clockBoundary that of {@code --max-lag}, or BEGINNING
     * @param wasDrained whether the parser had consumed every byte that had arrived by the last loss
     */
    private record Proposal(
            long nanos,
            long clockTime,
            long clockBoundary,
            long latestRowTime,
            long idlePeriod,
            boolean wasDrained,
            long chunkCount) {}

    private final InputReader reader;
    private final BoundaryOptions options;
    private final ChunkFilter chunkFilter;
    private final boolean joinsProducer;
    private final @Nullable LiveInput liveInput;

    /** Null for files, which are read whole and so have no late rows. */
    private final @Nullable DisorderFilter filter;

    /** The open connections that have had an accepted row or a new marker. */
    private final Set<Long> usedConnections = new HashSet<>();

    private ReadState state;
    private long earliestMarker = Timestamps.END;
    private long latestMarker = Timestamps.BEGINNING;
    private @Nullable Proposal proposal;
    private boolean hasLossSinceProposal;
    private boolean hasCaughtUp;
    private boolean hasReturnedRows;

    /** No unread line had arrived by then. */
    private long idleTime;

    /** The clock applies from then on, so that a sender has time to connect. */
    private final long clockStartNanos;

    private ReaderFeed(
            InputReader reader,
            @Nullable DisorderFilter filter,
            IngestOptions.Mode mode,
            BoundaryOptions options,
            ChunkFilter chunkFilter,
            @Nullable LiveInput liveInput,
            @Nullable InputCursor start) {
        this.liveInput = liveInput;
        joinsProducer = mode.joinsProducer();
        this.chunkFilter = chunkFilter;
        this.reader = reader;
        this.filter = filter;
        this.options = options;
        state = start == null ? ReadState.START : start.state();
        idleTime = start == null ? Timestamps.END : start.findStartTime();
        if (filter != null) {
            filter.restoreState(state.times(), state.positions().keySet());
            endOrderedLoss(filter);
        }
        clockStartNanos = System.nanoTime() + Objects.requireNonNullElse(options.maxLagNanos(), 0L);
    }

    /** {@code start} is where {@code inputs} begin if they are those of {@code liveInput}, and otherwise null. */
    static RowFeed.Factory createFactory(
            IngestOptions options, List<Input> inputs, @Nullable LiveInput liveInput, @Nullable InputCursor start) {
        BoundaryOptions boundaries = options.boundaries();
        return (table, layout, streams, chunkFilter, _) -> {
            DisorderFilter filter = options.mode() == IngestOptions.Mode.FILES
                    ? null
                    : boundaries.createFilter(table, layout, chunkFilter);
            InputReader reader = new InputReader(table, layout, inputs, _ -> streams);
            return new ReaderFeed(reader, filter, options.mode(), boundaries, chunkFilter, liveInput, start);
        };
    }

    @Override
    public Batch pollRows(long timeoutNanos, Consumer<Rejection> rejections) throws InterruptedException {
        RowChunk chunk = Objects.requireNonNullElse(reader.pollChunk(timeoutNanos), RowChunk.EMPTY);
        if (filter == null) {
            chunk = chunkFilter.filterChunk(chunk);
            earliestMarker = Math.min(earliestMarker, chunk.getMarker().orElse(Timestamps.END));
            latestMarker = Math.max(latestMarker, chunk.getMarker().orElse(Timestamps.BEGINNING));
            chunk.getRejections().forEach(rejections);
            return chunk.getRows();
        }
        if (liveInput != null) {
            liveInput.takeLosses().forEach(rejections);
        }
        hasLossSinceProposal |= chunk.isLoss();
        long markerTime = chunk.getMarker().orElse(Timestamps.END);
        markerTime = markerTime > filter.getBoundary() ? markerTime : Timestamps.END;
        Batch rows = filter.filterRows(chunk, _ -> idleTime, rejections);
        long earliestTime = Arrays.stream(rows.times(), 0, rows.rowCount()).reduce(markerTime, Math::min);
        if (liveInput != null
                && earliestTime < Math.max(options.computeClockBoundary(), filter.computeIdleBoundary())) {
            liveInput.recordBacklog();
        }
        if (earliestTime != Timestamps.END) {
            usedConnections.add(chunk.getConnection());
        }
        if (liveInput != null && chunk.endsConnection() && !usedConnections.remove(chunk.getConnection())) {
            liveInput.recordEmptyConnection();
        }
        endOrderedLoss(filter);
        confirmProposal(filter, Math.max(state.connectionCount(), chunk.getConnection()));
        state = state.addChunk(chunk, filter.getState());
        hasReturnedRows |= !rows.isEmpty();
        return rows;
    }

    /** Returns the state after the rows that {@link #pollRows} has returned. */
    ReadState getState() {
        return state;
    }

    /** Declares that no run reads the bytes before {@code cursor} again. */
    void releaseBytes(InputCursor cursor) {
        if (liveInput != null) {
            liveInput.releaseBytes(cursor.state());
        }
    }

    @Override
    public long getBoundary() {
        if (filter != null) {
            return filter.getBoundary();
        }
        return reader.hasEnded() ? latestMarker : Timestamps.BEGINNING;
    }

    @Override
    public long getCompleteFrom() {
        return state.times().precedingRowsEnd();
    }

    @Override
    public long getStartBoundary() {
        return filter == null ? earliestMarker : filter.getStartBoundary();
    }

    @Override
    public List<Span> listLostSpans() {
        return state.times().lostSpans();
    }

    @Override
    public boolean mayHaveUnseenStreams() {
        // The capture of a producer that has ended is read whole. Other input may never be drained.
        boolean awaitsEnd = filter == null || (liveInput != null && liveInput.hasProducerEnded());
        return !reader.hasEnded() && !hasCaughtUp && (awaitsEnd || !hasReturnedRows);
    }

    @Override
    public boolean hasEnded() {
        return reader.hasEnded();
    }

    @Override
    public long findFaultyRowsStart() {
        return filter == null
                ? Timestamps.END
                : Math.max(
                        filter.getBoundary(),
                        Math.max(filter.progress.getLatestPlausibleTime() + 1, chunkFilter.readClock()));
    }

    @Override
    public boolean keepsIncompleteBlock() {
        return liveInput != null && !liveInput.hasProducerEnded();
    }

    @Override
    public void close() {
        reader.close();
    }

    /** A file or an anonymous pipe has no queue of rows that precede its loss. */
    private void endOrderedLoss(DisorderFilter target) {
        if (!joinsProducer) {
            target.endLoss();
        }
    }

    /**
     * The only place where the absence of input advances a boundary. It needs a poll of the source after the proposal, so no
     * delay of the agent counts as idleness. {@code connectionCount} connections have begun.
     */
    private void confirmProposal(DisorderFilter target, long connectionCount) {
        if (reader.hasEnded()) {
            target.acceptSuspects(chunkFilter.readClock());
            target.progress.endInput();
        }
        Proposal last = proposal;
        if (liveInput == null
                || (last != null
                        && (System.nanoTime() - last.nanos() < MIN_IDLE_NANOS
                                || !liveInput.hasPolledSince(last.nanos())
                                || reader.getTakenCount() < last.chunkCount()))) {
            return;
        }
        boolean isDrained = !liveInput.mayHaveUnreadBytes();
        long idlePeriod = reader.getIdlePeriod();
        if (last != null) {
            target.progress.creditParsedConnections(
                    connection -> liveInput.findDrainedOffset(connection, last.nanos()),
                    connection -> state.getPosition(connection).offset());
            target.progress.endInterval(
                    last.latestRowTime(),
                    connection -> liveInput.isIdleSince(connection, last.nanos()),
                    isDrained && idlePeriod != ReadActivity.BUSY,
                    liveInput.hasConnectionAfter(connectionCount));
            if (isDrained && idlePeriod != ReadActivity.BUSY && idlePeriod == last.idlePeriod()) {
                idleTime = last.clockTime();
                target.acceptSuspects(idleTime);
                if (last.clockBoundary() != Timestamps.BEGINNING) {
                    target.advanceClockBoundary(last.clockBoundary());
                }
            }
            hasCaughtUp |= last.wasDrained();
            if (last.wasDrained() && !hasLossSinceProposal) {
                target.endLoss();
            }
        }
        long clockBoundary =
                System.nanoTime() - clockStartNanos >= 0 ? options.computeClockBoundary() : Timestamps.BEGINNING;
        long clockTime = chunkFilter.readClock();
        proposal = new Proposal(
                System.nanoTime(),
                clockTime,
                clockBoundary,
                target.progress.getLatestTime(),
                idlePeriod,
                isDrained && last != null && !hasLossSinceProposal,
                reader.getSubmittedCount());
        hasLossSinceProposal = false;
    }
}
