package org.australis.engine.expression.function;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.filter.FilteringParserDelegate;
import com.fasterxml.jackson.core.filter.JsonPointerBasedFilter;
import com.fasterxml.jackson.core.filter.TokenFilter;
import java.io.IOException;
import java.util.Objects;
import org.australis.core.value.Values;
import org.jspecify.annotations.Nullable;

/** Selects a scalar from JSON text. The text is read only up to the first match. */
public final class JsonValues {
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .build();

    private JsonValues() {}

    public static JsonPointer compilePattern(Text pointer) {
        return JsonPointer.compile(pointer.toString());
    }

    public static boolean hasScalar(Text json, JsonPointer pointer) throws EvaluationException {
        return findScalar(json, pointer) != null;
    }

    /** Returns a string without its quotes and escapes, and a number as it is written. It is empty unless {@link #hasScalar}. */
    public static Text extractScalar(Text json, JsonPointer pointer) throws EvaluationException {
        return Text.encode(Objects.requireNonNullElse(findScalar(json, pointer), ""));
    }

    private static @Nullable String findScalar(Text json, JsonPointer pointer) throws EvaluationException {
        try (JsonParser parser = FACTORY.createParser(json.toString())) {
            JsonParser matches = pointer.matches()
                    ? parser
                    : new FilteringParserDelegate(
                            parser, new JsonPointerBasedFilter(pointer), TokenFilter.Inclusion.ONLY_INCLUDE_ALL, false);
            JsonToken token = matches.nextToken();
            return token != null && token.isScalarValue() && token != JsonToken.VALUE_NULL ? matches.getText() : null;
        } catch (IOException exception) {
            throw new EvaluationException(Values.quoteText(json.toString()) + " is not valid JSON");
        }
    }
}
