package org.australis.client.source;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.protocol.source.LogPosition;
import org.australis.protocol.source.SourceMessage;
import org.jspecify.annotations.Nullable;

/** A segment that has been neither acknowledged nor refused. */
final class PendingSegment {
    /** An older segment is backlog: it travels behind live data and starts no deadline. */
    static final long MAX_LIVE_AGE_NANOS = Timestamps.SECOND;

    final long id;
    final List<String> streams;
    final CompletableFuture<Void> future = new CompletableFuture<>();
    /** The positions of its receipts, one for each primary that has logged it. The list is replaced, never modified. */
    List<LogPosition> receiptPositions = List.of();

    /** The position in the receipt of its last transmission, or null while there is none. */
    @Nullable
    LogPosition latestReceiptPosition;

    /** Its transmissions without a receipt. Each of them may still reach a primary. */
    int unansweredCount;

    /** The parts of its joined transmission, which a resend keeps since a trimmed entry cannot be cut. Empty forbids joining. */
    @Nullable
    List<PendingSegment> joinedParts;

    private final @Nullable PauseHandler pauseHandler;
    private final long originNanos;
    private final Spool.Entry entry;
    private final boolean recovered;
    private final boolean hasAllRows;
    private final BoundaryChains.@Nullable Links links;
    private boolean storingRows;
    private boolean isAdmitted;
    private @Nullable CompletableFuture<Void> admission;

    /** Without {@code hasAllRows}, it asserts that it has all rows once {@code links} have an acknowledgement. */
    PendingSegment(
            long id,
            Spool.Entry entry,
            long now,
            boolean recovered,
            @Nullable PauseHandler pauseHandler,
            boolean hasAllRows,
            BoundaryChains.@Nullable Links links) {
        this.hasAllRows = hasAllRows;
        this.links = links;
        this.pauseHandler = pauseHandler;
        this.id = id;
        this.entry = entry;
        this.recovered = recovered;
        streams = entry.extent().streams();
        originNanos = recovered ? now - MAX_LIVE_AGE_NANOS - 1 : now;
    }

    /** Returns a future that completes when a primary has admitted the segment, which may be long before its commit; or null if one has. */
    @Nullable
    CompletableFuture<Void> awaitAdmission() {
        if (!isAdmitted && admission == null) {
            admission = new CompletableFuture<>();
        }
        return isAdmitted ? null : admission;
    }

    void recordAdmission() {
        isAdmitted = true;
        if (admission != null) {
            admission.complete(null);
        }
    }

    long getAgeNanos(long now) {
        return now - originNanos;
    }

    boolean isLive(long now) {
        return getAgeNanos(now) <= MAX_LIVE_AGE_NANOS;
    }

    SegmentExtent getExtent() {
        return entry.extent();
    }

    int getByteCount() {
        return entry.length();
    }

    SourceMessage.Segment createMessage(boolean live) {
        SegmentExtent extent = entry.extent();
        return new SourceMessage.Segment(
                id,
                streams,
                extent.from(),
                extent.to(),
                live ? originNanos : SourceMessage.NO_ORIGIN,
                entry.readRows(),
                pauseHandler != null,
                hasAllRows || (links != null && links.continuesAcknowledgedSegment()));
    }

    /** Acknowledges the segment once the pause handler has stored the rows at the indexes {@code abandonedRows}. */
    void acknowledge(BitSet abandonedRows, @Nullable AustralisException trimmedOutcome, Scheduler scheduler) {
        if (future.isDone() || storingRows) {
            return;
        }
        if (links != null) {
            links.recordAcknowledgement();
        }
        PauseHandler handler = pauseHandler;
        if (handler == null || abandonedRows.isEmpty()) {
            complete(trimmedOutcome);
            return;
        }
        storeRows(
                rows -> handler.storeAbandonedRows(
                        rows.gather(abandonedRows.stream().toArray(), abandonedRows.cardinality())),
                "abandoned",
                trimmedOutcome,
                scheduler);
    }

    /** Fails the segment with {@code refusal}. If that releases its rows, the pause handler stores them first. */
    void applyRefusal(AustralisException refusal, Scheduler scheduler) {
        if (future.isDone() || storingRows) {
            return;
        }
        if (pauseHandler == null
                || entry.length() == 0
                || isRetriable(refusal)
                || refusal.code() == AustralisException.Code.TRIMMED) {
            complete(refusal);
        } else {
            storeRows(pauseHandler::storeRefusedRows, "refused", refusal, scheduler);
        }
    }

    private void storeRows(
            Consumer<Batch> store, String rowKind, @Nullable AustralisException outcome, Scheduler scheduler) {
        storingRows = true;
        byte[] encodedRows = entry.readRows();
        Futures.addCallbacks(
                scheduler.offload(() -> {
                    store.accept(BatchCodec.decode(encodedRows));
                    return true;
                }),
                _ -> complete(outcome),
                // UNAVAILABLE keeps the segment in a spool directory.
                error -> complete(new AustralisException(
                        AustralisException.Code.UNAVAILABLE,
                        "cannot store the " + rowKind + " rows of a segment: " + error.getMessage(),
                        error)));
    }

    void reportPause(String stream) {
        if (pauseHandler != null) {
            pauseHandler.onPause(stream);
        }
    }

    /** Completes the future, with {@code refusal} if there is one. */
    void complete(@Nullable AustralisException refusal) {
        if (refusal == null) {
            future.complete(null);
        } else {
            future.completeExceptionally(refusal);
        }
    }

    /**
     * Returns whether a later process should send the segment again after it failed with {@code error}. The stream of a
     * recovered segment is more likely unknown to a stale node than misspelled, and no program has its rows.
     */
    boolean isRetriable(AustralisException error) {
        return !future.isCancelled()
                && switch (error.code()) {
                    case INVALID, CONFLICT, LIMIT_EXCEEDED, TRIMMED -> false;
                    case NOT_FOUND, RESTORED -> recovered;
                    default -> true;
                };
    }

    void releaseRows(boolean acknowledged) {
        entry.release(acknowledged);
    }
}
