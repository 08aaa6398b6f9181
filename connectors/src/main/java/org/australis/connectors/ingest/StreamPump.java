package org.australis.connectors.ingest;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.australis.client.Source;
import org.australis.connectors.input.RejectionLog;
import org.australis.connectors.input.RowSorter;
import org.australis.core.batch.Batch;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.jspecify.annotations.Nullable;

/** Moves rows from a feed through a sorter to a source. It sets a boundary at most every 50 ms, unless it is behind. */
final class StreamPump {
    private static final long BOUNDARY_INTERVAL_NANOS = 50 * Timestamps.MILLISECOND;
    private static final long STORE_INTERVAL_NANOS = Timestamps.SECOND;
    private static final long SEGMENT_BYTES = 512 << 10;

    private final IngestTarget target;
    private final IngestOptions options;
    private final Source source;
    private final IngestProgress progress;
    private final SpoolRecovery recovery;
    private final @Nullable RunDirectory directory;
    private final AbandonedRowFile abandonedRows;
    private final List<String> unlistedStreams = new ArrayList<>();
    private final RepeatedRowFilter repeatedRowFilter = new RepeatedRowFilter();
    private final AcknowledgedBoundary acknowledged;
    private final SegmentCutter cutter;
    private final RowSorter sorter = new RowSorter(RowSorter.MAX_BYTES);
    private long sentBoundary = Timestamps.BEGINNING;
    private long paceStartTime = Timestamps.BEGINNING;
    private long paceStartNanos;
    private long storeDeadlineNanos = System.nanoTime();

    StreamPump(
            IngestTarget target,
            IngestOptions options,
            Source source,
            IngestProgress progress,
            SpoolRecovery recovery,
            @Nullable RunDirectory directory,
            AbandonedRowFile abandonedRows,
            AcknowledgedBoundary acknowledged) {
        this.acknowledged = acknowledged;
        this.abandonedRows = abandonedRows;
        this.recovery = recovery;
        this.directory = directory;
        this.target = target;
        this.options = options;
        this.source = source;
        this.progress = progress;
        cutter = new SegmentCutter(target.getTable(), options.skipsCommittedSpans());
    }

    void addStream(StreamDescription stream) throws InterruptedException {
        ResumePoint point = recovery.resumeStream(stream);
        cutter.addStream(stream, point);
        Batch heldRows = recovery.takeHeldRows(stream.name());
        Batch newRows = heldRows.slice(point.boundary(), Timestamps.END);
        sorter.addRows(newRows);
        repeatedRowFilter.addRecoveredRows(newRows);
        for (Span span : point.abandonedSpans().toList()) {
            Batch rows = heldRows.slice(span.from(), span.to());
            abandonedRows.appendRows(rows);
            repeatedRowFilter.addRecoveredRows(rows);
        }
        unlistedStreams.add(stream.name());
    }

    int getStreamCount() {
        return cutter.listCursors().size();
    }

    /** Sends the whole input, and returns once all rows are acknowledged. */
    void sendInput(RowFeed feed, RejectionLog rejections) throws InterruptedException {
        long sendDeadlineNanos = System.nanoTime();
        long heldBytesAfterSend = 0;
        while (!feed.hasEnded() || sentBoundary < findCompleteTime(feed)) {
            long completeTime = findCompleteTime(feed);
            long pacedTime = computePacedTime(completeTime);
            long timeoutNanos = sendDeadlineNanos - System.nanoTime();
            if (timeoutNanos <= 0 || sorter.getHeldBytes() - heldBytesAfterSend >= SEGMENT_BYTES) {
                sendDeadlineNanos = System.nanoTime() + BOUNDARY_INTERVAL_NANOS;
                sendRowsBefore(Math.min(completeTime, pacedTime));
                heldBytesAfterSend = sorter.getHeldBytes();
                recordAcknowledgements(feed);
            } else if (feed.hasEnded() || completeTime > pacedTime) {
                TimeUnit.NANOSECONDS.sleep(timeoutNanos);
            } else {
                addRows(feed.pollRows(timeoutNanos, rejections::addRejection));
            }
        }
        if (getStreamCount() == 0 && options.isUnbounded()) {
            for (StreamDescription stream : target.selectStreams(recovery.openLatestSpool())) {
                addStream(stream);
            }
            // No segment has been cut, so the recovered rows may precede the boundary.
            sentBoundary = Timestamps.BEGINNING;
            sendRowsBefore(findCompleteTime(feed));
        }
        if (options.finalBoundary() > sentBoundary) {
            sendSegments(Batch.EMPTY, options.finalBoundary());
        }
        progress.waitForAcknowledgements();
        acknowledged.storeBoundary();
        feed.recordAcknowledgement(acknowledged.getStoredBoundary());
        feed.finishInput();
        recovery.reportMissingSpans(cutter.listCursors());
        recovery.deleteFinishedSpools(source, Timestamps.END, cutter);
    }

    /** A feed releases only input whose boundary is stored. While a run has a spool, that stores the boundary. */
    private void recordAcknowledgements(RowFeed feed) {
        acknowledged.advanceBoundary();
        if (directory == null && System.nanoTime() - storeDeadlineNanos >= 0) {
            acknowledged.storeBoundary();
            storeDeadlineNanos = System.nanoTime() + STORE_INTERVAL_NANOS;
        }
        feed.recordAcknowledgement(acknowledged.getStoredBoundary());
    }

    /** Once the feed has ended, this includes the recovered rows, which may lie after a span that the input lacks. */
    private long findCompleteTime(RowFeed feed) {
        if (!feed.hasEnded()) {
            return feed.getBoundary();
        }
        cutter.endInput(Math.max(feed.getBoundary(), options.finalBoundary()));
        return Math.max(feed.getBoundary(), sorter.getRowsEnd());
    }

    private StreamCursor getCursor(Batch rows, int row) throws InterruptedException {
        StreamCursor cursor = cutter.findCursor(rows, row);
        if (cursor != null) {
            return cursor;
        }
        addStream(target.getStream(cutter.readStreamValue(rows, row)));
        return Objects.requireNonNull(cutter.findCursor(rows, row));
    }

    /** Returns the rows that are in no present span. Of the others, those of abandoned spans go to their file. */
    private Batch skipPresentRows(Batch rows) throws InterruptedException {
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
        abandonedRows.appendRows(
                repeatedRowFilter.removeRepeatedRows(SegmentCutter.selectRows(rows, abandonedIndexes)));
        progress.addSkippedRows(rows.rowCount() - newIndexes.size() - abandonedIndexes.size());
        return SegmentCutter.selectRows(rows, newIndexes);
    }

    private void addRows(Batch readRows) throws InterruptedException {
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

    private void listNewStreams() {
        if (directory != null && !unlistedStreams.isEmpty()) {
            directory.addStreams(unlistedStreams);
        }
        unlistedStreams.clear();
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
        while (sentBoundary < boundary) {
            RowSorter.Release release = sorter.releaseRows(boundary, SEGMENT_BYTES);
            sendSegments(release.rows(), release.to());
        }
        source.releaseHeldRows(sorter.getNextTime());
        recovery.deleteFinishedSpools(source, sorter.getNextTime(), cutter);
    }

    /** Nothing new is committed for a stream until the cluster has confirmed that the repeated input is identical. */
    private void sendSegments(Batch rows, long to) throws InterruptedException {
        listNewStreams();
        List<CompletableFuture<Void>> acknowledgements = new ArrayList<>();
        List<SegmentCutter.Segment> segments = cutter.cutSegments(rows, to);
        for (SegmentCutter.Segment segment : segments) {
            if (segment.endsResend()) {
                progress.waitForAcknowledgements();
            }
            progress.requireNoFailure();
            CompletableFuture<Void> acknowledgement =
                    source.send(segment.streams(), segment.from(), segment.to(), segment.rows());
            acknowledgements.add(progress.addSegment(segment.rows().rowCount(), to, acknowledgement));
            if (segment.endsResend()) {
                progress.waitForAcknowledgements();
            }
        }
        acknowledged.addSegments(to, segments, cutter.getInputStart(), acknowledgements);
        sentBoundary = to;
    }
}
