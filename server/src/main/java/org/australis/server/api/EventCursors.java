package org.australis.server.api;

import java.util.List;
import org.australis.client.subscriber.RecordCursor;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.core.value.TimestampParser;
import org.australis.server.http.HttpExchange;

/** The text form of a position in a record: a timestamp, optionally followed by {@code @} and the query's first id. */
final class EventCursors {
    private EventCursors() {}

    static String formatEventId(long firstId, long time) {
        return Timestamps.format(time) + (time == Timestamps.END ? "" : "@" + firstId);
    }

    /** A reconnecting SSE client repeats its first URL, so {@code Last-Event-ID} takes precedence. */
    static RecordCursor parseCursor(HttpExchange exchange) {
        String lastEventId = exchange.getHeader("Last-Event-ID");
        if (lastEventId.equals(Timestamps.format(Timestamps.END))) {
            throw AustralisException.invalid("header 'Last-Event-ID': the query's output has ended");
        }
        List<String> from = exchange.getParameters().getOrDefault("from", List.of());
        List<String> until = exchange.getParameters().getOrDefault("until", List.of());
        long end = until.isEmpty() ? Timestamps.END : parseTime("parameter 'until'", until.getLast());
        if (!lastEventId.isEmpty()) {
            return parsePosition("header 'Last-Event-ID'", lastEventId, end);
        }
        return from.isEmpty()
                ? new RecordCursor(RecordCursor.ANY_QUERY, Timestamps.BEGINNING, end)
                : parsePosition("parameter 'from'", from.getLast(), end);
    }

    /** The position {@code end} releases a lease. */
    static RecordCursor parseLeasePosition(String text) {
        return text.equals(Timestamps.format(Timestamps.END))
                ? new RecordCursor(Timestamps.END)
                : parsePosition("parameter 'from'", text, Timestamps.END);
    }

    private static RecordCursor parsePosition(String origin, String text, long until) {
        int separatorIndex = text.indexOf('@');
        if (separatorIndex < 0) {
            return new RecordCursor(RecordCursor.ANY_QUERY, parseStart(origin, text, until), until);
        }
        String firstId = text.substring(separatorIndex + 1);
        if (!firstId.matches("[1-9][0-9]{0,17}")) {
            throw AustralisException.invalid(origin + ": expected the query's first_id after '@'");
        }
        long from = separatorIndex == 0
                ? Timestamps.BEGINNING
                : parseStart(origin, text.substring(0, separatorIndex), until);
        return new RecordCursor(Long.parseLong(firstId), from, until);
    }

    /** Refuses an empty span, since an SSE client would reconnect after every empty response. */
    private static long parseStart(String origin, String text, long until) {
        long from = parseTime(origin, text);
        if (from >= until) {
            throw AustralisException.invalid(origin + ": " + Timestamps.format(from)
                    + " is not before parameter 'until', " + Timestamps.format(until));
        }
        return from;
    }

    private static long parseTime(String origin, String text) {
        try {
            return TimestampParser.parseTimestamp(text);
        } catch (AustralisException error) {
            throw AustralisException.invalid(origin + ": " + error.getMessage());
        }
    }
}
