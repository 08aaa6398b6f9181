package org.australis.client;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * Writes one stream a row at a time. Rows may come in any order at or after the last boundary, and are sent when a
 * boundary passes them. Not thread-safe.
 */
public final class StreamWriter {
    private final Source source;
    private final String stream;
    private final RowBuffer newRows;
    private Batch rowsAfterBoundary = Batch.EMPTY;
    private long boundary;

    StreamWriter(Source source, String stream, long boundary) {
        this.source = source;
        this.stream = stream;
        this.boundary = boundary;
        newRows = new RowBuffer(source.getDefinition());
    }

    /** Appends one value per column of the table. Throws INVALID for a bad value or a row before the last boundary. */
    public void appendRow(@Nullable Object... values) {
        requireOpen();
        newRows.appendRowFrom(boundary, values);
    }

    /** Appends a row by column name. The other columns are NULL; the stream and site columns get the stream's values. */
    public void appendNamedValues(Map<String, ?> valuesByColumn) {
        @Nullable Object[] values = new Object[source.getDefinition().schema().size()];
        valuesByColumn.forEach((column, value) -> values[newRows.getColumnIndex(column)] = value);
        appendRow(values);
    }

    /** Declares that every row before {@code time} has been appended, and sends these rows as in {@link Source#send}. */
    public CompletableFuture<Void> sendBoundary(Instant time) {
        return sendUntil(Timestamps.fromInstant(time));
    }

    /** Sends the remaining rows and closes the stream for good. */
    public CompletableFuture<Void> closeStream() {
        return sendUntil(Timestamps.END);
    }

    private CompletableFuture<Void> sendUntil(long to) {
        requireOpen();
        if (to <= boundary) {
            throw AustralisException.invalid("boundary " + Timestamps.format(to) + " of stream '" + stream
                    + "' is not after the last one, " + Timestamps.format(boundary));
        }
        rowsAfterBoundary = Batch.concatenate(List.of(rowsAfterBoundary, newRows.takeRows()));
        CompletableFuture<Void> acknowledgement =
                source.send(List.of(stream), boundary, to, rowsAfterBoundary.slice(boundary, to));
        rowsAfterBoundary = rowsAfterBoundary.slice(to, Timestamps.END);
        boundary = to;
        return acknowledgement;
    }

    private void requireOpen() {
        if (boundary == Timestamps.END) {
            throw AustralisException.invalid("stream '" + stream + "' is closed");
        }
    }
}
