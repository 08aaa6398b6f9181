package org.australis.server.postgres;

import com.fasterxml.jackson.core.JsonGenerator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.australis.client.AustralisClient;
import org.australis.client.Subscriber;
import org.australis.client.json.EventJsonWriter;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.RecordCursor;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.core.value.TimestampParser;
import org.australis.core.wire.Json;
import org.australis.sql.syntax.Token;
import org.australis.sql.syntax.TokenCursor;

/** {@code COPY (SUBSCRIBE query [FROM 'time'] [UNTIL 'time']) TO STDOUT}, whose data is the JSON Lines of the HTTP API. */
record EventCopy(String queryName, RecordCursor cursor) {
    /** Parses the tokens after COPY. */
    static EventCopy parseStatement(TokenCursor tokens) {
        List.of("(", "SUBSCRIBE").forEach(tokens::expectToken);
        String name = tokens.readIdentifier("a query name").getLowerCaseText();
        long from = tokens.acceptTokens("FROM") ? readTime(tokens) : Timestamps.BEGINNING;
        long until = tokens.acceptTokens("UNTIL") ? readTime(tokens) : Timestamps.END;
        if (from >= until) {
            throw tokens.peekToken().position().createError("FROM must be before UNTIL");
        }
        List.of(")", "TO", "STDOUT").forEach(tokens::expectToken);
        if (!tokens.isAtEnd()) {
            throw tokens.createSyntaxError("';'");
        }
        return new EventCopy(name, new RecordCursor(RecordCursor.ANY_QUERY, from, until));
    }

    /** Returns the command tag. */
    String sendEvents(AustralisClient client, MessageSender sender, CompletableFuture<?> cancellation) {
        try (Subscriber subscriber = client.subscribe(queryName, cursor)) {
            Futures.addCallbacks(cancellation, _ -> subscriber.close(), _ -> subscriber.close());
            var _ = subscriber.getQuery();
            sender.sendMessage('H', body -> body.writeByte(0).writeShort(1).writeShort(0));
            for (long eventCount = 0; subscriber.hasNext() && !cancellation.isDone(); ) {
                QueryEvent event = subscriber.next().clipAt(cursor.until());
                if (event != null) {
                    sendEvent(event, subscriber, sender);
                    eventCount++;
                }
                if (event instanceof QueryEvent.Stable stable && stable.to() == cursor.until()) {
                    sender.sendMessage('c');
                    return "COPY " + eventCount;
                }
            }
            throw cancellation.isDone()
                    ? PostgresException.createCancellation()
                    : new AustralisException(AustralisException.Code.UNAVAILABLE, "the node is stopping");
        }
    }

    private static long readTime(TokenCursor tokens) {
        Token time = tokens.readValue("a timestamp in quotes");
        return time.position().locateErrors(() -> TimestampParser.parseTimestamp(time.text()));
    }

    /** Drivers return each message as one row. A client that does not read is disconnected if other subscribers need its memory. */
    private static void sendEvent(QueryEvent event, Subscriber subscriber, MessageSender sender) {
        BooleanSupplier mayWait = () -> !subscriber.isDelayingOthers();
        MessageSender.BodyWriter lineWriter = output -> {
            try (JsonGenerator generator = Json.MAPPER.createGenerator(output)) {
                new EventJsonWriter(generator, subscriber::getQuery).writeEvent(event);
                generator.writeRaw('\n');
            }
        };
        sender.streamMessage('d', lineWriter, mayWait);
        sender.flush(mayWait);
    }
}
