package org.australis.client;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Map;
import java.util.WeakHashMap;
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
    private long nextSequenceNumber;
    private final LongSortedSet pendingSequenceNumbers = new LongLinkedOpenHashSet();
    private final LongSortedSet unsyncedSequenceNumbers = new LongLinkedOpenHashSet();
    private final FailureReports segmentFailures = new FailureReports();
    private final FailureReports spoolFailures = new FailureReports();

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
        long sequenceNumber = nextSequenceNumber++;
        pendingSequenceNumbers.add(sequenceNumber);
        Thread sender = Thread.currentThread();
        Futures.addCallbacks(
                acknowledgement,
                _ -> finishSegment(sequenceNumber, segmentBytes, sender, null),
                error -> finishSegment(sequenceNumber, segmentBytes, sender, error));
    }

    /** Counts a write to the spool directory until {@code completion}, which fails only if the loop stops. */
    synchronized void addWrite(long rowBytes, CompletableFuture<Void> completion) {
        long writeBytes = SEGMENT_OVERHEAD_BYTES + rowBytes;
        unsyncedBytes += writeBytes;
        long sequenceNumber = nextSequenceNumber++;
        unsyncedSequenceNumbers.add(sequenceNumber);
        Futures.addCallbacks(completion, _ -> finishWrite(sequenceNumber, writeBytes), _ -> markClosed());
    }

    /** Records that a segment of {@code sender} has not entered the spool directory. */
    synchronized void addSpoolFailure(Thread sender, AustralisException error) {
        spoolFailures.addFailure(sender, error);
    }

    synchronized long getUnacknowledgedBytes() {
        return unacknowledgedBytes;
    }

    synchronized void waitForWrites() {
        long endSequenceNumber = nextSequenceNumber;
        loop.waitUntil(this, () -> closed || !hasElementBefore(unsyncedSequenceNumbers, endSequenceNumber));
        requireOpen();
        spoolFailures.throwFailure();
    }

    synchronized void waitForAcknowledgements() {
        long endSequenceNumber = nextSequenceNumber;
        loop.waitUntil(
                this,
                () -> !hasElementBefore(pendingSequenceNumbers, endSequenceNumber) || segmentFailures.hasRefusal());
        segmentFailures.throwFailure();
    }

    private static boolean hasElementBefore(LongSortedSet sequenceNumbers, long end) {
        return !sequenceNumbers.isEmpty() && sequenceNumbers.firstLong() < end;
    }

    /** Returns false if the source was closed before. */
    synchronized boolean markClosed() {
        boolean wasOpen = !closed;
        closed = true;
        notifyAll();
        return wasOpen;
    }

    private synchronized boolean isBelowLimits() {
        return (pendingSequenceNumbers.isEmpty() || unacknowledgedBytes < maxUnacknowledgedBytes)
                && pendingSequenceNumbers.size() < MAX_SEGMENT_COUNT
                && unsyncedBytes < MAX_UNSYNCED_BYTES;
    }

    private synchronized void requireOpen() {
        if (closed) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE, "the source of '" + table + "' is closed");
        }
    }

    private synchronized void finishWrite(long sequenceNumber, long writeBytes) {
        unsyncedSequenceNumbers.remove(sequenceNumber);
        unsyncedBytes -= writeBytes;
        notifyAll();
    }

    private synchronized void finishSegment(
            long sequenceNumber, long segmentBytes, Thread sender, @Nullable AustralisException error) {
        unacknowledgedBytes -= segmentBytes;
        pendingSequenceNumbers.remove(sequenceNumber);
        segmentFailures.addFailure(sender, error);
        notifyAll();
    }

    /** Reports a failure to the next caller, and also to the next call of the thread that sent the segment. */
    private static final class FailureReports {
        private final Failures unreportedFailures = new Failures();
        private final Map<Thread, Failures> failuresBySender = new WeakHashMap<>();

        void addFailure(Thread sender, @Nullable AustralisException error) {
            getFailures(sender).addFailure(error);
            unreportedFailures.addFailure(error);
        }

        boolean hasRefusal() {
            return getFailures(Thread.currentThread()).hasRefusal() || unreportedFailures.hasRefusal();
        }

        void throwFailure() {
            Failures callerFailures = getFailures(Thread.currentThread());
            callerFailures.addFailure(unreportedFailures.removeFailure());
            AustralisException failure = callerFailures.removeFailure();
            if (failure != null) {
                throw ClientLoop.copyError(failure);
            }
        }

        private Failures getFailures(Thread sender) {
            return failuresBySender.computeIfAbsent(sender, _ -> new Failures());
        }
    }

    /** Keeps the first refusal, or else the first TRIMMED outcome, which must hide no refusal. */
    private static final class Failures {
        private @Nullable AustralisException first;

        boolean hasRefusal() {
            return first != null && first.code() != AustralisException.Code.TRIMMED;
        }

        void addFailure(@Nullable AustralisException error) {
            if (error != null
                    && !(error.getCause() instanceof CancellationException)
                    && (first == null || (!hasRefusal() && error.code() != AustralisException.Code.TRIMMED))) {
                first = error;
            }
        }

        @Nullable
        AustralisException removeFailure() {
            AustralisException failure = first;
            first = null;
            return failure;
        }
    }
}
