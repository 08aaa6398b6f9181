package org.australis.connectors.input;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.Stream;

/**
 * Moves over the tokens of a {@link LineBlock} of valid UTF-8. It accepts a subset of what {@link JsonLinesFormat#JSON} accepts,
 * and leaves the error messages to that. No token has a line feed, so the one after each line ends every loop.
 */
final class JsonCursor {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final long HIGH_BITS = 0x8080_8080_8080_8080L;
    private static final String ESCAPE_LETTERS = "\"\\/bfnrt";
    private static final String ESCAPED_CHARACTERS = "\"\\/\b\f\n\r\t";
    private static final int UNICODE_DIGIT_COUNT = 4;

    /** These are below the limits of the general parser. */
    private static final int MAX_DEPTH = 64;

    private static final int MAX_KEY_OR_NUMBER_BYTES = 500;
    private static final int MAX_STRING_BYTES = 16 << 20;

    private static final byte[][] LITERALS = Stream.of("null", "true", "false", "NaN", "Infinity", "-Infinity")
            .map(literal -> literal.getBytes(StandardCharsets.US_ASCII))
            .toArray(byte[][]::new);

    private final byte[] bytes;
    private final FieldCursor text;
    private int position;
    private int lineEnd;
    private int tokenStart;
    private boolean hasEscapes;

    JsonCursor(byte[] bytes) {
        this.bytes = bytes;
        text = new FieldCursor(bytes, (byte) ',');
    }

    void startLine(int start, int end) {
        position = start;
        lineEnd = end;
    }

    boolean isAtLineEnd() {
        skipWhitespace();
        return position == lineEnd;
    }

    /** Moves past the next token if it is {@code punctuation}. */
    boolean acceptToken(char punctuation) {
        if (skipWhitespace() != punctuation) {
            return false;
        }
        position++;
        return true;
    }

    boolean acceptToken(byte[] token) {
        skipWhitespace();
        int end = position + token.length;
        if (end > lineEnd || !Arrays.equals(bytes, position, end, token, 0, token.length)) {
            return false;
        }
        position = end;
        return true;
    }

    boolean advanceKey() {
        // The general parser refuses some escaped surrogates in keys.
        return skipWhitespace() == '"'
                && advanceScalar()
                && text.length() <= MAX_KEY_OR_NUMBER_BYTES
                && !(hasEscapes && getText().chars().anyMatch(unit -> Character.isSurrogate((char) unit)));
    }

    /** Moves past a string, number or literal. The caller must check that punctuation follows. */
    boolean advanceScalar() {
        byte first = skipWhitespace();
        tokenStart = position;
        hasEscapes = false;
        if (first == '"') {
            return advanceString();
        }
        boolean isValid = advanceNumber() || advanceLiteral();
        text.selectRange(tokenStart, position);
        return isValid;
    }

    boolean skipValue(int depth) {
        boolean isObject = acceptToken('{');
        if (!isObject && !acceptToken('[')) {
            return advanceScalar();
        }
        char closingBracket = isObject ? '}' : ']';
        if (acceptToken(closingBracket)) {
            return true;
        }
        do {
            if (depth == MAX_DEPTH || (isObject && !(advanceKey() && acceptToken(':'))) || !skipValue(depth + 1)) {
                return false;
            }
        } while (acceptToken(','));
        return acceptToken(closingBracket);
    }

    boolean isNull() {
        return bytes[tokenStart] == 'n';
    }

    /** Returns the text of the last key or scalar. It is valid until the cursor moves. */
    CharSequence getText() {
        return hasEscapes ? decodeEscapes(text.toString()) : text;
    }

    byte[] copyToken() {
        return Arrays.copyOfRange(bytes, tokenStart, position);
    }

    /** Returns the byte after the whitespace. A Kafka record may have line feeds before {@code lineEnd}. */
    private byte skipWhitespace() {
        byte next = bytes[position];
        while (next <= ' ' && position < lineEnd && (next == ' ' || next == '\t' || next == '\n' || next == '\r')) {
            next = bytes[++position];
        }
        return next;
    }

    private boolean advanceString() {
        int index = findSpecialByte(position + 1);
        while (bytes[index] == '\\') {
            hasEscapes = true;
            byte letter = bytes[++index];
            if (letter == 'u') {
                for (int count = 0; count < UNICODE_DIGIT_COUNT; count++) {
                    if (!HexFormat.isHexDigit(bytes[++index])) {
                        return false;
                    }
                }
            } else if (ESCAPE_LETTERS.indexOf(letter) < 0) {
                return false;
            }
            index = findSpecialByte(index + 1);
        }
        text.selectRange(position + 1, index);
        position = index + 1;
        return bytes[index] == '"' && text.length() <= MAX_STRING_BYTES;
    }

    /** Returns the index of the first quote, backslash or control character. It tests eight bytes at a time. */
    private int findSpecialByte(int start) {
        int index = start;
        for (; index <= bytes.length - Long.BYTES; index += Long.BYTES) {
            long word = (long) WORDS.get(bytes, index);
            // Each subtraction borrows first at its first match, and sets the high bit of that byte.
            long borrows = ((word ^ (LOW_BITS * '"')) - LOW_BITS)
                    | ((word ^ (LOW_BITS * '\\')) - LOW_BITS)
                    | (word - LOW_BITS * ' ');
            long matches = borrows & ~word & HIGH_BITS;
            if (matches != 0) {
                return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
            }
        }
        while (bytes[index] != '"' && bytes[index] != '\\' && (bytes[index] & 0xFF) >= ' ') {
            index++;
        }
        return index;
    }

    private boolean advanceNumber() {
        int digitsStart = bytes[position] == '-' ? position + 1 : position;
        int end = bytes[digitsStart] == '0' ? digitsStart + 1 : skipDigits(digitsStart);
        if (end > digitsStart && bytes[end] == '.') {
            digitsStart = end + 1;
            end = skipDigits(digitsStart);
        }
        if (end > digitsStart && (bytes[end] == 'e' || bytes[end] == 'E')) {
            digitsStart = bytes[end + 1] == '+' || bytes[end + 1] == '-' ? end + 2 : end + 1;
            end = skipDigits(digitsStart);
        }
        if (end == digitsStart || end - position > MAX_KEY_OR_NUMBER_BYTES) {
            return false;
        }
        position = end;
        return true;
    }

    private int skipDigits(int start) {
        int index = start;
        while (bytes[index] >= '0' && bytes[index] <= '9') {
            index++;
        }
        return index;
    }

    private boolean advanceLiteral() {
        for (byte[] literal : LITERALS) {
            if (acceptToken(literal)) {
                return true;
            }
        }
        return false;
    }

    private static String decodeEscapes(String source) {
        StringBuilder result = new StringBuilder(source.length());
        int start = 0;
        for (int backslash; (backslash = source.indexOf('\\', start)) >= 0; ) {
            result.append(source, start, backslash);
            char letter = source.charAt(backslash + 1);
            start = backslash + 2;
            if (letter == 'u') {
                result.append((char) HexFormat.fromHexDigits(source, start, start + UNICODE_DIGIT_COUNT));
                start += UNICODE_DIGIT_COUNT;
            } else {
                result.append(ESCAPED_CHARACTERS.charAt(ESCAPE_LETTERS.indexOf(letter)));
            }
        }
        return result.append(source, start, source.length()).toString();
    }
}
