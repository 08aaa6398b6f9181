package org.australis.server.api;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.australis.client.AustralisClient;
import org.australis.client.Subscriber;
import org.australis.client.json.EventJsonWriter;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.RecordCursor;
import org.australis.core.AustralisException;
import org.australis.core.schema.AlertTiming;
import org.australis.core.wire.Json;
import org.australis.server.http.HttpExchange;
import org.australis.server.http.HttpResponses;
import org.australis.server.http.SpoolingStream;
import org.australis.transport.SubscriberMemory;

/** Streams a query's events as JSON Lines or as server-sent events. A client that stops reading pauses its subscription. */
final class EventStreamHandler {
    private static final String SSE_TYPE = "text/event-stream";
    private static final String JSON_LINES_TYPE = "application/x-ndjson";
    private static final int CHUNK_BYTES = 16 << 10;

    /** The buffers, the thread and the subscription of a stream take about a quarter of this. */
    private static final long HEAP_BYTES_PER_STREAM = 224 << 10;

    private final AustralisClient client;
    private final int maxStreamCount;
    private final Semaphore streamPermits;

    EventStreamHandler(AustralisClient client, long heapBytes) {
        this.client = client;
        maxStreamCount = Math.clamp(heapBytes / HEAP_BYTES_PER_STREAM, 1, SubscriberMemory.MAX_SUBSCRIBER_COUNT);
        streamPermits = new Semaphore(maxStreamCount);
    }

    int countStreams() {
        return maxStreamCount - streamPermits.availablePermits();
    }

    void streamEvents(HttpExchange exchange, String query) {
        if (!streamPermits.tryAcquire()) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "this node already serves " + maxStreamCount + " event streams; use another node");
        }
        try {
            serveSubscription(exchange, query);
        } finally {
            streamPermits.release();
        }
    }

    /** Only the client knows its position, since sockets and proxies buffer the events that this node has written. */
    void renewLease(HttpExchange exchange, String query) {
        String readerId = getRequiredParameter(exchange, "reader_id");
        if (!readerId.matches("[0-9]{1,18}")) {
            throw AustralisException.invalid("parameter 'reader_id': expected a random number of at most 18 digits");
        }
        client.leaseRecord(
                query,
                Long.parseLong(readerId),
                EventCursors.parseLeasePosition(getRequiredParameter(exchange, "from")));
        exchange.respondWithJson(Map.of("status", "ok"));
    }

    private static String getRequiredParameter(HttpExchange exchange, String name) {
        List<String> values = exchange.getParameters().getOrDefault(name, List.of());
        if (values.isEmpty()) {
            throw AustralisException.invalid("parameter '" + name + "' is required");
        }
        return values.getLast();
    }

    private void serveSubscription(HttpExchange exchange, String query) {
        boolean isSse = exchange.getHeader("Accept").contains(SSE_TYPE);
        RecordCursor cursor = EventCursors.parseCursor(exchange);
        boolean includesAlertTiming = exchange.getParameters().containsKey("alert_timing");
        try (Subscriber subscriber = client.subscribe(query, cursor)) {
            if (includesAlertTiming) {
                subscriber.enableWithdrawalEvents();
            }
            // The first event is awaited before the headers are sent, so that an unknown query gets a 404.
            waitForEvent(subscriber);
            SpoolingStream body = new SpoolingStream(
                    exchange.openResponseStream(isSse ? SSE_TYPE : JSON_LINES_TYPE), subscriber::isDelayingOthers);
            try (body;
                    JsonGenerator generator =
                            Json.MAPPER.createGenerator(new BufferedOutputStream(body, CHUNK_BYTES))) {
                writeEvents(subscriber, cursor.until(), generator, body, isSse, includesAlertTiming);
                discardEvents(subscriber);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Throws UNAVAILABLE if this node cannot continue, as with a full disk, since another node can. */
    private static void waitForEvent(Subscriber subscriber) {
        try {
            if (!subscriber.hasNext()) {
                throw new AustralisException(AustralisException.Code.UNAVAILABLE, "the node is stopping");
            }
        } catch (AustralisException error) {
            throw error.code() == AustralisException.Code.INTERNAL
                    ? new AustralisException(
                            AustralisException.Code.UNAVAILABLE, String.valueOf(error.getMessage()), error)
                    : error;
        }
    }

    /** Frees the events, since closing the response waits for the client. */
    private static void discardEvents(Subscriber subscriber) {
        subscriber.setResumable(false);
        subscriber.close();
        while (subscriber.hasQueuedEvent()) {
            subscriber.next();
        }
    }

    @SuppressWarnings("UnusedVariable") // Assigning null to event frees its rows during the wait for the client.
    private static void writeEvents(
            Subscriber subscriber,
            long until,
            JsonGenerator generator,
            SpoolingStream body,
            boolean isSse,
            boolean includesAlertTiming)
            throws IOException {
        EventJsonWriter writer = new EventJsonWriter(generator, subscriber::getQuery);
        String prefix = isSse ? "data: " : "";
        String suffix = isSse ? "\n\n" : "\n";
        AlertTiming writtenTiming = null;
        try {
            while (true) {
                waitForEvent(subscriber);
                // A status would separate an undo from its replacement.
                QueryEvent event = subscriber.needsSorting()
                        ? Keepalive.runTask(subscriber::next, generator, isSse ? ":\n" : " ")
                        : subscriber.next();
                if (includesAlertTiming
                        && event instanceof QueryEvent.Stable
                        && !subscriber.getAlertTiming().equals(writtenTiming)) {
                    writtenTiming = subscriber.getAlertTiming();
                    generator.writeRaw(prefix);
                    writer.writeAlertTiming(writtenTiming);
                    generator.writeRaw(suffix);
                }
                if (isSse && event instanceof QueryEvent.Stable stable) {
                    generator.writeRaw("id: "
                            + EventCursors.formatEventId(subscriber.getQuery().firstId(), stable.to()) + "\n");
                }
                generator.writeRaw(prefix);
                writer.writeEvent(event, subscriber.getVersionId());
                generator.writeRaw(suffix);
                if (event instanceof QueryEvent.Stable stable && stable.to() >= until) {
                    return;
                }
                if (!subscriber.hasQueuedEvent()) {
                    generator.flush();
                }
                event = null;
                subscriber.releaseEvent();
                // The subscription stays paused while its queue is spooled, which bounds the file.
                subscriber.setResumable(body.tryDrain());
            }
        } catch (AustralisException error) {
            generator.writeRaw(prefix + Json.MAPPER.writeValueAsString(HttpResponses.ErrorBody.of(error)) + suffix);
        }
    }
}
