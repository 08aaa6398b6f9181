package org.australis.connectors.ingest;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.client.Source;
import org.australis.client.SourceOptions;
import org.australis.client.source.SourceJournal;
import org.australis.connectors.ingest.ContinuityOptions.Overlap;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.australis.protocol.admin.ClusterStatus.StreamStatus;
import org.australis.protocol.source.Hole;
import org.jspecify.annotations.Nullable;

/**
 * Takes over streams from the other runs of this machine. Before a run sends to a stream, it locks the stream and opens
 * each spool that has it, since it would otherwise declare the spooled span empty.
 */
final class SpoolRecovery implements AutoCloseable {
    private static final int UNREPORTED_ATTEMPT_COUNT = 50;

    private final IngestContext context;
    private final IngestTarget target;
    private final SpoolRegistry registry;
    private final @Nullable RunDirectory ownDirectory;
    final BoundaryFile boundaryFile;
    private final IngestProgress progress;
    private final Consumer<String> messages;
    private final RestoredStreams restoredStreams;

    /** By directory name, and so oldest first. */
    private final Map<String, RecoveredSpool> openSpools = new TreeMap<>();

    private final Set<String> resumedStreams = new HashSet<>();

    /** The end of each stream's last recovered segment, and its input. */
    private final Map<String, StreamHistory> spooledHistories = new HashMap<>();

    /** The spans of the recovered segments, by stream. The client's loop reads it too. */
    private final Map<String, List<Span>> pendingSpans = new ConcurrentHashMap<>();

    private CompletableFuture<Void> comparisons = CompletableFuture.completedFuture(null);

    SpoolRecovery(IngestContext context, @Nullable RunDirectory ownDirectory, IngestProgress progress) {
        this.context = context;
        this.ownDirectory = ownDirectory;
        boundaryFile = new BoundaryFile(context.stateFiles());
        this.progress = progress;
        target = context.target();
        registry = context.registry();
        messages = context.messages();
        restoredStreams = new RestoredStreams(context.stateFiles());
    }

    /** Returns the outcome of the recovered segments that repeat committed rows. Their run would have sent nothing new before it. */
    CompletableFuture<Void> getComparisons() {
        return comparisons;
    }

    /** Returns the last cursor that an ended run has stored for {@code key}, or null. */
    @Nullable
    InputCursor readCursor(String key) throws InterruptedException {
        for (RunDirectory directory : listUnopenedDirectories()) {
            if (key.equals(directory.readInputState().cursorKey())) {
                Optional.ofNullable(openSpool(directory)).ifPresent(this::closeSpool);
                if (directory.encodedStreams().isEmpty()) {
                    registry.deleteSpool(directory);
                }
            }
        }
        return registry.readCursor(key);
    }

    /** Returns the streams in the spools of the input {@code inputId}, and those that it has extended last. */
    List<String> listInputStreams(String inputId) {
        Stream<String> spooledStreams = listUnopenedDirectories().stream()
                .filter(directory -> inputId.equals(directory.readInputState().inputId()))
                .flatMap(directory -> listStreams(directory).stream());
        Map<String, StreamHistory> histories = boundaryFile.readStoredHistories();
        Stream<String> extendedStreams = target.listStreamNames().stream()
                .filter(stream -> inputId.equals(
                        histories.getOrDefault(stream, StreamHistory.EMPTY).inputId()));
        return Stream.concat(spooledStreams, extendedStreams).distinct().toList();
    }

    /** Returns the streams of the spools that this run has open. Another run that has one of them would wait for its spool. */
    Set<String> listOpenStreams() {
        return openSpools.values().stream()
                .flatMap(spool -> listStreams(spool.directory).stream())
                .collect(Collectors.toSet());
    }

    /** Opens the spools of {@code streams}, which this run has locked. */
    void openSpools(List<String> streams) throws InterruptedException {
        registry.requireSpools(streams);
        resumedStreams.addAll(streams);
        List<RecoveredSpool> spools = new ArrayList<>();
        for (RunDirectory directory : listUnopenedDirectories()) {
            if (streams.stream().anyMatch(directory::hasStream)) {
                Optional.ofNullable(openSpool(directory)).ifPresent(spools::add);
            }
        }
        // Another run stores the boundaries of a spool before it deletes it, so they are read after the listing.
        boundaryFile.loadHistories(streams);
        spools.forEach(this::recoverSegments);
        spools.forEach(this::recoverHeldRows);
    }

    /** A member that has just restarted knows its log, but not yet how much of it is committed. {@code stream} has a status. */
    boolean hasStaleStatus(String stream) {
        StreamStatus status = target.getStatus(stream);
        long expectedBoundary = findSentBoundary(stream) == Timestamps.BEGINNING
                ? status.liveFrontier()
                : boundaryFile.getHistory(stream).boundary();
        return status.findLastBoundary() < Math.min(status.liveFrontier(), expectedBoundary);
    }

    /**
     * Returns what the history of a stream implies, or null if this machine has not sent to it.
     *
     * @param isCommitted whether the spans before the history's boundary count as committed
     */
    @Nullable
    StreamStatus findStoredStatus(StreamDescription stream, boolean isCommitted) {
        if (findSentBoundary(stream.name()) == Timestamps.BEGINNING) {
            return null;
        }
        long boundary = boundaryFile.getHistory(stream.name()).boundary();
        long frontier =
                Math.max(stream.start(), isCommitted || boundary == Timestamps.END ? boundary : Timestamps.BEGINNING);
        return new StreamStatus(
                target.getTable().name(),
                stream.name(),
                stream.site(),
                stream.region(),
                ResumePoint.STORED_STATE,
                frontier,
                frontier,
                List.of(),
                List.of(),
                0,
                false,
                0,
                0,
                Timestamps.BEGINNING,
                Timestamps.BEGINNING,
                Timestamps.BEGINNING);
    }

    /** Combines the spools of an acquired stream with its history and its status. */
    ResumePoint resumeStream(StreamDescription description, Continuity input) {
        String ownInputId = input.getInputId();
        StreamStatus status = target.getStatus(description.name());
        String stream = description.name();
        boundaryFile.recordStart(stream, description.start());
        StreamHistory history = boundaryFile.getHistory(stream);
        if (getSpooledHistory(stream).boundary() > history.boundary()) {
            history = history.merge(getSpooledHistory(stream));
        }
        SpanSet presentSpans = status.computeCommittedSpans();
        pendingSpans.getOrDefault(stream, List.of()).forEach(span -> presentSpans.add(span.from(), span.to()));
        SpanSet abandonedSpans = new SpanSet();
        abandonedSpans.add(Timestamps.BEGINNING, description.start());
        status.abandonedSpans().forEach(span -> abandonedSpans.add(span.from(), span.to()));
        // A recovered segment stores its own abandoned rows.
        pendingSpans.getOrDefault(stream, List.of()).forEach(span -> abandonedSpans.remove(span.from(), span.to()));
        long boundary = Math.max(status.findLastBoundary(), history.boundary());
        long sentEnd = Math.max(boundary, restoredStreams.findLossEnd(status, history.boundary()));
        long heldEnd = Timestamps.BEGINNING;
        long gapEnd = Timestamps.BEGINNING;
        for (RecoveredSpool spool : openSpools.values()) {
            String inputId = spool.inputState.inputId();
            boolean ownsBoundary =
                    history.boundary() == Timestamps.BEGINNING || Objects.equals(inputId, history.inputId());
            if (ownsBoundary && (inputId == null || !inputId.equals(ownInputId))) {
                heldEnd = Math.max(heldEnd, spool.directory.hasStream(stream) ? spool.heldEnd : heldEnd);
            }
            if (spool.directory.hasStream(stream) && !Objects.equals(inputId, ownInputId)) {
                gapEnd = Math.max(gapEnd, spool.findGapEnd(Objects.equals(inputId, history.inputId())));
            }
        }
        long recoveredFrom = findRecoveredFrom(input, stream, boundary);
        return new ResumePoint(
                boundary, presentSpans, abandonedSpans, history, sentEnd, heldEnd, gapEnd, recoveredFrom, status);
    }

    /** Returns whether an earlier run of the input {@code inputId} needed no takeover to continue a stream from {@code boundary}. */
    boolean hasContinuedStream(@Nullable String inputId, String stream, long boundary) {
        return listInputSpools(inputId).stream()
                .anyMatch(spool -> spool.start != null
                        && spool.start.hasBoundary(stream, boundary)
                        && spool.start.continuedStreams().contains(stream));
    }

    /**
     * Moves the held rows of a resumed stream to {@code heldRows}, or to a file if their span is committed and the run cannot compare it.
     * {@code overlap} is the user's. Returns the time of the earliest row that this input has repeated, or END.
     */
    long takeHeldRows(
            String stream,
            ResumePoint point,
            @Nullable String ownInputId,
            HeldRows heldRows,
            @Nullable Overlap overlap) {
        long repeatedTime = Timestamps.END;
        List<RecoveredSpool> ownSpools = listInputSpools(ownInputId);
        for (RecoveredSpool spool : openSpools.values()) {
            Batch rows = spool.selectUnsentRows(stream, spool.takeHeldRows(stream), findSentBoundary(stream));
            Overlap known = spool.cursor != null && spool.cursor.overlap() != null ? spool.cursor.overlap() : overlap;
            Batch newRows = rows.slice(point.boundary(), Timestamps.END);
            boolean hasUncomparedRows = spool.start != null
                    && spool.start.comparedStreams().contains(stream)
                    && Arrays.stream(rows.times(), 0, rows.rowCount())
                            .anyMatch(time -> time < point.boundary() && !point.isAbandoned(time));
            heldRows.addRecoveredRows(spool.inputState, known, newRows, point.boundary(), hasUncomparedRows);
            if (ownSpools.contains(spool) && spool.start != null && spool.start.hasBoundary(stream, point.boundary())) {
                repeatedTime = Arrays.stream(rows.times(), 0, rows.rowCount())
                        .filter(time -> time < point.boundary() && !point.isAbandoned(time))
                        .reduce(repeatedTime, Math::min);
            }
            if (point.recoveredFrom() < point.boundary() && ownSpools.contains(spool)) {
                heldRows.ownRows.addRows(rows.slice(point.recoveredFrom(), point.boundary()));
                rows = rows.slice(Timestamps.BEGINNING, point.recoveredFrom());
            }
            for (Span span : point.abandonedSpans().toList()) {
                Batch abandonedRows = rows.slice(span.from(), span.to());
                // An input does not repeat its own rows, so an equal one that follows is another row.
                if (ownSpools.contains(spool)) {
                    progress.storeAbandonedRows(abandonedRows);
                } else {
                    progress.storeRecoveredAbandonedRows(abandonedRows, span.to());
                }
            }
            for (Span span : point.abandonedSpans().findGaps(Timestamps.BEGINNING, point.boundary())) {
                progress.storeRecoveredRows(rows.slice(span.from(), span.to()), span.to());
            }
        }
        return repeatedTime;
    }

    /** Keeps later runs from sending the rows that earlier runs of the input {@code inputId} have left. */
    void invalidateSpools(@Nullable String inputId) {
        listInputSpools(inputId)
                .forEach(spool ->
                        spool.directory.storeInputState(spool.inputState.withValidity(RunDirectory.Validity.INVALID)));
    }

    /** Reports the parts of {@code hole} that no recovered segment fills. Any thread may call it. */
    void reportHole(Hole hole) {
        SpanSet spans = new SpanSet();
        pendingSpans.getOrDefault(hole.stream(), List.of()).forEach(span -> spans.add(span.from(), span.to()));
        spans.findGaps(hole.span().from(), hole.span().to())
                .forEach(span -> progress.reportHole(new Hole(hole.stream(), hole.streamCount(), span)));
    }

    /** Reports the missing spans that this run has not sent. Call it once every segment is acknowledged. */
    void reportMissingSpans(Collection<StreamCursor> cursors) throws InterruptedException {
        if (cursors.stream().allMatch(cursor -> cursor.listMissingSpans().isEmpty())) {
            return;
        }
        // The first status may have come from a member that had not heard of the latest commits.
        target.refreshStatuses();

        Map<Span, List<String>> streamsBySpan = new LinkedHashMap<>();
        for (StreamCursor cursor : cursors) {
            SpanSet committedSpans = target.getStatus(cursor.stream.name()).computeCommittedSpans();
            cursor.listMissingSpans().stream()
                    .flatMap(span -> committedSpans.findGaps(span.from(), span.to()).stream())
                    .forEach(span -> streamsBySpan
                            .computeIfAbsent(span, _ -> new ArrayList<>())
                            .add(cursor.stream.name()));
        }
        streamsBySpan.forEach(
                (span, streams) -> progress.reportHole(new Hole(streams.getFirst(), streams.size(), span)));
    }

    /** Locks and returns the streams of the latest ended run that no other run has. For input that names no stream itself. */
    List<String> lockLatestStreams() {
        for (RunDirectory directory : listUnopenedDirectories().reversed()) {
            List<String> streams = listStreams(directory).stream()
                    .filter(context.locks()::tryLock)
                    .toList();
            if (!streams.isEmpty()) {
                return streams;
            }
        }
        return List.of();
    }

    /**
     * Deletes the spools that are done, and closes those that the runs of other streams need. {@code source} has been sent
     * all taken rows before {@code sentTime}.
     */
    void deleteFinishedSpools(Source source, long sentTime) {
        for (RecoveredSpool spool : List.copyOf(openSpools.values())) {
            if (spool.isFinished(sentTime)) {
                if (spool.takenEnd != Timestamps.BEGINNING) {
                    syncSource(source);
                }
                spool.source.sync();
                spool.listHistories().forEach((stream, history) -> boundaryFile.addUpdate(List.of(stream), history));
                progress.retryWrite(boundaryFile::syncUpdates);
                registry.deleteSpool(spool.directory);
                closeSpool(spool);
            } else if (spool.isAcknowledged() && !resumedStreams.containsAll(listStreams(spool.directory))) {
                closeSpool(spool);
            }
        }
    }

    @Override
    public void close() {
        List.copyOf(openSpools.values()).forEach(this::closeSpool);
    }

    /** Without a spool, a sync throws each refusal once. {@link #progress} knows whether {@code --resume} tolerates it. */
    private void syncSource(Source source) {
        while (true) {
            try {
                source.sync();
                return;
            } catch (AustralisException exception) {
                if (exception.code() != AustralisException.Code.CONFLICT) {
                    throw exception;
                }
                source.waitForAdmissions();
                progress.requireNoFailure();
            }
        }
    }

    /**
     * Returns {@link ResumePoint#recoveredFrom}. It follows the runs of {@code input} back, for as long as their spools exist and
     * they have compared the stream up to the same {@code boundary}.
     */
    private long findRecoveredFrom(Continuity input, String stream, long boundary) {
        InputCursor cursor = input.getStartCursor();
        if (cursor == null || cursor.followsGap() || input.getOverlap() == Overlap.CONTINUE) {
            return Timestamps.END;
        }
        long sequenceNumber = cursor.sequenceNumber();
        long rowsStart = Timestamps.END;
        long segmentsEnd = Timestamps.BEGINNING;
        for (RecoveredSpool spool : listInputSpools(cursor.inputId()).reversed()) {
            segmentsEnd = Math.max(
                    segmentsEnd, spool.source.getRecovery().boundaries().getOrDefault(stream, Timestamps.BEGINNING));
            if (spool.cursor != null
                    && spool.cursor.sequenceNumber() == sequenceNumber
                    && spool.inputState.validity() != RunDirectory.Validity.INVALID
                    && spool.start != null
                    && spool.start.hasBoundary(stream, boundary)
                    && spool.start.comparedStreams().contains(stream)) {
                sequenceNumber = spool.start.sequenceNumber();
                rowsStart = spool.start.resumedRowsEnd();
            }
        }
        return Math.max(rowsStart, segmentsEnd);
    }

    private List<RecoveredSpool> listInputSpools(@Nullable String inputId) {
        return openSpools.values().stream()
                .filter(spool -> inputId != null && inputId.equals(spool.inputState.inputId()))
                .toList();
    }

    private void closeSpool(RecoveredSpool spool) {
        openSpools.remove(spool.directory.getName());
        spool.source.sync();
        spool.source.close();
    }

    private StreamHistory getSpooledHistory(String stream) {
        return spooledHistories.getOrDefault(stream, StreamHistory.EMPTY);
    }

    /** Returns the end of the last segment that a run of this machine has cut. */
    private long findSentBoundary(String stream) {
        return Math.max(
                boundaryFile.getHistory(stream).boundary(),
                getSpooledHistory(stream).boundary());
    }

    private List<String> listStreams(RunDirectory directory) {
        return target.listStreamNames().stream().filter(directory::hasStream).toList();
    }

    private List<RunDirectory> listUnopenedDirectories() {
        return registry.listDirectories().stream()
                .filter(directory -> !openSpools.containsKey(directory.getName()))
                .filter(run -> ownDirectory == null || !ownDirectory.getName().equals(run.getName()))
                .toList();
    }

    /** Waits while another run has the spool open. Returns null if it is deleted, or has nothing. */
    private @Nullable RecoveredSpool openSpool(RunDirectory directory) throws InterruptedException {
        for (int attemptCount = 0; directory.hasStreamList(); attemptCount++) {
            try {
                RecoveredSpool spool = new RecoveredSpool(
                        directory,
                        target.openSource(SourceOptions.createDurable(directory.path())
                                .withPauseHandler(progress.createRecoveredSpoolHandler())
                                .withHoleListener(_ -> {})));
                openSpools.put(directory.getName(), spool);
                if (spool.cursor != null) {
                    registry.storeCursor(spool.cursor);
                }
                if (spool.inputState.validity() == RunDirectory.Validity.INVALID) {
                    registry.rejectCursor(spool.inputState);
                }
                return spool;
            } catch (AustralisException exception) {
                if (exception.code() != AustralisException.Code.CONFLICT) {
                    throw exception;
                } else if (attemptCount == UNREPORTED_ATTEMPT_COUNT) {
                    messages.accept("another ingest is sending " + directory.path() + "; waiting until it is done");
                }
            }
            Thread.sleep(StreamLocks.POLL_INTERVAL);
        }
        return null;
    }

    private void recoverSegments(RecoveredSpool spool) {
        spool.listHistories().forEach((stream, history) -> {
            spooledHistories.merge(stream, history, StreamHistory::merge);
            progress.addRecoveredBoundary(history.boundary());
        });
        Map<String, List<Span>> spansByStream = spool.source.getRecovery().pendingSpans();
        spansByStream.forEach((stream, spans) -> pendingSpans
                .computeIfAbsent(stream, _ -> new CopyOnWriteArrayList<>())
                .addAll(spans));
        CompletableFuture<Void> commit = progress.addSegment(0, Timestamps.BEGINNING, spool.completion);
        if (spool.hasPendingComparison()) {
            comparisons = CompletableFuture.allOf(comparisons, commit);
        }
    }

    private void recoverHeldRows(RecoveredSpool spool) {
        SourceJournal.Recovery recovery = spool.source.getRecovery();
        Map<String, Batch> heldRows = spool.heldRows;
        heldRows.putAll(
                target.getTable().streamColumn() >= 0
                        ? target.groupByStream(recovery.heldRows())
                        : Map.of(listStreams(spool.directory).getFirst(), recovery.heldRows()));
        heldRows.replaceAll((stream, rows) -> spool.selectUnsentRows(stream, rows, findSentBoundary(stream)));
        heldRows.values().removeIf(Batch::isEmpty);
        if (spool.inputState.validity() == RunDirectory.Validity.INVALID) {
            progress.storeRejectedRows(
                    Batch.concatenate(List.copyOf(heldRows.values())),
                    "the rows of an earlier input that contradicted a committed span are not sent");
            heldRows.clear();
        }
        messages.accept("recovered " + recovery.segmentCount() + " unacknowledged segments and "
                + heldRows.values().stream().mapToInt(Batch::rowCount).sum() + " unsent rows from "
                + spool.directory.path());
    }
}
