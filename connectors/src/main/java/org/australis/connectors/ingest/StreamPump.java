package org.australis.connectors.ingest;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.australis.client.Source;
import org.australis.connectors.input.RejectionLog;
import org.australis.connectors.input.RowSorter;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.jspecify.annotations.Nullable;

/** Moves rows from a feed through a sorter to a source. It sets a boundary at most every 50 ms, unless it is behind. */
final class StreamPump {
    private static final long BOUNDARY_INTERVAL_NANOS = 50 * Timestamps.MILLISECOND;
    private static final long SEGMENT_BYTES = 512 << 10;

    private final IngestTarget target;
    private final IngestOptions options;
    private final Source source;
    private final IngestProgress progress;
    private final SpoolRecovery recovery;
    private final @Nullable RunDirectory directory;
    private final List<String> unlistedStreams = new ArrayList<>();
    private final RepeatedRowFilter repeatedRowFilter = new RepeatedRowFilter();
    private final AcknowledgedBoundary acknowledged = new AcknowledgedBoundary();
    private final SegmentCutter cutter;
    private final RowSorter sorter = new RowSorter(RowSorter.MAX_BYTES);
    private long sentBoundary = Timestamps.BEGINNING;
    private long paceStartTime = Timestamps.BEGINNING;
    private long paceStartNanos;

    StreamPump(
            IngestTarget target,
            IngestOptions options,
            Source source,
            IngestProgress progress,
            SpoolRecovery recovery,
            @Nullable RunDirectory directory) {
        this.recovery = recovery;
        this.directory = directory;
        this.target = target;
        this.options = options;
        this.source = source;
        this.progress = progress;
        cutter = new SegmentCutter(target.getTable());
    }

    void addStream(StreamDescription stream) throws InterruptedException {
        SpoolRecovery.ResumePoint point = recovery.resumeStream(stream.name(), target.fetchCommittedFrontier(stream));
        cutter.addStream(stream, point.boundary());
        sorter.addRows(point.rows());
        repeatedRowFilter.addRecoveredRows(point.rows());
        unlistedStreams.add(stream.name());
    }

    int getStreamCount() {
        return cutter.getStreamCount();
    }

    /** Sends the whole input, and returns the number of rows once all are acknowledged. */
    long sendInput(RowFeed feed, RejectionLog rejections) throws InterruptedException {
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
                feed.recordAcknowledgement(acknowledged.findBoundary());
            } else if (feed.hasEnded() || completeTime > pacedTime) {
                TimeUnit.NANOSECONDS.sleep(timeoutNanos);
            } else {
                addRows(feed.pollRows(timeoutNanos, rejections::addRejection));
            }
        }
        if (cutter.getStreamCount() == 0 && options.isUnbounded()) {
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
        feed.recordAcknowledgement(acknowledged.findBoundary());
        feed.finishInput();
        recovery.deleteFinishedSpools(source, Timestamps.END);
        return sorter.getAddedRowCount();
    }

    private long findCompleteTime(RowFeed feed) {
        return Math.max(feed.getBoundary(), feed.hasEnded() ? sorter.getRowsEnd() : Timestamps.BEGINNING);
    }

    private Batch skipCommittedRows(Batch rows) throws InterruptedException {
        int[] newRows = new int[rows.rowCount()];
        int newRowCount = 0;
        for (int row = 0; row < rows.rowCount(); row++) {
            if (!cutter.hasStream(rows, row)) {
                addStream(target.getStream(cutter.readStreamValue(rows, row)));
            }
            if (!cutter.isCommitted(rows, row)) {
                newRows[newRowCount++] = row;
            }
        }
        progress.addSkippedRows(rows.rowCount() - newRowCount);
        return newRowCount == rows.rowCount() ? rows : rows.gather(newRows, newRowCount);
    }

    private void addRows(Batch readRows) throws InterruptedException {
        Batch rows = options.skipsCommittedSpans() ? skipCommittedRows(readRows) : readRows;
        for (int row = 0; row < rows.rowCount(); row++) {
            while (!cutter.announceRow(rows, row)) {
                addStream(target.getStream(cutter.readStreamValue(rows, row)));
            }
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
            paceStartTime = Math.max(sorter.getNextTime(), cutter.getCommittedFrontier());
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
        recovery.deleteFinishedSpools(source, sorter.getNextTime());
    }

    /** Nothing new is committed for a stream until the cluster has confirmed that the repeated input is identical. */
    private void sendSegments(Batch rows, long to) throws InterruptedException {
        listNewStreams();
        List<CompletableFuture<Void>> acknowledgements = new ArrayList<>();
        for (SegmentCutter.Segment segment : cutter.cutSegments(rows, to)) {
            if (segment.endsResend()) {
                progress.waitForAcknowledgements();
            }
            progress.requireNoFailure();
            acknowledgements.add(source.send(segment.streams(), segment.from(), to, segment.rows()));
            progress.addSegment(segment.rows().rowCount(), to, acknowledgements.getLast());
            if (segment.endsResend()) {
                progress.waitForAcknowledgements();
            }
        }
        acknowledged.addSegments(to, acknowledgements);
        sentBoundary = to;
    }
}
