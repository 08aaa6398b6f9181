package org.australis.connectors.input;

import org.jspecify.annotations.Nullable;

/**
 * The end of a record, at which a later reader can continue.
 *
 * @param offset the number of bytes before it
 * @param lineCount the number of lines before it
 * @param formatText the lines from which the format of the later records follows, such as the header; or empty
 * @param fingerprint identifies the file and its content before {@code offset}; or empty
 * @param predecessor the end of what has been read of the file that had the path before, or null
 */
public record TextPosition(
        long offset,
        long lineCount,
        String formatText,
        String fingerprint,
        @Nullable TextPosition predecessor) {
    public static final TextPosition START = new TextPosition(0, 0, "", "");

    public TextPosition(long offset, long lineCount, String formatText, String fingerprint) {
        this(offset, lineCount, formatText, fingerprint, null);
    }

    public TextPosition withFingerprint(String newFingerprint) {
        return new TextPosition(offset, lineCount, formatText, newFingerprint, predecessor);
    }

    public TextPosition withPredecessor(@Nullable TextPosition position) {
        return new TextPosition(offset, lineCount, formatText, fingerprint, position);
    }
}
