package org.australis.connectors.input;

/**
 * The text of one row. It spans several lines if a quoted field does.
 *
 * @param lineNumber its first line, from 1
 * @param validUtf8 false if {@code text} has replacement characters for undecodable bytes
 */
record TextRecord(long lineNumber, String text, boolean validUtf8) {
    static final String ENCODING_CAUSE = "the text is not valid UTF-8; save the file as UTF-8";

    /** Describes a record that is not text. The prefix is a zero byte and a 32-bit schema id, which is below 2^24 in practice. */
    String describeEncodingError() {
        if (text.startsWith(Input.FRAGMENT_PREFIX)) {
            return "the line follows a loss, so its start may be missing";
        }
        if (text.startsWith("\0\0")) {
            return "the record begins like the 5-byte prefix of a Kafka schema registry; ingest --topic reads JSON after that prefix, but not Avro or Protobuf";
        }
        return text.indexOf('\0') >= 0
                ? ENCODING_CAUSE + " (it has NUL bytes, as UTF-16, compressed and spreadsheet files do)"
                : ENCODING_CAUSE;
    }
}
