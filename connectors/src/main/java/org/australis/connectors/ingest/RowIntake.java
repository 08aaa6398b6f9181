package org.australis.connectors.ingest;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.australis.client.Source;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;
import org.australis.connectors.input.RowSorter;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.jspecify.annotations.Nullable;

/** Merges the rows of the input with those that earlier runs have left, and holds them until a boundary passes them. */
final class RowIntake implements ChunkFilter {
    final SegmentCutter cutter;
    final RowSorter sorter = new RowSorter(RowSorter.MAX_BYTES);
    private final IngestTarget target;
    private final IngestOptions options;
    private final Source source;
    private final IngestProgress progress;
    private final SpoolRecovery recovery;
    private final @Nullable RunDirectory directory;
    private final ClockSkewFilter skewFilter;
    private final boolean skipsBadRows;
    private final List<String> unlistedStreams = new ArrayList<>();
    /** The streams whose held rows stay in the recovered spools, until the input shows whether it replaces them. */
    private final List<StreamCursor> unrecoveredCursors = new ArrayList<>();

    private final RepeatedRowFilter repeatedRowFilter = new RepeatedRowFilter();
    /** The time of the first row in input order, or END. */
    private long firstRowTime = Timestamps.END;

    private long recoveredRowsEnd = Timestamps.BEGINNING;

    RowIntake(
            IngestTarget target,
            IngestOptions options,
            Source source,
            IngestProgress progress,
            SpoolRecovery recovery,
            @Nullable RunDirectory directory,
            ClockSkewFilter skewFilter,
            boolean skipsBadRows) {
        this.target = target;
        this.options = options;
        this.source = source;
        this.progress = progress;
        this.recovery = recovery;
        this.directory = directory;
        this.skewFilter = skewFilter;
        this.skipsBadRows = skipsBadRows;
        cutter = new SegmentCutter(target.getTable(), options.skipsCommittedSpans());
    }

    void addStreams(List<StreamDescription> streams) throws InterruptedException {
        if (streams.isEmpty()) {
            return;
        }
        List<String> names = streams.stream().map(StreamDescription::name).toList();
        recovery.acquireStreams(names);
        for (StreamDescription stream : streams) {
            unrecoveredCursors.add(cutter.addStream(stream, recovery.resumeStream(stream)));
        }
        unlistedStreams.addAll(names);
    }

    @Override
    public RowChunk filterChunk(RowChunk readChunk) {
        RowChunk chunk = skewFilter.filterChunk(readChunk);
        long marker = chunk.getMarker().orElse(RowChunk.AFTER_LATEST_ROW);
        if (marker != RowChunk.AFTER_LATEST_ROW && !isSocket()) {
            cutter.recordInputStart(marker);
        }
        Batch rows = chunk.getRows();
        if (!rows.isEmpty() && firstRowTime == Timestamps.END) {
            firstRowTime = rows.times()[0];
            storeInputState(RunDirectory.Failure.NONE);
        }
        if (!isSocket() && !(skipsBadRows && options.isPipeOrFollowedFile())) {
            return chunk;
        }
        try {
            addNewStreams(rows);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE, "interrupted while resuming a stream", exception);
        }
        return continuesInput() ? rejectLateRows(chunk) : chunk;
    }

    @Override
    public void storeClockRejections(List<Rejection> rejections) {
        skewFilter.storeClockRejections(rejections);
    }

    void addRows(Batch readRows) throws InterruptedException {
        if (readRows.isEmpty()) {
            return;
        }
        addNewStreams(readRows);
        recoverHeldRows(Timestamps.END);
        cutter.recordInput(readRows);
        Batch rows = options.skipsCommittedSpans() ? skipPresentRows(readRows) : readRows;
        for (int row = 0; row < rows.rowCount(); row++) {
            getCursor(rows, row).announceRow(rows.times()[row]);
        }
        Batch newRows = repeatedRowFilter.removeRepeatedRows(rows);
        if (!newRows.isEmpty()) {
            listNewStreams();
            source.holdRows(newRows);
            sorter.addRows(newRows);
        }
        progress.addReadRows(readRows.rowCount());
    }

    /** Takes the held rows of the recovered spools, if {@code boundary} passes one of them. */
    void recoverHeldRows(long boundary) {
        if (unrecoveredCursors.isEmpty() || boundary < recovery.findHeldStart()) {
            return;
        }
        if (options.mode() == IngestOptions.Mode.FILES || options.isPipeOrFollowedFile()) {
            recovery.rejectCorrectedRows(firstRowTime);
        }
        unrecoveredCursors.forEach(this::takeHeldRows);
        unrecoveredCursors.clear();
    }

    /** Returns the nanosecond after the latest row that was taken from a recovered spool, or BEGINNING. */
    long getRecoveredRowsEnd() {
        return recoveredRowsEnd;
    }

    /** Call it before anything of an added stream is spooled. */
    void listNewStreams() {
        if (directory != null) {
            directory.addStreams(unlistedStreams);
        }
        unlistedStreams.clear();
    }

    /** Tells the next run how to treat the held rows of this one, which ends with an error of its input. */
    void storeFailure(AustralisException.Code code) {
        if (code == AustralisException.Code.CONFLICT && !continuesInput()) {
            storeInputState(RunDirectory.Failure.CONFLICT);
        } else if (!isSocket()) {
            storeInputState(RunDirectory.Failure.BAD_INPUT);
        }
    }

    private boolean isSocket() {
        return options.mode() == IngestOptions.Mode.UNREPEATABLE;
    }

    private boolean continuesInput() {
        return isSocket() || recovery.isContinuation(firstRowTime);
    }

    private void storeInputState(RunDirectory.Failure failure) {
        if (directory != null && firstRowTime != Timestamps.END) {
            directory.storeInputState(new RunDirectory.InputState(firstRowTime, failure));
        }
    }

    /** The rejections are stored, since a repetition of this input would not count as continued. */
    private RowChunk rejectLateRows(RowChunk chunk) {
        String timeColumn = target.getTable()
                .schema()
                .getField(target.getTable().timeColumn())
                .name();
        List<Rejection> rejections = new ArrayList<>();
        RowChunk result = chunk.rejectRows(timeColumn, row -> {
            String cause = describeLateRow(
                    getCursor(chunk.getRows(), row).resumePoint, chunk.getRows().times()[row]);
            if (cause != null) {
                rejections.add(chunk.createRejection(row, timeColumn, cause));
            }
            return cause;
        });
        storeClockRejections(rejections);
        return result;
    }

    /**
     * Returns why a row of continued input is late, or null. A row of a committed span may repeat a committed row, so it
     * is left to {@code --resume}, or to the cluster's comparison if a bad row would end the run too.
     */
    private @Nullable String describeLateRow(ResumePoint point, long time) {
        if (time >= point.boundary() || point.abandonedSpans().contains(time, point.boundary())) {
            return null;
        }
        boolean isLate = point.isPresent(time) ? skipsBadRows && !options.skipsCommittedSpans() : isSocket();
        return isLate ? DisorderFilter.describeBoundaryViolation(time, point.boundary(), "an earlier run") : null;
    }

    private void addNewStreams(Batch rows) throws InterruptedException {
        Set<StreamDescription> streams = new LinkedHashSet<>();
        for (int row = 0; row < rows.rowCount(); row++) {
            if (cutter.findCursor(rows, row) == null) {
                streams.add(target.getStream(cutter.readStreamValue(rows, row)));
            }
        }
        addStreams(List.copyOf(streams));
    }

    private StreamCursor getCursor(Batch rows, int row) {
        return Objects.requireNonNull(cutter.findCursor(rows, row));
    }

    private void takeHeldRows(StreamCursor cursor) {
        ResumePoint point = cursor.resumePoint;
        Batch heldRows = recovery.takeHeldRows(cursor.stream.name());
        Batch newRows = heldRows.slice(point.boundary(), Timestamps.END);
        sorter.addRows(newRows);
        repeatedRowFilter.addRecoveredRows(newRows);
        recoveredRowsEnd = Arrays.stream(newRows.times(), 0, newRows.rowCount())
                .map(time -> time + 1)
                .reduce(recoveredRowsEnd, Math::max);
        for (Span span : point.abandonedSpans().toList()) {
            Batch rows = heldRows.slice(span.from(), span.to());
            progress.storeAbandonedRows(rows);
            repeatedRowFilter.addRecoveredRows(rows);
        }
        for (Span span : point.abandonedSpans().findGaps(Timestamps.BEGINNING, point.boundary())) {
            progress.storeRejectedRows(
                    heldRows.slice(span.from(), span.to()), "another source has committed the span of recovered rows");
        }
    }

    /** Returns the rows that are in no present span. Of the others, those of abandoned spans go to their file. */
    private Batch skipPresentRows(Batch rows) {
        IntArrayList newIndexes = new IntArrayList();
        IntArrayList abandonedIndexes = new IntArrayList();
        for (int row = 0; row < rows.rowCount(); row++) {
            ResumePoint point = getCursor(rows, row).resumePoint;
            if (point.isAbandoned(rows.times()[row])) {
                abandonedIndexes.add(row);
            } else if (!point.isPresent(rows.times()[row])) {
                newIndexes.add(row);
            }
        }
        progress.storeAbandonedRows(
                repeatedRowFilter.removeRepeatedRows(SegmentCutter.selectRows(rows, abandonedIndexes)));
        progress.addSkippedRows(rows.rowCount() - newIndexes.size() - abandonedIndexes.size());
        return SegmentCutter.selectRows(rows, newIndexes);
    }
}
