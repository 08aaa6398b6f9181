package org.australis.client.source;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.protocol.source.SourceMessage;
import org.jspecify.annotations.Nullable;

/** A segment that has been neither acknowledged nor refused. */
final class PendingSegment {
    /** An older segment is backlog: it travels behind live data and starts no deadline. */
    private static final long MAX_LIVE_AGE_NANOS = Timestamps.SECOND;

    final long id;
    final List<String> streams;
    final CompletableFuture<Void> future = new CompletableFuture<>();
    private final long from;
    private final long to;
    private final long originNanos;
    private final Spool spool;
    private Spool.@Nullable Entry rows;

    PendingSegment(
            long id, List<String> streams, long from, long to, long originNanos, Spool spool, byte[] encodedRows) {
        this.id = id;
        this.streams = streams;
        this.from = from;
        this.to = to;
        this.originNanos = originNanos;
        this.spool = spool;
        rows = spool.add(encodedRows);
    }

    long getAgeNanos(long now) {
        return now - originNanos;
    }

    boolean isLive(long now) {
        return getAgeNanos(now) <= MAX_LIVE_AGE_NANOS;
    }

    int getByteCount() {
        return rows == null ? 0 : rows.length();
    }

    SourceMessage.Segment createMessage(boolean live) {
        return new SourceMessage.Segment(
                id,
                streams,
                from,
                to,
                live ? originNanos : SourceMessage.NO_ORIGIN,
                spool.read(Objects.requireNonNull(rows)));
    }

    /** Completes the future, with {@code refusal} if there is one. */
    void complete(@Nullable AustralisException refusal) {
        releaseRows();
        if (refusal == null) {
            future.complete(null);
        } else {
            future.completeExceptionally(refusal);
        }
    }

    void releaseRows() {
        if (rows != null) {
            spool.remove(rows);
            rows = null;
        }
    }
}
