package org.australis.client;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.australis.client.source.SourceSender;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.Futures;
import org.jspecify.annotations.Nullable;

/** Sends segments to one table, and resends each until it is acknowledged. Thread-safe. */
public final class Source implements AutoCloseable {
    /** What an unacknowledged segment costs besides its rows, so that empty segments cause back-pressure too. */
    private static final long SEGMENT_OVERHEAD_BYTES = 512;

    private final ClientLoop loop;
    private final SourceSender sender;
    private final TableDefinition definition;
    private final long maxUnacknowledgedBytes;
    private final Consumer<Object> closeListener;
    private final Object monitor = new Object();
    private long unacknowledgedBytes;
    private @Nullable AustralisException firstFailure;
    private boolean closed;

    Source(
            ClientLoop loop,
            SourceSender sender,
            TableDefinition definition,
            long maxUnacknowledgedBytes,
            Consumer<Object> closeListener) {
        this.loop = loop;
        this.sender = sender;
        this.definition = definition;
        this.maxUnacknowledgedBytes = maxUnacknowledgedBytes;
        this.closeListener = closeListener;
    }

    public TableDefinition getDefinition() {
        return definition;
    }

    /** Returns a row-at-a-time writer that begins at the start of a stream. */
    public StreamWriter openStream(String stream) {
        return new StreamWriter(this, stream, Timestamps.BEGINNING);
    }

    /** Returns a row-at-a-time writer that resumes a stream at the boundary {@code from}. */
    public StreamWriter openStream(String stream, Instant from) {
        return new StreamWriter(this, stream, Timestamps.fromInstant(from));
    }

    /**
     * Sends all rows that {@code streams} have in {@code [from, to)}. Blocks while too many bytes are unacknowledged,
     * except on the client's event loop.
     *
     * @param from {@code Timestamps.BEGINNING} stands for the start of the streams
     * @param to {@code Timestamps.END} closes the streams
     * @param rows all columns of the table; the arrays must not be modified afterwards
     * @return completes on the event loop when every ingest member has synced the rows, or fails with INVALID, NOT_FOUND
     *     or CONFLICT if they are refused. Cancelling it stops the resending.
     */
    public CompletableFuture<Void> send(List<String> streams, long from, long to, Batch rows) {
        long segmentBytes = SEGMENT_OVERHEAD_BYTES + rows.estimateBytes();
        List<String> streamNames = List.copyOf(streams);
        synchronized (monitor) {
            if (!loop.process().isLoopThread()) {
                loop.waitUntil(
                        monitor,
                        () -> closed || unacknowledgedBytes == 0 || unacknowledgedBytes < maxUnacknowledgedBytes);
            }
            if (closed) {
                throw new AustralisException(
                        AustralisException.Code.UNAVAILABLE, "the source of '" + definition.name() + "' is closed");
            }
            unacknowledgedBytes += segmentBytes;
            // Submitting under the monitor orders the segment before a concurrent close.
            CompletableFuture<Void> acknowledgement =
                    loop.process().submit(() -> sender.send(streamNames, from, to, rows));
            Futures.addCallbacks(
                    acknowledgement,
                    _ -> finishSegment(segmentBytes, null),
                    error -> finishSegment(segmentBytes, error));
            return acknowledgement;
        }
    }

    /** Returns the approximate size of the segments that are neither acknowledged nor refused. */
    public long getUnacknowledgedBytes() {
        synchronized (monitor) {
            return unacknowledgedBytes;
        }
    }

    /** Waits until every segment is acknowledged. Throws as soon as one has been refused since the last call. */
    public void flush() {
        synchronized (monitor) {
            loop.waitUntil(monitor, () -> unacknowledgedBytes == 0 || firstFailure != null);
            AustralisException failure = firstFailure;
            firstFailure = null;
            if (failure != null) {
                throw ClientLoop.copyError(failure);
            }
        }
    }

    /** Abandons the unacknowledged segments, whose futures fail with UNAVAILABLE. It does not close any stream. */
    @Override
    public void close() {
        synchronized (monitor) {
            if (closed) {
                return;
            }
            closed = true;
            monitor.notifyAll();
        }
        loop.process().execute(sender::close);
        closeListener.accept(this);
    }

    private void finishSegment(long segmentBytes, @Nullable AustralisException error) {
        synchronized (monitor) {
            unacknowledgedBytes -= segmentBytes;
            if (firstFailure == null && error != null && !(error.getCause() instanceof CancellationException)) {
                firstFailure = error;
            }
            monitor.notifyAll();
        }
    }
}
