package org.australis.client.subscriber;

import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;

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
}
