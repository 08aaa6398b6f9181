package org.australis.connectors.input;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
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
    private final Consumer<TextRecord> incompleteLineConsumer;
    private byte[] buffer = new byte[2 * READ_SIZE];

    /** The offset in the input of the first byte of {@link #buffer}. */
    private long bufferOffset;

    /** The index in {@link #buffer} to which {@link #readQuotedLines} may return, or -1. */
    private int markIndex = -1;

    /** Whether the last line was ended by its writer, and not by a terminator. */
    private boolean isWriterEnd;

    private int start;
    private int end;
    private long lineCount;

    /** No block starts before this many lines have been read, so that no line is examined for a block twice. */
    private long nextBlockLineCount;

    private boolean afterCarriageReturn;
    private boolean ended;
    private boolean joinsObjects;
    private boolean isInsideObject;
    private @Nullable TextRecord unreadLine;

    /**
     * {@code stream} begins at {@code position}. Markers go to {@code markerConsumer}, and a writer's incomplete last line
     * to {@code incompleteLineConsumer}. Neither is returned.
     */
    LineReader(
            Input input,
            InputStream stream,
            TextPosition position,
            MarkerConverter markers,
            Consumer<TextRecord> markerConsumer,
            Consumer<TextRecord> incompleteLineConsumer) {
        this.input = input;
        this.stream = stream;
        this.markers = markers;
        this.markerConsumer = markerConsumer;
        this.incompleteLineConsumer = incompleteLineConsumer;
        bufferOffset = position.offset();
        lineCount = position.lineCount();
        joinsObjects = position.formatText()
                .lines()
                .limit(1)
                .anyMatch(line -> line.strip().equals("{"));
    }

    /** Returns the offset in the input after the last line. */
    long getOffset() {
        return bufferOffset + start;
    }

    long getLineCount() {
        return lineCount;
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

    /**
     * Returns the record that begins with {@code first}, which has an open quote. If a marker, the end of a writer or the size
     * limit precedes the closing quote, a file fails. Live input continues after {@code first}, which is then a bad row.
     */
    TextRecord readQuotedLines(TextRecord first) throws IOException {
        TextRecord record = tryReadQuotedLines(first, _ -> true);
        if (record == null && input.framing() == Input.Framing.FILE) {
            throw input.createError(first.lineNumber(), "a quoted field has no closing quote");
        }
        return record == null ? first : record;
    }

    /** Like {@link #readQuotedLines}, but returns null and continues after {@code first} unless the record is closed and {@code isValid}. */
    @Nullable
    TextRecord tryReadQuotedLines(TextRecord first, Predicate<String> isValid) throws IOException {
        markIndex = start;
        boolean followsCarriageReturn = afterCarriageReturn;
        StringBuilder text = new StringBuilder(first.text());
        boolean validUtf8 = first.validUtf8();
        for (TextRecord line;
                start - markIndex <= MAX_RECORD_BYTES
                        && (line = readLineOrMarker()) != null
                        && !isWriterEnd
                        && !markers.isMarker(line); ) {
            text.append('\n').append(line.text());
            validUtf8 &= line.validUtf8();
            if (Delimiter.hasOddQuoteCount(line.text())) {
                if (!isValid.test(text.toString())) {
                    break;
                }
                markIndex = -1;
                return new TextRecord(first.lineNumber(), text.toString(), validUtf8);
            }
        }
        start = markIndex;
        markIndex = -1;
        lineCount = first.lineNumber();
        afterCarriageReturn = followsCarriageReturn;
        return null;
    }

    /** Returns whether some, but not all, lines of a record have been read. */
    boolean isInsideRecord() {
        return isInsideObject || markIndex >= 0;
    }

    /** An unclosed object fails the whole input, since the records after it cannot be told apart. One that a loss has cut is returned as it is, and so is a bad row. */
    private TextRecord readIndentedObject(TextRecord first) throws IOException {
        isInsideObject = true;
        StringBuilder text = new StringBuilder(first.text());
        boolean validUtf8 = first.validUtf8();
        for (int depth = 1; depth > 0; ) {
            int length = bufferLine();
            if (markers.isLossReport(buffer, start, start + length)) {
                break;
            }
            TextRecord line = text.length() <= MAX_RECORD_BYTES ? readLineOrMarker() : null;
            if (line == null
                    || markers.isMarker(line)
                    || (isWriterEnd && depth + JsonLinesFormat.computeDepthChange(line.text()) > 0)) {
                throw input.createError(
                        first.lineNumber(),
                        "the indented object has no closing brace within " + MAX_RECORD_BYTES + " bytes");
            }
            text.append('\n').append(line.text());
            validUtf8 &= line.validUtf8();
            depth += JsonLinesFormat.computeDepthChange(line.text());
        }
        isInsideObject = false;
        return new TextRecord(first.lineNumber(), text.toString(), validUtf8);
    }

    private @Nullable TextRecord readSingleLine() throws IOException {
        TextRecord line = unreadLine;
        unreadLine = null;
        if (line != null) {
            return line;
        }
        while ((line = readLineOrMarker()) != null) {
            if (isWriterEnd && !isCompleteWithoutTerminator(line.text().strip())) {
                incompleteLineConsumer.accept(line);
            } else if (markers.isMarker(line)) {
                markerConsumer.accept(line);
            } else {
                break;
            }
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

    private @Nullable TextRecord readLineOrMarker() throws IOException {
        int length = bufferLine();
        if (start == end) {
            return null;
        }
        TextRecord line = decodeLine(++lineCount, buffer, start, length);
        start += length;
        if (line.text().equals(Input.FRAGMENT_PREFIX)) {
            line = new TextRecord(line.lineNumber(), "", true);
        }
        if (start == end
                && input.framing() == Input.Framing.PIPE
                && !isCompleteWithoutTerminator(line.text().strip())) {
            throw input.createError(
                    lineCount,
                    "the last line has no line terminator, so it may be incomplete and is not read."
                            + " Repeat or continue the input, and end each line with a newline");
        }
        boolean hasWriters = input.framing() == Input.Framing.FOLLOWED || input.framing() == Input.Framing.SOCKET;
        isWriterEnd = hasWriters && start == end;
        afterCarriageReturn = start < end && buffer[start++] == '\r';
        if (start < end) {
            skipLineFeed();
        }
        int lastIndex = line.text().length() - 1;
        if (hasWriters && !line.validUtf8() && line.text().indexOf('\0') == lastIndex) {
            isWriterEnd = true;
            lineCount -= lastIndex == 0 ? 1 : 0;
            return new TextRecord(
                    line.lineNumber(),
                    line.text().substring(0, lastIndex),
                    line.text().indexOf(REPLACEMENT_CHARACTER) < 0);
        }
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

    /** Only {@link #readLineOrMarker} removes the NUL of an {@link Input#WRITER_END}. */
    private boolean isPlainLine(int from, int to, @Nullable HeaderTracker headers) {
        boolean mayEndWriter = to > from && buffer[to - 1] == '\0';
        return !mayEndWriter
                && !markers.isMarker(buffer, from, to)
                && (headers == null || !headers.mayBeHeader(buffer, from, to));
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
        int keptIndex = markIndex >= 0 ? markIndex : start;
        if (keptIndex > 0) {
            System.arraycopy(buffer, keptIndex, buffer, 0, end - keptIndex);
            bufferOffset += keptIndex;
            end -= keptIndex;
            start -= keptIndex;
            markIndex = Math.min(markIndex, 0);
        }
        if (buffer.length - end < READ_SIZE) {
            buffer = Arrays.copyOf(buffer, 2 * buffer.length);
        }

        int count = stream.read(buffer, end, READ_SIZE);
        ended = count < 0;
        end += Math.max(count, 0);
        return !ended;
    }
}
