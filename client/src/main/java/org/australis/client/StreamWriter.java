package org.australis.client;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.io.Futures;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.protocol.source.SourceMessage;
import org.jspecify.annotations.Nullable;

/**
 * Writes one stream a row at a time. Rows may come in any order at or after the last boundary, and are sent when a
 * boundary passes them. Not thread-safe.
 */
public final class StreamWriter {
    /** The estimated size above which a span is divided. The encoded rows can be larger than the estimate. */
    private static final long MAX_UNDIVIDED_BYTES = SourceMessage.MAX_SEGMENT_BYTES / 2;

    private record Segment(long to, Batch rows) {}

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

    /**
     * Declares that every row before {@code time} has been appended, and sends these rows as in {@link Source#send}. Throws
     * LIMIT_EXCEEDED, and sends nothing, if the rows of one timestamp exceed the size of a segment.
     */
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
        List<Segment> segments = new ArrayList<>();
        divideSpan(new Span(boundary, to), rowsAfterBoundary.slice(boundary, to), segments);
        List<CompletableFuture<Void>> acknowledgements = new ArrayList<>();
        try {
            for (Segment segment : segments) {
                acknowledgements.add(source.send(List.of(stream), boundary, segment.to(), segment.rows()));
                boundary = segment.to();
            }
        } finally {
            rowsAfterBoundary = rowsAfterBoundary.slice(boundary, Timestamps.END);
        }
        return acknowledgements.size() == 1 ? acknowledgements.getFirst() : combineOutcomes(acknowledgements);
    }

    /** Bisects at the median time, so rows of equal time stay in one segment. */
    private void divideSpan(Span span, Batch rows, List<Segment> segments) {
        if (rows.estimateBytes() > MAX_UNDIVIDED_BYTES) {
            long[] times =
                    Arrays.stream(rows.times(), 0, rows.rowCount()).sorted().toArray();
            if (times[0] < times[times.length - 1]) {
                long middle = Math.max(times[times.length / 2], times[0] + 1);
                divideSpan(new Span(span.from(), middle), rows.slice(span.from(), middle), segments);
                divideSpan(new Span(middle, span.to()), rows.slice(middle, span.to()), segments);
                return;
            }
            if (BatchCodec.encode(rows).length > SourceMessage.MAX_SEGMENT_BYTES) {
                throw new AustralisException(
                        AustralisException.Code.LIMIT_EXCEEDED,
                        "the rows of stream '" + stream + "' at " + Timestamps.format(times[0]) + " take more than "
                                + SourceMessage.MAX_SEGMENT_BYTES + " bytes, the limit of one segment");
            }
        }
        segments.add(new Segment(span.to(), rows));
    }

    /** A TRIMMED outcome hides no refusal, and a cancellation is passed on. */
    private static CompletableFuture<Void> combineOutcomes(List<CompletableFuture<Void>> outcomes) {
        CompletableFuture<Void> combined = Futures.collectAll(outcomes.stream()
                        .map(outcome -> Futures.recoverError(outcome, AustralisException.Code.TRIMMED, _ -> {}))
                        .toList())
                .thenCompose(_ -> CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new)));
        Futures.addCallbacks(combined, _ -> {}, _ -> outcomes.forEach(outcome -> outcome.cancel(false)));
        return combined;
    }

    private void requireOpen() {
        if (boundary == Timestamps.END) {
            throw AustralisException.invalid("stream '" + stream + "' is closed");
        }
    }
}
