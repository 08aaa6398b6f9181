package org.australis.connectors.input;

import java.nio.charset.StandardCharsets;
import org.australis.core.batch.ColumnBuilder;

/** Moves over the fields of a line. As a character sequence it is the current field, with one character per byte. */
final class FieldCursor implements CharSequence {
    private final byte[] bytes;
    private final byte delimiter;
    private int position;
    private int lineEnd;
    private int from;
    private int to;

    /** A {@code delimiter} of space stands for any run of spaces and tabs. */
    FieldCursor(byte[] bytes, byte delimiter) {
        this.bytes = bytes;
        this.delimiter = delimiter;
    }

    void startLine(int start, int end) {
        position = start;
        lineEnd = end;
    }

    /** Makes {@code bytes[start, end)} the current field. */
    void selectRange(int start, int end) {
        from = start;
        to = end;
    }

    /** Returns the next byte that is neither a space nor a tab. */
    byte findFirstVisibleByte() {
        return bytes[skipBlanks()];
    }

    boolean hasNextField() {
        return delimiter == ' ' ? skipBlanks() < lineEnd : position <= lineEnd;
    }

    /** Moves to the next field. Returns false if there is none, or if it has any quotes but one enclosing pair. */
    boolean advanceField() {
        if (!hasNextField()) {
            return false;
        }
        if (delimiter == ' ') {
            return advanceWord();
        }
        int end;
        if (bytes[position] == '"') {
            from = position + 1;
            to = findQuoteOr((byte) '"');
            end = to + 1;
        } else {
            from = position;
            end = findQuoteOr(delimiter);
            to = end;
            trimField();
        }
        position = end + 1;
        return end == lineEnd || (end < lineEnd && bytes[end] == delimiter);
    }

    boolean isQuotedAndEmpty() {
        return from == to && to < lineEnd && bytes[to] == '"';
    }

    void appendBytes(ColumnBuilder column) {
        column.appendBytes(bytes, from, length());
    }

    @Override
    public int length() {
        return to - from;
    }

    @Override
    public char charAt(int index) {
        return (char) (bytes[from + index] & 0xFF);
    }

    @Override
    public CharSequence subSequence(int start, int end) {
        return new String(bytes, from + start, end - start, StandardCharsets.ISO_8859_1);
    }

    /** Decodes the field as UTF-8. */
    @Override
    public String toString() {
        return new String(bytes, from, length(), StandardCharsets.UTF_8);
    }

    /** Returns false at a control character. */
    private boolean advanceWord() {
        from = skipBlanks();
        if (bytes[from] == '"') {
            from++;
            to = findQuoteOr((byte) '"');
            position = to + 1;
            return position == lineEnd || (position < lineEnd && skipBlanks() > position);
        }
        to = from;
        while ((bytes[to] & 0xFF) > ' ') {
            to++;
        }
        position = to;
        return to > from;
    }

    private int skipBlanks() {
        int index = position;
        while (bytes[index] == ' ' || bytes[index] == '\t') {
            index++;
        }
        return index;
    }

    private int findQuoteOr(byte terminator) {
        int index = from;
        while (index < lineEnd && bytes[index] != terminator && bytes[index] != '"') {
            index++;
        }
        return index;
    }

    private void trimField() {
        while (from < to && charAt(0) <= ' ') {
            from++;
        }
        while (from < to && charAt(length() - 1) <= ' ') {
            to--;
        }
    }
}
