package org.australis.connectors.ingest;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.australis.client.source.PauseHandler;
import org.australis.connectors.input.ConvertedRows;
import org.australis.core.AustralisException;
import org.australis.core.AustralisException.Code;
import org.australis.core.batch.Batch;
import org.australis.core.io.Futures;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.protocol.source.Hole;
import org.jspecify.annotations.Nullable;

/** Counts rows and segments, and reports them periodically from its own thread, since sending may block. Thread-safe. */
final class IngestProgress implements AutoCloseable {
    private static final long REPORT_INTERVAL_NANOS = 2 * Timestamps.SECOND;
    static final String REFUSAL_CAUSE = "the cluster has refused spooled rows";
    static final String ABANDONMENT_CAUSE = "rows of an abandoned span cannot enter the record";

    private final Consumer<String> messages;
    private final boolean waitsForDisk;
    private final AbandonedRowFile rejectedRows;
    private final AbandonedRowFile abandonedRows;
    private final Function<String, AbandonedRowFile> rowFiles;
    private final Object recoveryOrigin = new Object();

    private volatile @Nullable AbandonedRowFile gapRows;

    private final Map<String, AbandonedRowFile> gapFiles = new HashMap<>();
    /** Messages from the client's loop, which must not wait for standard error. */
    private final Queue<String> queuedMessages = new ConcurrentLinkedQueue<>();

    private final Set<String> reportedMessages = new HashSet<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("ingest-progress").factory());
    private long readRowCount;
    private final LongAdder skippedRowCount = new LongAdder();
    private final LongAdder differingRowCount = new LongAdder();
    private long sentRowCount;
    /** The rows of sent segments that are in {@link #abandonedRows}. */
    private final LongAdder abandonedRowCount = new LongAdder();

    private volatile String pausedStream = "";
    private final LongAdder uncomparedRowCount = new LongAdder();
    private long acknowledgedRowCount;
    private long unacknowledgedSegmentCount;
    private long boundary = Timestamps.BEGINNING;
    private long waitStartNanos;
    private @Nullable AustralisException firstFailure;
    private String lastReport = "";

    @SuppressWarnings("FutureReturnValueIgnored") // The task ends with the timer.
    IngestProgress(IngestContext context, Path spoolRoot, boolean hasSpool) {
        messages = context.messages();
        waitsForDisk = hasSpool;

        rowFiles = suffix -> new AbandonedRowFile(spoolRoot, context.target().getTable(), suffix, messages);
        rejectedRows = rowFiles.apply(".rejected.jsonl");
        abandonedRows = rowFiles.apply(ConvertedRows.ABANDONED_SUFFIX);

        timer.scheduleWithFixedDelay(
                this::reportProgress, REPORT_INTERVAL_NANOS, REPORT_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
    }

    synchronized void addReadRows(int rowCount) {
        readRowCount += rowCount;
    }

    synchronized String describeSkippedRows() {
        return (skippedRowCount.sum() == 0 ? "" : "; --resume skipped " + skippedRowCount + " rows of committed spans")
                + abandonedRows.describeRows("abandoned spans")
                + (gapRows == null ? "" : gapRows.describeRows("holes"));
    }

    synchronized long getAcknowledgedRowCount() {
        return Math.max(0, acknowledgedRowCount - abandonedRowCount.sum());
    }

    void storeAbandonedRows(Batch rows) {
        retryWrite(() -> abandonedRows.appendRows(rows, ABANDONMENT_CAUSE, this));
    }

    /** Stores rows of a span that stays a hole, in the file that {@link GapFiles} has selected. */
    void storeGapRows(Batch rows, String gapId) {
        AbandonedRowFile file = gapFiles.computeIfAbsent(".gap." + gapId + ".jsonl", rowFiles);
        gapRows = file;
        retryWrite(() ->
                file.appendRows(rows, "rows are not sent, since the input may lack other rows of their span", this));
    }

    /** Stores rows that leave a spool without being committed. */
    void storeRejectedRows(Batch rows, String cause) {
        retryWrite(() -> rejectedRows.appendRows(rows, cause, this));
    }

    /** Stores held rows of an ended run whose span, before {@code spanEnd}, is committed. The input may repeat them, which adds no line. */
    void storeRecoveredRows(Batch rows, long spanEnd) {
        if (!rows.isEmpty()) {
            rejectedRows.extendOverlap(spanEnd);
            retryWrite(() -> rejectedRows.appendRows(
                    rows, "another source has committed the span of recovered rows", recoveryOrigin));
        }
    }

    /** Like {@link #storeRecoveredRows}, for an abandoned span. */
    void storeRecoveredAbandonedRows(Batch rows, long spanEnd) {
        if (!rows.isEmpty()) {
            abandonedRows.extendOverlap(spanEnd);
            retryWrite(() -> abandonedRows.appendRows(rows, ABANDONMENT_CAUSE, recoveryOrigin));
        }
    }

    /** With a spool, it repeats {@code write} until it succeeds, since an exit would interrupt a pipe or a socket. */
    void retryWrite(Runnable write) {
        for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
            try {
                write.run();
                return;
            } catch (UncheckedIOException exception) {
                if (!waitsForDisk || Thread.currentThread().isInterrupted()) {
                    throw exception;
                }
                if (isFirstAttempt) {
                    messages.accept(exception.getMessage() + " (" + exception.getCause() + "); retrying");
                }
                LockSupport.parkNanos(IngestTarget.RETRY_DELAY.toNanos());
            }
        }
    }

    /** Declares that a recovered spool has segments up to {@code time}, which the input may repeat. */
    void addRecoveredBoundary(long time) {
        abandonedRows.extendOverlap(time);
        rejectedRows.extendOverlap(time);
    }

    PauseHandler createRecoveredSpoolHandler() {
        return new RecoveredSpoolHandler(abandonedRows, rejectedRows, stream -> pausedStream = stream);
    }

    /** Returns the handler of the run's own source, whose rows {@link #addSegment} counts. */
    PauseHandler createPauseHandler(boolean storesRefusedRows) {
        Object origin = this;
        return new PauseHandler() {
            @Override
            public void onPause(String stream) {
                pausedStream = stream;
            }

            @Override
            public void storeRefusedRows(Batch rows) {
                if (storesRefusedRows) {
                    rejectedRows.appendRows(rows, REFUSAL_CAUSE, origin);
                }
            }

            @Override
            public void storeAbandonedRows(Batch rows) {
                abandonedRows.appendRows(rows, ABANDONMENT_CAUSE, origin);
                abandonedRowCount.add(rows.rowCount());
            }
        };
    }

    /** Reports, once, a span that the cluster lacks and this run cannot send. It does not block. */
    synchronized void reportHole(Hole hole) {
        Span span = hole.span();
        String end = span.to() == Timestamps.END ? " --close" : " --until " + Timestamps.format(span.to());
        String message = "the cluster lacks " + hole + ", and queries wait for it. Ingest files that have all of its"
                + " rows, with --resume --from " + Timestamps.format(span.from()) + end
                + ". If its rows are gone, run ALTER STREAM ... ABANDON HOLES";
        if (reportedMessages.add(message)) {
            queuedMessages.add(message);
        }
    }

    void reportGap(Hole gap, boolean isAbandoned) {
        messages.accept("the input is not known to cover " + gap + (isAbandoned ? ", so that span is abandoned" : ""));
        if (!isAbandoned) {
            reportHole(gap);
        }
    }

    /** Writes the messages that {@link #reportHole} has queued. */
    private void flushMessages() {
        Stream.generate(queuedMessages::poll).takeWhile(Objects::nonNull).forEach(messages);
    }

    /** Returns a future that succeeds when the segment's span is committed, also if its rows could not be compared. */
    synchronized CompletableFuture<Void> addSegment(int rowCount, long to, CompletableFuture<Void> acknowledgement) {
        sentRowCount += rowCount;
        boundary = to;
        if (unacknowledgedSegmentCount++ == 0) {
            waitStartNanos = System.nanoTime();
        }
        CompletableFuture<Void> commit =
                Futures.recoverError(acknowledgement, Code.TRIMMED, _ -> uncomparedRowCount.add(rowCount));
        Futures.addCallbacks(
                commit,
                _ -> finishSegment(acknowledgement.isCompletedExceptionally() ? 0 : rowCount, null),
                error -> finishSegment(0, error));
        return commit;
    }

    /** Like {@link #addSegment}, for a present span. Its future also succeeds if the cluster has other rows, or has trimmed them. */
    CompletableFuture<Void> addSkippedSegment(int rowCount, long to, CompletableFuture<Void> outcome) {
        skippedRowCount.add(rowCount);
        var comparison = Futures.recoverError(outcome, Code.CONFLICT, _ -> differingRowCount.add(rowCount));
        return addSegment(0, to, Futures.recoverError(comparison, Code.TRIMMED, _ -> {}));
    }

    /** Throws if rows are in the file of a gap, or have a committed span but are not known to equal the committed rows. */
    synchronized void requireAllAcknowledged() {
        if (gapRows != null) {
            throw new AustralisException(
                    Code.TRIMMED,
                    "the input has ended, but is not known to cover all of its time" + gapRows.describeRows("holes")
                            + ". If no row precedes the input, pass --from");
        }
        if (differingRowCount.sum() > 0) {
            throw new AustralisException(
                    Code.CONFLICT,
                    "all other input is sent, but the record may lack skipped rows"
                            + rejectedRows.describeRows("spans that have other committed rows")
                            + ". Pass files that overlap in time to one command");
        }
        if (uncomparedRowCount.sum() > 0) {
            throw new AustralisException(
                    Code.TRIMMED,
                    "all input is sent, but " + uncomparedRowCount
                            + " rows are not acknowledged: their segments overlap committed rows that are trimmed or damaged, so they could not be compared. Skip committed spans with --resume");
        }
    }

    /** Throws the error of the first segment that the cluster has refused, if any. */
    synchronized void requireNoFailure() {
        if (firstFailure != null) {
            String advice = firstFailure.code() == Code.CONFLICT
                    ? ". Committed spans cannot change: input must repeat them exactly, or begin after them."
                            + " Pass files that overlap in time to one command. With --resume, it sends only the other spans, and skips all rows of committed ones. With --on-overlap continue, such rows of live input are late"
                    : "";
            throw new AustralisException(firstFailure.code(), firstFailure.getMessage() + advice, firstFailure);
        }
    }

    /** Waits until every segment is acknowledged, or one is refused. */
    synchronized void waitForAcknowledgements() throws InterruptedException {
        while (unacknowledgedSegmentCount > 0 && firstFailure == null) {
            wait();
        }
        requireNoFailure();
    }

    /** Waits for at most {@code timeoutNanos} until every segment has an outcome, and returns whether all have. */
    synchronized boolean waitForOutcomes(long timeoutNanos) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeoutNanos;
        while (unacknowledgedSegmentCount > 0 && deadlineNanos - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        }
        return unacknowledgedSegmentCount == 0;
    }

    @Override
    public void close() {
        timer.shutdownNow();
        flushMessages();
    }

    private synchronized void finishSegment(int rowCount, @Nullable AustralisException error) {
        acknowledgedRowCount += rowCount;
        unacknowledgedSegmentCount--;
        waitStartNanos = System.nanoTime();
        firstFailure = firstFailure == null ? error : firstFailure;
        notifyAll();
    }

    /** The message is written without the lock, so that a blocked standard error cannot stall the client's loop. */
    private void reportProgress() {
        flushMessages();
        String report = formatReport();
        if (!report.equals(lastReport)) {
            lastReport = report;
            messages.accept(report);
        }
    }

    private synchronized String formatReport() {
        long waitNanos = unacknowledgedSegmentCount == 0 ? 0 : System.nanoTime() - waitStartNanos;
        String waitCause = waitNanos < REPORT_INTERVAL_NANOS
                ? ""
                : "; no acknowledgement for " + waitNanos / Timestamps.SECOND + " s, retrying";
        if (!pausedStream.isEmpty()) {
            waitCause = "; stream '" + pausedStream + "' is paused, waiting for RESUME";
            pausedStream = "";
        }
        return "rows read " + readRowCount + ", sent " + sentRowCount + ", acknowledged " + getAcknowledgedRowCount()
                + "; boundary " + Timestamps.format(boundary) + describeSkippedRows() + waitCause;
    }
}
