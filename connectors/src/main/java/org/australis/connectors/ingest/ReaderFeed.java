package org.australis.connectors.ingest;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.InputReader;
import org.australis.connectors.input.ReadActivity;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** The feed of files or of a {@link LiveInput}. */
final class ReaderFeed implements RowFeed {
    /** A reader that stays idle this long has read what had arrived before. It exceeds the poll interval of a followed file. */
    private static final long MIN_IDLE_NANOS = 45 * Timestamps.MILLISECOND;

    private final InputReader reader;
    private final BoundaryOptions options;
    private final ChunkFilter chunkFilter;
    private final @Nullable LiveInput liveInput;

    /** Null for files, which are read whole and so have no late rows. */
    private final @Nullable DisorderFilter filter;

    private ReadState state;
    private long earliestMarker = Timestamps.END;
    private long latestMarker = Timestamps.BEGINNING;
    private long idlePeriod = ReadActivity.BUSY;
    private long idleCheckNanos = System.nanoTime();
    private long clockBoundary = Timestamps.BEGINNING;

    /** The clock applies from then on, so that a sender has time to connect. */
    private final long clockStartNanos;

    private ReaderFeed(
            InputReader reader,
            @Nullable DisorderFilter filter,
            BoundaryOptions options,
            ChunkFilter chunkFilter,
            @Nullable LiveInput liveInput,
            ReadState start) {
        this.liveInput = liveInput;
        this.chunkFilter = chunkFilter;
        this.reader = reader;
        this.filter = filter;
        this.options = options;
        state = start;
        if (filter != null) {
            filter.restoreState(start.times());
        }
        clockStartNanos = System.nanoTime() + Objects.requireNonNullElse(options.maxLagNanos(), 0L);
    }

    /** {@code inputs} begin at {@code start}. */
    static RowFeed.Factory createFactory(
            IngestOptions options, List<Input> inputs, @Nullable LiveInput liveInput, ReadState start) {
        BoundaryOptions boundaries = options.boundaries();
        return (table, layout, streams, chunkFilter) -> {
            DisorderFilter filter = options.mode() == IngestOptions.Mode.FILES
                    ? null
                    : boundaries.createFilter(table, layout, chunkFilter);
            InputReader reader = new InputReader(table, layout, inputs, _ -> streams);
            return new ReaderFeed(reader, filter, boundaries, chunkFilter, liveInput, start);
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
        Batch rows = filter.filterRows(chunk, rejections);
        followClock(filter);
        state = state.addChunk(chunk, filter.getState());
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
    public boolean hasEnded() {
        return reader.hasEnded();
    }

    @Override
    public boolean keepsIncompleteBlock() {
        return liveInput != null && !liveInput.hasProducerEnded();
    }

    @Override
    public void close() {
        reader.close();
    }

    /** The clock never passes a backlog: a reading counts only if no input arrives until the next one. */
    private void followClock(DisorderFilter target) {
        long nowNanos = System.nanoTime();
        if (options.maxLagNanos() != null
                && nowNanos - idleCheckNanos >= MIN_IDLE_NANOS
                && nowNanos - clockStartNanos >= 0) {
            boolean mayHaveUnreadBytes = liveInput != null && liveInput.mayHaveUnreadBytes();
            long period = reader.getIdlePeriod();
            if (period != ReadActivity.BUSY && period == idlePeriod && !mayHaveUnreadBytes) {
                target.advanceClockBoundary(clockBoundary);
            }
            idlePeriod = period;
            clockBoundary = options.computeClockBoundary();
            idleCheckNanos = System.nanoTime();
        }
    }
}
