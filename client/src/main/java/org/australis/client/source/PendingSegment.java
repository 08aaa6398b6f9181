package org.australis.client.source;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.core.AustralisException;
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
    /** The positions of its receipts, one for each primary that has logged it. */
    final List<LogPosition> receiptPositions = new ArrayList<>(0);

    private final @Nullable PauseHandler pauseHandler;
    private final long originNanos;
    private final Spool.Entry entry;
    private final boolean recovered;
    private boolean storingRows;

    PendingSegment(long id, Spool.Entry entry, long now, boolean recovered, @Nullable PauseHandler pauseHandler) {
        this.pauseHandler = pauseHandler;
        this.id = id;
        this.entry = entry;
        this.recovered = recovered;
        streams = entry.extent().streams();
        originNanos = recovered ? now - MAX_LIVE_AGE_NANOS - 1 : now;
    }

    long getAgeNanos(long now) {
        return now - originNanos;
    }

    boolean isLive(long now) {
        return getAgeNanos(now) <= MAX_LIVE_AGE_NANOS;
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
                pauseHandler != null);
    }

    /** Acknowledges the segment once the pause handler has stored the rows at the indexes {@code abandonedRows}. */
    void acknowledge(BitSet abandonedRows, @Nullable AustralisException trimmedOutcome, Scheduler scheduler) {
        if (future.isDone() || storingRows) {
            return;
        }
        PauseHandler handler = pauseHandler;
        if (handler == null || abandonedRows.isEmpty()) {
            complete(trimmedOutcome);
            return;
        }
        storingRows = true;
        byte[] encodedRows = entry.readRows();
        Futures.addCallbacks(
                scheduler.offload(() -> {
                    int[] indexes = abandonedRows.stream().toArray();
                    handler.storeAbandonedRows(BatchCodec.decode(encodedRows).gather(indexes, indexes.length));
                    return true;
                }),
                _ -> complete(trimmedOutcome),
                // UNAVAILABLE keeps the segment in a spool directory.
                error -> complete(new AustralisException(
                        AustralisException.Code.UNAVAILABLE,
                        "cannot store the abandoned rows of a segment: " + error.getMessage(),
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
     * recovered segment is more likely unknown to a stale node than misspelled.
     */
    boolean isRetriable(AustralisException error) {
        return !future.isCancelled()
                && switch (error.code()) {
                    case INVALID, CONFLICT, LIMIT_EXCEEDED, TRIMMED -> false;
                    case NOT_FOUND -> recovered;
                    default -> true;
                };
    }

    void releaseRows(boolean acknowledged) {
        entry.release(acknowledged);
    }
}
