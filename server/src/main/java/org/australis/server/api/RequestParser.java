package org.australis.server.api;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.australis.client.RowBuffer;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.value.TimestampParser;
import org.australis.core.value.Values;
import org.australis.core.wire.Json;
import org.jspecify.annotations.Nullable;

/**
 * Parses JSON request bodies straight into columns. A scalar is converted from its text, so a DECIMAL or BIGINT never
 * passes through a double. An error names its position as a path, such as {@code segments[0].rows[2]}.
 */
final class RequestParser {
    static final int MAX_SEGMENT_COUNT = 50_000;
    /** Absent columns cost memory but no bytes of the body, so the values have a limit of their own. */
    static final int MAX_VALUE_COUNT = 2_000_000;

    private static final int MAX_STREAM_NAME_COUNT = 100_000;

    /** Eight bytes and a null flag in a buffer that grows by doubling, and a copy. */
    private static final int BYTES_PER_VALUE = 24;
    /** A segment's record and list, or the text of a name. */
    private static final int BYTES_PER_OBJECT = 96;

    private static final int RESERVATION_STEP_BYTES = 16 << 10;

    private final TableDefinition table;
    private final JsonParser parser;
    private final RowBuffer rowBuffer;
    private final BatchBuilder allRows;
    private final long bodyBytes;
    private final LongConsumer memoryReserver;
    private long reservedBytes;
    private int segmentCount;
    private long totalRowCount;
    private int streamNameCount;

    /** All rows that {@code streams} have in {@code [from, to)}, as a range of the request's rows. */
    record Segment(List<String> streams, long from, long to, int firstRow, int rowCount, boolean hasAllRows) {}

    /** The segments share one batch, because a batch costs over 100 bytes per column. */
    record SegmentRequest(List<Segment> segments, Batch rows) {
        boolean hasAllRows() {
            return segments.stream().allMatch(Segment::hasAllRows);
        }

        long estimateBytes() {
            return 2 * rows.estimateBytes()
                    + segments.stream()
                            .mapToLong(segment ->
                                    BYTES_PER_OBJECT * (1L + segment.streams().size()))
                            .sum();
        }
    }

    private interface FieldReader<T> {
        T read(RequestParser parser) throws IOException;
    }

    private RequestParser(TableDefinition table, JsonParser parser, long bodyBytes, LongConsumer memoryReserver) {
        this.bodyBytes = bodyBytes;
        this.memoryReserver = memoryReserver;
        allRows = new BatchBuilder(table.schema(), 0);
        this.table = table;
        this.parser = parser;
        rowBuffer = new RowBuffer(table);
    }

    /** {@code memoryReserver} gets the heap size of the parser's state as it grows, and throws to stop it. */
    static SegmentRequest parseSegments(TableDefinition table, byte[] body, LongConsumer memoryReserver) {
        return parseBody(table, body, memoryReserver, List.of("segments"), RequestParser::readSegments);
    }

    static Batch parseReferenceRows(TableDefinition table, byte[] body, LongConsumer memoryReserver) {
        return parseBody(table, body, memoryReserver, List.of("rows", "columns"), parser -> parser.readBatch(""));
    }

    /** Parses an object that has exactly one of {@code fields}. */
    private static <T> T parseBody(
            TableDefinition table,
            byte[] body,
            LongConsumer memoryReserver,
            List<String> fields,
            FieldReader<T> reader) {
        try (JsonParser parser = Json.MAPPER.createParser(body)) {
            String expectation =
                    "the body must be one JSON object with the single field '" + String.join("' or '", fields) + "'";
            if (parser.nextToken() != JsonToken.START_OBJECT
                    || !fields.contains(String.valueOf(parser.nextFieldName()))) {
                throw AustralisException.invalid(expectation);
            }
            parser.nextToken();
            T result = reader.read(new RequestParser(table, parser, body.length, memoryReserver));
            if (parser.nextToken() != JsonToken.END_OBJECT || parser.nextToken() != null) {
                throw AustralisException.invalid(expectation);
            }
            return result;
        } catch (JsonProcessingException exception) {
            JsonLocation location = exception.getLocation();
            String position =
                    location == null ? "" : " at line " + location.getLineNr() + ", column " + location.getColumnNr();
            throw AustralisException.invalid("malformed JSON" + position + ": " + exception.getOriginalMessage());
        } catch (IOException exception) {
            throw AustralisException.invalid("malformed JSON: " + exception.getMessage());
        }
    }

    private SegmentRequest readSegments() throws IOException {
        requireToken(JsonToken.START_ARRAY, "segments", "an array");
        List<Segment> segments = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            requireWithinLimit(++segmentCount, MAX_SEGMENT_COUNT, "segments");
            reserveMemory(totalRowCount);
            segments.add(readSegment("segments[" + segments.size() + "]"));
            if (segments.getLast().hasAllRows() != segments.getFirst().hasAllRows()) {
                throw AustralisException.invalid("segments[" + (segments.size() - 1)
                        + "]: 'has_all_rows' must be equal in all segments of a request");
            }
        }
        return new SegmentRequest(segments, allRows.buildWithTimeColumn(table.timeColumn()));
    }

    private Segment readSegment(String path) throws IOException {
        requireToken(JsonToken.START_OBJECT, path, "an object");
        Set<String> fields = new HashSet<>();
        List<String> streams = List.of();
        long from = 0;
        long to = 0;
        boolean hasAllRows = false;
        Batch rows = Batch.EMPTY;
        for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
            if (!fields.add(field)) {
                throw AustralisException.invalid(path + ": field " + Values.quoteText(field) + " appears twice");
            }
            parser.nextToken();
            switch (field) {
                case "stream" -> streams = List.of(readStreamName(path + ".stream: "));
                case "streams" -> streams = readStreamNames(path + ".streams");
                case "from" -> from = readBoundary(path + ".from: ", Timestamps.BEGINNING);
                case "to" -> to = readBoundary(path + ".to: ", Timestamps.END);
                case "has_all_rows" -> hasAllRows = readBoolean(path + ".has_all_rows");
                case "rows", "columns" -> rows = readBatch(path + ".");
                default -> throw AustralisException.invalid(path + ": unknown field " + Values.quoteText(field));
            }
        }
        // An omitted 'to' must not close the stream, as null does.
        if (streams.isEmpty() || !fields.contains("from") || !fields.contains("to")) {
            throw AustralisException.invalid(path + ": the fields 'stream', 'from' and 'to' are required");
        }
        if (fields.containsAll(Set.of("stream", "streams")) || fields.containsAll(Set.of("rows", "columns"))) {
            throw AustralisException.invalid(path + ": 'streams' excludes 'stream', and 'columns' excludes 'rows'");
        }
        requireRowsInSpan(path, new Span(from, to), rows);
        int firstRow = allRows.rowCount();
        allRows.appendRange(rows, 0, rows.rowCount());
        return new Segment(streams, from, to, firstRow, rows.rowCount(), hasAllRows);
    }

    private void requireRowsInSpan(String path, Span span, Batch rows) {
        if (span.from() >= span.to()) {
            throw AustralisException.invalid(path + ": the span " + span + " is empty; 'to' must be after 'from'");
        }
        for (int row = 0; row < rows.rowCount(); row++) {
            long time = rows.times()[row];
            if (time < span.from() || time >= span.to()) {
                throw AustralisException.invalid(path + ".rows[" + row + "], column '"
                        + table.schema().getField(table.timeColumn()).name() + "': " + Timestamps.format(time)
                        + " is outside the segment's span " + span);
            }
        }
    }

    private boolean readBoolean(String path) throws IOException {
        if (!parser.currentToken().isBoolean()) {
            throw AustralisException.invalid(path + ": expected true or false");
        }
        return parser.getBooleanValue();
    }

    private long readBoundary(String errorPrefix, long valueOfNull) throws IOException {
        String text = readScalar(errorPrefix);
        try {
            return text == null ? valueOfNull : TimestampParser.parseTimestamp(text);
        } catch (AustralisException error) {
            throw AustralisException.invalid(errorPrefix + error.getMessage());
        }
    }

    private List<String> readStreamNames(String path) throws IOException {
        requireToken(JsonToken.START_ARRAY, path, "an array");
        Set<String> names = new LinkedHashSet<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            requireWithinLimit(++streamNameCount, MAX_STREAM_NAME_COUNT, "stream names");
            reserveMemory(totalRowCount);
            names.add(readStreamName(path + ": "));
        }
        return List.copyOf(names);
    }

    private String readStreamName(String errorPrefix) throws IOException {
        String name = readScalar(errorPrefix);
        if (name == null) {
            throw AustralisException.invalid(errorPrefix + "a stream name is required");
        }
        return name;
    }

    /** Reads the value of the current field, which is {@code rows} or {@code columns}. */
    private Batch readBatch(String pathPrefix) throws IOException {
        String path = pathPrefix + parser.currentName();
        if (parser.currentName().equals("rows")) {
            return readRows(path);
        }
        requireToken(JsonToken.START_OBJECT, path, "an object");
        Batch rows =
                new ColumnsParser(table, parser, count -> validateRowCount(totalRowCount + count)).readColumns(path);
        totalRowCount += rows.rowCount();
        return rows;
    }

    private void validateRowCount(long rowCount) {
        requireWithinLimit(rowCount * table.schema().size(), MAX_VALUE_COUNT, "values (rows times columns)");
        reserveMemory(rowCount);
    }

    private void reserveMemory(long rowCount) {
        long byteCount = 2 * bodyBytes
                + BYTES_PER_VALUE * rowCount * (table.schema().size() + 1)
                + BYTES_PER_OBJECT * (2L * segmentCount + streamNameCount);
        if (byteCount > reservedBytes) {
            reservedBytes = byteCount + RESERVATION_STEP_BYTES;
            memoryReserver.accept(reservedBytes);
        }
    }

    private Batch readRows(String path) throws IOException {
        requireToken(JsonToken.START_ARRAY, path, "an array");
        for (int row = 0; parser.nextToken() != JsonToken.END_ARRAY; row++) {
            validateRowCount(++totalRowCount);
            if (parser.currentToken() != JsonToken.START_OBJECT) {
                throw AustralisException.invalid(path + "[" + row + "]: expected an object");
            }
            try {
                readRow();
            } catch (AustralisException error) {
                throw AustralisException.invalid(path + "[" + row + "], " + error.getMessage());
            }
        }
        return rowBuffer.takeRows();
    }

    private void readRow() throws IOException {
        @Nullable Object[] values = new Object[table.schema().size()];
        boolean[] isPresent = new boolean[values.length];
        for (String column = parser.nextFieldName(); column != null; column = parser.nextFieldName()) {
            int index = rowBuffer.getColumnIndex(column);
            if (isPresent[index]) {
                throw AustralisException.invalid("column '" + column + "': the column appears twice");
            }
            isPresent[index] = true;
            if (!parser.nextToken().isScalarValue()) {
                throw AustralisException.invalid("column '" + column + "': expected "
                        + table.schema().getType(index) + ", not an array or object");
            }
            values[index] = parser.getValueAsString();
        }
        rowBuffer.appendRow(values);
    }

    private @Nullable String readScalar(String errorPrefix) throws IOException {
        if (!parser.currentToken().isScalarValue()) {
            throw AustralisException.invalid(errorPrefix + "expected a string");
        }
        return parser.getValueAsString();
    }

    private void requireToken(JsonToken expected, String path, String description) {
        if (parser.currentToken() != expected) {
            throw AustralisException.invalid(path + ": expected " + description);
        }
    }

    private static void requireWithinLimit(long count, int limit, String description) {
        if (count > limit) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED, "the request has over " + limit + " " + description);
        }
    }
}
