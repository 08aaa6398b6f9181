package org.australis.server.api;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.australis.client.json.SelectJsonWriter;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.io.Futures;
import org.australis.core.wire.Json;
import org.australis.protocol.admin.AdminMethods;
import org.australis.server.http.HttpExchange;
import org.australis.server.http.HttpResponses;
import org.australis.server.select.SelectCursor;
import org.australis.server.select.SelectService;
import org.australis.sql.statement.ScriptPart;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@code POST /v1/sql}, and streams the rows of its SELECTs. An error after the response has begun leaves the JSON document
 * unfinished, so that no parser accepts a partial result, and follows on a line of its own.
 */
final class SqlHandler {
    /** A smaller result is sent whole, so that its error can be the status of the response. */
    private static final int BUFFER_BYTES = 256 << 10;

    private static final long CLIENT_CHECK_PERIOD_MILLIS = 500;

    private final HttpExchange exchange;
    private final SelectService selects;
    private final Function<String, AdminMethods.SqlResponse> scriptRunner;
    private ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private HttpExchange.@Nullable ChunkStream body;
    /** The SELECT whose rows are being written. */
    private @Nullable SelectCursor writtenCursor;

    SqlHandler(HttpExchange exchange, SelectService selects, Function<String, AdminMethods.SqlResponse> scriptRunner) {
        this.exchange = exchange;
        this.selects = selects;
        this.scriptRunner = scriptRunner;
    }

    void executeScript(String sql) {
        List<ScriptPart> parts = ScriptPart.splitScript(sql);
        if (parts.stream().noneMatch(ScriptPart::isSelect)) {
            exchange.respondWithJson(scriptRunner.apply(sql));
            return;
        }
        try {
            writeResults(parts);
            if (body == null) {
                exchange.respond(HttpResponses.JSON_TYPE, buffer.toByteArray());
            } else {
                sendBuffer();
                body.close();
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void writeResults(List<ScriptPart> parts) throws IOException {
        JsonGenerator generator = Json.MAPPER.createGenerator(new ResponseStream());
        try {
            generator.writeStartObject();
            generator.writeArrayFieldStart("results");
            ScriptPart.runParts(parts, part -> writePart(part, generator));
            generator.close();
        } catch (AustralisException error) {
            if (body == null) {
                throw error;
            }
            buffer.write('\n');
            buffer.writeBytes(Json.encode(HttpResponses.ErrorBody.of(error)));
        }
    }

    private void writePart(ScriptPart part, JsonGenerator generator) {
        try {
            if (part.isSelect()) {
                writeSelect(selects.prepareSelect(exchange.getPrincipal(), part.text(), List.of()), generator);
            } else {
                for (AdminMethods.StatementResult result :
                        scriptRunner.apply(part.formatScript()).results()) {
                    generator.writeObject(result);
                }
            }
            flushTokens(generator);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void writeSelect(SelectService.PreparedSelect select, JsonGenerator generator) throws IOException {
        try (SelectCursor cursor = select.openCursor()) {
            writtenCursor = cursor;
            SelectJsonWriter writer = new SelectJsonWriter(generator, select.schema());
            for (Batch rows = readBatch(cursor); !rows.isEmpty(); rows = readBatch(cursor)) {
                writer.writeRows(rows);
                flushTokens(generator);
            }
            writer.writeEnd(cursor.getMessage());
        } finally {
            writtenCursor = null;
        }
    }

    /** Waits for the next rows for as long as the client is connected. */
    private Batch readBatch(SelectCursor cursor) throws IOException {
        CompletableFuture<Batch> read = cursor.readBatch();
        while (!read.handle((_, _) -> true)
                .completeOnTimeout(false, CLIENT_CHECK_PERIOD_MILLIS, TimeUnit.MILLISECONDS)
                .join()) {
            if (body != null) {
                body.write(' ');
            } else if (!exchange.isClientWaiting().join()) {
                cursor.close();
            }
        }
        if (read.isCompletedExceptionally()) {
            throw Futures.unwrapError(read.exceptionNow());
        }
        return read.resultNow();
    }

    /** A response that has begun must end between two tokens, since {@link #readBatch} appends spaces. */
    private void flushTokens(JsonGenerator generator) throws IOException {
        generator.flush();
        if (body != null) {
            sendBuffer();
        }
    }

    /** A failed SELECT is in no budget, so its rows must not wait for the client. */
    private void sendBuffer() throws IOException {
        body = body != null ? body : exchange.openResponseStream(HttpResponses.JSON_TYPE);
        if (buffer.size() > 0) {
            body.startChunk(buffer.toByteArray());
            buffer = new ByteArrayOutputStream();
            while (!body.awaitChunk(TimeUnit.MILLISECONDS.toNanos(CLIENT_CHECK_PERIOD_MILLIS))) {
                if (writtenCursor != null) {
                    writtenCursor.throwIfFailed();
                }
            }
        }
    }

    /** Sends the buffer whenever it is full, since the text of one row can be many times as large as its columns. */
    private final class ResponseStream extends OutputStream {
        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            buffer.write(bytes, offset, length);
            if (buffer.size() >= BUFFER_BYTES) {
                sendBuffer();
            }
        }
    }
}
