package org.australis.connectors.ingest;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.australis.connectors.input.InputReader;
import org.australis.connectors.input.ReadActivity;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.ReplacedFileException;
import org.australis.connectors.input.RowChunk;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** The feed of files, standard input or a listener. */
final class ReaderFeed implements RowFeed {
    /** A reader that stays idle this long has read what had arrived before. It exceeds the poll interval of a followed file. */
    private static final long MIN_IDLE_NANOS = 45 * Timestamps.MILLISECOND;

    private final InputReader reader;
    private final BoundaryOptions options;
    private final ChunkFilter chunkFilter;

    /** Gets the rows of live input and the boundary after them, before either is returned. */
    private final ObjLongConsumer<Batch> inputVerifier;

    /** Tells whether rows may wait outside the reader, as in the successor of a rotated file. */
    private final BooleanSupplier mayHaveUnreadInput;

    /** Null for files, which are read whole and so have no late rows. */
    private final @Nullable DisorderFilter filter;

    /** Without a spool, a rotation ends the input, so that the rows that wait for a boundary are sent before it fails. */
    private final boolean endsAtRotation;

    private @Nullable ReplacedFileException rotation;
    private long latestMarker = Timestamps.BEGINNING;
    private long idlePeriod = ReadActivity.BUSY;
    private long idleCheckNanos = System.nanoTime();
    private long clockBoundary = Timestamps.BEGINNING;

    /** The clock applies from then on, so that a sender has time to connect. */
    private final long clockStartNanos;

    ReaderFeed(
            InputReader reader,
            @Nullable DisorderFilter filter,
            BoundaryOptions options,
            ChunkFilter chunkFilter,
            ObjLongConsumer<Batch> inputVerifier,
            BooleanSupplier mayHaveUnreadInput,
            boolean endsAtRotation) {
        this.mayHaveUnreadInput = mayHaveUnreadInput;
        this.inputVerifier = inputVerifier;
        this.endsAtRotation = endsAtRotation;
        this.chunkFilter = chunkFilter;
        this.reader = reader;
        this.filter = filter;
        this.options = options;
        clockStartNanos = System.nanoTime()
                + Objects.requireNonNullElse(options.maxLag(), Duration.ZERO).toNanos();
    }

    @Override
    public Batch pollRows(long timeoutNanos, Consumer<Rejection> rejections) throws InterruptedException {
        RowChunk chunk = pollChunk(timeoutNanos);
        if (filter == null) {
            chunk = chunkFilter.filterChunk(chunk);
            latestMarker = Math.max(latestMarker, chunk.getMarker().orElse(Timestamps.BEGINNING));
            chunk.getRejections().forEach(rejections);
            return chunk.getRows();
        }
        Batch rows = filter.filterRows(chunk, rejections);
        followClock(filter);
        inputVerifier.accept(rows, filter.getBoundary());
        return rows;
    }

    @Override
    public List<Batch> drainRows(Consumer<Rejection> rejections) throws InterruptedException {
        return reader.drainChunks().stream()
                .map(chunk -> Objects.requireNonNull(filter).filterRows(chunk, rejections))
                .toList();
    }

    @Override
    public void consumeInput() {
        reader.consumeInput();
    }

    @Override
    public long getBoundary() {
        if (filter != null) {
            return filter.getBoundary();
        }
        return reader.hasEnded() ? latestMarker : Timestamps.BEGINNING;
    }

    @Override
    public boolean hasEnded() {
        return reader.hasEnded() || rotation != null;
    }

    @Override
    public void finishInput() {
        if (rotation != null) {
            throw rotation;
        }
    }

    @Override
    public void close() {
        reader.close();
    }

    private RowChunk pollChunk(long timeoutNanos) throws InterruptedException {
        try {
            return Objects.requireNonNullElse(reader.pollChunk(timeoutNanos), RowChunk.EMPTY);
        } catch (ReplacedFileException exception) {
            if (!endsAtRotation) {
                throw exception;
            }
            rotation = exception;
            return RowChunk.EMPTY;
        }
    }

    /** The clock never passes a backlog: a reading counts only if no input arrives until the next one. */
    private void followClock(DisorderFilter target) {
        long nowNanos = System.nanoTime();
        if (nowNanos - idleCheckNanos >= MIN_IDLE_NANOS && nowNanos - clockStartNanos >= 0) {
            long period = reader.getIdlePeriod();
            if (period != ReadActivity.BUSY
                    && period == idlePeriod
                    && options.maxLag() != null
                    && !mayHaveUnreadInput.getAsBoolean()) {
                target.advanceBoundary(clockBoundary, DisorderFilter.CLOCK_ORIGIN);
            }
            idlePeriod = period;
            clockBoundary = options.computeClockBoundary();
            idleCheckNanos = System.nanoTime();
        }
    }
}
