package org.australis.connectors.input;

/**
 * The text of one row. It spans several lines if a quoted field does.
 *
 * @param lineNumber its first line, from 1
 * @param validUtf8 false if {@code text} has replacement characters for undecodable bytes
 */
record TextRecord(long lineNumber, String text, boolean validUtf8) {
    static final String ENCODING_CAUSE = "the text is not valid UTF-8; save the file as UTF-8";

    /** It begins the text that replaces a record whose binary encoding is invalid. The cause follows. */
    static final String UNDECODED_PREFIX = "\0undecoded: ";

    /** Describes a record that is not text. */
    String describeEncodingError() {
        if (text.startsWith(Input.FRAGMENT_PREFIX)) {
            return "the line follows a loss, so its start may be missing";
        }
        if (text.startsWith(UNDECODED_PREFIX)) {
            return text.substring(UNDECODED_PREFIX.length());
        }
        if (text.startsWith("\0\0") && !text.startsWith("\0\0\0\0\0")) {
            return "the record begins with NUL bytes, like the 5-byte prefix of a Kafka schema registry; only ingest --topic reads that";
        }
        if (text.startsWith("\0\0")) {
            return "the line begins with NUL bytes, as a crash or copytruncate leaves them; remove them";
        }
        return text.indexOf('\0') >= 0
                ? ENCODING_CAUSE + " (it has NUL bytes, as UTF-16, compressed and spreadsheet files do)"
                : ENCODING_CAUSE;
    }
}
