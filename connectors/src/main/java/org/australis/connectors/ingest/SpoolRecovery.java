package org.australis.connectors.ingest;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.australis.client.Source;
import org.australis.client.SourceOptions;
import org.australis.client.source.SourceJournal;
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

    /** {@code repeatableRows} are those of {@code rows} that this run's input may have again. {@code supersededRows} are for {@link SupersededRows}. */
    record HeldRows(Batch rows, Batch repeatableRows, Batch supersededRows) {}

    private final IngestTarget target;
    private final IngestOptions options;
    private final @Nullable String pipeId;
    private final @Nullable RunDirectory ownDirectory;
    private final SpoolRegistry registry;
    private final BoundaryFile boundaryFile;
    private final IngestProgress progress;
    private final Consumer<String> messages;
    private final StreamLocks locks;
    private final ForeignStreams foreignStreams;
    private final LegacySpans legacySpans;
    private final boolean hasLegacyInput;
    private final RestoredStreams restoredStreams;
    /** By directory name, and so oldest first. */
    private final Map<String, RecoveredSpool> openSpools = new TreeMap<>();
    /** The spools that are closed for the runs of other streams, while this run has yet to take held rows from them. */
    private final Map<String, RecoveredSpool> releasedSpools = new TreeMap<>();
    /** The time of the first row of each run whose spool was opened, by directory name. Any input continues BEGINNING. */
    private final NavigableMap<String, Long> firstRowTimes = new TreeMap<>();
    /** The streams whose held rows were left in each closed spool. */
    private final Map<Path, List<String>> remainingStreams = new TreeMap<>();

    /** The hash of the first row of each rotated file whose spool was opened. */
    private final Set<Long> rotatedFirstRowHashes = new HashSet<>();

    private final Set<String> reportedSpools = new HashSet<>();
    /** The spools from which held rows were taken. */
    private final Set<String> continuedSpools = new HashSet<>();

    private final Set<String> resumedStreams = new HashSet<>();
    private final Set<String> takenStreams = new HashSet<>();
    private final Map<String, Long> boundaries = new HashMap<>();
    /** The spans of the recovered segments, by stream. The client's loop reads it too. */
    private final Map<String, List<Span>> pendingSpans = new ConcurrentHashMap<>();

    SpoolRecovery(
            IngestTarget target,
            IngestOptions options,
            @Nullable RunDirectory ownDirectory,
            StateFiles stateFiles,
            BoundaryFile boundaryFile,
            IngestProgress progress,
            Consumer<String> messages) {
        this.target = target;
        this.options = options;
        pipeId = options.findAnonymousPipeId();
        this.ownDirectory = ownDirectory;
        registry = new SpoolRegistry(
                stateFiles, options.spoolRoot(), target.getTable().name());
        this.boundaryFile = boundaryFile;
        this.progress = progress;
        this.messages = messages;
        if (ownDirectory != null) {
            registry.registerRoot();
        }
        boolean hasLegacySpool = registry.listDirectories().stream().anyMatch(RunDirectory::isLegacy);
        legacySpans = new LegacySpans(stateFiles, boundaryFile.readLegacyBoundaries());
        legacySpans.loadEnds();
        hasLegacyInput = hasLegacySpool || !legacySpans.isEmpty();
        locks = new StreamLocks(stateFiles, messages);
        foreignStreams = new ForeignStreams(locks, boundaryFile);
        restoredStreams = new RestoredStreams(stateFiles);
    }

    /** Returns null unless an earlier release has run on this machine. It is complete for the acquired streams. */
    @Nullable
    LegacySpans findLegacySpans() {
        return hasLegacyInput ? legacySpans : null;
    }

    void lockInput(String inputId) throws InterruptedException {
        locks.lockInput(inputId);
    }

    SpoolRegistry getRegistry() {
        return registry;
    }

    /** Returns false if another run has {@code stream}. */
    boolean tryLockStream(String stream) {
        return locks.tryLockStream(stream);
    }

    /**
     * Waits until it can tell whether another run passes a row of {@code stream} at {@code time}. A run without a stream may be
     * that run's successor, and a row before the sent boundary of its streams may be a repetition, so both give false.
     */
    boolean isPassedByOtherRun(String stream, long time) throws InterruptedException {
        return !resumedStreams.isEmpty()
                && !resumedStreams.contains(stream)
                && !locks.tryLockStream(stream)
                && resumedStreams.stream().anyMatch(ownStream -> findSentBoundary(ownStream) <= time)
                && !foreignStreams.tryLockBefore(stream, time);
    }

    /** Waits until no other run has one of {@code streams}, and opens their spools. */
    void acquireStreams(List<String> streams) throws InterruptedException {
        boolean hasWaited = streams.stream().anyMatch(foreignStreams::wasContended);
        for (String stream : streams.stream().sorted().toList()) {
            if (!locks.tryLockStream(stream)) {
                locks.waitForLock(stream);
                hasWaited = true;
            }
        }
        waitForSpools(streams);
        resumedStreams.addAll(streams);
        for (RunDirectory directory : listUnopenedDirectories()) {
            if (streams.stream().anyMatch(directory::hasStream)) {
                hasWaited |= openSpool(directory);
            }
        }
        // Another run stores the boundaries of a spool before it deletes it, so they are read after the listing.
        boundaryFile.loadHistories(streams);
        legacySpans.loadEnds();
        if (hasWaited) {
            target.forgetStatuses(streams);
        }
    }

    /** Fails for a missing spool, unless that would lose rows that have left a pipe or a socket and are not spooled. */
    private void waitForSpools(List<String> streams) throws InterruptedException {
        boolean hasConsumedInput = options.spoolsOnlyCopy()
                && (!resumedStreams.isEmpty()
                        || (options.mode() == IngestOptions.Mode.UNREPEATABLE
                                && options.streams().isEmpty()));
        for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
            try {
                registry.requireSpools(streams);
                return;
            } catch (AustralisException exception) {
                if (!hasConsumedInput) {
                    throw exception;
                }
                if (isFirstAttempt) {
                    messages.accept(exception.getMessage() + "; waiting for it");
                }
            }
            Thread.sleep(IngestTarget.RETRY_DELAY);
        }
    }

    /** A member that has just restarted knows its log, but not yet how much of it is committed. {@code stream} has a status. */
    boolean hasStaleStatus(String stream) {
        StreamStatus status = Objects.requireNonNull(target.findStatus(stream));
        long expectedBoundary = findSentBoundary(stream) == Timestamps.BEGINNING
                ? status.liveFrontier()
                : Math.max(boundaryFile.getHistory(stream).boundary(), findAcknowledgedBoundary(stream));
        return status.findLastBoundary() < Math.min(status.liveFrontier(), expectedBoundary);
    }

    /** Combines the spools of an acquired stream with its history and its status. */
    ResumePoint resumeStream(StreamDescription description) throws InterruptedException {
        StreamStatus status = target.fetchInitialStatus(description);
        String stream = description.name();
        boundaryFile.recordStart(stream, description.start());
        StreamHistory history = boundaryFile.getHistory(stream);
        SpanSet presentSpans = status.computeCommittedSpans();
        pendingSpans.getOrDefault(stream, List.of()).forEach(span -> presentSpans.add(span.from(), span.to()));
        SpanSet abandonedSpans = new SpanSet();
        abandonedSpans.add(Timestamps.BEGINNING, description.start());
        status.abandonedSpans().forEach(span -> abandonedSpans.add(span.from(), span.to()));
        // A recovered segment stores its own abandoned rows.
        pendingSpans.getOrDefault(stream, List.of()).forEach(span -> abandonedSpans.remove(span.from(), span.to()));
        long boundary = Math.max(status.findLastBoundary(), findSentBoundary(stream));
        return new ResumePoint(
                boundary,
                presentSpans,
                abandonedSpans,
                history.collectEmptySpans(),
                Math.max(boundary, restoredStreams.findLossEnd(status, findSentBoundary(stream))));
    }

    /** Returns whether input whose first row is at {@code firstRowTime} continues that of the latest recovered run. */
    boolean isContinuation(long firstRowTime) {
        return !firstRowTimes.isEmpty()
                && firstRowTime > firstRowTimes.lastEntry().getValue();
    }

    /** Returns whether a recovered run has ended with the rotation of a file that this input does not repeat. */
    boolean followsRotation(long firstRowHash) {
        return rotatedFirstRowHashes.stream().anyMatch(hash -> hash != firstRowHash);
    }

    /** Returns whether a recovered run has read this run's anonymous pipe. */
    boolean continuesPipe() {
        return firstRowTimes.containsValue(Timestamps.BEGINNING);
    }

    /** Supersedes the held rows of the failed runs whose input this run repeats, since its correction may change them. */
    void markCorrectedSpools(long firstRowTime) {
        streamSpools()
                .filter(spool -> isCorrected(spool, firstRowTime))
                .forEach(spool -> progress.retryWrite(spool::markCorrected));
    }

    /** Returns whether a recovered segment of {@code stream} covers {@code time}. */
    boolean isPending(String stream, long time) {
        return pendingSpans.getOrDefault(stream, List.of()).stream()
                .anyMatch(span -> span.from() <= time && time < span.to());
    }

    /** Returns whether held rows wait for the marker of their block. A spool of an earlier release does not tell, so its rows may. */
    boolean hasIncompleteBlock() {
        return streamSpools()
                .anyMatch(spool ->
                        (spool.inputState == null || spool.inputState.hasMarkers()) && !spool.heldRows.isEmpty());
    }

    /** Returns the time of the earliest held row that is not taken, or END. */
    long findHeldStart() {
        return streamSpools().mapToLong(RecoveredSpool::findHeldStart).min().orElse(Timestamps.END);
    }

    /** Returns the held rows of a resumed stream that no spooled segment has. */
    HeldRows takeHeldRows(String stream) {
        takenStreams.add(stream);
        List<Batch> batches = new ArrayList<>();
        List<Batch> repeatableBatches = new ArrayList<>();
        Batch supersededRows = Batch.EMPTY;
        for (RecoveredSpool spool : streamSpools().toList()) {
            Batch heldRows = spool.heldRows.remove(stream);
            if (heldRows == null) {
                continue;
            }
            continuedSpools.add(spool.directory.getName());
            remainingStreams.replace(spool.directory.path(), List.copyOf(spool.heldRows.keySet()));
            Batch rows = heldRows.slice(boundaries.getOrDefault(stream, Timestamps.BEGINNING), Timestamps.END);
            if (spool.hasFailure(RunDirectory.Failure.CORRECTED)) {
                // Input that has failed repeatedly has left the same rows in each spool.
                RepeatedRowFilter filter = new RepeatedRowFilter();
                filter.addRecoveredRows(supersededRows);
                supersededRows = Batch.concatenate(List.of(supersededRows, filter.removeRepeatedRows(rows)));
            } else {
                batches.add(rows);
                if (!hasSamePipe(spool)) {
                    repeatableBatches.add(rows);
                }
            }
        }
        releasedSpools.values().removeIf(spool -> !hasRowsToTake(spool));
        return new HeldRows(Batch.concatenate(batches), Batch.concatenate(repeatableBatches), supersededRows);
    }

    /** Reports the parts of {@code hole} that no recovered segment fills. Any thread may call it. */
    void reportHole(Hole hole) {
        collectPendingSpans(hole.stream())
                .findGaps(hole.span().from(), hole.span().to())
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
            SpanSet committedSpans = Objects.requireNonNull(target.findStatus(cursor.stream.name()))
                    .computeCommittedSpans();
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
        for (RunDirectory directory : listUnopenedDirectories()) {
            List<String> streams =
                    listStreams(directory).stream().filter(locks::tryLockStream).toList();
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
                if (continuedSpools.contains(spool.directory.getName())) {
                    source.sync();
                }
                spool.source.sync();
                spool.source
                        .getRecovery()
                        .boundaries()
                        .forEach((stream, boundary) ->
                                boundaryFile.addUpdate(List.of(stream), new StreamHistory(boundary, List.of())));
                if (boundaryFile.syncUpdates()) {
                    registry.deleteSpool(spool.directory);
                }
                closeSpool(spool);
            } else if (spool.isAcknowledged() && !resumedStreams.containsAll(listStreams(spool.directory))) {
                closeSpool(spool);
                if (hasRowsToTake(spool)) {
                    releasedSpools.put(spool.directory.getName(), spool);
                }
            }
        }
    }

    @Override
    public void close() {
        List.copyOf(openSpools.values()).forEach(this::closeSpool);
        locks.close();
        remainingStreams.forEach((path, streams) -> {
            if (!streams.isEmpty()) {
                messages.accept(path + " keeps rows for the next ingest of the streams " + streams
                        + ". Those of an incomplete block need further input or, if it has no more rows, --until");
            }
        });
    }

    private Stream<RecoveredSpool> streamSpools() {
        return Stream.concat(openSpools.values().stream(), releasedSpools.values().stream());
    }

    private boolean hasRowsToTake(RecoveredSpool spool) {
        return !Collections.disjoint(resumedStreams, spool.heldRows.keySet());
    }

    /** A pipe delivers each byte once, so its next reader neither repeats nor corrects a row. */
    private boolean hasSamePipe(RecoveredSpool spool) {
        return pipeId != null && spool.inputState != null && pipeId.equals(spool.inputState.pipeId());
    }

    private boolean isCorrected(RecoveredSpool spool, long firstRowTime) {
        return spool.hasFailure(RunDirectory.Failure.BAD_INPUT)
                && !hasSamePipe(spool)
                && firstRowTime <= Objects.requireNonNull(spool.inputState).firstRowTime()
                && !continuedSpools.contains(spool.directory.getName());
    }

    private void closeSpool(RecoveredSpool spool) {
        openSpools.remove(spool.directory.getName());
        remainingStreams.put(spool.directory.path(), List.copyOf(spool.heldRows.keySet()));
        spool.source.close();
    }

    /** Returns the end of the last segment that a run of this machine has cut. */
    long findSentBoundary(String stream) {
        return Math.max(
                boundaryFile.getHistory(stream).boundary(), boundaries.getOrDefault(stream, Timestamps.BEGINNING));
    }

    /** Returns the end of the last span that a spool knows of and has no segment for. */
    private long findAcknowledgedBoundary(String stream) {
        List<Span> spans = collectPendingSpans(stream)
                .findGaps(Timestamps.BEGINNING, boundaries.getOrDefault(stream, Timestamps.BEGINNING));
        return spans.isEmpty() ? Timestamps.BEGINNING : spans.getLast().to();
    }

    private SpanSet collectPendingSpans(String stream) {
        SpanSet spans = new SpanSet();
        pendingSpans.getOrDefault(stream, List.of()).forEach(span -> spans.add(span.from(), span.to()));
        return spans;
    }

    private List<String> listStreams(RunDirectory directory) {
        return target.listStreamNames().stream().filter(directory::hasStream).toList();
    }

    private List<RunDirectory> listUnopenedDirectories() {
        return registry.listDirectories().stream()
                .filter(directory -> !openSpools.containsKey(directory.getName()))
                .filter(directory ->
                        ownDirectory == null || !ownDirectory.getName().equals(directory.getName()))
                .toList();
    }

    /** Returns whether it had to wait for another run that had the spool open. */
    private boolean openSpool(RunDirectory directory) throws InterruptedException {
        int attemptCount = 0;
        while (directory.hasStreamList() && !tryOpenSpool(directory)) {
            if (attemptCount++ == 0) {
                messages.accept(
                        "another ingest is sending the spool " + directory.path() + "; waiting until it is done");
            }
            Thread.sleep(IngestTarget.RETRY_DELAY);
        }
        return attemptCount > 0;
    }

    /** Returns false if a running ingest has locked the directory. */
    private boolean tryOpenSpool(RunDirectory directory) throws InterruptedException {
        Source source;
        try {
            source = target.openSource(SourceOptions.createDurable(directory.path())
                    .withPauseHandler(progress.createPauseHandler(false, true))
                    .withHoleListener(_ -> {}));
        } catch (AustralisException exception) {
            if (exception.code() != AustralisException.Code.CONFLICT) {
                throw exception;
            }
            return false;
        }
        SourceJournal.Recovery recovery = source.getRecovery();
        recovery.boundaries().forEach((stream, boundary) -> boundaries.merge(stream, boundary, Math::max));
        recovery.pendingSpans()
                .forEach((stream, spans) -> pendingSpans.merge(
                        stream,
                        spans,
                        (first, second) ->
                                Stream.concat(first.stream(), second.stream()).toList()));
        Map<String, Batch> heldRows = target.getTable().streamColumn() >= 0
                ? target.groupByStream(recovery.heldRows())
                : new HashMap<>(Map.of(listStreams(directory).getFirst(), recovery.heldRows()));
        boundaryFile.loadHistories(List.of());
        heldRows.replaceAll((stream, rows) -> rows.slice(findSentBoundary(stream), Timestamps.END));
        heldRows.values().removeIf(Batch::isEmpty);
        if (directory.isLegacy()) {
            Map<String, Long> ends = new HashMap<>(recovery.boundaries());
            heldRows.forEach((stream, rows) -> ends.put(
                    stream,
                    Arrays.stream(rows.times(), 0, rows.rowCount()).max().orElseThrow() + 1));
            legacySpans.storeEnds(ends);
        }
        recovery.boundaries().values().forEach(progress::addRecoveredBoundary);
        RecoveredSpool spool = new RecoveredSpool(directory, source, heldRows);
        heldRows.keySet().removeAll(takenStreams);
        openSpools.put(directory.getName(), spool);
        releasedSpools.remove(directory.getName());
        if (spool.inputState != null) {
            firstRowTimes.put(
                    directory.getName(), hasSamePipe(spool) ? Timestamps.BEGINNING : spool.inputState.firstRowTime());
        }
        if (spool.hasFailure(RunDirectory.Failure.ROTATED)) {
            rotatedFirstRowHashes.add(Objects.requireNonNull(spool.inputState).firstRowHash());
        }
        if (spool.hasFailure(RunDirectory.Failure.CONFLICT)) {
            spool.rejectHeldRows(
                    progress, "the rows of an earlier input that contradicted a committed span are not sent");
        }
        CompletableFuture<Void> _ = progress.addSegment(0, Timestamps.BEGINNING, spool.completion);
        if (reportedSpools.add(directory.getName())) {
            messages.accept("recovered " + recovery.segmentCount() + " unacknowledged segments and "
                    + heldRows.values().stream().mapToInt(Batch::rowCount).sum() + " unsent rows from "
                    + directory.path());
        }
        return true;
    }
}
