package org.australis.client.subscriber;

import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/** An event of a subscription. Spans are {@code [from, to)} in result time, and rows are in canonical order. */
public sealed interface QueryEvent {
    /** Final rows. Stable spans are contiguous, and one that ends at {@code Timestamps.END} ends the query. */
    record Stable(long from, long to, Batch rows) implements QueryEvent {}

    /** Rows over the input that has arrived. The span overlaps no tentative span that has not been undone. */
    record Tentative(long from, long to, Batch rows, List<MissingInput> missing) implements QueryEvent {}

    /** Removes the tentative rows whose result time is in the span. Their replacement follows at once. */
    record Undo(long from, long to) implements QueryEvent {}

    /** Sent when the state changes, and after a second without another event. */
    record Status(FeedState state, List<MissingInput> missing) implements QueryEvent {}

    /** Returns the part of this event before {@code until}, or null if there is none. */
    default @Nullable QueryEvent clipAt(long until) {
        return switch (this) {
            case Stable(long start, long end, Batch rows)
            when start < until -> new Stable(start, Math.min(end, until), rows.slice(start, until));
            case Tentative(long start, long end, Batch rows, List<MissingInput> missing)
            when start < until -> new Tentative(start, Math.min(end, until), rows.slice(start, until), missing);
            case Undo(long start, long end) when start < until -> new Undo(start, Math.min(end, until));
            case Status _ -> this;
            default -> null;
        };
    }
}
