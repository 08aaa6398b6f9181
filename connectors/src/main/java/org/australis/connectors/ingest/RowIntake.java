package org.australis.connectors.ingest;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.client.Source;
import org.australis.connectors.input.InputLayout;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.ReplacedFileException;
import org.australis.connectors.input.RowChunk;
import org.australis.connectors.input.RowSorter;
import org.australis.connectors.input.StreamAssigner;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.jspecify.annotations.Nullable;

/** Merges the rows of the input with those that earlier runs have left, and holds them until a boundary passes them. */
final class RowIntake implements ChunkFilter {
    /** How long read rows wait for the status of a new stream before they are spooled without it. */
    private static final long STATUS_TIMEOUT_NANOS = 200 * Timestamps.MILLISECOND;

    private static final long MAX_UNRESOLVED_BYTES = RowSorter.MAX_BYTES / 4;

    final SegmentCutter cutter;
    final SupersededRows supersededRows;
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
    private final List<String> unrecoveredStreams = new ArrayList<>();

    private final StreamResolver resolver;
    /** The recovered rows, by stream, and the read rows that are spooled but wait for the status of a stream. */
    private final Map<String, SpoolRecovery.HeldRows> unresolvedHeldRows = new HashMap<>();

    private final Deque<Batch> unresolvedRows = new ArrayDeque<>();
    /** Removes the rows that a recovered spool has from those that are spooled. */
    private final RepeatedRowFilter spooledRowFilter = new RepeatedRowFilter();

    private final RepeatedRowFilter repeatedRowFilter = new RepeatedRowFilter();
    /** The time of the first row in input order, or END. */
    private long firstRowTime = Timestamps.END;

    /** A repetition of the input begins with this row, once the stored rejections are applied. */
    private InputOverlaps.@Nullable FirstRow firstAcceptedRow;

    private long firstAcceptedRowHash;
    private final InputOverlaps overlaps;
    private final SharedSpans sharedSpans;
    private final List<SharedSpans.SharedSpan> mergedSpans = new ArrayList<>();

    /** The resume boundary of each stream whose held rows were taken. */
    private final Map<String, Long> recoveredBoundaries = new HashMap<>();

    private boolean hasInputEnded;
    /** Earlier runs have merged this input with rows of its predecessor before this time. */
    private long earlierOverlapEnd = Timestamps.BEGINNING;

    private long storedOverlapEnd = Timestamps.BEGINNING;
    /** Whether the input has a row at or after its stream's resume boundary. A backfill has none. */
    private boolean hasNewRows;

    /** Whether the streams were selected from a stored description of the table. */
    private boolean mayLackSelectedStreams;

    private long unresolvedBytes;
    private long recoveredRowsEnd = Timestamps.BEGINNING;

    RowIntake(
            IngestTarget target,
            IngestOptions options,
            Source source,
            IngestProgress progress,
            SpoolRecovery recovery,
            @Nullable RunDirectory directory,
            ClockSkewFilter skewFilter,
            InputOverlaps overlaps,
            SharedSpans sharedSpans,
            boolean skipsBadRows) {
        this.target = target;
        this.options = options;
        this.source = source;
        this.progress = progress;
        this.recovery = recovery;
        this.directory = directory;
        this.skewFilter = skewFilter;
        this.overlaps = overlaps;
        this.sharedSpans = sharedSpans;
        this.skipsBadRows = skipsBadRows;
        mayLackSelectedStreams =
                target.hasStartedOffline() && !options.streams().isEmpty();
        supersededRows = new SupersededRows(progress);
        cutter = new SegmentCutter(target.getTable(), options.skipsCommittedSpans());
        resolver = new StreamResolver(target, recovery, cutter);
    }

    void addStreams(List<StreamDescription> streams) throws InterruptedException {
        long timeoutNanos = target.isConfirmed() ? IngestTarget.START_TIMEOUT.toNanos() : 0;
        acquireStreams(streams, options.spoolsOnlyCopy() ? timeoutNanos : Long.MAX_VALUE);
    }

    /** Returns whether every stream has its status, without which no segment can be cut. */
    boolean tryResolveStreams(long timeoutNanos) throws InterruptedException {
        resolver.resolveStreams(timeoutNanos);
        if (resolver.hasUnresolvedStreams()) {
            return false;
        }
        if (mayLackSelectedStreams) {
            mayLackSelectedStreams = false;
            acquireStreams(resolver.filterNewStreams(target.selectStreams(options.streams())), 0);
            return tryResolveStreams(timeoutNanos);
        }
        sortHeldRows();
        while (!unresolvedRows.isEmpty()) {
            sorter.addRows(
                    repeatedRowFilter.removeRepeatedRows(announceRows(removeLateRows(unresolvedRows.removeFirst()))));
        }
        unresolvedBytes = 0;
        return true;
    }

    @Override
    public RowChunk filterChunk(RowChunk readChunk) {
        RowChunk convertedChunk = convertLegacyRows(readChunk);
        RowChunk chunk = skewFilter.filterChunk(
                convertedChunk, cutter::readStreamValue, row -> isSpanSent(convertedChunk.getRows(), row));
        Batch rows = chunk.getRows();
        if (!rows.isEmpty() && firstRowTime == Timestamps.END) {
            firstRowTime = rows.times()[0];
        }
        if (isFileOrPipe()) {
            sharedSpans.recordChunk(chunk);
        }
        if (!mayRejectLateRows()) {
            return chunk;
        }
        acquireUnlockedStreams(rows);
        if (isSocket() && resolver.hasAcquiredStreams()) {
            chunk = rejectLockedRows(chunk);
        }
        return mayHaveUnreadLateRows() || hasMissingSpans() ? rejectLateRows(chunk) : chunk;
    }

    @Override
    public @Nullable Rejection findStreamConflict(RowChunk chunk, int row) {
        Batch rows = chunk.getRows();
        // With --resume, a row of a committed span must not be fatal.
        if (!options.streams().isEmpty()
                || (options.skipsCommittedSpans() && !skipsBadRows)
                || cutter.findCursor(rows, row) != null) {
            return null;
        }
        String stream = getStreamName(rows, row);
        try {
            return recovery.isPassedByOtherRun(stream, rows.times()[row])
                    ? chunk.createRejection(
                            row, getColumnName(target.getTable().streamColumn()), describeLockedStream(stream))
                    : null;
        } catch (InterruptedException exception) {
            throw convertInterruption(exception);
        }
    }

    @Override
    public void storeClockRejections(RowChunk chunk, List<Rejection> rejections) {
        skewFilter.storeClockRejections(chunk, rejections, cutter::readStreamValue);
    }

    void storeReadPosition(long boundary) {
        skewFilter.storeReadPosition(boundary);
    }

    /** {@code inputConsumption} runs after every wait that precedes the write to the spool. */
    void addRows(Batch readRows, Runnable inputConsumption) throws InterruptedException {
        if (readRows.isEmpty()) {
            return;
        }
        if (firstAcceptedRow == null) {
            identifyInput(readRows);
        }
        acquireStreams(resolver.listNewStreams(readRows), getStatusTimeoutNanos());
        recoverHeldRows(
                Arrays.stream(readRows.times(), 0, readRows.rowCount()).max().orElseThrow());
        supersededRows.addSuppliedRows(readRows);
        if (tryResolveStreams(unresolvedBytes < MAX_UNRESOLVED_BYTES ? 0 : Long.MAX_VALUE)) {
            Batch rows = announceRows(removeLateRows(readRows));
            spoolRows(rows, inputConsumption);
            sorter.addRows(repeatedRowFilter.removeRepeatedRows(rows));
        } else {
            spoolRows(readRows, inputConsumption);
            unresolvedRows.add(readRows);
            unresolvedBytes += readRows.estimateBytes();
        }
        progress.addReadRows(readRows.rowCount());
    }

    /** Takes the held rows of the recovered spools, if the input has new rows or {@code boundary} passes a held one. */
    void recoverHeldRows(long boundary) {
        if (unrecoveredStreams.isEmpty() || (!hasNewRows && boundary < recovery.findHeldStart())) {
            return;
        }
        if (isFileOrPipe()) {
            recovery.markCorrectedSpools(firstRowTime);
        }
        takeHeldRows();
    }

    /** Input that has ended at {@code boundary} without new rows neither corrects held rows nor ends their block. */
    void recoverRemainingRows(long boundary) {
        recoverHeldRows(boundary);
        if (options.finalBoundary() > recovery.findHeldStart() || !recovery.hasIncompleteBlock()) {
            takeHeldRows();
        }
    }

    /** Declares that the input ends after its last row, or at {@code boundary} if that is later. Every stream has its status. */
    void endInput(long boundary) throws InterruptedException {
        if (!hasInputEnded && hasMissingSpans()) {
            resolveSharedSpans();
        }
        cutter.endInput(boundary);
        hasInputEnded = true;
    }

    /** Call it once every segment is acknowledged. */
    void deleteMergedParts() {
        mergedSpans.forEach(sharedSpans::deleteParts);
    }

    /** Completes each missing span of which the input has only one part, or else leaves it missing. */
    private void resolveSharedSpans() throws InterruptedException {
        List<String> streams = cutter.listCursors().stream()
                .map(cursor -> cursor.stream.name())
                .toList();
        long inputStart = cutter.getInputStart();
        SpanSet mergedTimes = new SpanSet();
        for (SharedSpans.SharedSpan shared : sharedSpans.listIncompleteSpans(streams)) {
            Span span = shared.span();
            List<SharedSpans.Part> parts = List.of();
            if (options.mode() == IngestOptions.Mode.FILES) {
                // The later input has every row after the span.
                cutter.recordInputStart(span.to());
                if (cutter.listCursors().stream().anyMatch(cursor -> cursor.hasMissingPart(span))) {
                    sharedSpans.storePart(shared, inputStart, streams);
                    parts = sharedSpans.readOtherParts(shared);
                }
            }
            for (SharedSpans.Part part : parts) {
                mergePart(part, span);
            }
            if (!parts.isEmpty()) {
                mergedSpans.add(shared);
                mergedTimes.add(span.from(), span.to());
            } else if (cutter.excludeMissingSpan(span)) {
                progress.reportSharedSpan(span);
            }
        }
        cutter.listCursors().stream()
                .filter(cursor -> !streams.contains(cursor.stream.name()))
                .forEach(cursor -> cursor.restrictToSpans(mergedTimes));
    }

    /** The held rows of a stream that only {@code part} covers stay in their spool. */
    private void mergePart(SharedSpans.Part part, Span span) throws InterruptedException {
        List<StreamDescription> newStreams = resolver.filterNewStreams(target.selectStreams(part.streams()));
        if (!newStreams.isEmpty()) {
            resolver.acquireStreams(newStreams);
            resolver.resolveStreams(Long.MAX_VALUE);
        }
        cutter.recordInputStart(Math.max(span.from(), part.inputStart()));
        sorter.addRows(announceRows(sharedSpans.selectNewRows(part, span)));
    }

    private void takeHeldRows() {
        for (String stream : unrecoveredStreams) {
            SpoolRecovery.HeldRows held = recovery.takeHeldRows(stream);
            supersededRows.addRows(held.supersededRows());
            supersededRows.addSuppliedRows(held.rows());
            if (!held.rows().isEmpty()) {
                spooledRowFilter.addRecoveredRows(held.repeatableRows());
                unresolvedHeldRows.put(stream, held);
            }
        }
        unrecoveredStreams.clear();
        sortHeldRows();
    }

    /** Returns the nanosecond after the latest row that was taken from a recovered spool, or BEGINNING. */
    long getRecoveredRowsEnd() {
        return recoveredRowsEnd;
    }

    /** Call it before anything of an added stream is spooled. */
    void listNewStreams() {
        if (directory != null) {
            progress.retryWrite(
                    () -> recovery.getRegistry().registerStreams(Objects.requireNonNull(directory), unlistedStreams));
        }
        unlistedStreams.clear();
    }

    /** Tells the next run how to treat the held rows of this one, which ends with an error of its input. */
    void storeFailure(AustralisException error) {
        if (error instanceof ReplacedFileException) {
            storeInputState(RunDirectory.Failure.ROTATED);
        } else if (error.code() == AustralisException.Code.CONFLICT && !continuesInput()) {
            storeInputState(RunDirectory.Failure.CONFLICT);
        } else if (!isSocket()) {
            storeInputState(RunDirectory.Failure.BAD_INPUT);
        }
    }

    private boolean isSpanSent(Batch rows, int row) {
        acquireUnlockedStreams(rows.copyRange(row, row + 1));
        return rows.times()[row] < recovery.findSentBoundary(getStreamName(rows, row));
    }

    private RowChunk convertLegacyRows(RowChunk chunk) {
        LegacySpans spans = recovery.findLegacySpans();
        if (spans == null || !chunk.mayHaveQuotedEmptyStrings()) {
            return chunk;
        }
        Batch rows = chunk.getRows();
        acquireUnlockedStreams(rows);
        Set<Long> legacyLines = IntStream.range(0, rows.rowCount())
                .filter(row -> rows.times()[row] < spans.getEnd(getStreamName(rows, row)))
                .mapToObj(chunk::getLineNumber)
                .collect(Collectors.toSet());
        return legacyLines.isEmpty() ? chunk : chunk.convertLegacyLines(legacyLines::contains);
    }

    private void acquireUnlockedStreams(Batch rows) {
        try {
            // A row that may yet be rejected must not wait for the lock of its stream.
            acquireStreams(
                    resolver.listNewStreams(rows).stream()
                            .filter(stream -> recovery.tryLockStream(stream.name()))
                            .toList(),
                    getStatusTimeoutNanos());
        } catch (InterruptedException exception) {
            throw convertInterruption(exception);
        }
    }

    private static AustralisException convertInterruption(InterruptedException exception) {
        Thread.currentThread().interrupt();
        return new AustralisException(
                AustralisException.Code.UNAVAILABLE, "interrupted while resuming a stream", exception);
    }

    private void acquireStreams(List<StreamDescription> streams, long timeoutNanos) throws InterruptedException {
        if (!streams.isEmpty()) {
            resolver.acquireStreams(streams);
            skewFilter.acquireStreams(streams.stream()
                    .map(stream -> StreamAssigner.convertStreamName(target.getTable(), stream.name()))
                    .toList());
            List<String> names = streams.stream().map(StreamDescription::name).toList();
            unrecoveredStreams.addAll(names);
            unlistedStreams.addAll(names);
            resolver.resolveStreams(timeoutNanos);
        }
    }

    /** Returns the rows to send. */
    private Batch announceRows(Batch acceptedRows) {
        Batch readRows = abandonClosedRows(skipOverlappingRows(acceptedRows));
        cutter.recordInput(readRows);
        Batch rows = options.skipsCommittedSpans() || skipsLegacySpans() ? skipPresentRows(readRows) : readRows;
        for (int row = 0; row < rows.rowCount(); row++) {
            StreamCursor cursor = getCursor(rows, row);
            cursor.announceRow(rows.times()[row]);
            hasNewRows |= rows.times()[row] >= cursor.resumePoint.boundary();
        }
        if (options.mode() == IngestOptions.Mode.FILES && hasMissingSpans()) {
            sharedSpans.recordRows(rows);
        }
        return rows;
    }

    private void identifyInput(Batch firstRows) {
        firstAcceptedRowHash = RepeatedRowFilter.hashFirstRow(firstRows);
        firstAcceptedRow =
                new InputOverlaps.FirstRow(firstRows.times()[0], String.valueOf(cutter.readStreamValue(firstRows, 0)));
        if (options.isPipeOrFollowedFile()) {
            earlierOverlapEnd = overlaps.readOverlapEnd(firstAcceptedRow);
            cutter.limitInputStart(earlierOverlapEnd);
        }
        storeOverlap();
        storeInputState(RunDirectory.Failure.NONE);
    }

    private void storeOverlap() {
        if (firstAcceptedRow != null
                && recoveredRowsEnd > storedOverlapEnd
                && isFileOrPipe()
                && (continuesInput() || recovery.followsRotation(firstAcceptedRowHash))) {
            if (options.isPipeOrFollowedFile()) {
                overlaps.storeOverlapEnd(firstAcceptedRow, recoveredRowsEnd);
            }
            long sharedStart = Collections.max(recoveredBoundaries.values());
            sharedSpans.storeSpan(new Span(sharedStart, recoveredRowsEnd), recoveredBoundaries.keySet());
            storedOverlapEnd = recoveredRowsEnd;
        }
    }

    /** Removes the rows that an earlier run has sent together with rows of this input's predecessor. */
    private Batch skipOverlappingRows(Batch rows) {
        if (earlierOverlapEnd == Timestamps.BEGINNING) {
            return rows;
        }
        IntArrayList indexes = new IntArrayList();
        for (int row = 0; row < rows.rowCount(); row++) {
            long time = rows.times()[row];
            if (time >= earlierOverlapEnd
                    || time >= getCursor(rows, row).resumePoint.boundary()) {
                indexes.add(row);
            }
        }
        progress.addSkippedRows(rows.rowCount() - indexes.size());
        return SegmentCutter.selectRows(rows, indexes);
    }

    /** Moves the new rows of closed streams to the file of abandoned rows, if live input also has an open stream. */
    private Batch abandonClosedRows(Batch rows) {
        long closedCount =
                cutter.listCursors().stream().filter(StreamCursor::isClosed).count();
        if (!options.isUnbounded()
                || closedCount == 0
                || closedCount == cutter.listCursors().size()) {
            return rows;
        }
        IntArrayList remainingIndexes = new IntArrayList();
        IntArrayList abandonedIndexes = new IntArrayList();
        for (int row = 0; row < rows.rowCount(); row++) {
            StreamCursor cursor = getCursor(rows, row);
            (cursor.isClosed() && isCommittedEmpty(cursor, rows.times()[row]) ? abandonedIndexes : remainingIndexes)
                    .add(row);
        }
        progress.storeAbandonedRows(
                repeatedRowFilter.removeRepeatedRows(SegmentCutter.selectRows(rows, abandonedIndexes)));
        return SegmentCutter.selectRows(rows, remainingIndexes);
    }

    /** A socket that waited for another run's stream would lose the rows of its own streams. */
    private RowChunk rejectLockedRows(RowChunk chunk) {
        List<StreamDescription> lockedStreams = resolver.listNewStreams(chunk.getRows());
        if (lockedStreams.isEmpty()) {
            return chunk;
        }
        return chunk.rejectRows(getColumnName(target.getTable().streamColumn()), row -> {
            StreamDescription stream = target.getStream(cutter.readStreamValue(chunk.getRows(), row));
            return lockedStreams.contains(stream) ? describeLockedStream(stream.name()) : null;
        });
    }

    private static String describeLockedStream(String stream) {
        return "another ingest on this machine is sending to stream '" + stream + "'";
    }

    private String getColumnName(int column) {
        return target.getTable().schema().getField(column).name();
    }

    private void spoolRows(Batch rows, Runnable inputConsumption) {
        Batch newRows = spooledRowFilter.removeRepeatedRows(rows);
        if (!newRows.isEmpty()) {
            listNewStreams();
        }
        inputConsumption.run();
        if (!newRows.isEmpty()) {
            source.holdRows(newRows);
        }
    }

    /** Removes the late rows that have passed {@link #filterChunk} while a stream had no status. */
    private Batch removeLateRows(Batch rows) {
        if (!(mayRejectLateRows() && mayHaveUnreadLateRows()) && !hasMissingSpans()) {
            return rows;
        }
        IntArrayList timelyIndexes = new IntArrayList();
        IntArrayList lateIndexes = new IntArrayList();
        for (int row = 0; row < rows.rowCount(); row++) {
            boolean isLate = describeLateRow(getCursor(rows, row), rows.times()[row]) != null;
            (isLate ? lateIndexes : timelyIndexes).add(row);
        }
        progress.storeRejectedRows(
                SegmentCutter.selectRows(rows, lateIndexes), "rows are behind the boundary of an earlier run");
        return SegmentCutter.selectRows(rows, timelyIndexes);
    }

    private boolean isCommittedEmpty(StreamCursor cursor, long time) {
        return Objects.requireNonNull(target.findStatus(cursor.stream.name())).isCommittedEmpty(time);
    }

    /** A file that is read again may have grown behind the boundary that the clock has set in an earlier run. */
    private boolean mayHaveUnreadLateRows() {
        return continuesInput() || options.followsFileWithClock();
    }

    private boolean mayRejectLateRows() {
        return isSocket() || (skipsBadRows && options.isPipeOrFollowedFile());
    }

    private boolean isFileOrPipe() {
        return options.mode() == IngestOptions.Mode.FILES || options.isPipeOrFollowedFile();
    }

    private boolean isSocket() {
        return options.mode() == IngestOptions.Mode.UNREPEATABLE;
    }

    private boolean continuesInput() {
        return isSocket() || recovery.isContinuation(firstRowTime);
    }

    private void storeInputState(RunDirectory.Failure failure) {
        if (directory != null && firstAcceptedRow != null) {
            RunDirectory.InputState state = new RunDirectory.InputState(
                    firstAcceptedRow.time(),
                    firstAcceptedRowHash,
                    InputLayout.fromOptions(target.getTable(), options.layoutOptions())
                                    .marker()
                            != null,
                    failure,
                    options.findAnonymousPipeId());
            progress.retryWrite(() -> Objects.requireNonNull(directory).storeInputState(state));
        }
    }

    /** The rejections are stored, since a repetition of this input would not count as continued. */
    private RowChunk rejectLateRows(RowChunk chunk) {
        String timeColumn = getColumnName(target.getTable().timeColumn());
        List<Rejection> rejections = new ArrayList<>();
        RowChunk result = chunk.rejectRows(timeColumn, row -> {
            StreamCursor cursor = cutter.findCursor(chunk.getRows(), row);
            String cause = cursor == null
                    ? describeUnresolvedLateRow(chunk.getRows(), row)
                    : describeLateRow(cursor, chunk.getRows().times()[row]);
            if (cause != null) {
                rejections.add(chunk.createRejection(row, timeColumn, cause));
            }
            return cause;
        });
        storeClockRejections(chunk, rejections);
        return result;
    }

    /**
     * Returns why a row is late, or null. A row of a committed span may repeat a committed row, so it
     * is left to {@code --resume}, or to the cluster's comparison if a bad row would end the run too.
     */
    private @Nullable String describeLateRow(StreamCursor cursor, long time) {
        ResumePoint point = cursor.resumePoint;
        long holeEnd = findPrecedingHoleEnd(point, time);
        if (time < holeEnd) {
            return DisorderFilter.describeBoundaryViolation(time, holeEnd, "an earlier run");
        }
        if (!mayRejectLateRows()
                || !mayHaveUnreadLateRows()
                || time >= point.boundary()
                || point.abandonedSpans().contains(time, point.boundary())) {
            return null;
        }
        if (!continuesInput()
                && (cursor.isClosed()
                        || !isCommittedEmpty(cursor, time)
                        || recovery.isPending(cursor.stream.name(), time))) {
            return null;
        }
        boolean isLate = point.isPresent(time) ? skipsBadRows && !options.skipsCommittedSpans() : isSocket();
        return isLate ? DisorderFilter.describeBoundaryViolation(time, point.boundary(), "an earlier run") : null;
    }

    /**
     * Returns the end of the hole at {@code time} if this live input begins after it, or else BEGINNING. Such a row would declare the rest of
     * the hole empty.
     */
    private long findPrecedingHoleEnd(ResumePoint point, long time) {
        if (!options.isPipeOrFollowedFile()
                || time >= point.sentEnd()
                || point.isPresent(time)
                || point.isAbandoned(time)) {
            return Timestamps.BEGINNING;
        }
        if (recovery.continuesPipe() && time < point.boundary()) {
            return point.boundary();
        }
        long holeEnd =
                point.presentSpans().findGaps(time, point.sentEnd()).getFirst().to();
        // Without a spool, a kill leaves a hole that the repeated input must fill, although its first row may be later.
        return options.writesSpool() && holeEnd <= firstRowTime ? holeEnd : Timestamps.BEGINNING;
    }

    private boolean hasMissingSpans() {
        return cutter.listCursors().stream()
                .anyMatch(cursor -> !cursor.listMissingSpans().isEmpty());
    }

    /** Without a status, the stored boundary applies, since a later run would ignore a spooled row before it. */
    private @Nullable String describeUnresolvedLateRow(Batch rows, int row) {
        if (!skipsBadRows || options.skipsCommittedSpans() || !continuesInput()) {
            return null;
        }
        long boundary = recovery.findSentBoundary(getStreamName(rows, row));
        return rows.times()[row] < boundary
                ? DisorderFilter.describeBoundaryViolation(rows.times()[row], boundary, "an earlier run")
                : null;
    }

    private String getStreamName(Batch rows, int row) {
        return target.getStream(cutter.readStreamValue(rows, row)).name();
    }

    private long getStatusTimeoutNanos() {
        return directory == null ? Long.MAX_VALUE : STATUS_TIMEOUT_NANOS;
    }

    private StreamCursor getCursor(Batch rows, int row) {
        return Objects.requireNonNull(cutter.findCursor(rows, row));
    }

    private void sortHeldRows() {
        if (unresolvedHeldRows.isEmpty()) {
            return;
        }
        for (StreamCursor cursor : cutter.listCursors()) {
            SpoolRecovery.HeldRows rows = unresolvedHeldRows.remove(cursor.stream.name());
            if (rows != null) {
                sortHeldRows(cursor, rows);
            }
        }
        storeOverlap();
    }

    private void sortHeldRows(StreamCursor cursor, SpoolRecovery.HeldRows held) {
        ResumePoint point = cursor.resumePoint;
        Batch heldRows = held.rows();
        Batch newRows = heldRows.slice(point.boundary(), Timestamps.END);
        sorter.addRows(newRows);
        if (!newRows.isEmpty()) {
            recoveredBoundaries.put(cursor.stream.name(), point.boundary());
        }
        repeatedRowFilter.addRecoveredRows(held.repeatableRows().slice(point.boundary(), Timestamps.END));
        recoveredRowsEnd = Arrays.stream(newRows.times(), 0, newRows.rowCount())
                .map(time -> time + 1)
                .reduce(recoveredRowsEnd, Math::max);
        for (Span span : point.abandonedSpans().toList()) {
            progress.storeAbandonedRows(heldRows.slice(span.from(), span.to()));
            repeatedRowFilter.addRecoveredRows(held.repeatableRows().slice(span.from(), span.to()));
        }
        for (Span span : point.abandonedSpans().findGaps(Timestamps.BEGINNING, point.boundary())) {
            progress.storeRejectedRows(
                    heldRows.slice(span.from(), span.to()), "another source has committed the span of recovered rows");
        }
    }

    /** An earlier release did not store which rows its clock had rejected, so a repetition of its spans may differ. */
    private boolean skipsLegacySpans() {
        return skipsBadRows && options.mode() == IngestOptions.Mode.FOLLOWED_FILE && recovery.findLegacySpans() != null;
    }

    /** Returns the time before which the present spans of a stream are skipped, and not compared. */
    private long findSkipEnd(StreamCursor cursor) {
        return options.skipsCommittedSpans()
                ? Timestamps.END
                : Objects.requireNonNull(recovery.findLegacySpans()).getEnd(cursor.stream.name());
    }

    /** Returns the rows that are in no skipped span. Of the others, those of abandoned spans go to their file. */
    private Batch skipPresentRows(Batch rows) {
        IntArrayList newIndexes = new IntArrayList();
        IntArrayList abandonedIndexes = new IntArrayList();
        for (int row = 0; row < rows.rowCount(); row++) {
            StreamCursor cursor = getCursor(rows, row);
            ResumePoint point = cursor.resumePoint;
            long skipEnd = findSkipEnd(cursor);
            cursor.excludePresentSpans(skipEnd);
            if (rows.times()[row] >= skipEnd) {
                newIndexes.add(row);
            } else if (point.isAbandoned(rows.times()[row])) {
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
