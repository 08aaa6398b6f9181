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
                elements.add(
                        parser.hasToken(JsonToken.VALUE_NULL) ? null : parseElement(parser.getText(), elementType));
            }
        } catch (IOException exception) {
            throw new AustralisException(
                    AustralisException.Code.CORRUPT, "malformed array " + Values.quoteText(text), exception);
        }
        return elements;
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
