package org.australis.connectors.ingest;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.connectors.ingest.ContinuityOptions.Overlap;
import org.australis.connectors.ingest.IngestOptions.Mode;
import org.australis.connectors.ingest.RunDirectory.Validity;
import org.australis.connectors.input.BadRowException;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.InputLayout;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowSorter;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.australis.protocol.source.Hole;
import org.jspecify.annotations.Nullable;

/** Moves the rows of one feed to the cluster. It sets a boundary at most every 50 ms, unless it is behind. */
final class IngestRun implements AutoCloseable {
    private static final long BOUNDARY_INTERVAL_NANOS = 50 * Timestamps.MILLISECOND;
    private static final long STORE_INTERVAL_NANOS = Timestamps.SECOND;
    private static final long OUTCOME_TIMEOUT_NANOS = 5 * Timestamps.SECOND;
    private static final long ADMISSION_TIMEOUT_NANOS = Timestamps.SECOND;
    private static final long SEGMENT_BYTES = 512 << 10;

    /** Each boundary syncs up to two state files, so a backlog gets several segments per boundary. */
    private static final long BOUNDARY_INTERVAL_BYTES = Math.clamp(RowSorter.MAX_BYTES / 64, SEGMENT_BYTES, 8 << 20);

    private static final long MAX_UNDECLARED_GAP_NANOS = 60 * Timestamps.SECOND;

    private final IngestContext context;
    private final IngestOptions options;
    private final InputLayout layout;
    private final boolean recoversCapture;
    private final IngestProgress progress;
    private final AcknowledgedBoundary acknowledged;
    private final SpoolRecovery recovery;
    private final Continuity continuity;
    private final HeldRows heldRows;
    private final SegmentCutter cutter;
    private final StreamAcquirer acquirer;
    private final RunSpool spool;
    private final SegmentSender sender;

    /** Null unless a later run can continue the input. */
    private final @Nullable StartRecorder startRecorder;

    /** The streams of files, which are acquired once all rows are read. */
    private final Set<StreamDescription> fileStreams = new LinkedHashSet<>();

    private long sentBoundary = Timestamps.BEGINNING;
    private int sentStreamCount;

    /** No intent may pass the rows of earlier runs before they are acknowledged, since a later run would then omit them. */
    private long recoveredRowsEnd = Timestamps.BEGINNING;

    private long paceStartTime = Timestamps.BEGINNING;
    private long paceStartNanos;
    private long storeDeadlineNanos = System.nanoTime();
    private boolean hasContradiction;

    /** Whether a pipe with markers has ended after a row, as it does if its producer dies. */
    private boolean endsWithinBlock;

    /** {@code cursor} is where a {@link LiveInput} begins. {@code captureRecovery} is null if the input is the capture of an ended run. */
    IngestRun(
            IngestContext context,
            IngestOptions options,
            @Nullable InputCursor cursor,
            StreamAcquirer.@Nullable CaptureRecovery captureRecovery) {
        this.context = context;
        this.options = options;
        recoversCapture = captureRecovery == null;
        TableDefinition table = context.target().getTable();
        RunDirectory directory =
                options.writesSpool() ? RunDirectory.selectNew(options.spoolRoot(), table.name()) : null;
        progress = new IngestProgress(context, options.spoolRoot(), directory != null);
        recovery = new SpoolRecovery(context, directory, progress);
        acknowledged = new AcknowledgedBoundary(recovery.boundaryFile);
        layout = InputLayout.fromOptions(table, options.layoutOptions());
        continuity = new Continuity(
                options.mode(), options.continuity(), options.boundaries().findMaxDisorder(layout), cursor);
        heldRows = new HeldRows(
                context.target().getTable(),
                continuity,
                rows -> progress.storeRejectedRows(rows, "a correction lacks held rows"));
        cutter = new SegmentCutter(table, continuity, options.continuity().skipsCommittedSpans(), options.mode());
        acquirer = new StreamAcquirer(context, options, recovery, cutter, heldRows, continuity, captureRecovery);
        spool = new RunSpool(context, options, directory, cursor, continuity, progress, recovery::reportHole);
        startRecorder = directory == null || cursor == null
                ? null
                : new StartRecorder(directory, cursor, spool.source, continuity, progress);
        sender = new SegmentSender(
                options,
                spool.source,
                progress,
                acknowledged,
                continuity,
                cutter,
                new GapFiles(context.stateFiles(), context.target().getCreationTime()));
    }

    /**
     * Returns when the feed has ended and every row is acknowledged. If another run of this command follows, it returns once
     * the rows are in the spool, which that run recovers as after a crash. No error deletes a spooled row.
     */
    void sendFeed(RowFeed.Factory feeds) throws InterruptedException {
        IngestTarget target = context.target();
        try {
            List<StreamDescription> streams = target.selectStreams(options.streams());
            streams.stream().findFirst().ifPresent(cutter::setDefaultStream);
            if (options.mode() == Mode.FILES) {
                fileStreams.addAll(streams);
            } else {
                acquirer.acquireInitialStreams(streams);
            }
            context.rejections().beginPass();
            TableDefinition table = target.getTable();
            try (RowFeed feed = feeds.openFeed(
                    table,
                    layout,
                    target.createAssigner(streams, options, context.unconfirmedStreams()),
                    acquirer,
                    context.stateFiles())) {
                sendRows(feed);
                if (recoversCapture || (options.mode() == Mode.FOLLOWED_FILE && options.writesSpool())) {
                    leaveSpool();
                } else {
                    finishRun(feed);
                }
            }
        } catch (RuntimeException exception) {
            Validity validity = findValidity(exception);
            hasContradiction = validity == Validity.INVALID;
            spool.keepSpool(canSkipContradiction() ? Validity.REPLACEABLE : validity);
            if (hasContradiction && !canSkipContradiction() && spool.getCursor() != null) {
                recovery.invalidateSpools(continuity.getInputId());
            }
            if (progress.waitForOutcomes(OUTCOME_TIMEOUT_NANOS)) {
                acknowledged.removeIntents();
            }
            recovery.deleteFinishedSpools(spool.source, Timestamps.BEGINNING);
            throw exception;
        } finally {
            acknowledged.storeBoundary();
        }
    }

    /** Like {@link #sendFeed}, from the run's cursor on. */
    void sendLiveInput(LiveInput input) throws InterruptedException {
        InputCursor start = getCursor();
        Input text = input.openInput(start.state()).withNotices(context.messages());
        sendFeed(ReaderFeed.createFactory(options, List.of(text), input, start));
    }

    /** Throws if {@link #sendFeed} has returned although some rows are neither acknowledged nor abandoned. */
    void requireAllAcknowledged() {
        progress.requireAllAcknowledged();
        if (endsWithinBlock) {
            throw AustralisException.invalid(
                    "the input has ended within a block, whose rows stay in the spool. Repeat or continue it or, if the block has no more rows, run ingest with --until or --close");
        }
    }

    /** Returns the latest boundary that an open stream had when the run acquired it. */
    long findCommittedEnd() {
        return cutter.listCursors().stream()
                .filter(cursor -> !cursor.isClosed())
                .mapToLong(cursor -> cursor.resumePoint.boundary())
                .max()
                .orElse(Timestamps.BEGINNING);
    }

    /** Returns the cursor after the last spooled rows of a {@link LiveInput}. */
    InputCursor getCursor() {
        return Objects.requireNonNull(spool.getCursor());
    }

    /** Returns whether {@link #sendFeed} has failed because the input repeats a committed span with other rows. */
    boolean hasContradiction() {
        return hasContradiction;
    }

    /** Returns whether the input is a file that has contradicted the record after a break, and has not yet been read past such spans. */
    boolean canSkipContradiction() {
        return hasContradiction
                && options.mode() == Mode.FOLLOWED_FILE
                && getCursor().followsGap()
                && getCursor().state().times().lostSpans().isEmpty();
    }

    @Override
    public void close() {
        try (progress;
                recovery) {
            spool.close();
        }
    }

    private Validity findValidity(RuntimeException exception) {
        if (!(exception instanceof AustralisException error) || error instanceof AmbiguousOverlapException) {
            return Validity.VALID;
        }
        return switch (error.code()) {
            case CONFLICT -> continuity.getOverlap() == Overlap.REPEAT ? Validity.INVALID : Validity.VALID;
            case INVALID, LIMIT_EXCEEDED -> options.mode().joinsProducer() ? Validity.VALID : Validity.REPLACEABLE;
            default -> Validity.VALID;
        };
    }

    private void sendRows(RowFeed feed) throws InterruptedException {
        long sendDeadlineNanos = System.nanoTime();
        long heldBytesAfterSend = 0;
        long completeTime = Timestamps.BEGINNING;
        boolean hasEnded = false;
        while (!hasEnded || sentBoundary < completeTime) {
            long pacedTime = computePacedTime(completeTime);
            long timeoutNanos = sendDeadlineNanos - System.nanoTime();
            if (timeoutNanos <= 0 || heldRows.ownRows.getHeldBytes() - heldBytesAfterSend >= BOUNDARY_INTERVAL_BYTES) {
                sendDeadlineNanos = System.nanoTime() + BOUNDARY_INTERVAL_NANOS;
                long boundary = Math.min(completeTime, pacedTime);
                InputCursor cursor = spool.getDurableCursor();
                if (cursor != null && !hasEnded && feed instanceof ReaderFeed reader) {
                    boundary = Math.min(boundary, cursor.state().times().boundary());
                    reader.releaseBytes(cursor);
                }
                sendRowsBefore(boundary, feed);
                recordAcknowledgements(feed);
                heldBytesAfterSend = heldRows.ownRows.getHeldBytes();
            } else if (hasEnded || completeTime > pacedTime) {
                TimeUnit.NANOSECONDS.sleep(timeoutNanos);
            } else {
                Batch _ = readRows(feed, timeoutNanos);
                hasEnded = feed.hasEnded();
                completeTime = hasEnded ? endInput(feed) : feed.getBoundary();
                if (hasEnded) {
                    continuity.recordFinalBoundary(Math.max(completeTime, options.finalBoundary()));
                }
                if (!recoversCapture && !mayNeedOtherStreams(feed)) {
                    context.queue().leaveQueue();
                }
                if (acquirer.getStreams().size() > sentStreamCount) {
                    spool.listStreams(acquirer.getStreams());
                    cutter.listCursors().stream()
                            .filter(cursor -> !cursor.isClosed() && !cursor.resumePoint.isUnused())
                            .forEach(cursor -> reportStreamBoundary(feed, cursor.resumePoint));
                    sentStreamCount = acquirer.getStreams().size();
                    sentBoundary = Timestamps.BEGINNING;
                    recoveredRowsEnd = Math.max(recoveredRowsEnd, heldRows.getRecoveredRowsEnd());
                }
            }
        }
        if (!feed.keepsIncompleteBlock() && !endsWithinBlock && extendsAllStreams()) {
            heldRows.replaceRemainingRows();
        }
        sendRowsBefore(options.finalBoundary(), feed);
    }

    /** This machine knows the input of a boundary only if it has set that boundary. */
    private static void reportStreamBoundary(RowFeed feed, ResumePoint point) {
        StreamHistory history = point.history();
        feed.recordStreamBoundary(
                point.boundary(),
                history.boundary() < point.boundary() ? null : Objects.requireNonNullElse(history.inputId(), ""));
    }

    /** A paced replay would keep later commands waiting for its whole length. */
    private boolean mayNeedOtherStreams(RowFeed feed) {
        return feed.mayHaveUnseenStreams()
                && (Double.isInfinite(options.speed()) || acquirer.getStreams().isEmpty());
    }

    /**
     * Returns the rows that it adds to the held ones. Bad rows are durable before the cursor passes them. It passes a fatal one only in a capture, whose producer continues: a
     * followed file may be corrected, or read again with {@code --on-error skip}.
     */
    private Batch readRows(RowFeed feed, long timeoutNanos) throws InterruptedException {
        List<Rejection> rejections = new ArrayList<>();
        Batch rows = feed.pollRows(timeoutNanos, rejections::add);
        if (!options.mode().isFinite() && context.target().hasAddedColumn()) {
            if (options.mode() == Mode.TOPIC) {
                commitTopicPosition(feed, rejections);
            }
            throw new OutdatedDefinitionException(context.target().getTable().name());
        }
        heldRows.ownRows.addRows(rows);
        continuity.recordRead(feed, heldRows.ownRows.getNextTime());
        acquirer.acquireInputStreams();
        if (spool.getCursor() != null && !rows.isEmpty() && !continuity.followsGap()) {
            cutter.listCursors().forEach(StreamCursor::detectGap);
        }
        spool.listStreams(acquirer.getStreams());
        if (startRecorder != null) {
            startRecorder.recordStreams(cutter.listCursors());
        }
        if (!rows.isEmpty() && (spool.getCursor() != null || continuity.followsGap())) {
            spool.listStartBoundaries(cutter.listCursors(), heldRows.ownRows.getNextTime());
        }
        if (!rejections.isEmpty()) {
            spool.syncCursor();
            try {
                progress.retryWrite(() -> context.rejections().addRejections(rejections, options.errorPolicy()));
            } catch (BadRowException exception) {
                if (options.mode() == Mode.PIPE || options.mode().joinsProducer()) {
                    spool.holdRows(rows, feed);
                }
                throw exception;
            }
        }
        spool.holdRows(rows, feed);
        if (options.mode() == Mode.FILES) {
            IntStream.range(0, rows.rowCount())
                    .mapToObj(row -> cutter.readStreamValue(rows, row))
                    .distinct()
                    .forEach(value -> fileStreams.add(context.target().getStream(value)));
        }
        return rows;
    }

    /** A run with more columns must not repeat the sent records: a field that this run has ignored would contradict the record. */
    private void commitTopicPosition(RowFeed feed, List<Rejection> rejections) throws InterruptedException {
        progress.retryWrite(() -> context.rejections().addRejections(rejections, options.errorPolicy()));
        finishFeed(feed);
    }

    /** Returns the time before which the ended input is complete. An empty file also ends the input that an earlier run has left. */
    private long endInput(RowFeed feed) throws InterruptedException {
        spool.syncCursor();
        if (!feed.keepsIncompleteBlock() && options.finalBoundary() == Timestamps.BEGINNING) {
            progress.storeRejectedRows(
                    heldRows.ownRows.removeRowsFrom(feed.findFaultyRowsStart()),
                    "rows are ahead of the clock and of the rows after them, and would commit the span before them as empty");
        }
        long endTime = Math.max(feed.getBoundary(), heldRows.ownRows.getRowsEnd());
        if (options.mode() == Mode.FILES) {
            cutter.requireSendableRows(heldRows.ownRows, context.target());
        }
        if (options.mode() == Mode.FILES) {
            acquirer.acquireStreams(fileStreams, Math.max(endTime, options.finalBoundary()));
        } else if (options.mode() != Mode.FOLLOWED_FILE) {
            acquirer.acquireLatestStreams();
        }
        if (feed.keepsIncompleteBlock()) {
            return feed.getBoundary();
        }
        endsWithinBlock = options.mode() == Mode.PIPE
                && layout.marker() != null
                && options.finalBoundary() == Timestamps.BEGINNING
                && endTime > feed.getBoundary();
        endTime = endsWithinBlock ? feed.getBoundary() : endTime;
        continuity.recordEnd(endTime, options.finalBoundary() != Timestamps.BEGINNING);
        if (!continuity.declaresGapsEmpty()) {
            return endTime;
        }
        return endTime == Timestamps.BEGINNING && !heldRows.hasIncompleteBlock()
                ? heldRows.getRecoveredRowsEnd()
                : endTime;
    }

    /** Reports the spans between the streams' boundaries and the start of files, which become empty for good. Throws for a long one, since a file may have been skipped. */
    private void declareSpansBeforeInput(RowFeed feed) {
        long inputStart = Math.min(
                Math.min(continuity.getEarliestRowTime(), options.continuity().completeFrom()),
                feed.getStartBoundary());
        Map<Long, List<StreamCursor>> cursorsByStart = cutter.listCursors().stream()
                .filter(cursor -> inputStart != Timestamps.END
                        && !cursor.resumePoint.isUnused()
                        && cursor.resumePoint.sentEnd() < inputStart)
                .collect(Collectors.groupingBy(
                        cursor -> cursor.resumePoint.sentEnd(), TreeMap::new, Collectors.toList()));
        cursorsByStart.forEach((from, cursors) -> {
            Hole hole = new Hole(cursors.getFirst().stream.name(), cursors.size(), new Span(from, inputStart));
            if (inputStart > Timestamps.add(from, MAX_UNDECLARED_GAP_NANOS)
                    && !options.continuity().isCompleteFromBoundary()) {
                throw new AustralisException(
                        AustralisException.Code.NOT_FOUND,
                        "no input has covered " + hole
                                + ", which could never get rows once this input is committed. Ingest its files first. If it has no rows, pass --from boundary; to leave it open, pass --on-gap hold");
            }
            context.messages()
                    .accept("declaring that " + hole + " has no further rows; --on-gap hold would leave it open");
        });
    }

    private void leaveSpool() {
        if (continuity.getOverlap() == Overlap.REPEAT) {
            spool.source.waitForAdmissions();
        }
        progress.requireNoFailure();
        spool.keepSpool(Validity.VALID);
    }

    private void finishFeed(RowFeed feed) throws InterruptedException {
        progress.waitForAcknowledgements();
        storeDeadlineNanos = System.nanoTime();
        recordAcknowledgements(feed);
        feed.finishInput();
    }

    private void finishRun(RowFeed feed) throws InterruptedException {
        finishFeed(feed);
        if (options.mode() == Mode.FOLLOWED_FILE || (endsWithinBlock && !options.writesSpool())) {
            sender.storeGapRows(heldRows.ownRows.releaseAllRows());
        }
        recovery.reportMissingSpans(cutter.listCursors());
        recovery.deleteFinishedSpools(spool.source, heldRows.getNextTime());
        if (endsWithinBlock) {
            spool.keepSpool(Validity.VALID);
        } else {
            spool.deleteSpool();
        }
        if (heldRows.getRecoveredRowsEnd() != Timestamps.BEGINNING) {
            context.messages().accept("the spool keeps rows of an incomplete block, until further input or --until");
        }
        String summary = "acknowledged " + progress.getAcknowledgedRowCount() + " rows; "
                + (options.finalBoundary() == Timestamps.END ? "closed " : "advanced ") + sentStreamCount
                + " of the table's " + context.target().getStreamCount() + " streams";
        context.messages().accept(summary + progress.describeSkippedRows());
    }

    /** A feed releases only input whose boundary is stored. A position within an omitted span would hide the rest of that span from the next run. */
    private void recordAcknowledgements(RowFeed feed) {
        acknowledged.advanceBoundary();
        if (System.nanoTime() - storeDeadlineNanos >= 0) {
            progress.retryWrite(acknowledged::storeBoundary);
            storeDeadlineNanos = System.nanoTime() + STORE_INTERVAL_NANOS;
        }
        long boundary = acknowledged.getStoredBoundary();
        boolean isComplete = boundary >= feed.getCompleteFrom() || (feed.hasEnded() && extendsAllStreams());
        feed.recordAcknowledgement(isComplete ? boundary : Timestamps.BEGINNING);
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
            if (completeTime <= heldRows.ownRows.getNextTime()) {
                return Timestamps.END;
            }
            paceStartTime = Math.max(heldRows.ownRows.getNextTime(), cutter.findResumeBoundary());
            paceStartNanos = System.nanoTime();
        }
        return Timestamps.add(paceStartTime, (long) ((System.nanoTime() - paceStartNanos) * options.speed()));
    }

    /** The first segment makes the streams look used, so a topic stores beforehand that it lacks no earlier row. */
    private boolean isFirstInput() {
        boolean knowsStreams = !options.streams().isEmpty() || context.target().getStreamCount() == sentStreamCount;
        return knowsStreams
                && extendsAllStreams()
                && cutter.listCursors().stream().allMatch(cursor -> cursor.resumePoint.isUnused());
    }

    private boolean extendsAllStreams() {
        return sentStreamCount > 0 && !sender.hasOmittedSpan() && cutter.isExtending();
    }

    /** Live input that waits for a primary is read on and offered, until its held rows take a quarter of their memory. */
    private void offerRowsUntil(CompletableFuture<Void> admissions, RowFeed feed, SegmentCutter.Step step, long stepEnd)
            throws InterruptedException {
        boolean isLive = !options.mode().isFinite() && !recoversCapture && Double.isInfinite(options.speed());
        if (isLive
                && !admissions
                        .thenApply(_ -> true)
                        .exceptionally(_ -> true)
                        .completeOnTimeout(false, ADMISSION_TIMEOUT_NANOS, TimeUnit.NANOSECONDS)
                        .join()) {
            RowOfferer offerer = new RowOfferer(spool.source, cutter, continuity, heldRows, step, stepEnd);
            while (!admissions.isDone()
                    && !feed.hasEnded()
                    && heldRows.ownRows.getHeldBytes() < RowSorter.MAX_BYTES / 4) {
                offerer.addRows(readRows(feed, BOUNDARY_INTERVAL_NANOS));
                offerer.offerRowsBefore(feed.getBoundary());
            }
            recoveredRowsEnd = Math.max(recoveredRowsEnd, heldRows.getRecoveredRowsEnd());
        }
    }

    private void waitForAdmissions(RowFeed feed, SegmentCutter.Step step, long stepEnd) throws InterruptedException {
        offerRowsUntil(spool.source.collectAdmissions(), feed, step, stepEnd);
        spool.source.waitForAdmissions();
    }

    private void waitForRecoveredComparisons(RowFeed feed, SegmentCutter.Step step, long stepEnd)
            throws InterruptedException {
        offerRowsUntil(recovery.getComparisons(), feed, step, stepEnd);
        try {
            recovery.getComparisons().get();
        } catch (ExecutionException _) {
            // It throws the refusal, with advice.
            progress.waitForAcknowledgements();
        }
    }

    private void sendRowsBefore(long boundary, RowFeed feed) throws InterruptedException {
        progress.requireNoFailure();
        if (options.mode().isFinite()
                && continuity.declaresGapsEmpty()
                && sentBoundary == Timestamps.BEGINNING
                && boundary > sentBoundary) {
            declareSpansBeforeInput(feed);
        }
        while (sentBoundary < boundary) {
            progress.retryWrite(feed::storeReadPosition);
            long limit = Math.min(boundary, continuity.findLossEdgeAfter(sentBoundary));
            RowSorter.Release release = heldRows.releaseRows(limit, SEGMENT_BYTES, cutter::findRepetitions);
            SegmentCutter.Step step = cutter.cutStep(release.rows(), release.to());
            if (spool.holdRows(Batch.EMPTY, feed)) {
                spool.syncCursor();
            }
            if (recovery.getComparisons().state() != Future.State.SUCCESS) {
                waitForRecoveredComparisons(feed, step, release.to());
            }
            sender.storeOmissions(step);
            if (sentBoundary == Timestamps.BEGINNING && isFirstInput()) {
                feed.recordAcknowledgement(Timestamps.MIN_ROW_TIME);
            }
            if (options.writesSpool() || acknowledged.getStoredBoundary() >= recoveredRowsEnd) {
                sender.storeIntents(step, boundary, cutter.listCursors());
            }
            sender.sendStep(step, release.to(), () -> waitForAdmissions(feed, step, release.to()));
            sentBoundary = release.to();
        }
        spool.source.releaseHeldRows(heldRows.ownRows.getNextTime());
        recovery.deleteFinishedSpools(spool.source, heldRows.getNextTime());
    }
}
