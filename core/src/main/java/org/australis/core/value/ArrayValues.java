package org.australis.core.value;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.australis.core.AustralisException;
import org.australis.core.batch.Column;
import org.australis.core.schema.DataType;
import org.jspecify.annotations.Nullable;

/** Converts between the Java objects of an array's elements and its stored form, which is JSON text. */
final class ArrayValues {
    private static final JsonFactory JSON_FACTORY = new JsonFactory();

    private ArrayValues() {}

    static String formatArray(List<?> elements) {
        StringWriter text = new StringWriter();
        try (JsonGenerator generator = JSON_FACTORY.createGenerator(text)) {
            Values.writeJsonValue(generator, elements);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return text.toString();
    }

    static List<@Nullable Object> parseArray(String text, DataType elementType) {
        List<@Nullable Object> elements = new ArrayList<>();
        try (JsonParser parser = JSON_FACTORY.createParser(text)) {
            parser.nextToken();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                elements.add(readElement(parser, elementType));
            }
        } catch (IOException exception) {
            throw new AustralisException(
                    AustralisException.Code.CORRUPT, "malformed array " + Values.quoteText(text), exception);
        }
        return elements;
    }

    /** Writes a stored array. It holds one element at a time, since their Java objects are many times as large as their text. */
    static void writeArray(JsonGenerator generator, Column.Bytes arrays, int row, DataType elementType)
            throws IOException {
        try (JsonParser parser =
                JSON_FACTORY.createParser(arrays.data(), arrays.offsets()[row], arrays.getLength(row))) {
            parser.nextToken();
            generator.writeStartArray();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                Values.writeJsonValue(generator, readElement(parser, elementType));
            }
            generator.writeEndArray();
        }
    }

    private static @Nullable Object readElement(JsonParser parser, DataType type) throws IOException {
        return parser.hasToken(JsonToken.VALUE_NULL) ? null : parseElement(parser.getText(), type);
    }

    /** A computed timestamp or interval can be outside the range that is valid in input. */
    private static Object parseElement(String text, DataType type) {
        return switch (type.kind()) {
            case TIMESTAMP -> Instant.parse(text);
            case INTERVAL -> Duration.parse(text);
            default -> ValueConverter.convert(type, text);
        };
    }
}
