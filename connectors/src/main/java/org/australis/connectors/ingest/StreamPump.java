package org.australis.connectors.ingest;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.australis.client.Source;
import org.australis.connectors.input.InputReader;
import org.australis.connectors.input.RejectionLog;
import org.australis.connectors.input.RowChunk;
import org.australis.connectors.input.RowSorter;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.jspecify.annotations.Nullable;

/** Moves rows from a reader through a sorter to a source. It sets a boundary at most every 50 ms, unless it is behind. */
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
    long sendInput(InputReader reader, RejectionLog rejections) throws InterruptedException {
        DisorderFilter filter = new DisorderFilter(
                target.getTable(), options.unbounded() ? options.maxDisorderNanos() : Timestamps.END);
        long sendDeadlineNanos = System.nanoTime();
        long heldBytesAfterSend = 0;
        while (!reader.hasEnded() || sentBoundary < sorter.getRowsEnd()) {
            long completeTime = reader.hasEnded() ? sorter.getRowsEnd() : filter.getBoundary();
            long pacedTime = computePacedTime(completeTime);
            long timeoutNanos = sendDeadlineNanos - System.nanoTime();
            if (timeoutNanos <= 0 || sorter.getHeldBytes() - heldBytesAfterSend >= SEGMENT_BYTES) {
                sendDeadlineNanos = System.nanoTime() + BOUNDARY_INTERVAL_NANOS;
                sendRowsBefore(Math.min(completeTime, pacedTime));
                heldBytesAfterSend = sorter.getHeldBytes();
            } else if (reader.hasEnded() || completeTime > pacedTime) {
                TimeUnit.NANOSECONDS.sleep(timeoutNanos);
            } else {
                RowChunk chunk = reader.pollChunk(timeoutNanos);
                if (chunk != null) {
                    addRows(filter.filterRows(chunk, rejections::addRejection));
                }
            }
        }
        if (cutter.getStreamCount() == 0 && options.unbounded()) {
            for (StreamDescription stream : target.selectStreams(recovery.openLatestSpool())) {
                addStream(stream);
            }
            sendRowsBefore(sorter.getRowsEnd());
        }
        if (options.finalBoundary() > sentBoundary) {
            sendSegments(Batch.EMPTY, options.finalBoundary());
        }
        progress.waitForAcknowledgements();
        recovery.deleteFinishedSpools(source, Timestamps.END);
        return sorter.getAddedRowCount();
    }

    private void addRows(Batch rows) throws InterruptedException {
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
        progress.addReadRows(rows.rowCount());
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
        for (SegmentCutter.Segment segment : cutter.cutSegments(rows, to)) {
            if (segment.endsResend()) {
                progress.waitForAcknowledgements();
            }
            progress.requireNoFailure();
            progress.addSegment(
                    segment.rows().rowCount(), to, source.send(segment.streams(), segment.from(), to, segment.rows()));
            if (segment.endsResend()) {
                progress.waitForAcknowledgements();
            }
        }
        sentBoundary = to;
    }
}
