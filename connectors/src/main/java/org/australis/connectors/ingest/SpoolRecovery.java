package org.australis.connectors.ingest;

import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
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

/**
 * Takes over the spools that ended runs have left. A run opens only those with one of its own streams, and does so before
 * it sends to that stream, since it would otherwise declare the spooled span empty.
 */
final class SpoolRecovery implements AutoCloseable {
    private static final int MAX_REFRESH_COUNT = 10;

    /**
     * The spool of an ended run.
     *
     * @param heldRows the rows of the streams that this run has not resumed
     * @param boundaries the end of its last segment, by stream
     * @param heldEnd the end of all held rows
     * @param unconfirmedBoundaries the acknowledged boundaries, by stream, that the cluster has not shown. The spool is
     *     the only evidence that the span before each is not empty.
     */
    private record OpenSpool(
            RunDirectory directory,
            Source source,
            CompletableFuture<Void> completion,
            Map<String, Batch> heldRows,
            Map<String, Long> boundaries,
            long heldEnd,
            Map<String, Long> unconfirmedBoundaries) {}

    private final IngestTarget target;
    private final BoundaryFile boundaryFile;
    private final IngestProgress progress;
    private final Consumer<String> messages;
    private final List<RunDirectory> unopenedDirectories;
    private final List<OpenSpool> openSpools = new ArrayList<>();
    private final Map<String, Long> boundaries = new HashMap<>();
    /** The spans of the recovered segments, by stream. The client's loop reads it too. */
    private final Map<String, List<Span>> pendingSpans = new ConcurrentHashMap<>();

    /** Once these are spent, a stale status costs only a resend of committed rows. */
    private int remainingRefreshCount = MAX_REFRESH_COUNT;

    SpoolRecovery(
            IngestTarget target,
            List<RunDirectory> directories,
            BoundaryFile boundaryFile,
            IngestProgress progress,
            Consumer<String> messages) {
        this.boundaryFile = boundaryFile;
        this.target = target;
        this.progress = progress;
        this.messages = messages;
        unopenedDirectories = new ArrayList<>(directories);
    }

    /** Opens the spools of a stream, and combines them with its history and its status. */
    ResumePoint resumeStream(StreamDescription description) throws InterruptedException {
        StreamStatus status = target.fetchInitialStatus(description);
        String stream = description.name();
        for (RunDirectory directory : List.copyOf(unopenedDirectories)) {
            if (directory.hasStream(stream)) {
                tryOpenSpool(directory);
            }
        }
        StreamHistory history = boundaryFile.getHistory(stream);
        long acknowledgedBoundary = Math.max(history.boundary(), findAcknowledgedBoundary(stream));
        // A member that has just restarted knows its log, but not yet how much of it is committed.
        while (status.findLastBoundary() < Math.min(status.liveFrontier(), acknowledgedBoundary)
                && remainingRefreshCount-- > 0) {
            Thread.sleep(IngestTarget.RETRY_DELAY);
            target.refreshStatuses();
            status = target.fetchInitialStatus(description);
        }
        SpanSet presentSpans = status.computeCommittedSpans();
        pendingSpans.getOrDefault(stream, List.of()).forEach(span -> presentSpans.add(span.from(), span.to()));
        SpanSet abandonedSpans = new SpanSet();
        abandonedSpans.add(Timestamps.BEGINNING, description.start());
        status.abandonedSpans().forEach(span -> abandonedSpans.add(span.from(), span.to()));
        // A recovered segment stores its own abandoned rows.
        pendingSpans.getOrDefault(stream, List.of()).forEach(span -> abandonedSpans.remove(span.from(), span.to()));
        return new ResumePoint(
                Math.max(
                        status.findLastBoundary(),
                        Math.max(history.boundary(), boundaries.getOrDefault(stream, Timestamps.BEGINNING))),
                presentSpans,
                abandonedSpans,
                boundaries.containsKey(stream) ? Timestamps.END : history.boundary(),
                history.collectEmptySpans());
    }

    /** Returns the held rows of a resumed stream that no spooled segment has. */
    Batch takeHeldRows(String stream) {
        List<Batch> batches = new ArrayList<>();
        for (OpenSpool spool : openSpools) {
            Batch rows = spool.heldRows().remove(stream);
            if (rows != null) {
                batches.add(rows.slice(boundaries.getOrDefault(stream, Timestamps.BEGINNING), Timestamps.END));
            }
        }
        return Batch.concatenate(batches);
    }

    /** Reports the parts of {@code hole} that no recovered segment fills. Any thread may call it. */
    void reportHole(Hole hole) {
        collectPendingSpans(hole.stream())
                .findGaps(hole.span().from(), hole.span().to())
                .forEach(span -> progress.reportHole(new Hole(hole.stream(), hole.streamCount(), span)));
    }

    /** Reports the missing spans that this run has not sent. Call it once every segment is acknowledged. */
    void reportMissingSpans(Collection<StreamCursor> cursors) throws InterruptedException {
        if (cursors.stream().allMatch(cursor -> cursor.listMissingSpans().isEmpty())
                && openSpools.stream()
                        .allMatch(spool -> spool.unconfirmedBoundaries().isEmpty())) {
            return;
        }
        // The first status may have come from a member that had not heard of the latest commits.
        target.refreshStatuses();
        openSpools.forEach(spool -> removeCommittedBoundaries(spool.unconfirmedBoundaries()));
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

    /** Opens the spool of the latest ended run, and returns its streams. For input that names no stream itself. */
    List<String> openLatestSpool() throws InterruptedException {
        for (RunDirectory directory : List.copyOf(unopenedDirectories)) {
            List<String> streams = listStreams(directory);
            if (!streams.isEmpty() && tryOpenSpool(directory)) {
                return streams;
            }
        }
        return List.of();
    }

    /**
     * Deletes the spools that are done. {@code source} has been sent all resumed rows before {@code sentTime}, and the
     * segments that {@code cutter} has cut.
     */
    void deleteFinishedSpools(Source source, long sentTime, SegmentCutter cutter) {
        for (OpenSpool spool : List.copyOf(openSpools)) {
            spool.unconfirmedBoundaries()
                    .entrySet()
                    .removeIf(boundary -> cutter.getSentBoundary(boundary.getKey()) >= boundary.getValue());
            if (spool.completion().state() == Future.State.SUCCESS
                    && spool.unconfirmedBoundaries().isEmpty()
                    && spool.heldRows().isEmpty()
                    && spool.heldEnd() <= sentTime) {
                source.sync();
                spool.source().sync();
                spool.boundaries()
                        .forEach((stream, boundary) ->
                                boundaryFile.addUpdate(List.of(stream), new StreamHistory(boundary, List.of())));
                boundaryFile.syncUpdates();
                openSpools.remove(spool);
                spool.directory().deleteFiles();
                spool.source().close();
            }
        }
    }

    @Override
    public void close() {
        for (OpenSpool spool : openSpools) {
            spool.source().close();
            if (!spool.heldRows().isEmpty()) {
                messages.accept(spool.directory().path() + " keeps rows for the next ingest of the streams "
                        + spool.heldRows().keySet());
            }
        }
    }

    private Map<String, Long> findUnconfirmedBoundaries(SourceJournal.Recovery recovery) {
        Map<String, Long> unconfirmed = new HashMap<>(recovery.boundaries());
        unconfirmed.keySet().retainAll(Set.copyOf(target.listStreamNames()));
        recovery.pendingSpans()
                .forEach((stream, spans) ->
                        unconfirmed.remove(stream, spans.getLast().to()));
        removeCommittedBoundaries(unconfirmed);
        return unconfirmed;
    }

    private void removeCommittedBoundaries(Map<String, Long> boundariesByStream) {
        boundariesByStream.entrySet().removeIf(boundary -> {
            StreamStatus status = target.findStatus(boundary.getKey());
            return status != null && status.findLastBoundary() >= boundary.getValue();
        });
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

    /** Returns false if the directory is gone, or locked by a running ingest. */
    private boolean tryOpenSpool(RunDirectory directory) throws InterruptedException {
        unopenedDirectories.remove(directory);
        if (!Files.exists(directory.path())) {
            return false;
        }
        Source source;
        try {
            source = target.openSource(SourceOptions.createDurable(directory.path())
                    .withPauseHandler(progress.createPauseHandler(false))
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
        heldRows.replaceAll(
                (stream, rows) -> rows.slice(boundaries.getOrDefault(stream, Timestamps.BEGINNING), Timestamps.END));
        heldRows.values().removeIf(Batch::isEmpty);
        Batch allRows = Batch.concatenate(List.copyOf(heldRows.values()));
        long heldEnd = Arrays.stream(allRows.times(), 0, allRows.rowCount())
                .map(time -> time + 1)
                .max()
                .orElse(Timestamps.BEGINNING);
        CompletableFuture<Void> completion = source.getRecoveryCompletion();
        openSpools.add(new OpenSpool(
                directory,
                source,
                completion,
                heldRows,
                Map.copyOf(recovery.boundaries()),
                heldEnd,
                findUnconfirmedBoundaries(recovery)));
        CompletableFuture<Void> _ = progress.addSegment(0, Timestamps.BEGINNING, completion);
        messages.accept("recovered " + recovery.segmentCount() + " unacknowledged segments and " + allRows.rowCount()
                + " unsent rows from " + directory.path());
        return true;
    }
}
