package org.australis.server.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.australis.client.AustralisClient;
import org.australis.client.Source;
import org.australis.client.SourceOptions;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.protocol.admin.Futures;
import org.australis.server.http.HttpExchange;

/** Serves the requests that write to a table. */
final class TableHandler {
    private static final long ACKNOWLEDGEMENT_TIMEOUT_SECONDS = 5;

    private final AustralisClient client;
    private final LocalNode node;
    private final Map<String, Source> sourcesByTable = new ConcurrentHashMap<>();

    /** The body of a successful response. */
    record Acknowledgement(int segmentCount, long rowCount) {}

    TableHandler(AustralisClient client, LocalNode node) {
        this.node = node;
        this.client = client;
    }

    /** Validates the whole request before it sends any segment. */
    void ingestSegments(HttpExchange exchange, String table) {
        Source source = getSource(node.getTableDefinition(table));
        List<RequestParser.Segment> segments = RequestParser.parseSegments(source.getDefinition(), exchange.getBody());
        node.authorizeStreams(
                exchange.getPrincipal(),
                source.getDefinition().name(),
                segments.stream().flatMap(segment -> segment.streams().stream()).toList());
        List<CompletableFuture<Void>> acknowledgements = new ArrayList<>();
        try {
            for (RequestParser.Segment segment : segments) {
                acknowledgements.add(source.send(segment.streams(), segment.from(), segment.to(), segment.rows()));
            }
            awaitAcknowledgements(acknowledgements);
        } finally {
            acknowledgements.forEach(acknowledgement -> acknowledgement.cancel(false));
        }
        long rowCount = segments.stream()
                .mapToLong(segment -> segment.rows().rowCount())
                .sum();
        exchange.respondWithJson(new Acknowledgement(segments.size(), rowCount));
    }

    void loadReferenceTable(HttpExchange exchange, String table) {
        TableDefinition definition = node.getTableDefinition(table);
        if (!definition.reference()) {
            throw AustralisException.invalid(
                    "'" + definition.name() + "' is not a reference table; send segments to it");
        }
        Batch rows = RequestParser.parseReferenceRows(definition, exchange.getBody());
        client.loadReferenceTable(definition.name(), rows);
        exchange.respondWithJson(Map.of("row_count", rows.rowCount()));
    }

    /** All requests share one source per table. The limit on request bodies bounds what it holds. */
    private Source getSource(TableDefinition definition) {
        return sourcesByTable.compute(definition.name(), (name, source) -> {
            if (source != null && source.getDefinition().equals(definition)) {
                return source;
            }
            Source newSource =
                    client.openSource(name, new SourceOptions(Long.MAX_VALUE, null).withHoleListener(_ -> {}));
            if (source != null) {
                source.close();
            }
            return newSource;
        });
    }

    private static void awaitAcknowledgements(List<CompletableFuture<Void>> acknowledgements) {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(ACKNOWLEDGEMENT_TIMEOUT_SECONDS);
        for (int index = 0; index < acknowledgements.size(); index++) {
            String position = "segments[" + index + "]: ";
            try {
                acknowledgements.get(index).get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            } catch (ExecutionException exception) {
                AustralisException error = Futures.unwrapError(Objects.requireNonNull(exception.getCause()));
                throw new AustralisException(error.code(), position + error.getMessage(), error);
            } catch (TimeoutException | InterruptedException exception) {
                throw new AustralisException(
                        AustralisException.Code.UNAVAILABLE,
                        position + "not committed within " + ACKNOWLEDGEMENT_TIMEOUT_SECONDS
                                + " s; send the request again",
                        exception);
            }
        }
    }
}
