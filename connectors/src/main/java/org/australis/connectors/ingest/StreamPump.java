package org.australis.connectors.ingest;

import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.australis.client.Source;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RejectionLog;
import org.australis.connectors.input.RowSorter;
import org.australis.connectors.input.UnconvertedLinesException;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.protocol.source.Hole;

/** Moves rows from a feed through a sorter to a source. It sets a boundary at most every 50 ms, unless it is behind. */
final class StreamPump {
    private static final long BOUNDARY_INTERVAL_NANOS = 50 * Timestamps.MILLISECOND;
    private static final long STORE_INTERVAL_NANOS = Timestamps.SECOND;
    private static final long SEGMENT_BYTES = 512 << 10;
    private static final long MAX_UNADMITTED_BACKLOG_BYTES = 64 << 20;
    private static final long MIN_BACKLOG_AGE_NANOS = 60 * Timestamps.SECOND;

    private final IngestTarget target;
    private final IngestOptions options;
    private final Source source;
    private final IngestProgress progress;
    private final SpoolRecovery recovery;
    private final boolean hasSpool;
    private final AcknowledgedBoundary acknowledged;
    private final RowIntake intake;
    private final SegmentCutter cutter;
    private final RowSorter sorter;
    /** The boundary up to which the rows that are sent without a spool are stored as an intent. */
    private long intendedBoundary = Timestamps.BEGINNING;

    private long sentBoundary = Timestamps.BEGINNING;
    private long paceStartTime = Timestamps.BEGINNING;
    private long paceStartNanos;
    private int verifiedStreamCount;
    private long unadmittedBacklogBytes;

    /** The end of the lost spans that stay open because the feed has only some of their rows. */
    private long excludedEnd = Timestamps.BEGINNING;

    private long storeDeadlineNanos = System.nanoTime();

    StreamPump(
            IngestTarget target,
            IngestOptions options,
            Source source,
            IngestProgress progress,
            SpoolRecovery recovery,
            RowIntake intake,
            AcknowledgedBoundary acknowledged) {
        this.acknowledged = acknowledged;
        this.intake = intake;
        this.recovery = recovery;

        this.target = target;
        this.options = options;
        this.source = source;
        this.progress = progress;
        hasSpool = options.writesSpool();
        cutter = intake.cutter;
        sorter = intake.sorter;
    }

    int getStreamCount() {
        return (int) cutter.listCursors().stream()
                .filter(cursor -> !cursor.isRestricted())
                .count();
    }

    /**
     * Sends the whole input, and returns true once all rows are acknowledged. Returns false as soon as the cluster reports
     * a hole that the input covers and that {@code needsRepetition} accepts.
     */
    boolean sendInput(RowFeed feed, RejectionLog rejections, Predicate<Hole> needsRepetition)
            throws InterruptedException {
        long sendDeadlineNanos = System.nanoTime();
        long heldBytesAfterSend = 0;
        while (!feed.hasEnded() || sentBoundary < findCompleteTime(feed)) {
            if (!intake.tryResolveStreams(0)) {
                readRows(feed, BOUNDARY_INTERVAL_NANOS, rejections);
                continue;
            }
            long completeTime = findCompleteTime(feed);
            long pacedTime = computePacedTime(completeTime);
            long timeoutNanos = sendDeadlineNanos - System.nanoTime();
            if (timeoutNanos <= 0 || sorter.getHeldBytes() - heldBytesAfterSend >= SEGMENT_BYTES) {
                sendDeadlineNanos = System.nanoTime() + BOUNDARY_INTERVAL_NANOS;
                excludeIncompleteSpans(feed);
                sendRowsBefore(Math.min(completeTime, pacedTime));
                heldBytesAfterSend = sorter.getHeldBytes();
                recordAcknowledgements(feed);
                Hole hole = progress.pollHole();
                if (hole != null && hole.span().to() > cutter.getInputStart() && needsRepetition.test(hole)) {
                    return false;
                }
            } else if (feed.hasEnded() || completeTime > pacedTime) {
                TimeUnit.NANOSECONDS.sleep(timeoutNanos);
            } else {
                readRows(feed, timeoutNanos, rejections);
            }
        }
        if (getStreamCount() == 0 && options.isUnbounded()) {
            intake.addStreams(target.selectStreams(recovery.lockLatestStreams()));
            requireContiguousInput(feed);
            // No segment has been cut, so the recovered rows may precede the boundary.
            sentBoundary = Timestamps.BEGINNING;
            excludeIncompleteSpans(feed);
            sendRowsBefore(findCompleteTime(feed));
        }
        if (options.finalBoundary() > sentBoundary) {
            sendSegments(Batch.EMPTY, options.finalBoundary(), options.finalBoundary());
        }
        intake.supersededRows.rejectRowsBefore(Timestamps.END);
        progress.waitForAcknowledgements();
        acknowledged.storeBoundary();
        if (mayStorePosition(feed)) {
            feed.recordAcknowledgement(acknowledged.getStoredBoundary());
            feed.finishInput();
        }
        intake.deleteMergedParts();
        recovery.reportMissingSpans(cutter.listCursors());
        recovery.deleteFinishedSpools(source, sorter.getNextTime());
        return true;
    }

    /** The valid rows that were read together with a fatal one, or after it, are spooled too, since the producer may not repeat them. */
    private void readRows(RowFeed feed, long timeoutNanos, RejectionLog log) throws InterruptedException {
        List<Rejection> rejections = new ArrayList<>();
        Batch rows;
        try {
            rows = feed.pollRows(timeoutNanos, rejections::add);
        } catch (UnconvertedLinesException exception) {
            exception.getRejections().forEach(log::writeRejection);
            throw exception;
        }
        if (rejections.isEmpty() || log.skipsRows() || hasSpool) {
            intake.addRows(rows, feed::consumeInput);
        }
        if (!rejections.isEmpty() && !log.skipsRows() && options.spoolsOnlyCopy()) {
            spoolRemainingRows(feed, rejections);
            log.addRejections(rejections);
        }
        try {
            rejections.forEach(log::addRejection);
        } catch (UncheckedIOException exception) {
            if (options.spoolsOnlyCopy()) {
                spoolRemainingRows(feed, rejections);
            }
            throw exception;
        }
        cutter.recordInputStart(feed.getInputStart());
        requireContiguousInput(feed);
    }

    private void spoolRemainingRows(RowFeed feed, List<Rejection> rejections) throws InterruptedException {
        for (Batch rows : feed.drainRows(rejections::add)) {
            intake.addRows(rows, feed::consumeInput);
        }
    }

    /** The gap before the input would be declared empty. With {@code --resume}, the user has accepted that. */
    private void requireContiguousInput(RowFeed feed) {
        String cause = options.skipsCommittedSpans() || verifiedStreamCount == getStreamCount()
                ? null
                : feed.describeMissingInput();
        if (cause == null) {
            return;
        }
        verifiedStreamCount = getStreamCount();
        for (StreamCursor cursor : cutter.listCursors()) {
            if (!cursor.resumePoint.abandonedSpans().contains(Timestamps.BEGINNING, cursor.resumePoint.boundary())) {
                throw new AustralisException(
                        AustralisException.Code.NOT_FOUND,
                        cause + ", so rows of stream '" + cursor.stream.name()
                                + "' from " + Timestamps.format(cursor.resumePoint.boundary())
                                + " on may be lost. If they exist elsewhere, ingest them first. --resume continues without them");
            }
        }
    }

    /** Without a restore, a missing span is that of an interrupted run, which had the same input. */
    private void excludeIncompleteSpans(RowFeed feed) {
        long incompleteEnd = feed.getIncompleteEnd();
        if (incompleteEnd == Timestamps.BEGINNING || (feed.getBoundary() == Timestamps.BEGINNING && !feed.hasEnded())) {
            return;
        }
        for (StreamCursor cursor : cutter.listCursors()) {
            if (Objects.requireNonNull(target.findStatus(cursor.stream.name())).restoreTime() != Timestamps.BEGINNING
                    && cutter.excludeMissingSpan(cursor, new Span(Timestamps.BEGINNING, incompleteEnd))) {
                excludedEnd = Math.max(
                        excludedEnd,
                        Math.min(
                                incompleteEnd,
                                cursor.listMissingSpans().getLast().to()));
            }
        }
    }

    /** Until a stream has passed {@link #requireContiguousInput} and {@link #excludedEnd}, a stored position would hide the missing input from the next run. */
    private boolean mayStorePosition(RowFeed feed) {
        return (getStreamCount() > 0 || feed.describeMissingInput() == null)
                && acknowledged.getStoredBoundary() >= excludedEnd;
    }

    /** A feed releases only input whose boundary is stored.  */
    private void recordAcknowledgements(RowFeed feed) {
        acknowledged.advanceBoundary();
        if (System.nanoTime() - storeDeadlineNanos >= 0) {
            acknowledged.storeBoundary();
            storeDeadlineNanos = System.nanoTime() + STORE_INTERVAL_NANOS;
        }
        if (mayStorePosition(feed)) {
            feed.recordAcknowledgement(acknowledged.getStoredBoundary());
        }
    }

    /** Once the feed has ended, this includes the skipped rows, and the recovered ones, which may lie after the input. */
    private long findCompleteTime(RowFeed feed) throws InterruptedException {
        if (!feed.hasEnded()) {
            return feed.getBoundary();
        }
        intake.tryResolveStreams(Long.MAX_VALUE);
        intake.endInput(Math.max(feed.getBoundary(), options.finalBoundary()));
        if (feed.keepsIncompleteBlock()) {
            return feed.getBoundary();
        }
        intake.recoverRemainingRows(feed.getBoundary());
        return Math.max(feed.getBoundary(), Math.max(sorter.getRowsEnd(), cutter.getInputRowsEnd()));
    }

    /**
     * Returns the event time that the replay has reached. Its clock starts when the first row can be sent, and skips
     * what is already committed.
     */
    private long computePacedTime(long completeTime) {
        if (Double.isInfinite(options.speed())) {
            return Timestamps.END;
        }
        if (paceStartTime == Timestamps.BEGINNING) {
            if (completeTime <= sorter.getNextTime()) {
                return Timestamps.END;
            }
            paceStartTime = Math.max(sorter.getNextTime(), cutter.findResumeBoundary());
            paceStartNanos = System.nanoTime();
        }
        return Timestamps.add(paceStartTime, (long) ((System.nanoTime() - paceStartNanos) * options.speed()));
    }

    private void sendRowsBefore(long boundary) throws InterruptedException {
        progress.requireNoFailure();
        intake.recoverHeldRows(boundary);
        while (sentBoundary < boundary) {
            RowSorter.Release release = sorter.releaseRows(boundary, SEGMENT_BYTES);
            sendSegments(release.rows(), release.to(), boundary);
        }
        source.releaseHeldRows(sorter.getNextTime());
        recovery.deleteFinishedSpools(source, Math.min(sorter.getNextTime(), intake.supersededRows.getNextTime()));
    }

    /**
     * Sends one step on the way to {@code boundary}. Nothing new is sent to a stream until its primary has confirmed that the
     * repeated input is identical. That needs no commit, so live input continues during a split.
     */
    private void sendSegments(Batch rows, long to, long boundary) {
        intake.listNewStreams();
        intake.supersededRows.rejectRowsBefore(to);
        intake.storeReadPosition(boundary);
        List<CompletableFuture<Void>> acknowledgements = new ArrayList<>();
        List<SegmentCutter.Segment> segments = cutter.cutSegments(rows, to);
        storeIntents(segments, rows, boundary);
        for (SegmentCutter.Segment segment : segments) {
            if (segment.endsResend()) {
                source.waitForAdmissions();
            }
            progress.requireNoFailure();
            CompletableFuture<Void> acknowledgement =
                    source.send(segment.streams(), segment.from(), segment.to(), segment.rows());
            acknowledgements.add(progress.addSegment(segment.rows().rowCount(), to, acknowledgement));
            if (segment.endsResend()) {
                source.waitForAdmissions();
                progress.requireNoFailure();
            }
        }
        acknowledged.addSegments(to, segments, findEmptyEnd(), acknowledgements);
        sentBoundary = to;
        if (options.mode() == IngestOptions.Mode.TOPIC) {
            limitBacklog(rows, to);
        }
    }

    /** Only live rows need to overtake unacknowledged ones. A backlog waits in its topic, and not in temporary files. */
    private void limitBacklog(Batch rows, long to) {
        if (to < Timestamps.fromInstant(Instant.now()) - MIN_BACKLOG_AGE_NANOS) {
            unadmittedBacklogBytes += rows.estimateBytes();
        }
        if (unadmittedBacklogBytes >= MAX_UNADMITTED_BACKLOG_BYTES) {
            source.waitForAdmissions();
            unadmittedBacklogBytes = 0;
        }
    }

    /** Returns the time before which the input has no unsent row. A stream that joins the run is empty up to it. */
    private long findEmptyEnd() {
        return Math.max(cutter.getInputStart(), sentBoundary);
    }

    /**
     * Without a spool, only the boundary file tells a later run that a span has rows. It must not pass unacknowledged
     * recovered rows, which that run would then omit. A spool keeps its boundary but no empty span, so those are stored before the first rows.
     */
    private void storeIntents(List<SegmentCutter.Segment> segments, Batch rows, long boundary) {
        if (acknowledged.getStoredBoundary() < intake.getRecoveredRowsEnd()) {
            return;
        }
        boolean hasEmptySpan = acknowledged.addIntents(segments, findEmptyEnd());
        if (hasSpool) {
            if (hasEmptySpan && !rows.isEmpty()) {
                acknowledged.storeBoundary();
            }
        } else if (!rows.isEmpty() && boundary > intendedBoundary) {
            intendedBoundary = boundary;
            acknowledged.storeIntents(
                    cutter.listCursors().stream()
                            .filter(cursor -> !cursor.isRestricted() && cursor.getLatestRowTime() >= sentBoundary)
                            .map(cursor -> cursor.stream.name())
                            .toList(),
                    boundary);
        }
    }
}
