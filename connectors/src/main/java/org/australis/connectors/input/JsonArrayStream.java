package org.australis.connectors.input;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** Presents a JSON array of objects as JSON Lines, so the line of an object is its number. */
final class JsonArrayStream extends InputStream {
    private static final int LOOKAHEAD_BYTES = 256;

    /** It is matched against bytes, which may begin with a byte order mark. */
    private static final Pattern ARRAY_START = Pattern.compile("(?:\u00ef\u00bb\u00bf)?\\s*\\[\\s*(?:\\{|]\\s*$)");

    private final Input input;
    private final JsonParser parser;
    private final ByteArrayOutputStream lineBytes = new ByteArrayOutputStream();
    private ByteArrayInputStream line = new ByteArrayInputStream(new byte[0]);
    private long lineNumber;

    private JsonArrayStream(Input input, InputStream stream) throws IOException {
        this.input = input;
        parser = JsonLinesFormat.JSON.createParser(stream);
        parser.nextToken();
    }

    static InputStream convertIfArray(Input input, BufferedInputStream stream) throws IOException {
        stream.mark(LOOKAHEAD_BYTES);
        String start = new String(stream.readNBytes(LOOKAHEAD_BYTES), StandardCharsets.ISO_8859_1);
        stream.reset();
        return ARRAY_START.matcher(start).lookingAt() ? new JsonArrayStream(input, stream) : stream;
    }

    @Override
    public int read() throws IOException {
        return bufferLine() ? line.read() : -1;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = 0;
        while (count < length && bufferLine()) {
            count += line.read(buffer, offset + count, length - count);
        }
        return count == 0 && length > 0 ? -1 : count;
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }

    /** Returns false at the end of the input. */
    private boolean bufferLine() throws IOException {
        if (line.available() > 0 || parser.getParsingContext().inRoot()) {
            return line.available() > 0;
        }
        lineNumber++;
        try {
            if (parser.nextToken() == JsonToken.END_ARRAY) {
                if (parser.nextToken() != null) {
                    throw input.createError(lineNumber, "more follows the end of the JSON array");
                }
                return false;
            }
            copyElement();
        } catch (JsonProcessingException exception) {
            throw input.createError(
                    lineNumber, "the element of the JSON array is malformed: " + exception.getOriginalMessage());
        }
        line = new ByteArrayInputStream(lineBytes.toByteArray());
        return true;
    }

    /** Numbers keep their text, so no digit is lost. */
    private void copyElement() throws IOException {
        lineBytes.reset();
        try (JsonGenerator generator = JsonLinesFormat.JSON.createGenerator(lineBytes)) {
            do {
                if (parser.currentToken().isNumeric()) {
                    generator.writeNumber(parser.getText());
                } else {
                    generator.copyCurrentEvent(parser);
                }
                if (lineBytes.size() > Input.MAX_RECORD_BYTES) {
                    throw input.createError(
                            lineNumber, "the element of the JSON array exceeds " + Input.MAX_RECORD_BYTES + " bytes");
                }
            } while (!generator.getOutputContext().inRoot() && parser.nextToken() != null);
        }
        lineBytes.write('\n');
    }
}
