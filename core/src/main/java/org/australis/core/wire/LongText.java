package org.australis.core.wire;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.util.StdConverter;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes a string as a JSON array of its parts. Decoding then holds the compact parts and the result, whereas one long JSON
 * string is held three times in UTF-16.
 */
@Retention(RetentionPolicy.RUNTIME)
@JacksonAnnotationsInside
@JsonSerialize(converter = LongText.Splitter.class)
@JsonDeserialize(converter = LongText.Joiner.class)
public @interface LongText {
    /** A part may end within a surrogate pair, since JSON escapes each half. */
    final class Splitter extends StdConverter<String, List<String>> {
        /** Fits the buffer that the parser reuses. */
        private static final int PART_LENGTH = 1 << 11;

        @Override
        public List<String> convert(String text) {
            List<String> parts = new ArrayList<>();
            for (int start = 0; start < text.length(); start += PART_LENGTH) {
                parts.add(text.substring(start, Math.min(text.length(), start + PART_LENGTH)));
            }
            return parts;
        }
    }

    /** The inverse of {@link Splitter}. */
    final class Joiner extends StdConverter<List<String>, String> {
        @Override
        public String convert(List<String> parts) {
            return String.join("", parts);
        }
    }
}
