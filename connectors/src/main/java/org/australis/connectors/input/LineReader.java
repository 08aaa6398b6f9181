package org.australis.connectors.input;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Cuts UTF-8 input into lines that end in LF, CRLF or CR. It never reads ahead of the line that it returns. */
final class LineReader {
    static final int MAX_RECORD_BYTES = 1 << 20;

    /** Shorter blocks are not worth a task of their own. */
    static final int MIN_BLOCK_LINE_COUNT = 32;

    private static final int READ_SIZE = 256 << 10;
    private static final char REPLACEMENT_CHARACTER = '\uFFFD';
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private final Input input;
    private final InputStream stream;
    private final MarkerConverter markers;
    private final Consumer<TextRecord> markerConsumer;
    private final Consumer<Optional<TextRecord>> writerEndConsumer;
    private final byte[] buffer = new byte[MAX_RECORD_BYTES + READ_SIZE];
    private int start;
    private int end;
    private long lineCount;

    /** No block starts before this many lines have been read, so that no line is examined for a block twice. */
    private long nextBlockLineCount;

    private boolean afterCarriageReturn;
    private boolean ended;
    private boolean joinsObjects;
    private boolean isInsideObject;
    private final List<TextRecord> objectLines = new ArrayList<>();
    private @Nullable TextRecord unreadLine;

    /**
     * Markers go to {@code markerConsumer}, and are not returned. {@code writerEndConsumer} is called when the writer of a
     * followed pipe has closed it, with its incomplete last line.
     */
    LineReader(
            Input input,
            InputStream stream,
            MarkerConverter markers,
            Consumer<TextRecord> markerConsumer,
            Consumer<Optional<TextRecord>> writerEndConsumer) {
        this.input = input;
        this.stream = stream;
        this.markers = markers;
        this.markerConsumer = markerConsumer;
        this.writerEndConsumer = writerEndConsumer;
    }

    /** Returns the next line or indented object, or null at the end of the input. */
    @Nullable
    TextRecord readLine() throws IOException {
        TextRecord line = readSingleLine();
        return joinsObjects && line != null && line.text().strip().equals("{") ? readIndentedObject(line) : line;
    }

    /** If {@code first} is a lone opening brace, returns its whole object, and later such objects are returned as one line too. */
    TextRecord readIndentedObjectsFrom(TextRecord first) throws IOException {
        joinsObjects = first.text().strip().equals("{");
        return joinsObjects ? readIndentedObject(first) : first;
    }

    /** Returns whether the record of the last line can continue on the next one. */
    boolean mayContinueRecord() {
        return input.framing() != Input.Framing.DATAGRAMS || start + (afterCarriageReturn ? 1 : 0) < end;
    }

    /** Returns whether some, but not all, lines of an indented object have been read. */
    boolean isInsideObject() {
        return isInsideObject;
    }

    /** An unclosed object fails the whole input, since the records after it cannot be told apart. */
    private TextRecord readIndentedObject(TextRecord first) throws IOException {
        isInsideObject = true;
        objectLines.add(first);
        StringBuilder text = new StringBuilder(first.text());
        boolean validUtf8 = first.validUtf8();
        for (int depth = 1; depth > 0; ) {
            TextRecord line = text.length() <= MAX_RECORD_BYTES ? readLineOrMarker() : null;
            if (line == null || markers.isMarker(line)) {
                throw input.createError(
                        first.lineNumber(),
                        "the indented object has no closing brace within " + MAX_RECORD_BYTES + " bytes");
            }
            objectLines.add(line);
            text.append('\n').append(line.text());
            validUtf8 &= line.validUtf8();
            depth += JsonLinesFormat.computeDepthChange(line.text());
        }
        isInsideObject = false;
        objectLines.clear();
        return new TextRecord(first.lineNumber(), text.toString(), validUtf8);
    }

    private @Nullable TextRecord readSingleLine() throws IOException {
        TextRecord line = unreadLine != null ? unreadLine : readLineOrMarker();
        unreadLine = null;
        while (line != null && markers.isMarker(line)) {
            markerConsumer.accept(line);
            line = readLineOrMarker();
        }
        return line;
    }

    /** Reads until the buffer has a whole line or the input has ended, and returns the length of that line. */
    private int bufferLine() throws IOException {
        skipLineFeed();
        int length = 0;
        do {
            length = findLineEnd(start + length) - start;
            if (length > MAX_RECORD_BYTES) {
                throw input.createError(lineCount + 1, "the line is longer than " + MAX_RECORD_BYTES + " bytes");
            }
        } while (start + length == end && fillBuffer());
        return length;
    }

    /** Returns false if the last {@code length} bytes of a writer are a line, although they lack a terminator. */
    private boolean trySkipWriterEnd(int length) {
        TextRecord line = decodeLine(lineCount + 1, buffer, start, length);
        if (length > 0 && isCompleteWithoutTerminator(line.text().strip())) {
            return false;
        }
        lineCount += length > 0 ? 1 : 0;
        start = end;
        ended = false;
        writerEndConsumer.accept(length > 0 ? Optional.of(line) : Optional.empty());
        return true;
    }

    private @Nullable TextRecord readLineOrMarker() throws IOException {
        int length = bufferLine();
        while (input.framing() == Input.Framing.FOLLOWED_PIPE && start + length == end && trySkipWriterEnd(length)) {
            length = bufferLine();
        }
        if (start == end) {
            return null;
        }
        TextRecord line = decodeLine(++lineCount, buffer, start, length);
        start += length;
        if (start == end
                && input.framing() == Input.Framing.PIPE
                && !isCompleteWithoutTerminator(line.text().strip())) {
            throw input.createError(
                    lineCount,
                    "the last line has no line terminator, so it may be incomplete and is not read."
                            + " Repeat or continue the input, and end each line with a newline");
        }
        afterCarriageReturn = start < end && buffer[start++] == '\r';
        return line;
    }

    /** An object ends with its closing brace. That of an indented one is checked by {@link #readIndentedObject}. */
    private boolean isCompleteWithoutTerminator(String text) {
        return text.isEmpty()
                || isInsideObject
                || (text.startsWith("{") && text.endsWith("}") && JsonLinesFormat.computeDepthChange(text) == 0);
    }

    /**
     * Returns the next lines that are in the buffer, end in LF or CRLF, and, in delimited text, have paired quotes and
     * are not headers. {@code headers} is null for other text. Returns null if there are too few; the caller then reads a line.
     */
    @Nullable
    LineBlock readBlock(@Nullable HeaderTracker headers) throws IOException {
        if (unreadLine != null || joinsObjects || lineCount < nextBlockLineCount) {
            return null;
        }
        skipLineFeed();
        if (findLineEnd(start) == end) {
            fillBuffer();
        }
        IntArrayList lineStarts = findLineStarts(headers);
        int count = lineStarts.size() - 1;
        if (count < MIN_BLOCK_LINE_COUNT) {
            nextBlockLineCount = lineCount + count + 1;
            return null;
        }
        int blockEnd = start + lineStarts.getInt(count);
        long firstLineNumber = lineCount + 1;
        LineBlock block = new LineBlock(
                Arrays.copyOfRange(buffer, start, blockEnd), lineStarts.toIntArray(), line -> firstLineNumber + line);
        start = blockEnd;
        lineCount += count;
        return block;
    }

    /** Returns the lines and markers that {@link #readLine} could reach without a read. */
    List<TextRecord> listBufferedLines() {
        List<TextRecord> lines = new ArrayList<>();
        if (unreadLine != null) {
            lines.add(unreadLine);
        }
        long lineNumber = lineCount;
        boolean followsCarriageReturn = afterCarriageReturn;
        for (int from = start, to; from < end; from = to + 1) {
            to = findLineEnd(from);
            if (!followsCarriageReturn || buffer[from] != '\n') {
                lines.add(decodeLine(++lineNumber, buffer, from, to - from));
            }
            followsCarriageReturn = to < end && buffer[to] == '\r';
        }
        return lines;
    }

    boolean isMarker(TextRecord line) {
        return markers.isMarker(line);
    }

    /** Returns the lines of an indented object that has not been returned. */
    List<TextRecord> getObjectLines() {
        return objectLines;
    }

    /** Makes the next {@link #readLine} return {@code line} again. */
    void unreadLine(TextRecord line) {
        unreadLine = line;
    }

    private void skipLineFeed() throws IOException {
        if (afterCarriageReturn && (start < end || fillBuffer()) && buffer[start] == '\n') {
            start++;
        }
        afterCarriageReturn = false;
    }

    /** Returns the offsets from {@link #start} of the lines that can form a block, and of their end. */
    private IntArrayList findLineStarts(@Nullable HeaderTracker headers) {
        char highestSpecialByte = headers != null ? '"' : '\r';
        IntArrayList lineStarts = IntArrayList.of(0);
        boolean isQuoted = false;
        for (int index = findLowByte(start, highestSpecialByte);
                index < end;
                index = findLowByte(index + 1, highestSpecialByte)) {
            byte next = buffer[index];
            isQuoted ^= next == '"';
            if (next == '\n' && !isQuoted && isPlainLine(start + lineStarts.topInt(), index, headers)) {
                lineStarts.add(index + 1 - start);
            } else if (next == '\n' || (next == '\r' && index + 1 < end && buffer[index + 1] != '\n')) {
                break;
            }
        }
        return lineStarts;
    }

    private boolean isPlainLine(int from, int to, @Nullable HeaderTracker headers) {
        return !markers.isMarker(buffer, from, to) && (headers == null || !headers.mayBeHeader(buffer, from, to));
    }

    /** Finds the next byte that can be a quote or a line terminator, with one comparison per byte. */
    private int findLowByte(int from, char highestSpecialByte) {
        int index = from;
        while (index < end && buffer[index] > highestSpecialByte) {
            index++;
        }
        return index;
    }

    private int findLineEnd(int from) {
        int index = from;
        while (index < end && buffer[index] != '\n' && buffer[index] != '\r') {
            index++;
        }
        return index;
    }

    /** Concatenated files have a byte order mark on later lines too. A NUL indicates UTF-16 or a binary file. */
    static TextRecord decodeLine(long lineNumber, byte[] buffer, int start, int length) {
        String text = new String(buffer, start, length, StandardCharsets.UTF_8);
        boolean valid = text.indexOf(REPLACEMENT_CHARACTER) < 0
                || StandardCharsets.UTF_8.encode(text).equals(ByteBuffer.wrap(buffer, start, length));
        return new TextRecord(
                lineNumber,
                text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text,
                valid && text.indexOf('\0') < 0);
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

        int count = stream.read(buffer, end, READ_SIZE);
        ended = count < 0;
        end += Math.max(count, 0);
        return !ended;
    }
}
