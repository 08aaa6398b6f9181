package org.australis.client;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.jspecify.annotations.Nullable;

/** Counts what a source has outstanding, and blocks its callers at the limits. Thread-safe. */
final class SourceQuota {
    /** What an unacknowledged segment costs besides its rows, so that empty segments cause back-pressure too. */
    private static final long SEGMENT_OVERHEAD_BYTES = 512;
    /** Bounds the heap that the bookkeeping of spooled segments takes, at about 250 MB. */
    private static final int MAX_SEGMENT_COUNT = 250_000;
    /** Bounds the heap that rows take on their way to the spool directory. */
    private static final long MAX_UNSYNCED_BYTES = 16 << 20;

    private final ClientLoop loop;
    private final String table;
    private final long maxUnacknowledgedBytes;
    private long unacknowledgedBytes;
    private long unsyncedBytes;
    private int segmentCount;
    private @Nullable AustralisException firstFailure;
    /** It is reported after all other outcomes, so that it hides no refusal. */
    private @Nullable AustralisException firstTrimmedOutcome;

    private boolean closed;

    SourceQuota(ClientLoop loop, String table, long maxUnacknowledgedBytes) {
        this.loop = loop;
        this.table = table;
        this.maxUnacknowledgedBytes = maxUnacknowledgedBytes;
    }

    /** Waits until the source is below its limits, except on the loop. {@code action} runs before a concurrent close. */
    synchronized <T> T runBelowLimits(Supplier<T> action) {
        if (!loop.process().isLoopThread()) {
            loop.waitUntil(this, () -> closed || isBelowLimits());
        }
        requireOpen();
        return action.get();
    }

    /** Counts a segment until {@code acknowledgement} completes. */
    synchronized void addSegment(long rowBytes, CompletableFuture<Void> acknowledgement) {
        long segmentBytes = SEGMENT_OVERHEAD_BYTES + rowBytes;
        unacknowledgedBytes += segmentBytes;
        segmentCount++;
        Futures.addCallbacks(
                acknowledgement, _ -> finishSegment(segmentBytes, null), error -> finishSegment(segmentBytes, error));
    }

    /** Counts a write to the spool directory until {@code completion}, which fails only if the loop stops. */
    synchronized void addWrite(long rowBytes, CompletableFuture<Void> completion) {
        long writeBytes = SEGMENT_OVERHEAD_BYTES + rowBytes;
        unsyncedBytes += writeBytes;
        Futures.addCallbacks(completion, _ -> finishWrite(writeBytes), _ -> markClosed());
    }

    synchronized long getUnacknowledgedBytes() {
        return unacknowledgedBytes;
    }

    synchronized void waitForWrites() {
        loop.waitUntil(this, () -> closed || unsyncedBytes == 0);
        requireOpen();
    }

    synchronized void waitForAcknowledgements() {
        loop.waitUntil(this, () -> segmentCount == 0 || firstFailure != null);
        AustralisException failure = firstFailure != null ? firstFailure : firstTrimmedOutcome;
        firstFailure = null;
        firstTrimmedOutcome = null;
        if (failure != null) {
            throw ClientLoop.copyError(failure);
        }
    }

    /** Returns false if the source was closed before. */
    synchronized boolean markClosed() {
        boolean wasOpen = !closed;
        closed = true;
        notifyAll();
        return wasOpen;
    }

    private synchronized boolean isBelowLimits() {
        return (segmentCount == 0 || unacknowledgedBytes < maxUnacknowledgedBytes)
                && segmentCount < MAX_SEGMENT_COUNT
                && unsyncedBytes < MAX_UNSYNCED_BYTES;
    }

    private synchronized void requireOpen() {
        if (closed) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE, "the source of '" + table + "' is closed");
        }
    }

    private synchronized void finishWrite(long writeBytes) {
        unsyncedBytes -= writeBytes;
        notifyAll();
    }

    private synchronized void finishSegment(long segmentBytes, @Nullable AustralisException error) {
        unacknowledgedBytes -= segmentBytes;
        segmentCount--;
        if (error != null && error.code() == AustralisException.Code.TRIMMED) {
            firstTrimmedOutcome = firstTrimmedOutcome == null ? error : firstTrimmedOutcome;
        } else if (firstFailure == null && error != null && !(error.getCause() instanceof CancellationException)) {
            firstFailure = error;
        }
        notifyAll();
    }
}
