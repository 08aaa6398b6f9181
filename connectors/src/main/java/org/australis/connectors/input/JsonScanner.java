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

    /** What the format says about one path, cached for a block. {@code prefix} begins the paths of its {@code children}. */
    private record Member(int field, boolean isParent, String prefix, Map<String, Member> children) {}

    /** The result of scanning an object's members. */
    private enum Outcome {
        KNOWN_KEYS,
        UNKNOWN_KEY,
        UNSUPPORTED
    }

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
        Member root = new Member(-1, true, "", new HashMap<>());
        TokenText text = new TokenText();
        try (JsonParser parser = JsonLinesFormat.JSON.createParser(lines.bytes)) {
            for (int line = 0; line < lines.size(); line++) {
                if (parser.nextToken() != JsonToken.START_OBJECT
                        || parser.currentTokenLocation().getByteOffset() < lines.getStart(line)
                        || !scanObject(parser, root, text, assembler)
                        || parser.currentTokenLocation().getByteOffset() >= lines.getEnd(line)) {
                    return false;
                }
            }
            return parser.nextToken() == null;
        } catch (IOException malformedJson) {
            return false;
        }
    }

    private boolean scanObject(JsonParser parser, Member root, TokenText text, RowAssembler assembler)
            throws IOException {
        boolean[] present = new boolean[format.getFieldNames().size()];
        Outcome outcome = scanMembers(parser, root, present, text, assembler);
        for (int field = 0; field < present.length; field++) {
            if (!present[field]) {
                assembler.appendText(field, null);
            }
        }
        return outcome == Outcome.KNOWN_KEYS || (outcome == Outcome.UNKNOWN_KEY && format.findAbsentField(present) < 0);
    }

    private Outcome scanMembers(
            JsonParser parser, Member object, boolean[] present, TokenText text, RowAssembler assembler)
            throws IOException {
        Outcome outcome = Outcome.KNOWN_KEYS;
        for (String key; (key = parser.nextFieldName()) != null; ) {
            Member member = object.children().get(key);
            if (member == null) {
                String path = object.prefix() + key;
                member = new Member(format.findField(path), format.isParent(path), path + ".", new HashMap<>());
                object.children().put(key, member);
            }
            int field = member.field();
            JsonToken token = parser.nextToken();
            if (field < 0 && member.isParent() && token == JsonToken.START_OBJECT) {
                Outcome nested = scanMembers(parser, member, present, text, assembler);
                if (nested == Outcome.UNSUPPORTED) {
                    return nested;
                }
                outcome = nested == Outcome.UNKNOWN_KEY ? nested : outcome;
            } else if (field < 0 && !(member.isParent() && token == JsonToken.START_ARRAY)) {
                outcome = Outcome.UNKNOWN_KEY;
                parser.skipChildren();
            } else if (token.isStructStart() || present[field]) {
                return Outcome.UNSUPPORTED;
            } else {
                present[field] = true;
                text.characters = parser.getTextCharacters();
                text.offset = parser.getTextOffset();
                text.length = parser.getTextLength();
                boolean isNull = token == JsonToken.VALUE_NULL || nullMarker.matchesField(text);
                assembler.appendText(field, isNull ? null : text);
            }
        }
        return outcome;
    }
}
