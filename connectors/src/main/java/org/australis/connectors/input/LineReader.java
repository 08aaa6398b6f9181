package org.australis.connectors.input;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Cuts UTF-8 input into lines that end in LF, CRLF or CR. It never reads ahead of the line that it returns. */
final class LineReader {
    static final int MAX_RECORD_BYTES = 1 << 20;

    private static final int READ_SIZE = 64 << 10;
    private static final char REPLACEMENT_CHARACTER = '\uFFFD';
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private final Input input;
    private final InputStream stream;
    private final Runnable idleListener;
    private final byte[] buffer = new byte[MAX_RECORD_BYTES + READ_SIZE];
    private int start;
    private int end;
    private long lineCount;
    private boolean afterCarriageReturn;
    private boolean ended;
    private @Nullable TextRecord unreadLine;

    /** {@code idleListener} runs before a read that may block. */
    LineReader(Input input, InputStream stream, Runnable idleListener) {
        this.input = input;
        this.stream = stream;
        this.idleListener = idleListener;
    }

    /** Returns the next line, or null at the end of the input. */
    @Nullable
    TextRecord readLine() throws IOException {
        if (unreadLine != null) {
            TextRecord line = unreadLine;
            unreadLine = null;
            return line;
        }
        if (afterCarriageReturn && (start < end || fillBuffer()) && buffer[start] == '\n') {
            start++;
        }
        int length = 0;
        do {
            length = findLineEnd(start + length) - start;
            if (length > MAX_RECORD_BYTES) {
                throw input.createError(lineCount + 1, "the line is longer than " + MAX_RECORD_BYTES + " bytes");
            }
        } while (start + length == end && fillBuffer());
        if (start == end) {
            return null;
        }
        TextRecord line = decodeLine(length);
        start += length;
        afterCarriageReturn = start < end && buffer[start++] == '\r';
        return line;
    }

    /** Makes the next {@link #readLine} return {@code line} again. */
    void unreadLine(TextRecord line) {
        unreadLine = line;
    }

    private int findLineEnd(int from) {
        int index = from;
        while (index < end && buffer[index] != '\n' && buffer[index] != '\r') {
            index++;
        }
        return index;
    }

    /** Concatenated files have a byte order mark on later lines too. */
    private TextRecord decodeLine(int length) {
        String text = new String(buffer, start, length, StandardCharsets.UTF_8);
        boolean valid = text.indexOf(REPLACEMENT_CHARACTER) < 0
                || StandardCharsets.UTF_8.encode(text).equals(ByteBuffer.wrap(buffer, start, length));
        return new TextRecord(++lineCount, text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text, valid);
    }

    private boolean fillBuffer() throws IOException {
        if (ended) {
            return false;
        }
        if (start > 0) {
            System.arraycopy(buffer, start, buffer, 0, end - start);
            end -= start;
            start = 0;
        }
        if (stream.available() == 0) {
            idleListener.run();
        }
        int count = stream.read(buffer, end, READ_SIZE);
        ended = count < 0;
        end += Math.max(count, 0);
        return !ended;
    }
}
