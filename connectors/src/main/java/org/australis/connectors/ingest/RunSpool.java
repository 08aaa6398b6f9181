package org.australis.connectors.ingest;

import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.australis.client.Source;
import org.australis.client.SourceOptions;
import org.australis.connectors.input.InputLayout;
import org.australis.core.batch.Batch;
import org.australis.protocol.source.Hole;
import org.jspecify.annotations.Nullable;

/** The source of a run, and the spool directory in which it keeps its segments, its held rows and its {@link InputCursor}. */
final class RunSpool implements AutoCloseable {
    private static final long MAX_UNACKNOWLEDGED_BYTES = 64L << 20;

    final Source source;
    private final IngestContext context;
    private final IngestProgress progress;
    private final Continuity continuity;

    /** Null if nothing outlives the run. */
    private final @Nullable RunDirectory directory;

    private final RunDirectory.InputState inputState;
    private @Nullable InputCursor cursor;

    private int listedStreamCount;
    private final Map<String, Long> startBoundaries = new HashMap<>();

    private volatile @Nullable InputCursor durableCursor;

    RunSpool(
            IngestContext context,
            IngestOptions options,
            @Nullable RunDirectory directory,
            @Nullable InputCursor cursor,
            Continuity continuity,
            IngestProgress progress,
            Consumer<Hole> holeListener) {
        this.context = context;
        this.directory = directory;
        this.cursor = cursor;
        durableCursor = cursor;
        this.continuity = continuity;
        this.progress = progress;
        IngestTarget target = context.target();
        InputLayout layout = InputLayout.fromOptions(target.getTable(), options.layoutOptions());
        String key = cursor == null ? null : cursor.key();
        inputState = new RunDirectory.InputState(
                key, continuity.getInputId(), layout.marker() != null, RunDirectory.Validity.VALID);
        if (directory != null) {
            context.registry().createSpool(directory);
            directory.storeInputState(inputState);
            directory.addStreams(List.of());
        }
        boolean hasLongBacklog = directory != null || options.mode() == IngestOptions.Mode.TOPIC;
        long maxBytes = hasLongBacklog ? SourceOptions.DEFAULT_MAX_SPOOL_BYTES : MAX_UNACKNOWLEDGED_BYTES;
        Path path = directory == null ? null : directory.path();
        boolean storesRefusedRows = directory != null || options.continuity().skipsCommittedSpans();
        source = target.openSource(new SourceOptions(maxBytes, path)
                .withPauseHandler(progress.createPauseHandler(storesRefusedRows))
                .withHoleListener(holeListener));
    }

    /** Call it with all streams of the run before anything is spooled. */
    void listStreams(List<String> streams) {
        RunDirectory target = directory;
        if (target != null && listedStreamCount < streams.size()) {
            List<String> newStreams = streams.subList(listedStreamCount, streams.size());
            progress.retryWrite(() -> context.registry().registerStreams(target, newStreams));
            listedStreamCount = streams.size();
        }
    }

    /**
     * Call it before a row from {@code earliestTime} on is held. One before the boundary of its stream may be late, or differ from
     * the record, so a later run must not take it for one that a step has passed.
     */
    void listStartBoundaries(Collection<StreamCursor> cursors, long earliestTime) {
        RunDirectory target = directory;
        int storedCount = startBoundaries.size();
        cursors.stream()
                .filter(stream -> earliestTime < stream.resumePoint.boundary())
                .forEach(stream -> startBoundaries.put(stream.stream.name(), stream.resumePoint.boundary()));
        if (target != null && startBoundaries.size() > storedCount) {
            progress.retryWrite(() -> target.storeStartBoundaries(startBoundaries));
        }
    }

    /**
     * Stores {@code rows} together with the cursor after them, if either is new. Returns whether the cursor is. The progress report
     * counts the rows once they are durable.
     */
    boolean holdRows(Batch rows, RowFeed feed) {
        InputCursor last = cursor;
        if (last != null && feed instanceof ReaderFeed reader) {
            cursor = last.advanceCursor(continuity, reader.getState());
        }
        InputCursor next = cursor;
        int rowCount = rows.rowCount();
        if (directory == null) {
            durableCursor = next;
            progress.addReadRows(rowCount);
        } else if (!rows.isEmpty() || !Objects.equals(next, last)) {
            source.holdRows(rows, next == null ? "" : next.encodeCursor(), () -> {
                durableCursor = next;
                progress.addReadRows(rowCount);
            });
        }
        return !Objects.equals(next, last);
    }

    /** No segment or rejection may leave the run before the cursor that it depends on is durable, or a later run could contradict it. */
    void syncCursor() {
        if (!Objects.equals(cursor, durableCursor)) {
            source.sync();
        }
    }

    /** Returns null if the input has no cursor. */
    @Nullable
    InputCursor getDurableCursor() {
        return durableCursor;
    }

    @Nullable
    InputCursor getCursor() {
        return cursor;
    }

    /** Leaves the spool to the next run of its streams. */
    void keepSpool(RunDirectory.Validity validity) {
        if (directory != null && listedStreamCount > 0) {
            source.sync();
            directory.storeInputState(inputState.withValidity(validity));
        } else {
            deleteSpool();
        }
    }

    void deleteSpool() {
        if (directory != null) {
            source.sync();
            if (cursor != null) {
                context.registry().storeCursor(cursor);
            }
            context.registry().deleteSpool(directory);
        }
    }

    @Override
    public void close() {
        source.close();
    }
}
