package org.australis.connectors.input;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** Scans JSON objects with one parser per block. It gives up on an array or object in a field that is read. */
final class JsonScanner implements BlockScanner {
    private final JsonLinesFormat format;
    private final NullMarker nullMarker;

    /** The text of the parser's current token. */
    private static final class TokenText implements CharSequence {
        char[] characters = {};
        int offset;
        int length;

        @Override
        public int length() {
            return length;
        }

        @Override
        public char charAt(int index) {
            return characters[offset + index];
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return toString().substring(start, end);
        }

        @Override
        public String toString() {
            return new String(characters, offset, length);
        }
    }

    JsonScanner(JsonLinesFormat format, InputLayout layout) {
        this.format = format;
        nullMarker = layout.nullMarker();
    }

    @Override
    public boolean scanLines(LineBlock lines, RowAssembler assembler) {
        if (!lines.isValidText()) {
            return false;
        }
        Map<String, Integer> indexesByKey = new HashMap<>();
        TokenText text = new TokenText();
        try (JsonParser parser = JsonLinesFormat.JSON.createParser(lines.bytes)) {
            for (int line = 0; line < lines.size(); line++) {
                if (parser.nextToken() != JsonToken.START_OBJECT
                        || parser.currentTokenLocation().getByteOffset() < lines.getStart(line)
                        || !scanMembers(parser, indexesByKey, text, assembler)
                        || parser.currentTokenLocation().getByteOffset() >= lines.getEnd(line)) {
                    return false;
                }
            }
            return parser.nextToken() == null;
        } catch (IOException malformedJson) {
            return false;
        }
    }

    private boolean scanMembers(
            JsonParser parser, Map<String, Integer> indexesByKey, TokenText text, RowAssembler assembler)
            throws IOException {
        boolean[] present = new boolean[format.getFieldNames().size()];
        boolean hasUnknownKey = false;
        for (String key; (key = parser.nextFieldName()) != null; ) {
            Integer field = indexesByKey.get(key);
            if (field == null) {
                field = format.getFieldNames().findIndex(key);
                indexesByKey.put(key, field);
            }
            JsonToken token = parser.nextToken();
            if (field < 0) {
                hasUnknownKey = true;
                parser.skipChildren();
            } else if (present[field] || token.isStructStart()) {
                return false;
            } else {
                present[field] = true;
                text.characters = parser.getTextCharacters();
                text.offset = parser.getTextOffset();
                text.length = parser.getTextLength();
                boolean isNull = token == JsonToken.VALUE_NULL || nullMarker.matchesField(text);
                assembler.appendText(field, isNull ? null : text);
            }
        }
        for (int field = 0; field < present.length; field++) {
            if (!present[field]) {
                assembler.appendText(field, null);
            }
        }
        return !hasUnknownKey || format.findAbsentField(present) < 0;
    }
}
