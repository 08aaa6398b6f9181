package org.australis.connectors.ingest;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.Futures;
import org.jspecify.annotations.Nullable;

/** Counts rows and segments, and reports them periodically from its own thread, since sending may block. Thread-safe. */
final class IngestProgress implements AutoCloseable {
    private static final long REPORT_INTERVAL_NANOS = 2 * Timestamps.SECOND;

    private final Consumer<String> messages;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("ingest-progress").factory());
    private long readRowCount;
    private long skippedRowCount;
    private long sentRowCount;
    private long acknowledgedRowCount;
    private long unacknowledgedSegmentCount;
    private long boundary = Timestamps.BEGINNING;
    private long waitStartNanos;
    private @Nullable AustralisException firstFailure;
    private String lastReport = "";

    @SuppressWarnings("FutureReturnValueIgnored") // The task ends with the timer.
    IngestProgress(Consumer<String> messages) {
        this.messages = messages;
        timer.scheduleWithFixedDelay(
                this::reportProgress, REPORT_INTERVAL_NANOS, REPORT_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
    }

    synchronized void addReadRows(int rowCount) {
        readRowCount += rowCount;
    }

    synchronized void addSkippedRows(int rowCount) {
        skippedRowCount += rowCount;
    }

    synchronized String describeSkippedRows() {
        return skippedRowCount == 0 ? "" : "; --resume skipped " + skippedRowCount + " rows of committed spans";
    }

    synchronized void addSegment(int rowCount, long to, CompletableFuture<Void> acknowledgement) {
        sentRowCount += rowCount;
        boundary = to;
        if (unacknowledgedSegmentCount++ == 0) {
            waitStartNanos = System.nanoTime();
        }
        Futures.addCallbacks(acknowledgement, _ -> finishSegment(rowCount, null), error -> finishSegment(0, error));
    }

    /** Throws the error of the first segment that the cluster has refused, if any. */
    synchronized void requireNoFailure() {
        if (firstFailure != null) {
            String advice = firstFailure.code() == AustralisException.Code.CONFLICT
                    ? ". Committed spans cannot change: input must repeat them exactly, or begin after them."
                            + " Pass files that overlap in time to one command, or skip those spans with --resume"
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

    synchronized boolean hasFailure() {
        return firstFailure != null;
    }

    @Override
    public void close() {
        timer.shutdownNow();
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
        String report = formatReport();
        if (!report.equals(lastReport)) {
            lastReport = report;
            messages.accept(report);
        }
    }

    private synchronized String formatReport() {
        long waitNanos = unacknowledgedSegmentCount == 0 ? 0 : System.nanoTime() - waitStartNanos;
        return "rows read " + readRowCount + ", sent " + sentRowCount + ", acknowledged " + acknowledgedRowCount
                + "; boundary " + Timestamps.format(boundary) + describeSkippedRows()
                + (waitNanos < REPORT_INTERVAL_NANOS
                        ? ""
                        : "; no acknowledgement for " + waitNanos / Timestamps.SECOND + " s, retrying");
    }
}
