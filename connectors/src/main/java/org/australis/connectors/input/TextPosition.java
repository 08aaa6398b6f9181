package org.australis.connectors.input;

/**
 * The end of a record, at which a later reader can continue.
 *
 * @param offset the number of bytes before it
 * @param lineCount the number of lines before it
 * @param formatText the lines from which the format of the later records follows, such as the header; or empty
 * @param fingerprint identifies the file and its content before {@code offset}; or empty
 */
public record TextPosition(long offset, long lineCount, String formatText, String fingerprint) {
    public static final TextPosition START = new TextPosition(0, 0, "", "");

    public TextPosition withFingerprint(String newFingerprint) {
        return new TextPosition(offset, lineCount, formatText, newFingerprint);
    }
}
