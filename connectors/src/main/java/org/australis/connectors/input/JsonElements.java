package org.australis.connectors.input;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.List;
import org.australis.core.AustralisException;
import org.australis.core.value.Values;
import org.jspecify.annotations.Nullable;

/** Reads a part of a field's JSON text. */
final class JsonElements {
    private JsonElements() {}

    /**
     * Returns the text of the value at {@code steps}, which are those of a {@link FieldPath}, or null if it is absent or null. Throws
     * INVALID if a step meets another kind of value.
     */
    static @Nullable String findElement(String json, List<Object> steps) {
        try (JsonParser parser = JsonLinesFormat.JSON.createParser(json.toCharArray())) {
            parser.nextToken();
            for (Object step : steps) {
                if (parser.hasToken(JsonToken.VALUE_NULL) || !tryEnterElement(parser, step, json)) {
                    return null;
                }
            }
            if (!parser.currentToken().isStructStart()) {
                return parser.hasToken(JsonToken.VALUE_NULL) ? null : parser.getText();
            }
            int start = (int) parser.currentTokenLocation().getCharOffset();
            return json.substring(
                    start, (int) parser.skipChildren().currentLocation().getCharOffset());
        } catch (IOException _) {
            throw AustralisException.invalid(Values.quoteText(json) + " is not a JSON array");
        }
    }

    private static boolean tryEnterElement(JsonParser parser, Object step, String json) throws IOException {
        if (!parser.hasToken(step instanceof Integer ? JsonToken.START_ARRAY : JsonToken.START_OBJECT)) {
            throw AustralisException.invalid(Values.quoteText(json)
                    + (step instanceof Integer
                            ? " has no array for the subscript [" + step + "]"
                            : " has no object for the member " + step));
        }
        for (int number = 1; !parser.nextToken().isStructEnd(); number++) {
            boolean isFound = step.equals(number);
            if (step instanceof String name) {
                isFound = FieldNames.normalizeName(parser.currentName()).equals(FieldNames.normalizeName(name));
                parser.nextToken();
            }
            if (isFound) {
                return true;
            }
            parser.skipChildren();
        }
        return false;
    }
}
