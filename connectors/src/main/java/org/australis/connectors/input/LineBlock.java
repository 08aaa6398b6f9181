package org.australis.connectors.input;

import java.util.AbstractList;
import java.util.List;
import java.util.function.IntToLongFunction;

/** Consecutive lines of an input, each of which is a whole record. A line is decoded only when it is read as text. */
final class LineBlock extends AbstractList<TextRecord> {
    final byte[] bytes;
    private final int[] starts;
    private final IntToLongFunction lineNumbers;

    /** Line {@code i} is {@code bytes[starts[i]..starts[i + 1])}, with its LF or CRLF. */
    LineBlock(byte[] bytes, int[] starts, IntToLongFunction lineNumbers) {
        this.bytes = bytes;
        this.starts = starts;
        this.lineNumbers = lineNumbers;
    }

    /** A line may contain line feeds. */
    static LineBlock joinLines(List<byte[]> lines, IntToLongFunction lineNumbers) {
        int[] starts = new int[lines.size() + 1];
        for (int index = 0; index < lines.size(); index++) {
            starts[index + 1] = Math.addExact(starts[index], lines.get(index).length + 1);
        }
        byte[] bytes = new byte[starts[lines.size()]];
        for (int index = 0; index < lines.size(); index++) {
            System.arraycopy(lines.get(index), 0, bytes, starts[index], lines.get(index).length);
            bytes[starts[index + 1] - 1] = '\n';
        }
        return new LineBlock(bytes, starts, lineNumbers);
    }

    @Override
    public int size() {
        return starts.length - 1;
    }

    @Override
    public TextRecord get(int line) {
        return LineReader.decodeLine(
                lineNumbers.applyAsLong(line), bytes, getStart(line), getEnd(line) - getStart(line));
    }

    boolean isValidText() {
        return LineReader.decodeLine(0, bytes, 0, starts[size()]).validUtf8();
    }

    int getStart(int line) {
        return starts[line];
    }

    /** Returns the offset of the line's terminator. */
    int getEnd(int line) {
        int lineFeed = starts[line + 1] - 1;
        return lineFeed > starts[line] && bytes[lineFeed - 1] == '\r' ? lineFeed - 1 : lineFeed;
    }
}
