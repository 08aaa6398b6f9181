package org.australis.connectors.ingest;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.australis.client.Source;
import org.australis.connectors.ingest.SegmentCutter.Omission;
import org.australis.core.batch.Batch;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.protocol.source.Hole;
import org.jspecify.annotations.Nullable;

/** Sends the steps of a {@link SegmentCutter}, stores the rows that they omit, and applies {@code --on-gap}. */
final class SegmentSender {
    private static final long MAX_UNADMITTED_BACKLOG_BYTES = 64 << 20;
    private static final long MIN_BACKLOG_AGE_NANOS = 60 * Timestamps.SECOND;

    /** Like {@link Source#waitForAdmissions}. */
    interface AdmissionWait {
        void waitForAdmissions() throws InterruptedException;
    }

    private final IngestOptions options;
    private final Source source;
    private final IngestProgress progress;
    private final AcknowledgedBoundary acknowledged;
    private final Continuity continuity;
    private final SegmentCutter cutter;
    private final GapFiles gapFiles;
    private final boolean abandonsGaps;

    /** The streams that have an intent of this run. */
    private final Set<String> intendedStreams = new HashSet<>();

    private long intendedBoundary = Timestamps.BEGINNING;
    private long sentBoundary = Timestamps.BEGINNING;
    private long unadmittedBacklogBytes;
    private boolean hasOmittedSpan;

    SegmentSender(
            IngestOptions options,
            Source source,
            IngestProgress progress,
            AcknowledgedBoundary acknowledged,
            Continuity continuity,
            SegmentCutter cutter,
            GapFiles gapFiles) {
        this.cutter = cutter;
        this.gapFiles = gapFiles;
        this.options = options;
        this.source = source;
        this.progress = progress;
        this.acknowledged = acknowledged;
        this.continuity = continuity;
        abandonsGaps = options.continuity().gapPolicy() == ContinuityOptions.GapPolicy.ABANDON;
    }

    /** Returns whether a step has had a gap, or rows of a hole. */
    boolean hasOmittedSpan() {
        return hasOmittedSpan;
    }

    /** Makes the omitted rows and the gaps of a step durable. Call it first. */
    void storeOmissions(SegmentCutter.Step step) {
        if (!step.streamsByGap().isEmpty()) {
            // A later run must find the same start of the gap, and ignores the held rows before its end.
            if (options.writesSpool()) {
                source.sync();
            }
            gapFiles.recordGaps(step.streamsByGap());
        }
        step.omittedRows().forEach(this::storeOmittedRows);
        if (!step.streamsByGap().isEmpty()) {
            step.streamsByGap().forEach(this::applyGapPolicy);
            progress.retryWrite(acknowledged::storeBoundary);
        }
    }

    /**
     * Without a spool, only the boundary file tells a later run that a span has rows, and which input continues it. Call it before
     * {@link #sendStep}, on the way to {@code boundary}. A spool keeps its boundary but no empty span, so those are stored before the first rows.
     */
    void storeIntents(SegmentCutter.Step step, long boundary, Collection<StreamCursor> cursors) {
        boolean hasEmptySpan = acknowledged.addIntents(step.segments(), findEmptyEnd());
        boolean hasRows =
                step.segments().stream().anyMatch(segment -> !segment.rows().isEmpty());
        if (options.writesSpool()) {
            if (hasEmptySpan && hasRows) {
                progress.retryWrite(acknowledged::storeBoundary);
            }
            return;
        }
        List<String> streams = cursors.stream()
                .filter(StreamCursor::isExtending)
                .map(cursor -> cursor.stream.name())
                .toList();
        if (intendedStreams.addAll(streams) || (hasRows && boundary > intendedBoundary)) {
            intendedBoundary = boundary;
            acknowledged.storeIntents(streams, boundary, continuity.getInputId());
        }
    }

    /**
     * Sends the step to {@code to}. Nothing new is sent to a stream until its primary has confirmed that the repeated input is
     * identical. {@code admissionWait} waits for that, which needs no commit.
     */
    void sendStep(SegmentCutter.Step step, long to, AdmissionWait admissionWait) throws InterruptedException {
        List<CompletableFuture<Void>> acknowledgements = new ArrayList<>();
        for (SegmentCutter.Segment segment : step.segments()) {
            if (segment.endsResend()) {
                admissionWait.waitForAdmissions();
            }
            progress.requireNoFailure();
            int rowCount = segment.rows().rowCount();
            var outcome = source.send(segment.streams(), segment.from(), segment.to(), segment.rows());
            acknowledgements.add(
                    segment.isSkipped()
                            ? progress.addSkippedSegment(rowCount, to, outcome)
                            : progress.addSegment(rowCount, to, outcome));
            if (segment.endsResend()) {
                admissionWait.waitForAdmissions();
                progress.requireNoFailure();
            }
            limitBacklog(segment);
        }
        acknowledged.addSegments(to, step.segments(), findEmptyEnd(), continuity.getInputId(), acknowledgements);
        sentBoundary = Math.max(sentBoundary, to);
    }

    /** Stores rows of a span that stays a hole. */
    void storeGapRows(Batch rows) {
        progress.retryWrite(gapFiles::storeIds);
        Map<String, IntArrayList> rowsById = new TreeMap<>();
        for (int row = 0; row < rows.rowCount(); row++) {
            String id = selectGapId(Objects.requireNonNull(cutter.findCursor(rows, row)), rows.times()[row]);
            rowsById.computeIfAbsent(id, _ -> new IntArrayList()).add(row);
        }
        rowsById.forEach((id, indexes) -> progress.storeGapRows(SegmentCutter.selectRows(rows, indexes), id));
    }

    private String selectGapId(StreamCursor cursor, long time) {
        String earlierId = findEarlierGapId(cursor, time);
        return earlierId != null ? earlierId : gapFiles.selectId(cursor.stream.name(), continuity.getInputId());
    }

    /** A restarted topic repeats the rows of a gap that its offsets have not passed. Other input may be among the files that fill it. */
    private @Nullable String findEarlierGapId(StreamCursor cursor, long time) {
        Span hole = options.mode() == IngestOptions.Mode.TOPIC ? cursor.findEarlierHole(time) : null;
        return hole == null ? null : gapFiles.findEarlierId(cursor.stream.name(), hole.from());
    }

    /** The file of a gap that has been abandoned since an earlier run already has its rows. */
    private void storeAbandonedRows(Batch rows) {
        IntArrayList gapIndexes = new IntArrayList();
        IntArrayList otherIndexes = new IntArrayList();
        for (int row = 0; row < rows.rowCount(); row++) {
            StreamCursor cursor = Objects.requireNonNull(cutter.findCursor(rows, row));
            (findEarlierGapId(cursor, rows.times()[row]) != null ? gapIndexes : otherIndexes).add(row);
        }
        if (!gapIndexes.isEmpty()) {
            storeGapRows(SegmentCutter.selectRows(rows, gapIndexes));
        }
        progress.storeAbandonedRows(SegmentCutter.selectRows(rows, otherIndexes));
    }

    private void storeOmittedRows(Omission omission, Batch rows) {
        hasOmittedSpan |= omission == Omission.IN_GAP;
        switch (omission) {
            case UNCOMPARED -> progress.storeRejectedRows(rows, "another input has committed the span of rows");
            case ABANDONED -> storeAbandonedRows(rows);
            case IN_GAP -> {
                if (abandonsGaps) {
                    progress.storeAbandonedRows(rows);
                } else {
                    storeGapRows(rows);
                }
            }
        }
    }

    private void applyGapPolicy(SegmentCutter.Gap gap, List<String> streams) {
        Span span = gap.span();
        hasOmittedSpan = true;
        acknowledged.addGap(streams, span.to());
        if (gap.hasEnded()) {
            progress.reportGap(new Hole(streams.getFirst(), streams.size(), span), abandonsGaps);
        }
        if (gap.hasEnded() && abandonsGaps) {
            CompletableFuture<Void> _ =
                    progress.addSegment(0, span.to(), source.abandonSpan(streams, span.from(), span.to()));
            // Once the end of the gap is stored, no later run abandons it.
            if (options.writesSpool()) {
                source.sync();
            } else {
                source.waitForAdmissions();
            }
        }
    }

    /** Only live rows need to overtake unacknowledged ones. A backlog waits in its topic, and not in temporary files. */
    private void limitBacklog(SegmentCutter.Segment segment) {
        if (options.mode() == IngestOptions.Mode.TOPIC
                && segment.to() < Timestamps.fromInstant(Instant.now()) - MIN_BACKLOG_AGE_NANOS) {
            unadmittedBacklogBytes += segment.rows().estimateBytes();
        }
        if (unadmittedBacklogBytes >= MAX_UNADMITTED_BACKLOG_BYTES) {
            source.waitForAdmissions();
            unadmittedBacklogBytes = 0;
        }
    }

    /** Returns the time before which the input has no unsent row. A stream that joins the run is empty up to it. */
    private long findEmptyEnd() {
        return Math.max(continuity.getEarliestRowTime(), sentBoundary);
    }
}
